//! At READ COMMITTED a statement's whole result is as of one snapshot, whatever its form.
//!
//! Each statement is held up after it has its snapshot, while a rival commits. What it then gives and
//! stores must be just what it would have if it had come after that commit, or else wholly before it.

use node::Settings;

use crate::pair::{tell, tell_catching, tell_with};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, owner int); \
                      CREATE TABLE held (id int PRIMARY KEY); CREATE TABLE log (id int, n int); \
                      CREATE TABLE other AS SELECT 100 AS n; \
                      INSERT INTO t VALUES (1, 100, 7), (2, 100, 7), (3, 0, 7); \
                      INSERT INTO held VALUES (1), (2)";
const LOOK: &str = "SELECT (SELECT string_agg(t::text, '' ORDER BY id) FROM t), \
                    (SELECT string_agg(log::text, '' ORDER BY id, n) FROM log)";

/// Each changes account 1, for which every statement waits.
const COMMITS: [&str; 9] = [
    "UPDATE t SET n = 110 WHERE id = 1; UPDATE t SET n = 90 WHERE id = 2",
    "UPDATE t SET n = 70 WHERE id = 1; UPDATE other SET n = 130",
    "UPDATE t SET n = 90 WHERE id = 1; INSERT INTO t VALUES (4, 10, 7)",
    "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (0, 100, 7)",
    "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 60, 7), (4, 40, 7)",
    "DELETE FROM t WHERE id = 1; UPDATE other SET n = 200",
    "UPDATE t SET n = 200 WHERE id = 1; DELETE FROM held WHERE id = 2",
    "UPDATE t SET owner = 8 WHERE id = 1",
    "UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; \
     UPDATE t SET id = 2 WHERE id = 9; UPDATE t SET n = n + id",
];

const QUERIES: [&str; 11] = [
    "SELECT * FROM t ORDER BY id FOR SHARE",
    "SELECT * FROM t ORDER BY id LIMIT 2 FOR UPDATE",
    "SELECT * FROM t ORDER BY n, id OFFSET 1 FOR UPDATE",
    "SELECT * FROM t WHERE id IN (0, 1, 2, 4) ORDER BY id FOR UPDATE",
    "SELECT * FROM t WHERE id IN (0, 1, 2) AND n >= 100 ORDER BY id FOR UPDATE",
    "SELECT * FROM t WHERE id IN (TABLE held) ORDER BY id LIMIT 2 FOR UPDATE",
    "SELECT * FROM t WHERE id IN (SELECT id FROM t WHERE owner = 7) ORDER BY id FOR UPDATE",
    "SELECT * FROM t WHERE id = (SELECT id FROM t ORDER BY n DESC, id LIMIT 1) FOR UPDATE",
    "SELECT a.n, b.n, other.n FROM t a, t b, other WHERE a.id = 1 AND b.id = 2 FOR UPDATE OF a",
    "SELECT t.*, held.id FROM t LEFT JOIN held ON held.id = owner - 6 ORDER BY t.id FOR UPDATE OF t",
    "SELECT * FROM (SELECT * FROM t WHERE id IN (1, 2) AND owner IN (SELECT 7 FROM other) FOR UPDATE) a \
     UNION ALL SELECT * FROM (SELECT * FROM t WHERE id IN (1, 2) AND owner IN (SELECT 8 FROM other) FOR UPDATE) b \
     ORDER BY 1",
];

const WRITES: [&str; 15] = [
    "UPDATE t SET n = n + 1",
    "UPDATE t SET n = n + 1 WHERE id IN (0, 1, 2, 4)",
    "UPDATE t SET n = n + 1 WHERE id IN (TABLE held)",
    "UPDATE t SET n = n + (SELECT n FROM other) WHERE id = 1",
    "UPDATE t SET n = n + (SELECT n FROM other) WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8, 9)",
    "UPDATE t SET n = n + k FROM (VALUES (7), (8)) v (k) WHERE owner = k",
    "UPDATE t SET id = id + 10",
    "DELETE FROM t WHERE n = 100",
    "WITH gone AS (DELETE FROM t RETURNING id, n) INSERT INTO log TABLE gone",
    "INSERT INTO log SELECT id, n FROM t FOR SHARE",
    "INSERT INTO t SELECT 1, n, 0 FROM other",
    "INSERT INTO t SELECT 1, n, 0 FROM other ON CONFLICT DO NOTHING",
    "INSERT INTO t VALUES (0, 1, 0), (1, 1, 0), (4, 1, 0) ON CONFLICT DO NOTHING",
    "INSERT INTO t SELECT id, n, 0 FROM held, other ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n",
    "MERGE INTO t USING (VALUES (0), (1), (4)) v (k) CROSS JOIN other ON id = k \
     WHEN MATCHED AND t.n < 100 THEN DELETE WHEN MATCHED THEN UPDATE SET n = t.n + other.n \
     WHEN NOT MATCHED THEN INSERT VALUES (k, other.n, 0)",
];

/// Checks each of `statements` against each commit. It is not its transaction's first.
fn check(settings: Settings, setup: &str, statements: &[String]) {
    for commit in COMMITS {
        tell_with(
            settings.clone(),
            &format!("{SCHEMA}; {setup}"),
            async |pair| {
                pair.first("CREATE TABLE t0 AS TABLE t").await;
                let reset = "DELETE FROM t; INSERT INTO t TABLE t0; DELETE FROM log; \
                         UPDATE other SET n = 100; INSERT INTO held VALUES (2) ON CONFLICT DO NOTHING";
                for statement in statements {
                    let begin = "BEGIN; INSERT INTO log VALUES (0, 0)";
                    pair.first(commit).await;
                    pair.second(begin).await;
                    let expected = [pair.second(statement).await, pair.second(LOOK).await];
                    pair.second("ROLLBACK").await;
                    pair.first(reset).await;

                    pair.first(&format!("BEGIN; {commit}")).await;
                    pair.second(begin).await;
                    let answer = pair.waiting(statement, "COMMIT").await;
                    let outcome = [answer, pair.second(LOOK).await];
                    assert_eq!(outcome, expected, "{statement}\nbeside {commit}");
                    pair.second("ROLLBACK").await;
                    pair.first(reset).await;
                }
            },
        );
    }
}

#[test]
fn a_locking_query_shows_all_of_the_commit_that_it_waited_for() {
    check(Settings::default(), "", &QUERIES.map(str::to_owned));
}

#[test]
fn so_does_a_cursor() {
    let cursor = |query| format!("DECLARE c CURSOR FOR {query}; FETCH ALL c");
    check(Settings::default(), "", &QUERIES.map(cursor));
}

#[test]
fn a_write_goes_by_all_of_it() {
    let mut spilling = Settings::default();
    spilling.shard.spill_bytes = 1;
    check(spilling, "", &WRITES.map(str::to_owned));
    for setup in [
        "",
        "CREATE INDEX ON t (n)",
        "ALTER TABLE t ALTER n SET (reservable = true)",
    ] {
        check(Settings::default(), setup, &WRITES.map(str::to_owned));
    }
}

#[test]
fn a_cursor_holds_all_of_its_rows_from_when_it_is_opened() {
    for (chosen, free) in [("ORDER BY id", "SELECT 0"), ("ORDER BY id LIMIT 2", "3")] {
        tell(SCHEMA, async |pair| {
            pair.first("CREATE SEQUENCE s").await;
            let query = format!("SELECT id, nextval('s') FROM t {chosen} FOR UPDATE");
            pair.second(&format!("BEGIN; DECLARE c CURSOR FOR {query}"))
                .await;
            assert_eq!(
                pair.first("SELECT id FROM t FOR UPDATE SKIP LOCKED").await,
                free
            );
            assert_eq!(pair.second("FETCH 2 c").await, "1 1 2 2");
        });
    }
}

#[test]
fn so_no_commit_can_fail_a_fetch() {
    tell_catching("lock-a-cursors-rows-late", SCHEMA, async |pair| {
        pair.second("BEGIN; DECLARE c CURSOR FOR SELECT n FROM t ORDER BY id FOR SHARE")
            .await;
        pair.first("SET lock_timeout = 100").await;
        pair.first(COMMITS[0]).await;
        assert_eq!(pair.second("FETCH ALL c").await, "100 100 0");
    });
}

#[test]
fn but_it_calls_no_volatile_function_twice() {
    for query in [
        "SELECT id FROM t WHERE nextval('s') <= 3 ORDER BY id FOR UPDATE",
        "SELECT id FROM t ORDER BY id, nextval('s') FOR UPDATE",
        "SELECT id FROM t WHERE (SELECT nextval('s') + 0 * id) <= 3 ORDER BY id FOR UPDATE",
        "WITH w AS (SELECT id, nextval('s') FROM t) \
         SELECT id FROM t JOIN w USING (id) ORDER BY id FOR UPDATE OF t",
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("CREATE SEQUENCE s").await;
            pair.second(&format!("BEGIN; DECLARE c CURSOR FOR {query}"))
                .await;
            assert_eq!(pair.second("FETCH ALL c").await, "1 2 3", "{query}");
            assert_eq!(pair.second("SELECT currval('s')").await, "3", "{query}");
        });
    }
}

#[test]
fn nor_takes_a_sessions_lock_twice() {
    tell(SCHEMA, async |pair| {
        let query = "SELECT id FROM t WHERE id = n - 99 AND pg_try_advisory_lock(id) FOR UPDATE";
        pair.second(&format!("BEGIN; DECLARE c CURSOR FOR {query}"))
            .await;
        assert_eq!(pair.second("FETCH ALL c").await, "1");
        pair.second("COMMIT; SELECT pg_advisory_unlock(1)").await;
        assert_eq!(pair.first("SELECT pg_try_advisory_lock(1)").await, "t");
    });
}

/// A new leader does not know how the rows of earlier commits were locked.
#[test]
fn nor_can_an_update_that_its_shared_keys_let_through() {
    tell(SCHEMA, async |pair| {
        pair.second("BEGIN; DECLARE c CURSOR FOR SELECT n FROM t ORDER BY id FOR KEY SHARE")
            .await;
        pair.first(COMMITS[0]).await;
        pair.hand_over_every_shard().await;
        assert_eq!(pair.second("FETCH ALL c").await, "100 100 0");
    });
}

#[test]
fn but_one_that_skips_takes_only_what_is_fetched() {
    tell(SCHEMA, async |pair| {
        let free = "SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED";
        pair.second(&format!("BEGIN; DECLARE c CURSOR FOR {free}"))
            .await;
        assert_eq!(pair.second("FETCH c").await, "1");
        assert_eq!(pair.first(free).await, "2 3");
        pair.first("UPDATE t SET n = 5 WHERE id = 2").await;
        assert_eq!(pair.second("FETCH ALL c").await, "3");
    });
}

#[test]
fn a_query_that_skips_looks_again_if_stale_rows_leave_it_short() {
    tell(SCHEMA, async |pair| {
        pair.first(&format!(
            "BEGIN; SELECT pg_advisory_xact_lock(1); {}",
            COMMITS[2]
        ))
        .await;
        pair.second("BEGIN; SELECT 1").await;
        let audit = "SELECT n FROM t WHERE (SELECT pg_advisory_xact_lock(1)) IS NOT NULL \
                     ORDER BY id FOR UPDATE SKIP LOCKED";
        assert_eq!(pair.waiting(audit, "COMMIT").await, "90 100 0 10");
    });
}

#[test]
fn a_result_that_is_too_large_to_hold_back_is_still_of_one_snapshot() {
    let wide = "n, repeat('x', 40000)";
    for sql in [
        format!("SELECT {wide} FROM t ORDER BY id FOR UPDATE"),
        format!("UPDATE t SET owner = owner + 1 RETURNING {wide}"),
    ] {
        let mut settings = Settings::default();
        (settings.sql.max_batch_rows, settings.sql.max_all_held_bytes) = (8, 64 << 20);
        tell_with(settings, SCHEMA, async |pair| {
            pair.first("INSERT INTO t SELECT g, 0, 7 FROM generate_series(4, 300) g")
                .await;
            pair.first("BEGIN; SELECT FROM t WHERE id = 300 FOR UPDATE")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            let release =
                "UPDATE t SET n = 10 WHERE id = 300; INSERT INTO t VALUES (0, -10, 7); COMMIT";
            base::probe::take_rare_counts();
            let answer = pair.waiting(&sql, release).await;
            let balances =
                Vec::from_iter(answer.split(' ').filter_map(|it| it.parse::<i64>().ok()));
            assert_eq!((balances.len(), balances.iter().sum()), (301, 200), "{sql}");
            assert!(base::probe::has_reached(
                "sql: a large result is made a second time"
            ));
            let owners = pair
                .second("SELECT count(DISTINCT owner), max(owner) < 9 FROM t")
                .await;
            assert_eq!(owners, "1 t");
        });
    }
}

#[test]
fn a_result_that_is_too_large_to_hold_back_calls_no_volatile_function_twice() {
    let mut settings = Settings::default();
    (settings.sql.max_batch_rows, settings.sql.max_all_held_bytes) = (8, 64 << 20);
    tell_with(settings, SCHEMA, async |pair| {
        let setup = "INSERT INTO t SELECT g, 0, 7 FROM generate_series(4, 300) g; \
                     CREATE SEQUENCE s; ALTER TABLE t ALTER n SET DEFAULT nextval('s')";
        pair.first(setup).await;
        let wide = "repeat('x', 40000)";
        for (sql, count, sum) in [
            (
                format!("SELECT nextval('s'), {wide} FROM t FOR UPDATE"),
                300,
                45150,
            ),
            (
                format!("SELECT 1, {wide} FROM t WHERE nextval('s') <= 250 FOR SHARE"),
                250,
                250,
            ),
            (
                format!("UPDATE t SET n = DEFAULT RETURNING n, {wide}"),
                300,
                45150,
            ),
        ] {
            pair.second("SELECT setval('s', 1, false)").await;
            pair.second("BEGIN; SELECT 1").await;
            let answer = pair.second(&sql).await;
            let found = Vec::from_iter(answer.split(' ').filter_map(|it| it.parse::<i64>().ok()));
            assert_eq!((found.len(), found.iter().sum()), (count, sum), "{sql}");
            assert_eq!(pair.second("SELECT nextval('s')").await, "301", "{sql}");
            pair.second("COMMIT").await;
        }
        pair.second("BEGIN; SELECT 1").await;
        let late = "CASE id WHEN 300 THEN nextval('s') END";
        let late = format!("SELECT {late}, {wide} FROM t ORDER BY id FOR UPDATE");
        let answer = pair.second(&late).await;
        let numbers = Vec::from_iter(answer.split(' ').step_by(2));
        assert_eq!(numbers, [&["null"; 299][..], &["302"]].concat());
        assert_eq!(pair.second("SELECT nextval('s')").await, "303");
    });
}

#[test]
fn a_child_is_added_as_of_the_commit_that_added_or_removed_its_parent() {
    let adopt = "INSERT INTO kids SELECT id, n FROM held, other \
                 WHERE (SELECT pg_advisory_xact_lock(1)) IS NOT NULL AND id > 1 RETURNING parent, n";
    for (before, commit, answer) in [
        (
            "INSERT INTO held VALUES (4); DELETE FROM held WHERE id = 2",
            "INSERT INTO t VALUES (4); UPDATE other SET n = 5",
            "4 5",
        ),
        (
            "SELECT",
            "DELETE FROM t WHERE id = 2; UPDATE held SET id = 3 WHERE id = 2",
            "3 100",
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(&format!(
                "CREATE TABLE kids (parent int REFERENCES t, n int); {before}"
            ))
            .await;
            pair.first(&format!("BEGIN; SELECT pg_advisory_xact_lock(1); {commit}"))
                .await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(pair.waiting(adopt, "COMMIT").await, answer, "{commit}");
        });
    }
}

#[test]
fn a_cascade_takes_no_child_that_the_rest_of_its_statement_does_not_see() {
    tell(SCHEMA, async |pair| {
        pair.first("CREATE TABLE kids (parent int REFERENCES t ON DELETE CASCADE, n int)")
            .await;
        pair.first("BEGIN; INSERT INTO kids VALUES (1, 5)").await;
        pair.second("BEGIN; SELECT 1").await;
        let close = "DELETE FROM t WHERE id = 1 RETURNING (SELECT count(*) FROM kids)";
        assert_eq!(pair.waiting(close, "COMMIT").await, "1");
        assert_eq!(pair.second("SELECT count(*) FROM kids").await, "0");
    });
}

/// Another session may already have drawn from the sequence. PostgreSQL shows half of the transfer.
#[test]
fn a_statement_that_has_set_a_sequence_fails_rather_than_show_half_of_a_commit() {
    let sum = "FROM t a, t b WHERE a.id = 1 AND b.id = 2";
    for (audit, answer) in [
        (
            format!("SELECT a.n + b.n {sum} AND setval('s', b.id) > 0 FOR UPDATE OF a"),
            "40001",
        ),
        (
            format!("SELECT setval('s', a.n + b.n) {sum} FOR UPDATE OF a"),
            "200",
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("CREATE SEQUENCE s").await;
            pair.first(&format!("BEGIN; {}", COMMITS[0])).await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(pair.waiting(&audit, "COMMIT").await, answer, "{audit}");
        });
    }
}

#[test]
fn a_statement_that_names_all_of_its_rows_is_not_run_again() {
    for (sql, answer) in [
        ("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n", "111"),
        ("UPDATE t SET n = n + 1 WHERE id IN (1, 2)", "UPDATE 2"),
        ("UPDATE t SET n = 0 WHERE id = 1 AND n = 100", "UPDATE 0"),
        (
            "SELECT n FROM t WHERE id IN (1, 2) ORDER BY id FOR UPDATE",
            "110 90",
        ),
        (
            "SELECT n FROM t WHERE id = 1 AND owner = 7 LIMIT 1 FOR UPDATE",
            "110",
        ),
        (
            "SELECT n FROM t WHERE id = 1 AND n = 100 FOR UPDATE",
            "SELECT 0",
        ),
        (
            "INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 RETURNING n",
            "111",
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("BEGIN; {}", COMMITS[0])).await;
            pair.second("BEGIN; SELECT 1").await;
            base::probe::take_rare_counts();
            assert_eq!(pair.waiting(sql, "COMMIT").await, answer, "{sql}");
            let retry = "sql: a statement is run again at a later snapshot";
            assert!(!base::probe::has_reached(retry), "{sql}");
        });
    }
}

#[test]
fn a_row_that_is_named_by_its_key_is_of_the_snapshot_that_a_stable_function_reads() {
    let functions = "CREATE FUNCTION total() RETURNS int STABLE LANGUAGE sql AS 'TABLE other';
        CREATE FUNCTION totals() RETURNS SETOF int STABLE LANGUAGE sql AS 'TABLE other';
        CREATE FUNCTION restate() RETURNS trigger STABLE LANGUAGE plpgsql
            AS 'BEGIN new.n := (TABLE other); RETURN new; END';
        CREATE TRIGGER restate BEFORE UPDATE OF owner ON t FOR EACH ROW EXECUTE FUNCTION restate()";
    for sql in [
        "SELECT 150 + n - total() FROM t WHERE id = 1 FOR UPDATE",
        "SELECT 150 + n - it FROM t, totals() it WHERE id = 1 FOR UPDATE OF t",
        "UPDATE t SET n = total() WHERE id = 1 RETURNING n",
        "UPDATE t SET owner = 8 WHERE id = 1 RETURNING n",
        "DELETE FROM t WHERE id = 1 RETURNING total()",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = total() RETURNING n",
        "WITH it AS (UPDATE t SET n = n WHERE id = 1 RETURNING n) SELECT 150 + n - total() FROM it",
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(functions).await;
            pair.first("BEGIN; UPDATE t SET n = 150 WHERE id = 1; UPDATE other SET n = 150")
                .await;
            assert_eq!(pair.waiting(sql, "COMMIT").await, "150", "{sql}");
        });
    }
}
