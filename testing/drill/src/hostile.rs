//! `ledgerline drill hostile`: the check of promise 9, Contained.
//!
//! The client is [`workload::hostile`]. This adds what only Ledgerline can be asked: whether a node
//! has stopped or taken too much memory, or a group has held an election.

mod elections;
mod memory;

use std::collections::BTreeMap;
use std::fs;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use placement::GroupStatus;
use workload::hostile::{self, Report};
use workload::{Login, Target};

use self::elections::Elections;
use self::memory::Memory;
use crate::stage::{Cluster, Shape};
use crate::stop::Stop;

const NODES: &str = "SELECT name, state, is_primary FROM ledgerline.nodes";
const SHARDS: &str = "SELECT id, leader, replicas, term FROM ledgerline.shards";
/// The cluster map hears of a death or an election within this time.
const NEWS_DELAY: Duration = Duration::from_secs(3);
/// Often enough to see each order that the balancer gives.
const CENSUS_EVERY: Duration = Duration::from_secs(1);
const CENSUS_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The SQL address of every coordinator of a running cluster, in whose database the schemas
    /// hostile and hostile_N and the table hostile_bystander are replaced [default: start a cluster]
    #[arg(value_name = "HOST:PORT")]
    addresses: Vec<String>,
    /// Draws the statements [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Stop after this long, even if statements are left
    #[arg(long)]
    seconds: Option<u32>,
    // It lets the attack run beside faults without being blamed for them, which is no gain to
    // measure. It is off because it overlooks the stalls and deaths that the attack is there to
    // find. Turn it on only while something else harms the cluster. See journal/hostile-client.md.
    /// Something else is causing faults, so fail only for internal errors and wrong answers
    #[arg(long, requires = "addresses")]
    beside_faults: bool,
    /// A new or empty folder for the cluster that is started. It is removed if all goes well
    #[arg(long, value_name = "FOLDER", default_value = "drill-hostile")]
    dir: PathBuf,
    #[command(flatten)]
    options: hostile::Options,
    #[command(flatten)]
    shape: Shape,
}

/// The nodes and Raft groups at one moment.
#[derive(Default)]
struct Census {
    is_up: BTreeMap<String, bool>,
    primary: Option<String>,
    groups: BTreeMap<String, GroupStatus>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let stop = Stop::catch()?;
        if !self.addresses.is_empty() {
            let target = Target::new(self.addresses.clone(), Login::from_environment()?);
            return self.attack(&target, None, &stop);
        }
        crate::cli::claim(&self.dir)?;
        eprintln!("Starting a cluster...");
        let cluster = Cluster::start(&self.dir, &self.shape)?;
        let outcome = self.attack(&cluster.target()?, Some(&cluster), &stop);
        drop(cluster);
        match outcome {
            Ok(()) => fs::remove_dir_all(&self.dir)?,
            Err(_) => eprintln!("The nodes' logs and disks are in {}", self.dir.display()),
        }
        outcome
    }

    fn attack(&self, target: &Target, own: Option<&Cluster>, stop: &Stop) -> Result<()> {
        let seed = self.seed.unwrap_or_else(|| fastrand::u32(..).into());
        let census = || {
            std::thread::sleep(NEWS_DELAY);
            own.map_or(Ok(()), Cluster::expect_running)?;
            Census::take(target, own).context("asking the cluster how it is")
        };
        let before = (!self.beside_faults).then(census).transpose()?;
        eprintln!("Attacking, by --seed {seed}");
        let end = (self.seconds).map(|it| Instant::now() + Duration::from_secs(it.into()));
        let (mut elections, mut last_look) = (Elections::default(), Instant::now());
        before.iter().for_each(|it| elections.note(&it.groups));
        let mut memory = Memory::from_environment()?;
        let report = hostile::run(target, &self.options, seed, || {
            memory.look_at(own.map(Cluster::processes).unwrap_or_default());
            if before.is_some() && last_look.elapsed() >= CENSUS_EVERY {
                // A look that is missed can only leave a term without its excuse.
                (Census::take(target, own).iter()).for_each(|it| elections.note(&it.groups));
                last_look = Instant::now();
            }
            stop.is_asked()
                || !memory.breaches().is_empty()
                || end.is_some_and(|end| Instant::now() >= end)
                || own.is_some_and(|cluster| cluster.expect_running().is_err())
        })?;
        writeln!(stdout(), "\n{report}")?;
        let mut breaches = self.breaches(&report);
        if let Some(cluster) = own {
            memory.look_at(cluster.processes());
            writeln!(stdout(), "{memory}")?;
            breaches.extend(memory.breaches());
        }
        if let Some(before) = before {
            match census() {
                Ok(after) => {
                    breaches.extend(after.changes_since(&before));
                    breaches.extend(elections.breaches(&after.groups));
                }
                Err(error) => breaches.push(format!("{error:#}")),
            }
        }
        ensure!(
            breaches.is_empty(),
            "Contained is broken: {}\nhint: add --seed {seed} --replay EPISODE to see one episode again",
            breaches.join("; ")
        );
        Ok(writeln!(stdout(), "Contained: kept")?)
    }

    fn breaches(&self, report: &Report) -> Vec<String> {
        let counts = report.counts.iter();
        let judged = counts.filter(|(kind, _)| !(self.beside_faults && kind.may_come_of_a_fault()));
        Vec::from_iter(judged.map(|(kind, count)| format!("{count} of {kind:?}")))
    }
}

impl Census {
    fn take(target: &Target, own: Option<&Cluster>) -> Result<Self> {
        let ask = async {
            let mut connection = target.connect(0, &[]).await?;
            let nodes = connection.query(NODES).await?.rows;
            anyhow::Ok((nodes, connection.query(SHARDS).await?.rows))
        };
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let answer = async { tokio::time::timeout(CENSUS_TIMEOUT, ask).await };
        let (nodes, shards) = builder.enable_all().build()?.block_on(answer)??;
        let text = |field: &Option<String>| field.clone().unwrap_or_default();
        let mut census = Self::default();
        for node in nodes {
            census.is_up.insert(text(&node[0]), text(&node[1]) == "up");
            if text(&node[2]) == "t" {
                census.primary = node[0].clone();
            }
        }
        for shard in shards {
            let group = GroupStatus {
                demoted: Vec::new(),
                leader: shard[1].clone(),
                replicas: text(&shard[2]).split(", ").map(String::from).collect(),
                term: text(&shard[3]).parse().ok().map(base::Term),
                waiting: None,
            };
            (census.groups).insert(format!("shard {}", text(&shard[0])), group);
        }
        if let Some(cluster) = own {
            // SQL shows which oracle is the primary, but not these terms.
            let status = cluster.status()?;
            census.groups.insert("the oracle".into(), status.oracle);
            census.groups.insert("the map".into(), status.map);
        }
        Ok(census)
    }

    fn changes_since(&self, before: &Self) -> Vec<String> {
        let is_down = |name: &String| self.is_up.get(name) != Some(&true);
        let fallen = (before.is_up.iter()).filter(|(name, was_up)| **was_up && is_down(name));
        let mut changes = Vec::from_iter(fallen.map(|(name, _)| format!("{name} is not up")));
        if self.primary != before.primary {
            changes.push("another oracle is the primary".to_owned());
        }
        changes
    }
}
