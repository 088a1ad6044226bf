//! At READ COMMITTED, one statement changes a few rows in order, and not at all their shards at once.

use crate::pair::tell;

/// The rows are spread over the shards.
const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, name text UNIQUE); \
                      INSERT INTO t SELECT g, g, 20 - g FROM generate_series(1, 8) g";

#[test]
fn a_change_to_a_few_rows_does_not_deadlock_with_one_that_takes_them_in_order() {
    for (sql, answer) in [
        (
            "UPDATE t SET n = 0 WHERE id IN (8, 7, 6, 5, 4, 3, 2, 1)",
            "UPDATE 8",
        ),
        ("UPDATE t SET n = 0 WHERE name > '1'", "UPDATE 8"),
        ("DELETE FROM t", "DELETE 8"),
        (
            "INSERT INTO t SELECT generate_series(1, 8) ON CONFLICT (id) DO UPDATE SET n = 0",
            "INSERT 0 8",
        ),
        (
            "MERGE INTO t USING generate_series(1, 8) g ON id = g WHEN MATCHED THEN UPDATE SET n = 0",
            "MERGE 8",
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            let rest = "UPDATE t SET n = n + 1 WHERE id > 1; COMMIT";
            assert_eq!(pair.waiting(sql, rest).await, answer, "{sql}");
        });
    }
}

#[test]
fn nor_does_one_that_overwrites_a_reservable_column_or_returns_it() {
    for (sql, answer) in [
        ("UPDATE t SET n = 0", "UPDATE 8"),
        (
            "WITH u AS (UPDATE t SET n = n + 1 RETURNING n) SELECT sum(n) FROM u",
            "52",
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("ALTER TABLE t ALTER n SET (reservable = true)")
                .await;
            pair.first("BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            let rest = "UPDATE t SET n = n + 1; COMMIT";
            assert_eq!(pair.waiting(sql, rest).await, answer, "{sql}");
        });
    }
}
