//! `ledgerline demo`: Quillpay's day on a throwaway cluster, from the first account to the last check.

use std::num::NonZero;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use indicatif::HumanCount;
use local::{Cluster, Shape};
use tempfile::TempDir;
use tokio::sync::oneshot;
use workload::quillpay::{self, LoadOptions, Run, RunOptions};
use workload::{Interrupt, Interrupts, Login, Target};

use crate::output::say;

const ACCOUNTS_PER_CORE: usize = 50_000;
const MAX_ACCOUNTS: usize = 1_000_000;
const CLIENTS_PER_CORE: usize = 8;
const MAX_CLIENTS: usize = 256;
/// Machines with this many cores get a second coordinator and a fourth data node.
const ROOMY_CORES: usize = 8;
const STOP_POLL: Duration = Duration::from_millis(25);

#[derive(clap::Args)]
pub struct Args {
    /// End by itself after this many seconds of transfers [default: run until Ctrl-C]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    seconds: Option<u32>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut interrupts = Interrupts::catch()?;
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let mut cluster = Throwaway::create(cores)?;
    let outcome = present(&mut cluster, cores, args.seconds, &mut interrupts).await;
    drop(cluster);
    outcome?;
    say("\nThe cluster is stopped, and its folder is removed.")
}

async fn present(
    cluster: &mut Throwaway,
    cores: usize,
    seconds: Option<u32>,
    interrupts: &mut Interrupts,
) -> anyhow::Result<()> {
    let Some(run) = interrupts.race(open(cluster, cores, seconds)).await else {
        return Ok(());
    };
    let run = run?;
    tokio::select! {
        shown = quillpay::show_progress(&run) => shown?,
        interrupt = interrupts.next() => match interrupt {
            Interrupt::CtrlC => run.stop(),
            Interrupt::Termination => return Ok(()),
        },
    }
    let closed = interrupts.race(close(&cluster.target()?, run)).await;
    closed.unwrap_or(Ok(()))
}

/// Starts the cluster, loads the accounts and sets the transfers going.
async fn open(cluster: &mut Throwaway, cores: usize, seconds: Option<u32>) -> anyhow::Result<Run> {
    let (shape, dir) = (cluster.nodes.shape(), cluster.nodes.dir().to_owned());
    say(format_args!(
        "Starting 3 oracles, {} data nodes and {} in {}",
        shape.data_nodes,
        match shape.coordinators {
            1 => "a coordinator".to_owned(),
            several => format!("{several} coordinators"),
        },
        dir.display(),
    ))?;
    cluster.start().await?;

    let target = cluster.target()?;
    let load = LoadOptions {
        accounts: MAX_ACCOUNTS.min(cores * ACCOUNTS_PER_CORE) as i64,
        replace: false,
    };
    quillpay::load(&target, &load, &quillpay::progress_bar("Loading accounts")).await?;

    let options = RunOptions {
        clients: MAX_CLIENTS.min(cores * CLIENTS_PER_CORE) as u16,
        seconds,
        ..RunOptions::default()
    };
    say(format_args!(
        "Loaded {accounts} accounts, each kept in three copies.\n\n\
         Join in from another terminal:\n\n  \
         eval \"$({program} local env --dir {dir})\" && psql\n  \
         SELECT * FROM accounts ORDER BY balance DESC LIMIT 5;\n  \
         SELECT * FROM ledgerline.shards;\n\n\
         {clients} clients are sending transfers, and an audit adds up every balance each second.\n\
         Ctrl-C ends the demo.\n",
        accounts = HumanCount(load.accounts as u64),
        program = std::env::current_exe()?.display(),
        dir = dir.display(),
        clients = options.clients,
    ))?;
    Run::start(&target, options, None).await
}

/// Reports on the run, and checks that nothing it was told has been lost.
async fn close(target: &Target, run: Run) -> anyhow::Result<()> {
    let (report, record) = run.finish().await;
    say(format_args!("\n{report}\n"))?;
    let bar = quillpay::progress_bar("Reconciling the books");
    let found = quillpay::verify(target, &[record], &bar).await?;
    drop(bar);
    say(&found)?;
    report.wrong_answers.expect_none()?;
    found.wrong_answers.expect_none()
}

/// A local cluster whose processes and folder go when it is dropped.
struct Throwaway {
    nodes: Cluster,
    starter: Option<JoinHandle<()>>,
    _folder: TempDir,
}

impl Throwaway {
    fn create(cores: usize) -> anyhow::Result<Self> {
        let folder = TempDir::with_prefix("ledgerline-demo-").context("making a folder")?;
        let extra = usize::from(cores >= ROOMY_CORES);
        let shape = Shape {
            data_nodes: 3 + extra,
            coordinators: 1 + extra,
            ..Shape::default()
        };
        Ok(Self {
            nodes: Cluster::create(&std::env::current_exe()?, folder.path(), shape)?,
            starter: None,
            _folder: folder,
        })
    }

    async fn start(&mut self) -> anyhow::Result<()> {
        let (nodes, (report, outcome)) = (self.nodes.clone(), oneshot::channel());
        self.starter = Some(thread::spawn(move || drop(report.send(nodes.start()))));
        Ok(outcome.await??)
    }

    fn target(&self) -> anyhow::Result<Target> {
        let login = Login::superuser(self.nodes.operator().as_ref())?;
        Ok(Target::new(self.nodes.sql_addresses(), login))
    }
}

impl Drop for Throwaway {
    fn drop(&mut self) {
        // An interrupted start goes on launching nodes until it sees one of them die.
        while self.starter.as_ref().is_some_and(|it| !it.is_finished()) && self.nodes.stop().is_ok()
        {
            thread::sleep(STOP_POLL);
        }
        if let Err(error) = self.nodes.stop() {
            let _ = say(format_args!("warning: a node is still running: {error}"));
        }
    }
}
