//! A backup that follows, and the moments to which it can be restored.

use std::convert::Infallible;
use std::io;
use std::rc::Rc;

use async_trait::async_trait;
use backup::{Error, InMemory, Job, Progress, Repository, read_manifest};
use base::{Host, Timestamp, probe};
use bytes::Bytes;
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
        || matches!(*operator.progress.borrow(), Some(Progress::Following(it, _)) if it >= moment);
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
fn an_index_that_was_being_built_is_not_restored_and_can_be_made_again() {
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
                    job.restore(Some(backup::Moment::Timestamp(Timestamp(moment))))
                        .await
                })
                .await
                .unwrap();
            let teller = &mut client(cluster, "INSERT INTO t VALUES (0, 0)").await;
            let unfinished = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
            assert_eq!(teller.integer(unfinished).await, Ok(0));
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

#[test]
fn a_quiet_moment_needs_none_of_the_changes_that_come_after_it() {
    for is_restarted in [false, true] {
        let repository = Rc::<InMemory>::default();
        let quiet = with_cluster(async |sim, cluster, mut operator| {
            operator.settings = backup::Settings::default();
            let teller = &mut client(cluster, TABLE).await;
            drop(follow(sim, &operator, &repository).await);
            teller.execute(INSERT).await.unwrap();
            sim.sleep(5 * SECOND).await;
            let quiet = moment_after(teller, "SELECT 1").await;
            sim.sleep(5 * SECOND).await;
            let earlier = repository.files().clone();
            if is_restarted {
                operator.machine.crash();
            }
            let deleted = moment_after(teller, "DELETE FROM t").await;
            if is_restarted {
                drop(follow(sim, &operator, &repository).await);
            }
            cover(sim, &operator, deleted).await;
            let mut files = repository.files();
            let last = files.iter_mut().rfind(|it| !earlier.contains_key(it.0));
            last.unwrap().1.truncate(10);
            quiet
        });
        assert_eq!(restored(&repository, Some(quiet), "SELECT * FROM t"), [[1]]);
        with_cluster(async |_, _, operator| {
            let whole = operator.run(&repository, async |job| job.restore(None).await.map(drop));
            assert!(
                matches!(whole.await, Err(Error::DamagedLater { through, .. }) if through > quiet)
            );
        });
    }
}

#[test]
fn a_follower_says_when_it_gets_no_further_and_goes_on_when_it_can() {
    with_cluster(async |sim, cluster, operator| {
        drop(follow(sim, &operator, &Rc::default()).await);
        cluster.members().for_each(|it| it.crash());
        sim.sleep(15 * SECOND).await;
        assert!(matches!(
            operator.progress.take(),
            Some(Progress::Stalled(_))
        ));
        cluster.heal();
        sim.sleep(30 * SECOND).await;
        assert!(matches!(
            operator.progress.take(),
            Some(Progress::Following(..))
        ));
    });
}

struct SlowToRead<'a>(&'a dyn Repository, Host);

#[async_trait(?Send)]
impl Repository for SlowToRead<'_> {
    async fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        self.1.sleep(3 * SECOND).await;
        self.0.get(name).await
    }

    async fn put(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.0.put(name, contents).await
    }

    async fn replace(&self, name: &str, old: Option<Bytes>, new: Bytes) -> io::Result<bool> {
        self.0.replace(name, old, new).await
    }
}

#[test]
fn a_second_follower_that_reads_slowly_does_not_think_that_the_cluster_went_back() {
    with_cluster(async |sim, cluster, first| {
        let (repository, second) = (Rc::default(), Operator::new(sim, "second", cluster));
        let ending = follow(sim, &first, &repository).await;
        let machine = second.machine.clone();
        let later_ending = second.run(&repository, async move |job| {
            let repository = &SlowToRead(job.repository, machine.host());
            Job { repository, ..job }.follow().await
        });
        let Err(error) = futures_lite::future::or(ending, later_ending).await;
        assert!(matches!(error, Error::Superseded), "{error}");
    });
}
