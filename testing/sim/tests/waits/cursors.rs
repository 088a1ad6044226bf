//! A cursor, above all one that locks rows, while its own transaction changes them.

use base::probe;
use node::Settings;

use crate::pair::{Pair, tell, tell_with};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, n int)";
const ROWS: &str = "INSERT INTO t SELECT g, 0 FROM generate_series(1, 4) g";

#[test]
fn a_cursor_passes_over_the_rows_that_its_transaction_has_changed_since_it_was_declared() {
    let queries = ["t ORDER BY id", "t WHERE id IN (1, 2, 3, 4) ORDER BY id"];
    for opening in [format!("{ROWS}; COMMIT; BEGIN"), ROWS.to_owned()] {
        for query in queries {
            tell(TABLE, async |pair| {
                pair.first(&format!("BEGIN; {opening}")).await;
                pair.first(&format!(
                    "DECLARE c CURSOR FOR SELECT * FROM {query} FOR UPDATE"
                ))
                .await;
                assert_eq!(pair.first("FETCH c").await, "1 0");
                pair.first("UPDATE t SET n = 1 WHERE id = 2; DELETE FROM t WHERE id = 3")
                    .await;
                pair.first("SAVEPOINT s; UPDATE t SET n = 2; ROLLBACK TO s")
                    .await;
                pair.first("INSERT INTO t VALUES (3, 3), (5, 5)").await;
                assert_eq!(pair.first("FETCH ALL c").await, "4 0", "{opening}: {query}");
            });
        }
    }
}

#[test]
fn a_write_does_not_make_a_cursor_lock_the_rows_that_it_has_yet_to_fetch() {
    tell(&format!("{TABLE}; {ROWS}"), async |pair| {
        pair.first("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET n = 1 WHERE id = 1")
            .await;
        pair.first("DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id FOR UPDATE")
            .await;
        assert_eq!(pair.first("FETCH c").await, "1 1");
        pair.first("UPDATE t SET n = 2 WHERE id = 1").await;
        assert_eq!(
            pair.second("SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED")
                .await,
            "2 3 4"
        );
        assert_eq!(pair.first("SELECT 1; FETCH c").await, "2 0");
    });
}

#[test]
fn one_with_a_subquery_passes_over_them_too() {
    let query = "SELECT id, n, (SELECT count(*) FROM t u WHERE u.id < t.id) FROM t ORDER BY id";
    tell(TABLE, async |pair| {
        pair.first(&format!(
            "BEGIN; {ROWS}; DECLARE c CURSOR FOR {query} FOR UPDATE"
        ))
        .await;
        for id in 1..=2 {
            assert_eq!(pair.first("FETCH c").await, format!("{id} 0 {}", id - 1));
            pair.first(&format!("UPDATE t SET n = 1 WHERE id = {id}"))
                .await;
        }
        pair.first("UPDATE t SET n = 1 WHERE id = 4").await;
        assert_eq!(pair.first("FETCH ALL c").await, "3 0 2");
    });
}

#[test]
fn a_locking_cursor_outlives_a_rollback_to_a_later_savepoint() {
    let queries = [
        "SELECT id, (SELECT count(*) FROM t u WHERE u.id < t.id) FROM t ORDER BY id FOR UPDATE",
        "SELECT id, id - 1 FROM (SELECT id FROM t ORDER BY id) s WHERE pg_try_advisory_xact_lock(id)",
    ];
    let writes = [
        "SAVEPOINT s; UPDATE t SET n = 1 WHERE id = 1",
        "UPDATE t SET n = 1 WHERE id = 1; SAVEPOINT s",
    ];
    for query in queries {
        for write in writes {
            tell(TABLE, async |pair| {
                let opening = format!("BEGIN; {ROWS}; DECLARE c CURSOR FOR {query}; FETCH c");
                assert_eq!(pair.first(&opening).await, "1 0");
                pair.first(write).await;
                pair.first("UPDATE t SET n = 2 WHERE id = 1; ROLLBACK TO s")
                    .await;
                assert_eq!(pair.first("FETCH c").await, "2 1", "{query}: {write}");
            });
        }
    }
}

/// Has a write time out once it has changed every row.
async fn cancel_a_write(pair: &mut Pair<'_>) {
    let write = "SAVEPOINT s; SET LOCAL statement_timeout = 150; \
                 UPDATE t SET n = 9 RETURNING pg_sleep(1)";
    assert_eq!(pair.first(write).await, "57014");
    pair.first("ROLLBACK TO s").await;
}

#[test]
fn a_cursor_outlives_writes_that_are_cancelled_and_gives_each_row_once() {
    let rows = "INSERT INTO t SELECT g, g % 3 FROM generate_series(1, 12) g";
    for order in ["", "ORDER BY id"] {
        tell(TABLE, async |pair| {
            let query = format!("SELECT n, pg_sleep(0.1) FROM t {order}");
            pair.first(&format!("BEGIN; {rows}; DECLARE c CURSOR FOR {query}"))
                .await;
            let mut fetched = Vec::new();
            for _ in 0..3 {
                cancel_a_write(pair).await;
                fetched.push(pair.first("FETCH 2 c").await);
            }
            cancel_a_write(pair).await;
            assert_eq!(pair.first("UPDATE t SET n = 7").await, "UPDATE 12");
            fetched.push(pair.first("FETCH ALL c").await);
            let mut digits = Vec::from_iter(fetched.concat().chars().filter(char::is_ascii_digit));
            let expected = match order {
                "" => {
                    digits.sort_unstable();
                    "000011112222"
                }
                _ => "120120120120",
            };
            assert_eq!(String::from_iter(digits), expected);
        });
    }
}

#[test]
fn so_does_one_that_locks_rows_or_calls_a_volatile_function() {
    let queries = [
        "SELECT id, n FROM t WHERE pg_sleep(0.1) IS NOT NULL ORDER BY id FOR UPDATE",
        "SELECT id, n FROM t WHERE statement_timestamp() IS NOT NULL ORDER BY id",
        "SELECT id, n FROM t WHERE pg_try_advisory_lock(id) ORDER BY id",
        "SELECT id, n FROM t WHERE id >= current_setting('my.least')::int ORDER BY id",
    ];
    for query in queries {
        tell(TABLE, async |pair| {
            let opening = format!("BEGIN; {ROWS}; SET my.least = 1; DECLARE c CURSOR FOR {query}");
            pair.first(&opening).await;
            cancel_a_write(pair).await;
            assert_eq!(pair.first("FETCH c").await, "1 0", "{query}");
            cancel_a_write(pair).await;
            assert_eq!(pair.first("FETCH ALL c").await, "2 0 3 0 4 0", "{query}");
        });
    }
}

#[test]
fn each_cursor_reads_the_rows_as_it_found_them_whatever_has_spilled_or_been_handed_over() {
    let changes = [
        ("UPDATE t SET n = 1 WHERE id < 3", "1 1 2 1 3 0 4 0"),
        ("DELETE FROM t WHERE id IN (2, 3)", "1 1 4 0"),
        ("INSERT INTO t VALUES (2, 2), (5, 5)", "1 1 2 2 4 0 5 5"),
        (
            "SAVEPOINT s; DELETE FROM t; ROLLBACK TO s",
            "1 1 2 2 4 0 5 5",
        ),
        ("UPDATE t SET id = id + 5", "6 1 7 2 9 0 10 5"),
    ];
    let keys = "WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10)";
    for (spill_bytes, condition) in [(1, ""), (1, keys), (1 << 20, ""), (1 << 20, keys)] {
        let mut settings = Settings::default();
        settings.shard.spill_bytes = spill_bytes;
        tell_with(settings, &format!("{TABLE}; {ROWS}"), async |pair| {
            pair.first("BEGIN").await;
            for (number, (change, _)) in changes.iter().enumerate() {
                let query = format!("SELECT * FROM t {condition} ORDER BY id");
                pair.first(&format!("{change}; DECLARE c{number} CURSOR FOR {query}"))
                    .await;
            }
            pair.first("UPDATE t SET n = 7; DELETE FROM t WHERE id = 7")
                .await;
            pair.hand_over_every_shard().await;
            for (number, (change, rows)) in changes.iter().enumerate().rev() {
                assert_eq!(
                    pair.first(&format!("FETCH ALL c{number}")).await,
                    *rows,
                    "{change}"
                );
                pair.first("UPDATE t SET n = n + 1").await;
            }
        });
    }
}

#[test]
fn so_does_one_that_finds_them_by_an_index_which_has_not_changed() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, kind int, n int); CREATE INDEX ON t (kind); \
                  INSERT INTO t VALUES (1, 7, 0), (2, 7, 0)";
    tell(schema, async |pair| {
        let declare = "DECLARE c CURSOR FOR SELECT n FROM t WHERE kind = 7";
        pair.first(&format!(
            "BEGIN; UPDATE t SET n = 1; {declare}; UPDATE t SET n = 2"
        ))
        .await;
        assert_eq!(pair.first("FETCH ALL c").await, "1 1");
    });
}

#[test]
fn a_cursor_shows_only_the_additions_that_came_before_it() {
    let schema = format!("{TABLE}; {ROWS}; ALTER TABLE t ALTER n SET (reservable = true)");
    let add = |amount| format!("UPDATE t SET n = n + {amount} WHERE id = 1");
    let declare = |name| format!("DECLARE {name} CURSOR FOR SELECT n FROM t WHERE id = 1");
    for last in ["SELECT 1", "SELECT FROM t FOR UPDATE", "UPDATE t SET n = 0"] {
        tell(&schema, async |pair| {
            pair.first(&format!("BEGIN; {}; {}", add(1), declare("c")))
                .await;
            pair.first(&format!("{}; {}", add(10), declare("d"))).await;
            pair.second(&add(100)).await;
            pair.first(&format!("{}; {last}", add(1000))).await;
            assert_eq!(pair.first("FETCH c").await, "1", "{last}");
            assert_eq!(pair.first("FETCH d").await, "11", "{last}");
        });
    }
}

#[test]
fn nothing_is_kept_for_a_cursor_that_has_no_more_or_that_reads_another_table() {
    let branch = "shard: a row's version is kept for a cursor";
    let schema = format!("{TABLE}; CREATE TABLE u (id int PRIMARY KEY)");
    for (count, has_ended) in [("ALL", true), ("5", true), ("4", false), ("0", false)] {
        tell(&schema, async |pair| {
            let others = "INSERT INTO u VALUES (1), (2), (3), (4)";
            let opening = format!("BEGIN; {ROWS}; {others}; DECLARE c CURSOR FOR SELECT id FROM t");
            pair.first(&format!("{opening}; MOVE {count} c")).await;
            probe::take_rare_counts();
            pair.first("DELETE FROM u").await;
            assert!(!probe::has_reached(branch));
            pair.first("INSERT INTO t VALUES (5, 5); DELETE FROM t WHERE id = 4")
                .await;
            assert_eq!(probe::has_reached(branch), !has_ended, "{count}");
            let left = if count == "0" { "MOVE 4" } else { "MOVE 0" };
            assert_eq!(pair.first("MOVE ALL c").await, left, "{count}");
        });
    }
}

#[test]
fn a_cursor_that_shares_keys_goes_on_past_a_large_update_of_other_columns() {
    let schema = format!("{TABLE}; {ROWS}; CREATE INDEX ON t (n)");
    let mut settings = Settings::default();
    settings.shard.spill_bytes = 1;
    tell_with(settings, &schema, async |pair| {
        let declare = "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id FOR KEY SHARE";
        pair.first(declare).await;
        assert_eq!(pair.first("FETCH c").await, "1 0");
        pair.second("UPDATE t SET n = 1").await;
        assert_eq!(pair.first("FETCH ALL c").await, "2 0 3 0 4 0");
    });
}

#[test]
fn it_still_judges_a_row_that_a_large_transaction_had_to_itself() {
    for max_note_bytes in [1 << 20, 1] {
        let mut settings = Settings::default();
        (settings.shard.spill_bytes, settings.shard.max_note_bytes) = (1, max_note_bytes);
        tell_with(settings, &format!("{TABLE}; {ROWS}"), async |pair| {
            let owning = "BEGIN; SELECT FROM t WHERE id = 2 FOR UPDATE; UPDATE t SET n = 1";
            pair.first(owning).await;
            let sharing = "SELECT n FROM t WHERE id = 2 FOR KEY SHARE";
            assert_eq!(pair.waiting(sharing, "COMMIT").await, "1");
        });
    }
}
