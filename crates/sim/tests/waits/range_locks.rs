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
