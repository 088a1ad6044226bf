//! A backup that follows, and the moments to which it can be restored.

use std::convert::Infallible;
use std::rc::Rc;

use backup::{Error, InMemory, Progress, read_manifest};
use base::{Timestamp, probe};
use sim::{Client, Cluster, Layout, Operator};
use simhost::Sim;

use super::{back_up, client, restored, with_cluster};
use crate::stage::{SECOND, prove};

const TABLE: &str = "CREATE TABLE t (id serial PRIMARY KEY)";
const INSERT: &str = "INSERT INTO t DEFAULT VALUES RETURNING id";

/// Returns just as a round has ended.
async fn follow(
    sim: &Sim,
    operator: &Operator,
    repository: &Rc<InMemory>,
) -> impl Future<Output = Result<Infallible, Error>> + use<> {
    let ending = operator.run(repository, async |job| job.follow().await);
    cover(sim, operator, Timestamp::ZERO).await;
    ending
}

/// It is promised to be at most two seconds behind.
async fn cover(sim: &Sim, operator: &Operator, moment: Timestamp) {
    let is_covered =
        || matches!(*operator.progress.borrow(), Some(Progress::Following(it)) if it >= moment);
    sim.host()
        .timeout(2 * SECOND, sim.wait_until(is_covered))
        .await
        .unwrap();
}

async fn moment_after(teller: &mut Client, statement: &str) -> Timestamp {
    teller.execute(statement).await.unwrap();
    Timestamp(teller.integer("SELECT ledgerline.now()").await.unwrap() as u64)
}

#[test]
fn at_any_moment_a_sequence_is_past_its_rows() {
    prove(&["restore-sequences-from-before-the-moment"], |bug| {
        let repository = Rc::default();
        let moments = with_cluster(async |sim, cluster, operator| {
            let (teller, mut moments) = (&mut client(cluster, TABLE).await, Vec::new());
            drop(follow(sim, &operator, &repository).await);
            for mistake in ["SELECT 1", "TRUNCATE t RESTART IDENTITY", "DROP TABLE t"] {
                moments.push(moment_after(teller, INSERT).await);
                cover(sim, &operator, moment_after(teller, mistake).await).await;
            }
            moments
        });
        probe::plant(bug);
        for (moment, next) in moments.into_iter().zip([2, 3, 2]) {
            assert_eq!(restored(&repository, Some(moment), INSERT), [[next]]);
        }
    });
}

#[test]
fn a_sequence_that_is_set_back_just_after_the_moment_repeats_no_number() {
    let repository = Rc::default();
    let (before, after) = with_cluster(async |sim, cluster, operator| {
        let teller = &mut client(cluster, TABLE).await;
        let five = "INSERT INTO t SELECT nextval('t_id_seq') FROM generate_series(1, 5)";
        drop(follow(sim, &operator, &repository).await);
        cover(sim, &operator, moment_after(teller, five).await).await;
        let before = moment_after(teller, five).await;
        moment_after(teller, "DELETE FROM t; SELECT setval('t_id_seq', 1)").await;
        sim.sleep(2 * SECOND).await;
        let after = moment_after(teller, "SELECT 1").await;
        cover(sim, &operator, after).await;
        (before, after)
    });
    assert!(restored(&repository, Some(before), INSERT)[0][0] > 10);
    assert_eq!(restored(&repository, Some(after), INSERT), [[2]]);
}

#[test]
fn no_followed_moment_repeats_a_serial_while_two_coordinators_draw_and_a_follower_restarts() {
    let repository = Rc::default();
    let moments = with_cluster(async |sim, cluster, first| {
        let cached = "ALTER SEQUENCE t_id_seq CACHE 3";
        let mut tellers = [
            client(cluster, TABLE).await,
            cluster.connect(1).await.unwrap(),
        ];
        let mut moments = Vec::new();
        drop(follow(sim, &first, &repository).await);
        let second = Operator::new(sim, "second", cluster);
        for step in 0..12 {
            match step {
                3 => drop(tellers[0].execute(cached).await.unwrap()),
                6 => first.machine.crash(),
                9 => drop(second.run(&repository, async |job| job.follow().await)),
                _ => {}
            }
            moments.push(moment_after(&mut tellers[step % 2], INSERT).await);
            sim.sleep(SECOND / 5).await;
        }
        cover(sim, &second, *moments.last().unwrap()).await;
        moments
    });
    let ask = "SELECT count(*), (nextval('t_id_seq') > max(id))::int FROM t";
    for (moment, rows) in moments.into_iter().zip(1..) {
        assert_eq!(restored(&repository, Some(moment), ask), [[rows, 1]]);
    }
}

#[test]
fn a_quiet_time_is_covered_and_adds_no_file() {
    let repository = Rc::<InMemory>::default();
    let quiet = with_cluster(async |sim, cluster, operator| {
        let teller = &mut client(cluster, TABLE).await;
        drop(follow(sim, &operator, &repository).await);
        let files = repository.files().len();
        sim.sleep(10 * SECOND).await;
        let quiet = moment_after(teller, "SELECT 1").await;
        cover(sim, &operator, quiet).await;
        assert_eq!(repository.files().len(), files);
        cover(
            sim,
            &operator,
            moment_after(teller, "SELECT setval('t_id_seq', 70)").await,
        )
        .await;
        quiet
    });
    assert_eq!(restored(&repository, Some(quiet), INSERT), [[1]]);
    assert_eq!(restored(&repository, None, INSERT), [[71]]);
}

#[test]
fn a_follower_that_dies_just_before_its_manifest_is_written_can_go_on_after_the_retention() {
    prove(&["let-history-go-before-it-is-backed-up"], |bug| {
        let (sim, mut layout, repository) =
            (Sim::new(0), Layout::default(), Rc::<InMemory>::default());
        layout.settings.history.retention = SECOND / 10;
        sim.run(async {
            let cluster = Cluster::start(&sim, &layout).await;
            let (operator, teller) = (
                Operator::new(&sim, "operator", &cluster),
                &mut client(&cluster, TABLE).await,
            );
            probe::plant(bug);
            drop(follow(&sim, &operator, &repository).await);
            let manifest = repository.files()["manifest"].clone();
            let through = read_manifest(&*repository).await.unwrap().unwrap().through;
            teller.execute(INSERT).await.unwrap();
            cover(&sim, &operator, Timestamp(through.0 + 1)).await;
            operator.machine.crash();
            repository.files().insert("manifest".into(), manifest);
            sim.sleep(10 * SECOND).await;
            drop(follow(&sim, &operator, &repository).await);
            cover(&sim, &operator, moment_after(teller, INSERT).await).await;
        });
        drop(sim);
        assert_eq!(
            restored(&repository, None, "SELECT * FROM t ORDER BY id"),
            [[1], [2]]
        );
    });
}

#[test]
fn a_cluster_whose_folders_were_put_back_is_not_followed() {
    prove(&["follow-a-cluster-that-went-back"], |bug| {
        with_cluster(async |sim, cluster, operator| {
            let (repository, teller) = (Rc::default(), &mut client(cluster, TABLE).await);
            probe::plant(bug);
            let ending = follow(sim, &operator, &repository).await;
            let copies = Vec::from_iter(cluster.members().map(|it| it.drive().copy()));
            cover(sim, &operator, moment_after(teller, INSERT).await).await;
            for (member, copy) in cluster.members().zip(copies) {
                member.crash();
                member.drive().restore(&copy);
            }
            cluster.heal();
            assert!(matches!(
                sim.host().timeout(30 * SECOND, ending).await,
                Ok(Err(Error::WentBack))
            ));
        });
    });
}

#[test]
fn a_backup_has_one_follower_and_none_once_it_is_released() {
    with_cluster(async |sim, cluster, first| {
        let (repository, second) = (Rc::default(), Operator::new(sim, "second", cluster));
        let ending = follow(sim, &first, &repository).await;
        first.machine.pause();
        let later_ending = follow(sim, &second, &repository).await;
        first.machine.resume();
        assert!(matches!(ending.await, Err(Error::Superseded)));

        first
            .run(&repository, async |job| job.release().await)
            .await
            .unwrap();
        assert!(matches!(later_ending.await, Err(Error::NotHeld)));
        let plain = first.run(&back_up(&first).await, async |job| job.follow().await);
        assert!(matches!(plain.await, Err(Error::NotHeld)));
    });
}

#[test]
fn an_index_that_was_being_built_is_finished_in_the_restored_cluster() {
    let repository = Rc::default();
    let (before, after) = with_cluster(async |sim, cluster, mut operator| {
        operator.settings = backup::Settings::default();
        let teller = &mut client(cluster, "CREATE TABLE t (id int PRIMARY KEY, n int)").await;
        drop(follow(sim, &operator, &repository).await);
        let before = moment_after(
            teller,
            "INSERT INTO t SELECT i, -i FROM generate_series(1, 50) i",
        )
        .await;
        let after = moment_after(teller, "CREATE UNIQUE INDEX by_n ON t (n)").await;
        cover(sim, &operator, after).await;
        (before.0, after.0)
    });
    let finish = "CREATE UNIQUE INDEX IF NOT EXISTS by_n ON t (n)";
    for moment in (before..=after).step_by((after - before) as usize / 8) {
        with_cluster(async |sim, cluster, operator| {
            operator
                .run(&repository, async move |job| {
                    job.restore(Some(Timestamp(moment))).await
                })
                .await
                .unwrap();
            client(cluster, "INSERT INTO t VALUES (0, 0)").await;
            sim.sleep(10 * SECOND).await;
            assert_eq!(
                client(cluster, finish)
                    .await
                    .integer("SELECT ledgerline.check_index('by_n')")
                    .await,
                Ok(51)
            );
        });
    }
}
