//! What others can do to a cluster while it is being restored.

use std::rc::Rc;

use backup::{Error, InMemory, Progress};
use base::probe;
use sim::Operator;
use simhost::Sim;

use super::{back_up, client, restored, with_cluster};
use crate::stage::{SECOND, prove};

const SUM: &str = "SELECT sum(n)::bigint FROM t";

fn a_backup() -> Rc<InMemory> {
    with_cluster(async |_, cluster, operator| {
        client(cluster, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 100), 1").await;
        back_up(&operator).await
    })
}

fn restore(
    operator: &Operator,
    repository: &Rc<InMemory>,
) -> impl Future<Output = Result<(), Error>> + use<> {
    operator.run(repository, async |job| job.restore(None).await.map(drop))
}

/// Starts a restore, and freezes it once it has written some rows.
async fn restore_in_part(
    sim: &Sim,
    operator: &Operator,
    repository: &Rc<InMemory>,
) -> impl Future<Output = Result<(), Error>> + use<> {
    let outcome = restore(operator, repository);
    sim.wait_until(|| {
        matches!(
            *operator.progress.borrow(),
            Some(Progress::Restoring { done: 2.., .. })
        )
    })
    .await;
    operator.machine.pause();
    outcome
}

#[test]
fn an_interrupted_restore_shows_nothing_and_only_the_same_backup_can_finish_it() {
    let (repository, mut other) = (a_backup(), None);
    with_cluster(async |sim, _, operator| {
        sim.sleep(SECOND).await;
        back_up(&operator).await;
        other = Some(back_up(&operator).await);
    });
    prove(&["restore-the-catalog-first"], |bug| {
        with_cluster(async |sim, cluster, operator| {
            probe::plant(bug);
            drop(restore_in_part(sim, &operator, &repository).await);
            let mut early = client(cluster, "SELECT 1").await;
            assert_eq!(early.integer(SUM).await.unwrap_err().state(), Some("42P01"));
            assert!(matches!(
                restore(&operator, other.as_ref().unwrap()).await,
                Err(Error::OtherRestore)
            ));
            restore(&operator, &repository).await.unwrap();
            assert_eq!(early.integer(SUM).await, Ok(100));
        });
    });
}

#[test]
fn a_restore_that_wakes_after_another_has_finished_overwrites_nothing() {
    let repository = a_backup();
    prove(&["restore-without-the-claim"], |bug| {
        with_cluster(async |sim, cluster, sleeper| {
            probe::plant(bug);
            let outcome = restore_in_part(sim, &sleeper, &repository).await;
            restore(&Operator::new(sim, "second", cluster), &repository)
                .await
                .unwrap();
            let mut teller = client(cluster, "UPDATE t SET n = 2").await;
            sleeper.machine.resume();
            assert!(matches!(outcome.await, Err(Error::Superseded)));
            assert_eq!(teller.integer(SUM).await, Ok(200));
        });
    });
}

#[test]
fn a_table_that_is_made_during_a_restore_has_none_of_its_rows_and_stops_it() {
    let repository = a_backup();
    with_cluster(async |sim, cluster, operator| {
        let outcome = restore_in_part(sim, &operator, &repository).await;
        let mut early = client(cluster, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
        operator.machine.resume();
        assert!(matches!(outcome.await, Err(Error::NotFresh)));
        assert_eq!(early.integer("SELECT count(*) FROM t").await, Ok(0));
    });
}

#[test]
fn a_namesake_that_was_begun_during_a_restore_cannot_commit_after_it() {
    let repository = a_backup();
    with_cluster(async |sim, cluster, operator| {
        let outcome = restore_in_part(sim, &operator, &repository).await;
        let mut early = client(cluster, "BEGIN; CREATE TABLE t (other text)").await;
        operator.machine.resume();
        let commit = async {
            sim.sleep(5 * SECOND).await;
            early.execute("COMMIT").await
        };
        let (restored, committed) = futures_util::future::join(outcome, commit).await;
        assert_ne!(restored.is_ok(), committed.is_ok());
    });
}

#[test]
fn a_cluster_is_not_fresh_while_a_table_is_being_made_in_it() {
    let repository = a_backup();
    with_cluster(async |_, cluster, operator| {
        let _open = client(cluster, "BEGIN; CREATE TABLE u AS SELECT 1").await;
        assert!(matches!(
            restore(&operator, &repository).await,
            Err(Error::NotFresh)
        ));
    });
}

#[test]
fn a_backup_that_begins_amid_a_restore_has_every_restored_row() {
    let first = a_backup();
    prove(&["back-up-amid-a-restore"], |bug| {
        let (following, plain) = (Rc::default(), Rc::default());
        with_cluster(async |sim, cluster, restorer| {
            probe::plant(bug);
            let outcome = restore_in_part(sim, &restorer, &first).await;
            let operator = Operator::new(sim, "second", cluster);
            drop(operator.run(&following, async |job| job.follow().await));
            let third = Operator::new(sim, "third", cluster);
            let snapshot = third.run(&plain, async |job| job.back_up().await);
            sim.sleep(5 * SECOND).await;
            restorer.machine.resume();
            outcome.await.unwrap();
            snapshot.await.unwrap();
            sim.sleep(5 * SECOND).await;
        });
        assert_eq!(restored(&following, None, SUM), [[100]]);
        assert_eq!(restored(&plain, None, SUM), [[100]]);
    });
}

#[test]
fn a_cluster_that_is_put_to_another_use_after_half_a_restore_is_backed_up() {
    let first = a_backup();
    let second = with_cluster(async |sim, cluster, operator| {
        drop(restore_in_part(sim, &operator, &first).await);
        client(cluster, "CREATE TABLE t AS SELECT 7 AS n").await;
        back_up(&operator).await
    });
    assert_eq!(restored(&second, None, SUM), [[7]]);
}

#[test]
fn a_slot_stops_a_restore_whose_rows_it_would_never_send() {
    let repository = a_backup();
    with_cluster(async |sim, cluster, operator| {
        let outcome = restore_in_part(sim, &operator, &repository).await;
        client(
            cluster,
            "SELECT pg_create_logical_replication_slot('s', 'test_decoding')",
        )
        .await;
        operator.machine.resume();
        assert!(matches!(outcome.await, Err(Error::NotFresh)));
        client(cluster, "SELECT pg_drop_replication_slot('s')").await;
        restore(&operator, &repository).await.unwrap();
    });
}

#[test]
fn a_restore_stops_at_the_disks_reserve_and_goes_on_once_there_is_room() {
    let repository = with_cluster(async |_, cluster, operator| {
        let sql =
            "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)";
        client(cluster, sql).await;
        back_up(&operator).await
    });
    with_cluster(async |sim, cluster, operator| {
        let drives = || cluster.data_nodes.iter().map(|it| it.drive());
        let restore = || operator.run(&repository, async |job| job.restore(None).await);
        drives().for_each(|it| it.fill_up_to(400 << 20));
        sim.sleep(2 * SECOND).await;
        assert!(matches!(restore().await, Err(Error::NoRoom)));
        drives().for_each(|it| it.mend());
        sim.sleep(2 * SECOND).await;
        restore().await.unwrap();
        let sum = client(cluster, "SELECT 1").await.execute(SUM).await;
        assert_eq!(sum.unwrap().integers(), [[5050]]);
    });
}

/// The clocks of the cluster that was backed up were a day ahead of the new cluster's.
#[test]
fn a_restored_cluster_gives_transaction_ids_above_those_in_its_rows() {
    prove(&["restore-below-the-backups-timestamps"], |bug| {
        let repository = with_cluster(async |_, cluster, operator| {
            for oracle in cluster.oracles.iter() {
                oracle.crash();
                oracle.set_wall_clock_forward(24 * 60 * 60 * SECOND);
            }
            cluster.oracles.iter().for_each(|oracle| oracle.start());
            cluster.caught_up().await;
            client(cluster, "CREATE TABLE t AS SELECT txid_current() AS writer").await;
            back_up(&operator).await
        });
        probe::plant(bug);
        let older = "SELECT count(*) FROM t WHERE writer < txid_current()";
        assert_eq!(restored(&repository, None, older), [[1]]);
    });
}

/// Each crash of the primary oracle puts timestamps further ahead of the clocks.
#[test]
fn a_restore_as_of_a_time_has_what_was_committed_by_then_though_the_oracle_has_failed_over() {
    let (repository, time) = with_cluster(async |_, cluster, operator| {
        let mut session = client(cluster, "CREATE TABLE t (n int)").await;
        for _ in 0..4 {
            let primary = cluster.leader(base::GroupId::ORACLE).unwrap();
            primary.crash();
            primary.start();
            session.execute("INSERT INTO t VALUES (1)").await.unwrap();
            cluster.caught_up().await;
        }
        let before = cluster.host().wall_clock();
        let repository = back_up(&operator).await;
        let after = cluster.host().wall_clock();
        let manifest = backup::read_manifest(&*repository).await.unwrap().unwrap();
        let time = manifest.time_of(manifest.through);
        assert!((before..after).contains(&std::time::Duration::from_nanos(time.0)));
        assert!(manifest.through.0 > time.0 + 1_000_000_000);
        (repository, backup::Moment::Time(time))
    });
    with_cluster(async |_, cluster, operator| {
        let restore = async move |job: backup::Job<'_>| job.restore(Some(time)).await.map(drop);
        operator.run(&repository, restore).await.unwrap();
        let sum = client(cluster, "SELECT 1").await.execute(SUM).await;
        assert_eq!(sum.unwrap().integers(), [[4]]);
    });
}
