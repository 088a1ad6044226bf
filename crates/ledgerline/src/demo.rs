//! `ledgerline demo`: Quillpay's day on a throwaway cluster, from the first account to the last check.

use std::num::NonZero;
use std::thread;

use indicatif::HumanCount;
use local::{Cluster, Shape};
use workload::quillpay::{self, LoadOptions, Run, RunOptions};
use workload::{Interrupt, Interrupts, Login, Target};

use crate::foreground::{Foreground, temporary_folder};
use crate::output::say;

const ACCOUNTS_PER_CORE: usize = 50_000;
const MAX_ACCOUNTS: usize = 1_000_000;
const CLIENTS_PER_CORE: usize = 8;
const MAX_CLIENTS: usize = 256;
/// Machines with this many cores get a second coordinator and a fourth data node.
const ROOMY_CORES: usize = 8;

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
    let mut nodes = throwaway(cores)?;
    let outcome = present(&mut nodes, cores, args.seconds, &mut interrupts).await;
    drop(nodes);
    outcome?;
    say("\nThe cluster is stopped, and its folder is removed.")
}

async fn present(
    nodes: &mut Foreground,
    cores: usize,
    seconds: Option<u32>,
    interrupts: &mut Interrupts,
) -> anyhow::Result<()> {
    let Some(run) = interrupts.race(open(nodes, cores, seconds)).await else {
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
    let closed = interrupts.race(close(&target(&nodes.cluster)?, run)).await;
    closed.unwrap_or(Ok(()))
}

/// Starts the cluster, loads the accounts and sets the transfers going.
async fn open(nodes: &mut Foreground, cores: usize, seconds: Option<u32>) -> anyhow::Result<Run> {
    let (shape, dir) = (nodes.cluster.shape(), nodes.cluster.dir().to_owned());
    say(format_args!(
        "Starting 3 oracles, {} data nodes and {} in {}",
        shape.data_nodes,
        match shape.coordinators {
            1 => "a coordinator".to_owned(),
            several => format!("{several} coordinators"),
        },
        dir.display(),
    ))?;
    nodes.start().await?;

    let target = target(&nodes.cluster)?;
    let load = LoadOptions {
        accounts: MAX_ACCOUNTS.min(cores * ACCOUNTS_PER_CORE) as i64,
        replace: false,
        period_seconds: None,
    };
    quillpay::load(&target, &load, &quillpay::progress_bar("Loading accounts")).await?;

    let options = RunOptions {
        clients: MAX_CLIENTS.min(cores * CLIENTS_PER_CORE) as u16,
        seconds,
        ..RunOptions::default()
    };
    say(format_args!(
        "Loaded {accounts} accounts, each kept in three copies.\n\n\
         Watch it in a browser, at {console}\n\n  \
         role: ledgerline    password: {password}\n\n\
         Join in from another terminal:\n\n  \
         eval \"$({program} local env --dir {dir})\" && psql\n  \
         SELECT * FROM accounts ORDER BY balance DESC LIMIT 5;\n  \
         SELECT * FROM ledgerline.shards;\n\n\
         {clients} clients are sending transfers, and an audit adds up every balance each second.\n\
         Ctrl-C ends the demo.\n",
        accounts = HumanCount(load.accounts as u64),
        program = std::env::current_exe()?.display(),
        console = nodes.cluster.console().unwrap_or_default(),
        password = nodes
            .cluster
            .operator()
            .map(|it| it.password())
            .transpose()?
            .unwrap_or_default(),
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

fn throwaway(cores: usize) -> anyhow::Result<Foreground> {
    let folder = temporary_folder("ledgerline-demo-")?;
    let extra = usize::from(cores >= ROOMY_CORES);
    let shape = Shape {
        data_nodes: 3 + extra,
        coordinators: 1 + extra,
        ..Shape::default()
    };
    let cluster = Cluster::create(&std::env::current_exe()?, folder.path(), shape)?;
    Ok(Foreground::new(cluster, Some(folder)))
}

fn target(cluster: &Cluster) -> anyhow::Result<Target> {
    let login = Login::superuser(cluster.operator().as_ref())?;
    Ok(Target::new(cluster.sql_addresses(), login))
}
