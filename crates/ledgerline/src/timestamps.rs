//! `ledgerline workload oracle`: how many timestamps the oracle gives, and whether they are right.
//!
//! Each client is a thread with its own host, links and [`oracle::Client`], as a coordinator has.
//! Its callers each ask for one timestamp at a time.

use std::cell::RefCell;
use std::ops::Range;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use base::{Address, ClusterId, Host};
use indicatif::HumanCount;
use rpc::Links;
use tokio::sync::mpsc;

use crate::output::say;

#[derive(Clone, clap::Args)]
pub struct Args {
    /// The folder of a running local cluster
    #[arg(long)]
    dir: PathBuf,
    /// Clients, each on a thread of its own
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    clients: u16,
    /// Requests that each client has under way at once
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u16).range(1..))]
    callers: u16,
    /// How long to run
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
}

/// What the clients share.
struct Trial {
    cluster: ClusterId,
    oracles: Vec<Address>,
    callers: u16,
    end: Instant,
    /// The highest timestamp that any caller has been given.
    highest: AtomicU64,
}

/// The timestamps that one client was given, as runs of consecutive ones.
#[derive(Default)]
struct Runs(Vec<Range<u64>>);

impl Runs {
    fn push(&mut self, timestamp: u64) {
        match self.0.last_mut() {
            Some(run) if run.end == timestamp => run.end += 1,
            _ => self.0.push(timestamp..timestamp + 1),
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = local::Cluster::open(&std::env::current_exe()?, &args.dir)?;
    let id = cluster.status()?.cluster;
    let started = Instant::now();
    let trial = Arc::new(Trial {
        cluster: id.context("the cluster has not been founded")?,
        oracles: cluster.oracle_addresses(),
        callers: args.callers,
        end: started + Duration::from_secs(args.seconds.into()),
        highest: AtomicU64::new(0),
    });
    let credentials = cluster.credentials()?;
    let start = |trial| {
        let credentials = credentials.clone();
        thread::spawn(|| host::run(credentials, async |host| client(host, trial).await)?)
    };
    let clients: Vec<_> = (0..args.clients).map(|_| start(trial.clone())).collect();
    let mut runs = Vec::new();
    for client in clients {
        runs.extend(client.join().expect("a panic ends the process")?.0);
    }
    let seconds = started.elapsed().as_secs_f64();

    runs.sort_unstable_by_key(|run| run.start);
    let repeat = runs.windows(2).find(|pair| pair[1].start < pair[0].end);
    ensure!(repeat.is_none(), "timestamps were given twice: {repeat:?}");
    let count: u64 = runs.iter().map(|run| run.end - run.start).sum();
    say(format_args!(
        "{} timestamps a second: {} in {seconds:.1} s. None repeated, and none went back.",
        HumanCount((count as f64 / seconds) as u64),
        HumanCount(count),
    ))
}

async fn client(host: Host, trial: Arc<Trial>) -> anyhow::Result<Runs> {
    let links = Links::new(&host);
    links.set_cluster(trial.cluster);
    let oracle = oracle::Client::new(&host, &links, trial.oracles.clone());
    let runs = Rc::<RefCell<Runs>>::default();
    let (report, mut outcomes) = mpsc::channel(trial.callers.into());
    for _ in 0..trial.callers {
        let (oracle, trial, runs) = (oracle.clone(), trial.clone(), runs.clone());
        let report = report.clone();
        host.spawn(async move { drop(report.try_send(caller(&oracle, &trial, &runs).await)) });
    }
    drop(report);
    while let Some(outcome) = outcomes.recv().await {
        outcome?;
    }
    Ok(runs.take())
}

async fn caller(
    oracle: &oracle::Client,
    trial: &Trial,
    runs: &RefCell<Runs>,
) -> anyhow::Result<()> {
    while Instant::now() < trial.end {
        let earlier = trial.highest.load(Ordering::SeqCst);
        let timestamp = oracle.now().await?.timestamp.0;
        ensure!(
            timestamp > earlier,
            "{timestamp} was asked for after {earlier} had been given"
        );
        trial.highest.fetch_max(timestamp, Ordering::SeqCst);
        runs.borrow_mut().push(timestamp);
    }
    Ok(())
}
