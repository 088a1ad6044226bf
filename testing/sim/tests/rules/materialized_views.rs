//! A refresh is seen whole or not at all, and two of them never leave rows of both.

use crate::stage::{Bank, SECOND, Teller, state, tell};

const REFRESH: &str = "REFRESH MATERIALIZED VIEW CONCURRENTLY m";

/// Makes `m` while `t` is empty, and then gives `t` the number 1.
async fn owner(bank: &Bank<'_>) -> Teller {
    let mut owner = bank.teller().await;
    let sql = "CREATE TABLE t (n int); CREATE MATERIALIZED VIEW m AS TABLE t;
        CREATE UNIQUE INDEX ON m (n); INSERT INTO t VALUES (1)";
    owner.run(sql).await.unwrap();
    owner
}

async fn rows(bank: &Bank<'_>) -> Vec<i64> {
    let mut reader = bank.teller().await;
    bank.within(SECOND, reader.run("TABLE m"))
        .await
        .unwrap()
        .integers()
        .concat()
}

#[test]
fn refreshes_take_turns_and_keep_no_reader_waiting() {
    for first in [REFRESH, "REFRESH MATERIALIZED VIEW m"] {
        tell(async |bank| {
            let mut second = owner(bank).await;
            let mut first = bank.holder(&format!("{first}; UPDATE t SET n = 2")).await;
            let waiting = bank.stalled(SECOND, second.run(REFRESH)).await;
            assert!(rows(bank).await.is_empty());
            first.run("COMMIT").await.unwrap();
            waiting.await.unwrap();
            assert_eq!(rows(bank).await, [2]);
        });
    }
}

#[test]
fn one_whose_snapshot_has_missed_another_fails_and_neither_starts_an_epoch() {
    tell(async |bank| {
        let mut owner = owner(bank).await;
        let mut late = bank.repeatable_reader().await;
        let epoch = bank.oracle.now().await.unwrap().catalog;
        owner
            .run(&format!("UPDATE t SET n = 2; {REFRESH}"))
            .await
            .unwrap();
        assert_eq!(state(late.run(REFRESH).await), "40001");
        assert_eq!(rows(bank).await, [2]);
        assert_eq!(bank.oracle.now().await.unwrap().catalog, epoch);
    });
}
