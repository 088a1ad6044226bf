//! Temporary tables cost other sessions nothing, and leave nothing behind however their own ends.

use std::time::Duration;

use base::TableId;

use crate::history::tell;
use crate::stage::{Bank, SECOND, Teller, state};

const CREATE: &str = "CREATE TEMP TABLE t (id serial PRIMARY KEY, n int UNIQUE);
    INSERT INTO t (n) SELECT generate_series(1, 20)";
/// Time enough for a sweep, and for the storage that it gives tombstones to go.
const AGES: Duration = Duration::from_secs(70);
/// A lease's term, and two sweeps.
const PAST_THE_LEASE: Duration = Duration::from_secs(7 * 60 + 10);

/// At every replica.
fn stored_rows(bank: &Bank) -> usize {
    let shards = bank.cluster.groups().filter(|it| it.shard().is_some());
    let versions = shards.flat_map(|group| {
        let holders = bank.cluster.holders(group).into_iter();
        holders.flat_map(move |it| shard::inspect::versions(&*it.drive().inspect(), group).unwrap())
    });
    versions
        .filter(|it| it.0.table() >= TableId::FIRST_TEMPORARY)
        .count()
}

async fn count(teller: &mut Teller) -> i64 {
    teller
        .run("SELECT count(*) FROM t")
        .await
        .unwrap()
        .integers()[0][0]
}

#[test]
fn they_start_no_epoch_wait_for_nobody_and_go_with_their_sessions() {
    tell(&[], async |bank| {
        let epoch = bank.oracle.now().await.unwrap().catalog;
        let (mut open, mut other) = (bank.holder(CREATE).await, bank.teller().await);
        bank.within(SECOND, other.run(CREATE)).await.unwrap();
        for sql in [
            "CREATE INDEX ON t (n, id)",
            "ALTER TABLE t ALTER n TYPE bigint",
            "CREATE TEMP TABLE brief ON COMMIT DROP AS TABLE t",
            "CREATE TEMP TABLE emptied ON COMMIT DELETE ROWS AS TABLE t",
        ] {
            bank.within(SECOND, other.run(sql)).await.unwrap();
        }
        open.run("ROLLBACK").await.unwrap();
        bank.sim.sleep(SECOND).await;
        assert_eq!(bank.oracle.now().await.unwrap().catalog, epoch);
        bank.sim.sleep(AGES).await;
        assert_eq!(count(&mut other).await, 20);
        assert!(stored_rows(bank) > 0);
        drop(other);
        bank.sim.sleep(AGES).await;
        assert_eq!(stored_rows(bank), 0);
    });
}

#[test]
fn a_silent_coordinators_are_reclaimed_and_it_is_told_so_while_an_idle_sessions_stay() {
    tell(&["read-past-a-temporary-lease"], async |bank| {
        let (mut silenced, mut idle) = (bank.teller().await, bank.holder(CREATE).await);
        idle.run("COMMIT").await.unwrap();
        bank.settled().await;
        let of_the_idle = stored_rows(bank);
        silenced.run(CREATE).await.unwrap();
        bank.cluster.coordinators[0].pause();
        bank.sim.sleep(PAST_THE_LEASE).await;
        assert_eq!(stored_rows(bank), of_the_idle);
        assert_eq!(count(&mut idle).await, 20);
        bank.cluster.coordinators[0].resume();
        bank.sim.sleep(SECOND).await;
        assert_eq!(state(silenced.run("TABLE t").await), "55000");
        silenced.run("DISCARD TEMP").await.unwrap();
        silenced.run(CREATE).await.unwrap();
        assert_eq!(count(&mut silenced).await, 20);
    });
}
