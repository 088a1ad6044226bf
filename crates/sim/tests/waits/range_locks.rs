//! Locks that have outgrown their memory do not make SKIP LOCKED pass over free rows.

use node::Settings;

use crate::pair::{Pair, tell_with};

const FREE: &str = "SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED";

fn with_odd_rows_locked(story: impl AsyncFnOnce(&mut Pair)) {
    let schema = "CREATE TABLE t (tenant int, id int, PRIMARY KEY (tenant, id)); \
                  INSERT INTO t SELECT 1, generate_series(1, 7)";
    let mut settings = Settings::default();
    settings.shard.max_note_bytes = 1;
    tell_with(settings, schema, async |pair| {
        pair.first("BEGIN; SELECT FROM t WHERE id % 2 = 1 FOR UPDATE")
            .await;
        story(pair).await;
    });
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
fn a_transaction_whose_locks_find_no_room_at_all_fails_and_nobody_else() {
    let schema = "CREATE TABLE t (tenant int, id int, PRIMARY KEY (tenant, id)); \
                  INSERT INTO t SELECT 1, generate_series(1, 8000)";
    let mut settings = Settings::default();
    settings.shard.max_note_bytes = 50_000;
    settings.shard.max_locked_bytes = 100_000;
    tell_with(settings, schema, async |pair| {
        let lock =
            |most| format!("SELECT count(*) FROM (SELECT FROM t WHERE id <= {most} FOR UPDATE) l");
        assert_eq!(pair.first(&format!("BEGIN; {}", lock(2000))).await, "2000");
        assert_eq!(pair.first(&lock(8000)).await, "53200");
        assert_eq!(pair.second("DELETE FROM t WHERE id = 7").await, "DELETE 1");
    });
}
