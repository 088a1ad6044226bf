//! Holds a backup against the ledger. One cluster is backed up under load and faults. Another, of a shape of
//! its own, is restored under faults of its own, while the command is killed again and again.
//!
//! What was true at the backup's moment is read from the first cluster's stores, behind their backs. A client
//! of the second must find no tables, or else exactly that.

use std::cell::Cell;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use backup::{Error, InMemory, Job, Progress};
use base::Timestamp;
use futures_lite::future::or;
use futures_util::future::join;
use node::{AccessError, Admin};
use simhost::{Machine, Random, Sim};

use crate::check::{self, Violation};
use crate::client::Failure;
use crate::cluster::Cluster;
use crate::faults::{Fault, Saboteur};
use crate::run::{Trial, found};
use crate::scenario::{self, Scenario};
use crate::workload::{Clients, Row, Table};

const UNDEFINED_TABLE: &str = "42P01";
/// How long a healed cluster has to take in a backup.
const MAX_RESTORE: Duration = Duration::from_secs(600);
const PAUSE: Duration = Duration::from_millis(100);

/// The rows of each lasting table, by their ids.
type Books = BTreeMap<(Table, i64), Row>;

/// The machine on which an operator's commands run, one at a time.
#[derive(Clone)]
pub struct Operator {
    pub machine: Machine,
    pub settings: backup::Settings,
    /// The last word of the latest command.
    pub progress: Rc<RefCell<Option<Progress>>>,
    cluster: Cluster,
}

impl Operator {
    pub fn new(sim: &Sim, name: &str, cluster: &Cluster) -> Self {
        Self {
            machine: sim.machine(name),
            settings: backup::Settings::default(),
            progress: Rc::default(),
            cluster: cluster.clone(),
        }
    }

    fn drawn(sim: &Sim, cluster: &Cluster) -> Self {
        let mut operator = Self::new(sim, "operator", cluster);
        operator.settings.chunk_bytes = sim.random().pick(&[200, 2000, 1 << 20]);
        operator.settings.parallelism = sim.random().pick(&[1, 2, 16]);
        operator
    }

    /// Kills any earlier command, and starts this one.
    pub fn run<T: 'static, Command: AsyncFnOnce(Job<'_>) -> Result<T, Error> + 'static>(
        &self,
        repository: &Rc<InMemory>,
        command: Command,
    ) -> impl Future<Output = Result<T, Error>> + use<T, Command> {
        self.machine.restart();
        self.progress.take();
        let oracles = Vec::from_iter(self.cluster.living_oracles().map(|it| it.address()));
        let (admin, repository, this) = (
            Admin::new(&self.machine.host(), &oracles),
            repository.clone(),
            self.clone(),
        );
        self.machine.run(async move {
            let unavailable = |error: AccessError| Error::Unavailable(error.to_string());
            command(Job {
                cluster: &admin.access().await.map_err(unavailable)?,
                repository: &*repository,
                settings: &this.settings,
                report: &|progress| _ = this.progress.replace(Some(progress)),
            })
            .await
        })
    }
}

/// A backup, a moment that it covers, and what was true then.
struct Evidence {
    repository: Rc<InMemory>,
    moment: Timestamp,
    books: Books,
}

/// Returns whether the faults let any backup be finished.
pub fn back_up_and_restore(seed: u64) -> Result<bool, Violation> {
    let sim = Sim::new(seed);
    let evidence = sim.run(back_up(&sim))?;
    drop(sim);
    let Some(evidence) = evidence else {
        return Ok(false);
    };
    let sim = Sim::new(!seed);
    sim.run(restore(&sim, &evidence)).map(|()| true)
}

fn draw_scenario(sim: &Sim) -> Scenario {
    let mut scenario = Scenario::draw(sim.random());
    scenario::vary_row_cache(sim.random(), &mut scenario.layout.settings);
    let limits = scenario::draw_limits(sim.random(), &mut scenario.layout.settings);
    sim.network().set_limits(limits);
    if scenario::carries(sim.seed()) {
        scenario::draw_carrying(sim.random(), &mut scenario.layout.settings);
    }
    scenario
}

async fn back_up(sim: &Sim) -> Result<Option<Evidence>, Violation> {
    let (mut scenario, random) = (draw_scenario(sim), sim.random().fork());
    scenario.layout.settings.history.longest_snapshot =
        shard::gc::Settings::default().longest_snapshot;
    let trial = Trial::on(sim, found(sim, &scenario).await, scenario.load.clone()).await;
    let operator = Operator::drawn(sim, &trial.cluster);
    let backups = async {
        let made = match random.chance(0.3) {
            true => take_snapshots(&trial, &operator, scenario.span).await,
            false => follow(&operator, scenario.span, &random).await,
        };
        operator.machine.crash();
        made
    };
    let (summary, made) = join(trial.endure(&scenario), backups).await;
    let (made, _) = (made?, summary?);
    if made.is_empty() {
        return Ok(None);
    }
    let repository = random.pick(&made);
    let manifest = backup::read_manifest(&*repository)
        .await
        .map_err(failed)?
        .expect("it was finished");
    let within = Timestamp(random.within(manifest.snapshot.0..=manifest.through.0));
    let moment = random.pick(&[within, within, manifest.through]);
    let books = books_at(&trial, moment);
    Ok(Some(Evidence {
        repository,
        moment,
        books,
    }))
}

/// Each begins just as something commits.
async fn take_snapshots(
    trial: &Trial<'_>,
    operator: &Operator,
    span: Duration,
) -> Result<Vec<Rc<InMemory>>, Violation> {
    let (host, mut made) = (trial.cluster.host(), Vec::new());
    let take = async {
        loop {
            host.sleep(10 * PAUSE).await;
            trial.await_commits(1).await;
            let repository = Rc::default();
            match operator
                .run(&repository, async |job| job.back_up().await)
                .await
            {
                Ok(_) => made.push(repository),
                Err(Error::HistoryGone | Error::Unavailable(_)) => {}
                Err(error) => return failed(error),
            }
        }
    };
    host.timeout(span, take).await.map_or(Ok(made), Err)
}

/// The command is killed now and then. Once the cluster has a hold for it, it must be able to go on,
/// unless a disk has run short since the last hold lapsed.
async fn follow(
    operator: &Operator,
    span: Duration,
    random: &Random,
) -> Result<Vec<Rc<InMemory>>, Violation> {
    let (host, mut repository, mut is_held) = (operator.cluster.host(), Rc::default(), false);
    let may_lapse = Cell::new(false);
    let watch_disks = async {
        loop {
            let is_short = operator.cluster.everyone().any(|it| it.drive().is_filled());
            may_lapse.update(|it| it || is_short);
            host.sleep(Duration::from_millis(1)).await;
        }
    };
    let follow = async {
        loop {
            let following = operator.run(&repository, async |job| job.follow().await);
            let ending = host.timeout(random.span(PAUSE..=span), following).await;
            operator.machine.crash();
            is_held |= matches!(operator.progress.take(), Some(Progress::Following(..)));
            match ending {
                Ok(Err(Error::HistoryGone)) if !is_held || may_lapse.take() => {
                    (repository, is_held) = (Rc::default(), false);
                }
                Ok(Err(Error::Unavailable(_))) | Err(_) => {}
                Ok(Err(error)) => return failed(error),
            }
            host.sleep(random.span(Duration::ZERO..=10 * PAUSE)).await;
        }
    };
    host.timeout(span, futures_lite::future::or(follow, watch_disks))
        .await
        .map_or(Ok(()), Err)?;
    // The run's last check is that all history has been let go of.
    let release_all = async |job: Job<'_>| {
        let holds = changes::Holds::new(&job.cluster.coordinator);
        Ok(holds.edit(|holds, _| Ok(std::mem::take(holds))).await?)
    };
    while operator.run(&repository, release_all).await.is_err() {
        host.sleep(PAUSE).await;
    }
    let manifest = backup::read_manifest(&*repository).await.map_err(failed)?;
    Ok(Vec::from_iter(manifest.map(|_| repository)))
}

fn books_at(trial: &Trial<'_>, moment: Timestamp) -> Books {
    let versions = trial
        .cluster
        .versions()
        .into_iter()
        .filter_map(|it| trial.decode(it));
    let mut versions = Vec::from_iter(versions.filter(|it| it.timestamp <= moment));
    versions.sort_by_key(|it| it.timestamp);
    let latest = BTreeMap::from_iter(versions.into_iter().map(|it| ((it.table, it.id), it.row)));
    latest
        .into_iter()
        .filter_map(|(key, row)| Some((key, row?)))
        .collect()
}

async fn restore(sim: &Sim, evidence: &Evidence) -> Result<(), Violation> {
    let (mut scenario, random) = (draw_scenario(sim), sim.random().fork());
    // Under the shortest of these, only a transaction of a few rows can ever commit.
    scenario.layout.settings.history = shard::gc::Settings::default();
    scenario.faults.kinds.push(Fault::Crash);
    let cluster = found(sim, &scenario).await;
    let (operator, moment) = (Operator::drawn(sim, &cluster), evidence.moment);
    let run = async || match operator
        .run(&evidence.repository, async move |job| {
            job.restore(Some(backup::Moment::Timestamp(moment))).await
        })
        .await
    {
        Ok(_) | Err(Error::Restored) => Ok(true),
        Err(Error::Unavailable(_)) => Ok(false),
        Err(error) => Err(failed(error)),
    };
    let keep_killing = async {
        loop {
            let life = random.span(Duration::ZERO..=random.pick(&[PAUSE, scenario.span]));
            sim.host().timeout(life, run()).await.unwrap_or(Ok(false))?;
            sim.sleep(PAUSE).await;
        }
    };
    let idle = Clients::new(&cluster, scenario.load.clone(), random.fork());
    let saboteur = Saboteur::new(&cluster, &idle, scenario.faults.clone(), random.fork());
    let faults = async {
        _ = sim.host().timeout(scenario.span, saboteur.rampage()).await;
        Ok(())
    };
    let whole = async {
        or(faults, keep_killing).await?;
        let finish = async {
            cluster.heal();
            saboteur.see_off_the_dead().await;
            loop {
                cluster.heal();
                if run().await? && look(&cluster, evidence, &random).await? {
                    return Ok(());
                }
                sim.sleep(PAUSE).await;
            }
        };
        let stuck = |_| {
            Violation(format!(
                "the healed cluster is not restored\n{}",
                cluster.describe()
            ))
        };
        sim.host()
            .timeout(MAX_RESTORE, finish)
            .await
            .map_err(stuck)?
    };
    or(whole, keep_looking(&cluster, evidence, &random)).await
}

/// Ends only if a client finds something wrong.
async fn keep_looking(
    cluster: &Cluster,
    evidence: &Evidence,
    random: &Random,
) -> Result<(), Violation> {
    while !look(cluster, evidence, random).await? {
        cluster.host().sleep(PAUSE / 10).await;
    }
    std::future::pending().await
}

/// Returns whether a client has found the books, and fails if it has found anything else.
async fn look(
    cluster: &Cluster,
    Evidence { moment, books, .. }: &Evidence,
    random: &Random,
) -> Result<bool, Violation> {
    let reading = read_books(cluster, random.below(cluster.coordinators.len()));
    match cluster
        .host()
        .timeout(300 * PAUSE, reading)
        .await
        .unwrap_or(Err(Failure::Disconnected))
    {
        Ok(found) if found == *books => Ok(true),
        Ok(found) => {
            let key = (books.keys().chain(found.keys()))
                .find(|it| books.get(it) != found.get(it))
                .expect("they differ");
            let (was, is) = (books.get(key), found.get(key));
            Err(Violation(format!(
                "at {moment} {key:?} was {was:?}, and is restored as {is:?}"
            )))
        }
        Err(failure)
            if failure.state() == Some(UNDEFINED_TABLE) || check::is_transient(&failure) =>
        {
            Ok(false)
        }
        Err(failure) => Err(Violation(format!(
            "during a restore, nothing justifies {failure}"
        ))),
    }
}

async fn read_books(cluster: &Cluster, coordinator: usize) -> Result<Books, Failure> {
    let mut client = cluster
        .connect(coordinator)
        .await
        .or(Err(Failure::Disconnected))?;
    let mut books = Books::new();
    for table in Table::LASTING {
        let rows = client
            .execute(&format!("SELECT * FROM {table}"))
            .await?
            .integers();
        books.extend(rows.into_iter().map(|row| ((table, row[0]), row)));
    }
    Ok(books)
}

fn failed(error: Error) -> Violation {
    Violation(format!("an operator's command failed: {error}"))
}
