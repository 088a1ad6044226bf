//! A row whose primary key changes is not mistaken for one that was deleted.

use std::time::Duration;

use futures_lite::future::zip;
use node::Settings;
use sim::Client;

use crate::pair::{tell, tell_with};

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

#[test]
fn a_cursor_judges_moves_by_its_own_snapshot() {
    tell(SCHEMA, async |pair| {
        pair.second("BEGIN; DECLARE c CURSOR FOR SELECT n FROM t FOR UPDATE")
            .await;
        pair.first("UPDATE t SET id = 3 WHERE id = 1").await;
        pair.second("SELECT 1").await;
        assert_eq!(pair.second("FETCH ALL c").await, "40001");
    });
}

#[test]
fn a_first_statement_finds_the_row_though_it_is_too_late_to_run_its_transaction_again() {
    let mut settings = Settings::default();
    settings.postgres.rerun_patience = Duration::ZERO;
    tell_with(settings, SCHEMA, async |pair| {
        pair.first("BEGIN; UPDATE t SET id = 3 WHERE id = 1").await;
        let credit = "UPDATE t SET n = n + 1 WHERE name = 'x' RETURNING id, n";
        assert_eq!(pair.waiting(credit, "COMMIT").await, "3 101");
    });
}

/// What `ask` makes of a row that moves, in a block that is too far on to be run again.
fn after_a_move(release: &str, ask: impl AsyncFnOnce(&mut Client)) {
    tell(SCHEMA, async |pair| {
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
