//! A statement at READ COMMITTED that takes one row of a later commit takes all that it wants of them.

use std::cell::Cell;

use futures_lite::future::zip;
use node::Settings;

use crate::pair::{tell, tell_catching, tell_with};

/// All of the rows are at one shard, and so are changed in the order of their keys.
const SCHEMA: &str = "CREATE TABLE t (o int, id int, n int, PRIMARY KEY (o, id)); \
                      INSERT INTO t VALUES (1, 2, 100), (1, 4, 100), (1, 6, 0)";
const HOLD: &str = "BEGIN; UPDATE t SET n = n WHERE o = 1 AND id = 2";
const RESERVE: &str = "ALTER TABLE t ALTER n SET (reservable = true)";

#[test]
fn a_row_that_was_inserted_after_the_snapshot_is_taken_with_the_rest_of_its_commit() {
    let named = "WHERE o = 1 AND id IN (1, 2, 3)";
    for (sql, answer) in [
        (format!("DELETE FROM t {named}"), "DELETE 3"),
        (format!("UPDATE t SET n = n + 1 {named}"), "UPDATE 3"),
        (
            format!("SELECT id FROM t {named} ORDER BY id FOR UPDATE"),
            "1 2 3",
        ),
    ] {
        for declaration in ["SELECT", RESERVE] {
            tell(SCHEMA, async |pair| {
                pair.first(declaration).await;
                pair.first(HOLD).await;
                pair.second("BEGIN; SELECT 1").await;
                let insert = "INSERT INTO t VALUES (1, 1, -10), (1, 3, 10); COMMIT";
                assert_eq!(pair.waiting(&sql, insert).await, answer, "{sql}");
            });
        }
    }
}

#[test]
fn so_is_a_row_that_came_to_match_after_the_snapshot() {
    let costly = "n > 0 AND length(md5(repeat('x', 9000000 + n))) > 0";
    for condition in ["n > 0", costly] {
        tell(SCHEMA, async |pair| {
            pair.first(HOLD).await;
            pair.second("BEGIN; SELECT 1").await;
            let sql = format!("DELETE FROM t WHERE o = 1 AND id IN (2, 6) AND {condition}");
            let credit = "UPDATE t SET n = 1 WHERE o = 1 AND id = 6; COMMIT";
            assert_eq!(pair.waiting(&sql, credit).await, "DELETE 2", "{sql}");
        });
    }
}

#[test]
fn so_is_one_to_which_the_transaction_has_added() {
    tell(SCHEMA, async |pair| {
        let add = |amount| format!("UPDATE t SET n = n + {amount} WHERE o = 1 AND id = 6");
        pair.first(RESERVE).await;
        pair.first(HOLD).await;
        pair.second(&format!("BEGIN; {}", add(1))).await;
        let sql = "DELETE FROM t WHERE o = 1 AND id IN (2, 6) AND n > 1";
        let credit = format!("{}; COMMIT", add(5));
        assert_eq!(pair.waiting(sql, &credit).await, "DELETE 2");
    });
}

#[test]
fn and_one_that_was_deleted_and_inserted_again() {
    let (delete, insert) = (
        "DELETE FROM t WHERE id = 4",
        "INSERT INTO t VALUES (1, 4, 7)",
    );
    let replacements = [
        format!("{delete}; {insert}; COMMIT"),
        format!("{delete}; {insert} ON CONFLICT DO NOTHING; COMMIT"),
        format!("{delete}; {insert}; UPDATE t SET n = 8 WHERE id = 4; COMMIT"),
    ];
    let seekers = [
        ("DELETE FROM t WHERE id < 5", "DELETE 2"),
        (
            "UPDATE t SET n = n + 1 WHERE o = 1 AND id IN (2, 4)",
            "UPDATE 2",
        ),
        (
            "SELECT id FROM t WHERE id < 7 ORDER BY id LIMIT 2 FOR UPDATE",
            "2 4",
        ),
        (
            "SELECT id FROM t WHERE id < 5 ORDER BY id LIMIT 9 FOR UPDATE",
            "2 4",
        ),
        (
            "SELECT id FROM t WHERE id < 5 ORDER BY id FOR UPDATE",
            "2 4",
        ),
    ];
    for spill_bytes in [1, Settings::default().shard.spill_bytes] {
        for (replacement, (sql, answer)) in replacements
            .iter()
            .flat_map(|it| seekers.map(|seeker| (it, seeker)))
        {
            let mut settings = Settings::default();
            settings.shard.spill_bytes = spill_bytes;
            tell_with(settings, SCHEMA, async |pair| {
                pair.first(RESERVE).await;
                pair.first(HOLD).await;
                pair.second("BEGIN; SELECT 1").await;
                assert_eq!(pair.waiting(sql, replacement).await, answer, "{sql}");
            });
        }
    }
}

#[test]
fn and_one_that_two_transactions_deleted_and_inserted() {
    tell(SCHEMA, async |pair| {
        pair.first("SELECT pg_advisory_lock(1)").await;
        let cursor = "BEGIN; DECLARE c CURSOR FOR SELECT id, n FROM t \
                      WHERE (SELECT pg_advisory_xact_lock(1)) IS NOT NULL ORDER BY id FOR UPDATE";
        let commits = "BEGIN; DELETE FROM t WHERE id = 4; COMMIT; \
                       BEGIN; INSERT INTO t VALUES (1, 4, 7); COMMIT; SELECT pg_advisory_unlock(1)";
        pair.waiting(cursor, commits).await;
        assert_eq!(pair.second("FETCH ALL c").await, "2 100 4 7 6 0");
    });
}

/// The insert is a transaction of its own, and earlier ones have left it a plan. So it is sent in a fused request.
#[test]
fn an_addition_does_not_pay_a_row_that_a_blind_insert_put_in_a_deleted_ones_place() {
    tell_catching("insert-at-once-over-a-deleted-row", SCHEMA, async |pair| {
        pair.first(RESERVE).await;
        for id in 10..14 {
            pair.first(&format!("INSERT INTO t VALUES (1, {id}, 7)"))
                .await;
        }
        pair.second(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM t WHERE o = 1 AND id = 2",
        )
        .await;
        // So the snapshot cannot move forward.
        pair.first("UPDATE t SET n = 1 WHERE o = 1 AND id = 2")
            .await;
        pair.first("DELETE FROM t WHERE o = 1 AND id = 4").await;
        pair.first("INSERT INTO t VALUES (1, 4, 7)").await;
        let addition = "UPDATE t SET n = n + 1 WHERE o = 1 AND id = 4";
        assert_eq!(pair.second(addition).await, "40001");
    });
}

#[test]
fn a_replacement_that_was_rolled_back_leaves_the_row_itself() {
    tell(SCHEMA, async |pair| {
        pair.first(HOLD).await;
        pair.first("SAVEPOINT s; DELETE FROM t; INSERT INTO t VALUES (1, 2, 7); ROLLBACK TO s")
            .await;
        pair.second("BEGIN; SELECT 1").await;
        assert_eq!(pair.waiting("DELETE FROM t", "COMMIT").await, "DELETE 3");
    });
}

#[test]
fn for_key_share_shows_all_of_a_transfer_that_changes_a_unique_column() {
    tell(SCHEMA, async |pair| {
        pair.first("ALTER TABLE t ADD name text UNIQUE").await;
        pair.first("BEGIN; UPDATE t SET n = n - 10, name = 'x' WHERE id = 2")
            .await;
        pair.second("BEGIN; SELECT 1").await;
        let audit = "SELECT n FROM t ORDER BY id FOR KEY SHARE";
        let credit = "UPDATE t SET n = n + 10 WHERE id = 6; COMMIT";
        assert_eq!(pair.waiting(audit, credit).await, "90 100 10");
    });
}

#[test]
fn for_key_share_shows_all_of_a_transfer_that_locked_only_one_of_its_rows_for_update() {
    tell(SCHEMA, async |pair| {
        pair.first("BEGIN; SELECT FROM t WHERE id = 2 FOR UPDATE")
            .await;
        pair.second("BEGIN; SELECT 1").await;
        let audit = "SELECT n FROM t ORDER BY id FOR KEY SHARE";
        let transfer = "UPDATE t SET n = n - 10 WHERE id = 2; \
                        UPDATE t SET n = n + 10 WHERE id = 6; COMMIT";
        assert_eq!(pair.waiting(audit, transfer).await, "90 100 10");
    });
}

#[test]
fn for_key_share_shows_no_half_of_a_transfer() {
    tell(SCHEMA, async |pair| {
        let audit = "SELECT n FROM t ORDER BY id FOR KEY SHARE";
        pair.first("BEGIN; SELECT FROM t WHERE id = 4 FOR UPDATE")
            .await;
        pair.second("BEGIN; SELECT 1").await;
        let transfer = "UPDATE t SET n = n - 10 WHERE id = 2; \
                        UPDATE t SET n = n + 10 WHERE id = 6; COMMIT";
        assert_eq!(pair.waiting(audit, transfer).await, "100 100 0");
    });
}

/// Two writers take turns at a row, so it has changed again whenever the audit gets it.
#[test]
fn for_key_share_is_not_starved_by_a_hot_row() {
    for change in ["n = n - 1", "n = n - 1, serial = serial + 1"] {
        tell(SCHEMA, async |pair| {
            pair.first("ALTER TABLE t ADD serial int UNIQUE; UPDATE t SET serial = -id")
                .await;
            let (cluster, is_over) = (pair.cluster, Cell::new(false));
            let transfer = format!(
                "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM t WHERE id = 2 FOR UPDATE; \
                 UPDATE t SET {change} WHERE id = 2; UPDATE t SET n = n + 1 WHERE id = 6; \
                 SELECT pg_sleep(0.02); COMMIT"
            );
            let writer = async || {
                let mut client = cluster.connect(0).await.unwrap();
                while !is_over.get() {
                    client.execute(&transfer).await.unwrap();
                }
            };
            let auditor = async {
                pair.second("BEGIN; SELECT pg_sleep(0.2)").await;
                let audit = "SELECT sum(n) FROM (SELECT n FROM t FOR KEY SHARE) t";
                assert_eq!(pair.second(audit).await, "200", "{change}");
                is_over.set(true);
                pair.second("COMMIT").await;
            };
            zip(auditor, zip(writer(), writer())).await;
        });
    }
}
