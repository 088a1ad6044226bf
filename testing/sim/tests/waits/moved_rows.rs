//! A row whose primary key changes is not mistaken for one that was deleted.

use std::time::Duration;

use futures_lite::future::zip;
use node::Settings;
use sim::Client;

use crate::pair::{Pair, tell, tell_with};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, name text, tag text, n int); \
                      CREATE INDEX ON t (tag); \
                      INSERT INTO t VALUES (1, 'x', 'x', 100), (2, 'y', 'y', 200)";

/// Each wants the row called x at whatever key it has, with its answer if that row is deleted.
const SEEKERS: [(&str, &str); 10] = [
    ("UPDATE t SET n = n + 1 WHERE name = 'x'", "UPDATE 0"),
    ("UPDATE t SET n = n + 1 WHERE tag = 'x'", "UPDATE 0"),
    ("UPDATE t SET n = n + 1 WHERE id IN (1, 3)", "UPDATE 0"),
    ("UPDATE t SET id = 9 WHERE name = 'x'", "UPDATE 0"),
    ("DELETE FROM t WHERE name = 'x'", "DELETE 0"),
    (
        "DELETE FROM t USING (VALUES ('x')) v (x) WHERE name = x",
        "DELETE 0",
    ),
    (
        "MERGE INTO t USING (VALUES ('x')) v (x) ON name = x WHEN MATCHED THEN DELETE",
        "MERGE 0",
    ),
    ("SELECT n FROM t WHERE name = 'x' FOR UPDATE", "SELECT 0"),
    ("SELECT n FROM t WHERE id IN (1, 3) FOR SHARE", "SELECT 0"),
    ("SELECT n FROM t WHERE tag = 'x' FOR KEY SHARE", "SELECT 0"),
];

#[test]
fn a_statement_that_may_still_want_a_moved_row_acts_as_if_it_had_come_after_the_move() {
    let moves = [
        "UPDATE t SET id = 3 WHERE id = 1",
        "UPDATE t SET id = 3 - id",
        "UPDATE t SET id = 3 WHERE id = 1; INSERT INTO t VALUES (1, 'z', 'z', 0)",
    ];
    let (earlier, look) = ("UPDATE t SET n = 5 WHERE id = 0", "TABLE t ORDER BY id");
    let schema = format!("{SCHEMA}, (0, 'w', 'w', 0)");
    for (seek, _) in SEEKERS {
        for change in moves.map(|it| it.replace("3 - id", "3 - id WHERE id > 0")) {
            let mut expected = Vec::new();
            tell(&schema, async |pair| {
                for sql in [earlier, &change, seek, look] {
                    expected.push(pair.first(sql).await);
                }
            });
            tell(&schema, async |pair| {
                pair.first(&format!("BEGIN; {change}")).await;
                pair.second(&format!("BEGIN; {earlier}")).await;
                let answer = pair.waiting(seek, "COMMIT").await;
                pair.second("COMMIT").await;
                let outcome = [answer, pair.first(look).await];
                assert_eq!(outcome, expected[2..], "{change}; {seek}");
            });
        }
    }
}

#[test]
fn what_it_had_done_by_then_is_neither_done_nor_shown_twice() {
    tell(SCHEMA, async |pair| {
        pair.first("INSERT INTO t SELECT g, 'y', 'y', 0 FROM generate_series(3, 200) g")
            .await;
        pair.first("BEGIN; UPDATE t SET id = 999 WHERE id = 200")
            .await;
        pair.second("BEGIN; SAVEPOINT s; SELECT 1").await;
        let credit = "UPDATE t SET n = n + 1 RETURNING id";
        let returned = pair.waiting(credit, "COMMIT").await;
        assert_eq!(returned.split(' ').count(), 200);
        assert_eq!(pair.second("SELECT sum(n) FROM t").await, "500");
        pair.second("ROLLBACK TO s; COMMIT").await;
        assert_eq!(pair.first("SELECT sum(n) FROM t").await, "300");
    });
}

#[test]
fn a_deleted_row_is_passed_over_even_after_a_move_that_was_rolled_back() {
    for (seek, answer) in SEEKERS {
        tell(SCHEMA, async |pair| {
            pair.first("BEGIN; SAVEPOINT s; UPDATE t SET id = 3 WHERE id = 1")
                .await;
            pair.first("ROLLBACK TO s; DELETE FROM t WHERE id = 1")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(pair.waiting(seek, "COMMIT").await, answer, "{seek}");
        });
    }
}

#[test]
fn a_move_from_before_the_statement_does_not_disturb_it() {
    tell(SCHEMA, async |pair| {
        pair.second("BEGIN; SELECT 1").await;
        pair.first("UPDATE t SET id = 3 - id").await;
        pair.first("BEGIN; UPDATE t SET n = 0").await;
        assert_eq!(
            pair.waiting("UPDATE t SET n = n + 1", "COMMIT").await,
            "UPDATE 2"
        );
    });
}

#[test]
fn a_statement_that_names_the_old_key_passes_a_moved_row_over() {
    let namers = [
        ("UPDATE t SET n = 0 WHERE id = 1", "UPDATE 0"),
        ("UPDATE t SET id = 4 WHERE id = 1", "UPDATE 0"),
        ("SELECT n FROM t WHERE id = 1 FOR UPDATE", "SELECT 0"),
        (
            "MERGE INTO t USING (VALUES (1)) v (x) ON id = x \
             WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (x)",
            "MERGE 1",
        ),
    ];
    for (sql, answer) in namers {
        tell(SCHEMA, async |pair| {
            pair.first("BEGIN; UPDATE t SET id = 3 WHERE id = 1").await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(pair.waiting(sql, "COMMIT").await, answer, "{sql}");
        });
    }
}

#[test]
fn a_statement_outside_a_block_is_run_again_and_finds_the_row_even_if_its_move_was_spilled() {
    for spill_bytes in [1, Settings::default().shard.spill_bytes] {
        let mut settings = Settings::default();
        settings.shard.spill_bytes = spill_bytes;
        tell_with(settings, SCHEMA, async |pair| {
            pair.first("BEGIN; UPDATE t SET id = id + 1").await;
            let credit = "UPDATE t SET n = n + 1 WHERE name = 'x' RETURNING id, n";
            assert_eq!(pair.waiting(credit, "COMMIT").await, "2 101");
        });
    }
}

/// Has the second client open a cursor, whose snapshot comes before the first's `changes`.
async fn declare_beside(pair: &mut Pair<'_>, query: &str, changes: &str) {
    pair.first("SELECT pg_advisory_lock(1); COMMIT; BEGIN")
        .await;
    let query = query.replacen(
        "WHERE",
        "WHERE (SELECT pg_advisory_xact_lock(1)) IS NOT NULL AND",
        1,
    );
    let release = format!("{changes}; COMMIT; SELECT pg_advisory_unlock(1)");
    pair.waiting(&format!("BEGIN; DECLARE c CURSOR FOR {query}"), &release)
        .await;
}

#[test]
fn a_cursor_follows_a_row_to_its_new_key() {
    let set = |change| format!("UPDATE t SET {change} WHERE name = 'x'");
    let (to_3, to_4) = (set("id = 3"), set("id = 4, n = 7"));
    let histories = [
        (vec![to_3.clone()], "3 100"),
        (vec![to_3.clone(), set("n = 7")], "3 7"),
        (vec![to_3.clone(), to_4.clone()], "4 7"),
        (vec![format!("{to_3}; {to_4}")], "4 7"),
        (
            vec![format!("DELETE FROM t WHERE id = 2; {}", set("id = 2"))],
            "2 100",
        ),
        (vec![to_3.clone(), set("id = 9")], "FETCH 0"),
        (
            vec![to_3.clone(), "DELETE FROM t WHERE id = 3".into()],
            "FETCH 0",
        ),
    ];
    for (commits, answer) in histories {
        for chosen in [
            "id IN (1, 2, 3, 4) AND tag = 'x' FOR UPDATE",
            "id < 9 AND tag = 'x' FOR SHARE",
        ] {
            tell(SCHEMA, async |pair| {
                let query = format!("SELECT id, n FROM t WHERE {chosen}");
                let commits =
                    String::from_iter(commits.iter().map(|it| format!("{it}; COMMIT; BEGIN; ")));
                declare_beside(pair, &query, &commits).await;
                assert_eq!(pair.second("FETCH ALL c").await, answer, "{commits:?}");
                let free = "SELECT count(*) FROM (SELECT FROM t WHERE id < 9 AND tag = 'x' \
                            FOR UPDATE SKIP LOCKED) free";
                assert_eq!(pair.first(free).await, "0", "{commits:?}");
            });
        }
    }
}

#[test]
fn so_does_one_that_names_its_keys_or_only_shares_them() {
    for (chosen, answer) in [
        ("id IN (1, 3) FOR UPDATE", "3"),
        ("id IN (1, 2) ORDER BY id FOR UPDATE", "2"),
        ("name = 'x' FOR KEY SHARE", "3"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("BEGIN; UPDATE t SET id = 3 WHERE id = 1").await;
            let cursor = format!("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t WHERE {chosen}");
            pair.waiting(&cursor, "COMMIT").await;
            assert_eq!(pair.second("FETCH ALL c").await, answer);
        });
    }
}

#[test]
fn a_cursor_tells_apart_the_rows_that_pass_through_one_key() {
    let set = |old, new| format!("UPDATE t SET id = {new} WHERE id = {old}; ");
    let replace = "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'x'); ";
    for (commit, all, first) in [
        ("UPDATE t SET id = 3 - id".to_owned(), "1 y 2 x", "1 y"),
        ("UPDATE t SET id = id + 1".to_owned(), "2 x 3 y", "FETCH 0"),
        (set(1, 0) + &set(2, 1) + &set(0, 2), "1 y 2 x", "1 y"),
        (set(1, 0) + &set(0, 1), "1 x 2 y", "1 x"),
        (replace.to_owned() + &set(1, 3), "2 y 3 x", "FETCH 0"),
    ] {
        for (chosen, answer) in [("WHERE true ORDER BY id", all), ("WHERE id = 1", first)] {
            tell(SCHEMA, async |pair| {
                let query = format!("SELECT id, name FROM t {chosen} FOR UPDATE");
                declare_beside(pair, &query, &commit).await;
                assert_eq!(pair.second("FETCH ALL c").await, answer, "{commit}");
            });
        }
    }
}

#[test]
fn a_statement_that_has_returned_much_still_finds_a_moved_row_but_not_one_that_has_set_a_sequence()
{
    for (sql, answer) in [
        (
            "UPDATE t SET n = 1 RETURNING repeat('x', 1000)",
            2000 * 1001 - 1,
        ),
        (
            "SELECT setval('s', 1) FROM t ORDER BY id FOR UPDATE",
            "40001".len(),
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("CREATE SEQUENCE s; INSERT INTO t SELECT generate_series(3, 2000)")
                .await;
            pair.first("BEGIN; UPDATE t SET id = 9999 WHERE id = 2000")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(pair.waiting(sql, "COMMIT").await.len(), answer, "{sql}");
        });
    }
}

#[test]
fn a_first_statement_finds_the_row_though_it_is_too_late_to_run_its_transaction_again() {
    let mut settings = Settings::default();
    settings.postgres.retry_timeout = Duration::ZERO;
    tell_with(settings, SCHEMA, async |pair| {
        pair.first("BEGIN; UPDATE t SET id = 3 WHERE id = 1").await;
        let credit = "UPDATE t SET n = n + 1 WHERE name = 'x' RETURNING id, n";
        assert_eq!(pair.waiting(credit, "COMMIT").await, "3 101");
    });
}

/// What `ask` makes of a row that moves, in a block that is too far on to be run again.
fn after_a_move(release: &str, ask: impl AsyncFnOnce(&mut Client)) {
    tell(SCHEMA, async |pair| {
        pair.cluster.lose_lock_inquiries();
        pair.first("CREATE VIEW v AS SELECT id FROM t").await;
        pair.first("BEGIN; UPDATE t SET id = 3 WHERE id = 1").await;
        let (host, mut client) = (pair.cluster.host(), pair.cluster.connect(1).await.unwrap());
        let begin = "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT count(*) FROM t";
        client.execute(begin).await.unwrap();
        let releaser = async {
            host.sleep(Duration::from_secs(1)).await;
            assert_eq!(pair.first(release).await, "COMMIT");
        };
        zip(ask(&mut client), releaser).await;
    });
}

#[test]
fn a_statement_that_begins_again_describes_the_rows_that_it_gives() {
    let widen = "CREATE OR REPLACE VIEW v AS SELECT id, n FROM t; COMMIT";
    after_a_move(widen, async |client| {
        let query = "SELECT * FROM v ORDER BY id DESC LIMIT 2 FOR UPDATE";
        let reply = client.execute(query).await.unwrap();
        assert_eq!(reply.columns, ["id", "n"]);
        assert_eq!(reply.integers()[0], [3, 100]);
    });
}

#[test]
fn a_portal_with_a_row_limit_begins_again_until_it_has_given_rows() {
    after_a_move("COMMIT", async |client| {
        let query = "SELECT id FROM t WHERE name = 'x' FOR UPDATE";
        let reply = client.execute_in_part(query, 5).await.unwrap();
        assert_eq!(reply.integers(), [[3]]);
    });
}
