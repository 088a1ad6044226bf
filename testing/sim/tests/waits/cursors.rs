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
        pair.first("BEGIN; UPDATE t SET n = 1 WHERE id = 1").await;
        pair.first("DECLARE c CURSOR FOR SELECT * FROM t ORDER BY id FOR UPDATE")
            .await;
        assert_eq!(pair.first("FETCH c").await, "1 1");
        pair.first("UPDATE t SET n = 2 WHERE id = 1").await;
        assert_eq!(
            pair.second("UPDATE t SET n = 7 WHERE id = 2").await,
            "UPDATE 1"
        );
        assert_eq!(pair.first("SELECT 1; FETCH c").await, "2 7");
    });
}

#[test]
fn a_cursor_that_had_to_lock_ahead_never_gives_a_row_that_has_since_changed() {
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
        assert_eq!(pair.first("FETCH c").await, "3 0 2");
        assert_eq!(pair.first("FETCH c").await, "0A000");
    });
}

#[test]
fn nor_one_whose_lock_a_rollback_has_released() {
    let queries = [
        "SELECT id, (SELECT count(*) FROM t u WHERE u.id < t.id) FROM t ORDER BY id FOR UPDATE",
        "SELECT id, id - 1 FROM (SELECT id FROM t ORDER BY id) s WHERE pg_try_advisory_xact_lock(id)",
    ];
    let endings = [
        ("SAVEPOINT s; UPDATE t SET n = 1 WHERE id = 1", "34000"),
        ("UPDATE t SET n = 1 WHERE id = 1; SAVEPOINT s", "2 1"),
    ];
    for query in queries {
        for (write, answer) in endings {
            tell(TABLE, async |pair| {
                let opening = format!("BEGIN; {ROWS}; DECLARE c CURSOR FOR {query}; FETCH c");
                assert_eq!(pair.first(&opening).await, "1 0");
                pair.first(write).await;
                pair.first("UPDATE t SET n = 2 WHERE id = 1; ROLLBACK TO s")
                    .await;
                assert_eq!(pair.first("FETCH c").await, answer, "{query}: {write}");
            });
        }
    }
}

/// Has a write time out while it reads the rest of a slow cursor's rows.
async fn cancel_a_write(pair: &mut Pair<'_>) {
    let write = "SAVEPOINT s; SET LOCAL statement_timeout = 150; UPDATE t SET n = 9";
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
fn but_not_if_a_second_run_would_give_other_rows_or_do_anything_twice() {
    for column in ["statement_timestamp()", "pg_advisory_lock(id)"] {
        for next in ["SELECT 1", "UPDATE t SET n = 1 RETURNING 1"] {
            tell(TABLE, async |pair| {
                let query = format!("SELECT id, {column}, pg_sleep(0.1) FROM t");
                pair.first(&format!(
                    "BEGIN; {ROWS}; DECLARE c CURSOR FOR {query}; FETCH c"
                ))
                .await;
                cancel_a_write(pair).await;
                assert!(pair.first(next).await.starts_with('1'), "{column}");
                assert_eq!(pair.first("FETCH c").await, "34000", "{column}: {next}");
            });
        }
    }
}

#[test]
fn nor_if_it_would_go_by_a_setting_that_has_changed() {
    tell(TABLE, async |pair| {
        let query = "SELECT id, pg_sleep(0.1) FROM t \
                     WHERE id >= current_setting('my.least')::int ORDER BY id";
        let opening = format!("BEGIN; {ROWS}; SET my.least = 2; DECLARE c CURSOR FOR {query}");
        pair.first(&opening).await;
        assert!(pair.first("FETCH c").await.starts_with('2'));
        pair.first("SET my.least = 1").await;
        cancel_a_write(pair).await;
        assert_eq!(pair.first("FETCH c").await, "34000");
    });
}

#[test]
fn a_second_run_that_picks_other_rows_gives_none_out_of_order() {
    let rows = "INSERT INTO t SELECT g, 0 FROM generate_series(1, 24) g";
    tell(TABLE, async |pair| {
        let mut lasted = 0;
        for count in (4..20).cycle().take(64) {
            let query = format!(
                "SELECT id, pg_sleep(0.1) FROM (SELECT id FROM t LIMIT {count}) s ORDER BY id"
            );
            pair.first(&format!("BEGIN; {rows}; DECLARE c CURSOR FOR {query}"))
                .await;
            let id = |row: String| row.trim().parse::<u32>().unwrap();
            let first = id(pair.first("FETCH c").await);
            cancel_a_write(pair).await;
            let second = id(pair.first("FETCH c").await);
            assert!(first < second, "{first} came before {second}");
            lasted += u32::from(second != 34000);
            pair.first("ROLLBACK").await;
        }
        assert!(lasted > 0);
    });
}

/// Reading ahead is where a cancel would close it, or have it run again and perhaps find more rows.
#[test]
fn a_write_leaves_alone_a_cursor_that_has_said_that_it_has_no_more() {
    let branch = "sql: a cursor is read to its end before its table is written";
    for (count, has_ended) in [("ALL", true), ("5", true), ("4", false), ("0", false)] {
        tell(TABLE, async |pair| {
            let opening = format!("BEGIN; {ROWS}; DECLARE c CURSOR FOR SELECT id FROM t");
            pair.first(&format!("{opening}; MOVE {count} c")).await;
            probe::take_rare_counts();
            pair.first("INSERT INTO t VALUES (5, 5)").await;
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
