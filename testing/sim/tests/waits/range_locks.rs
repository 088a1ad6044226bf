//! Locks that have outgrown their memory do not make SKIP LOCKED pass over free rows.

use node::Settings;

use crate::pair::{Pair, tell_with};

const FREE: &str = "SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED";

/// The story is told with the hashes of the keys in memory, and again with them in the store.
fn with_odd_rows_locked(story: impl AsyncFn(&mut Pair)) {
    let schema = "CREATE TABLE t (tenant int, id int, PRIMARY KEY (tenant, id)); \
                  INSERT INTO t SELECT 1, generate_series(1, 7)";
    for spill_bytes in [1 << 20, 1] {
        let mut settings = Settings::default();
        (settings.shard.max_note_bytes, settings.shard.spill_bytes) = (1, spill_bytes);
        tell_with(settings, schema, async |pair| {
            pair.first("BEGIN; SELECT FROM t WHERE id % 2 = 1 FOR UPDATE")
                .await;
            story(pair).await;
        });
    }
}

#[test]
fn the_rows_between_those_that_were_locked_stay_free() {
    with_odd_rows_locked(async |pair| {
        assert_eq!(pair.second(FREE).await, "2 4 6");
        let one = |id| format!("SELECT id FROM t WHERE id = {id} FOR UPDATE NOWAIT");
        assert_eq!(pair.second(&one(4)).await, "4");
        assert_eq!(pair.second(&one(5)).await, "55P03");
    });
}

#[test]
fn they_stay_free_under_a_new_leader() {
    with_odd_rows_locked(async |pair| {
        pair.hand_over_every_shard().await;
        assert_eq!(pair.second(FREE).await, "2 4 6");
    });
}

#[test]
fn a_rollback_to_a_savepoint_releases_just_the_locks_that_came_since() {
    with_odd_rows_locked(async |pair| {
        pair.first("SELECT FROM t WHERE id = 2 FOR SHARE; SAVEPOINT s")
            .await;
        pair.first("SELECT FROM t WHERE id < 5 FOR UPDATE").await;
        assert_eq!(pair.second(FREE).await, "6");
        pair.first("ROLLBACK TO s").await;
        assert_eq!(pair.second(FREE).await, "4 6");
        let shared = FREE.replace("UPDATE", "SHARE");
        assert_eq!(pair.second(&shared).await, "2 4 6");
    });
}

#[test]
fn a_transaction_may_lock_more_rows_than_even_their_hashes_have_room_for() {
    let schema = "CREATE TABLE t (tenant int, id int, PRIMARY KEY (tenant, id)); \
                  INSERT INTO t SELECT 1, generate_series(1, 8000)";
    let mut settings = Settings::default();
    settings.shard.max_note_bytes = 50_000;
    settings.shard.max_locked_bytes = 100_000;
    tell_with(settings, schema, async |pair| {
        let lock = "SELECT count(*) FROM (SELECT FROM t WHERE id % 3000 > 0 FOR UPDATE) l";
        assert_eq!(pair.first(&format!("BEGIN; {lock}")).await, "7998");
        assert_eq!(pair.second(FREE).await, "3000 6000");
        pair.hand_over_every_shard().await;
        assert_eq!(pair.second(FREE).await, "3000 6000");
        let delete = "DELETE FROM t WHERE id = 7";
        assert_eq!(pair.waiting(delete, "COMMIT").await, "DELETE 1");
    });
}
