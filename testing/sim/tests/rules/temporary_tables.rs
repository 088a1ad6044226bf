//! Temporary tables cost other sessions nothing, and leave nothing behind however their own ends.

use std::time::Duration;

use base::TableId;

use crate::history::tell;
use crate::stage::{Alice, Bank, Bob, SECOND, Teller, state};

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
        let (mut drawer, mut late) = (bank.teller().await, bank.teller().await);
        late.run(CREATE).await.unwrap();
        (drawer.run("CREATE TEMP TABLE numbered (id serial)").await).unwrap();
        bank.cluster.coordinators[0].pause();
        bank.sim.sleep(PAST_THE_LEASE).await;
        assert_eq!(stored_rows(bank), of_the_idle);
        assert_eq!(count(&mut idle).await, 20);
        // It names nothing temporary until it runs, and it runs before the lease is next renewed.
        let draw = "SELECT nextval(pg_get_serial_sequence('numbered', 'id'))";
        let drawing = bank.stalled(SECOND, drawer.run(draw)).await;
        let reading = bank.stalled(SECOND, silenced.run("TABLE t")).await;
        bank.cluster.coordinators[0].resume();
        assert_eq!(state(drawing.await), "08006");
        assert_eq!(state(reading.await), "08006");
        for mut ended in [drawer, silenced] {
            assert!(ended.run("DISCARD TEMP").await.is_err());
        }
        // The coordinator's next renewal must not revive a lease, nor keep it from taking a new one.
        bank.sim.sleep(SECOND).await;
        assert!(late.run("TABLE t").await.is_err());
        let mut anew = bank.teller().await;
        anew.run(CREATE).await.unwrap();
        assert_eq!(count(&mut anew).await, 20);
    });
}

#[test]
fn a_type_is_kept_for_a_table_that_is_being_made_and_freed_when_its_coordinator_has_died() {
    tell(&["change-under-a-temporary-object"], async |bank| {
        let mut migration = bank.teller().await;
        (migration.run("CREATE TYPE amount AS (cents int)").await).unwrap();
        let create = "CREATE TEMP TABLE t AS SELECT ROW(1)::amount AS n";
        let mut owner = bank.holder(create).await;
        let alter = "ALTER TYPE amount ADD ATTRIBUTE currency text";
        let altering = bank.stalled(SECOND, migration.run(alter)).await;
        owner.run("COMMIT").await.unwrap();
        assert_eq!(state(altering.await), "55006");
        let cents = owner.run("SELECT (n).cents FROM t").await.unwrap();
        assert_eq!(cents.integers(), [[1]]);
        bank.cluster.coordinators[1].crash();
        bank.sim.sleep(Duration::from_secs(5 * 60 + 1)).await;
        migration.run(alter).await.unwrap();
    });
}

#[test]
fn a_transaction_that_is_run_again_unseen_makes_and_fills_its_table_once() {
    tell(&[], async |bank| {
        let pay = "UPDATE accounts SET balance = balance + 1";
        let (mut client, mut rival) = (bank.teller().await, bank.holder(pay).await);
        let work = format!("BEGIN; TABLE accounts; {CREATE}; {pay}; COMMIT");
        let work = bank.stalled(SECOND / 2, client.run(&work)).await;
        rival.run("COMMIT").await.unwrap();
        work.await.unwrap();
        assert_eq!(count(&mut client).await, 20);
        assert_eq!(bank.balances().await, [102, 102]);
    });
}

#[test]
fn a_table_that_hides_a_permanent_one_takes_the_writes_that_had_a_template() {
    tell(&[], async |bank| {
        let (mut client, transfer) = (bank.teller().await, [(Alice, -1), (Bob, 1)]);
        let mut pay_often = async |first: &str| {
            client.run(first).await.unwrap();
            for _ in 0..5 {
                client.pipeline(&transfer, "COMMIT").await.last().unwrap();
            }
            client.balances().await
        };
        assert_eq!(pay_often("SELECT").await, [95, 105]);
        let hide = "CREATE TEMP TABLE accounts (LIKE accounts INCLUDING ALL); \
                    INSERT INTO accounts TABLE public.accounts";
        assert_eq!(pay_often(hide).await, [90, 110]);
        assert_eq!(bank.balances().await, [95, 105]);
        let reveal = "ALTER TABLE accounts RENAME TO copied";
        assert_eq!(pay_often(reveal).await, [90, 110]);
        assert_eq!(bank.balances().await, [90, 110]);
    });
}
