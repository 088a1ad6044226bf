//! `ledgerline workload`.

use std::fmt::Display;
use std::fs;
use std::io::{Write, stderr, stdout};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, bail};
use indicatif::HumanCount;
use serde::Serialize;

use crate::connection::Login;
use crate::quillpay::{self, LoadOptions, Record, Report, Run, RunOptions};
use crate::{Interrupts, Target};

const DEFAULT_RECORDS: &str = "quillpay-records";

/// The subcommands of `ledgerline workload` that speak SQL.
#[derive(Debug, clap::Subcommand)]
pub enum Workload {
    /// A payments company: accounts, transfers and audits. It also runs against PostgreSQL
    #[command(subcommand)]
    Quillpay(Command),
}

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Create the tables and open the accounts
    Load {
        #[command(flatten)]
        options: LoadOptions,
        #[command(flatten)]
        database: Database,
    },
    /// Send transfers, audit the books meanwhile, and report
    Run {
        #[command(flatten)]
        options: RunOptions,
        /// The folder in which to record what was acknowledged, for `verify`
        #[arg(long, value_name = "FOLDER", default_value = DEFAULT_RECORDS)]
        records: PathBuf,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        database: Database,
    },
    /// Reconcile every account and every acknowledged transfer with the ledger
    Verify {
        /// A folder that holds the records of every load machine, at any depth
        #[arg(long, value_name = "FOLDER", default_value = DEFAULT_RECORDS)]
        records: PathBuf,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        database: Database,
    },
    /// Copy the books through a change feed, check each transaction, and report the lag
    Follow {
        /// For how long
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        /// Write a line to standard error about twice a second: the Unix time, the transactions so far, the lag
        /// of the latest in seconds, and how often it has connected again
        #[arg(long)]
        progress: bool,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        database: Database,
    },
    /// Combine the JSON reports of load machines that ran at the same time
    Merge {
        /// Files that hold the output of `run --json`
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        /// Leave out the transfers and reads that ended before this second of the run
        #[arg(long, value_name = "SECOND", default_value_t = 0)]
        from: u32,
        /// Leave out those that ended in this second or later
        #[arg(long, value_name = "SECOND")]
        until: Option<u32>,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(Debug, clap::Args)]
#[command(
    next_help_heading = "Connection (PGPASSWORD, PGSSLMODE and PGSSLROOTCERT are heeded too)"
)]
pub struct Database {
    /// The coordinators, as HOST or HOST:PORT, separated by commas
    #[arg(
        long,
        env = "PGHOST",
        value_delimiter = ',',
        default_value = "127.0.0.1"
    )]
    host: Vec<String>,
    /// One port for all the hosts, one for each, or several on a single host
    #[arg(long, env = "PGPORT", value_delimiter = ',', default_value = "5432")]
    port: Vec<u16>,
    /// The user to log in as
    #[arg(long, env = "PGUSER", default_value = "ledgerline")]
    user: String,
    /// The database that holds the tables [default: the user's name]
    #[arg(long, env = "PGDATABASE")]
    database: Option<String>,
}

#[derive(Debug, clap::Args)]
pub struct Output {
    // It gives output that a script can parse. It is off because people read tables more easily.
    // Turn it on in scripts. The gain was not measured, and no journal entry covers it.
    /// Print the result as JSON, and move its text form to standard error
    #[arg(long)]
    json: bool,
}

/// Runs `ledgerline workload`, on threads of its own. A wrong answer is an error.
pub fn main(workload: Workload) -> anyhow::Result<()> {
    let Workload::Quillpay(command) = workload;
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().build()?.block_on(command.execute())
}

impl Command {
    async fn execute(self) -> anyhow::Result<()> {
        match self {
            Self::Load { options, database } => load(&database.target()?, &options).await,
            Self::Run {
                options,
                records,
                output,
                database,
            } => {
                let report = run(&database.target()?, options, &records).await?;
                output.print(&report)?;
                report.check()
            }
            Self::Verify {
                records,
                output,
                database,
            } => {
                let (target, records) = (database.target()?, read_records(&records)?);
                let bar = quillpay::progress_bar("Verifying");
                let found = quillpay::verify(&target, &records, &bar).await?;
                drop(bar);
                output.print(&found)?;
                found.wrong_answers.expect_none()
            }
            Self::Follow {
                seconds,
                progress,
                output,
                database,
            } => {
                let mut follower = quillpay::Follower::start(&database.target()?).await?;
                if progress {
                    follower.report_to(|it| eprintln!("{it}"));
                }
                let started = Instant::now();
                follower
                    .follow(|_| started.elapsed().as_secs() < seconds)
                    .await?;
                output.print(&follower.finish().await?)
            }
            Self::Merge {
                reports,
                from,
                until,
                output,
            } => {
                let report = merge(&reports)?.during(from..until.unwrap_or(u32::MAX));
                output.print(&report)?;
                report.check()
            }
        }
    }
}

async fn load(target: &Target, options: &LoadOptions) -> anyhow::Result<()> {
    let started = Instant::now();
    quillpay::load(target, options, &quillpay::progress_bar("Loading")).await?;
    let seconds = started.elapsed().as_secs_f64();
    let accounts = HumanCount(options.accounts as u64);
    let rate = HumanCount((options.accounts as f64 / seconds) as u64);
    writeln!(
        stdout(),
        "Loaded {accounts} accounts in {seconds:.1} s: {rate} rows/s"
    )?;
    Ok(())
}

async fn run(target: &Target, options: RunOptions, records: &Path) -> anyhow::Result<Report> {
    let run = Run::start(target, options, None).await?;
    fs::create_dir_all(records).with_context(|| format!("creating {}", records.display()))?;
    let mut interrupts = Interrupts::catch()?;
    // If nobody is left to show progress to, the record is still worth having.
    let shown = interrupts.race(quillpay::show_progress(&run)).await;
    if !matches!(shown, Some(Ok(()))) {
        run.stop();
    }
    let finished = interrupts.race(run.finish()).await;
    let (report, record) =
        finished.context("interrupted before the last transfers were settled")?;
    record.save(records)?;
    Ok(report)
}

fn read_records(folder: &Path) -> anyhow::Result<Vec<Record>> {
    // Before the first run there is no folder, and the accounts can still be checked.
    if folder == Path::new(DEFAULT_RECORDS) && !folder.exists() {
        return Ok(Vec::new());
    }
    Record::read_all(folder)
}

fn merge(paths: &[PathBuf]) -> anyhow::Result<Report> {
    let read = |path: &Path| anyhow::Ok(Report::from_json(&fs::read_to_string(path)?)?);
    let reports = paths
        .iter()
        .map(|path| read(path).with_context(|| format!("reading {}", path.display())))
        .collect::<anyhow::Result<Vec<_>>>()?;
    reports
        .into_iter()
        .reduce(Report::merge)
        .context("no reports")
}

impl Database {
    fn target(self) -> anyhow::Result<Target> {
        let (hosts, ports) = (self.host.len(), self.port.len());
        if hosts != ports && hosts.min(ports) != 1 {
            bail!("cannot match {hosts} hosts with {ports} ports");
        }
        let address = |index: usize| match &self.host[index % hosts] {
            host if host.contains(':') && !host.ends_with(']') => host.clone(),
            host => format!("{host}:{}", self.port[index % ports]),
        };
        let coordinators = (0..hosts.max(ports)).map(address).collect();
        let login = Login {
            database: self.database.unwrap_or_else(|| self.user.clone()),
            user: self.user,
            ..Login::from_environment()?
        };
        Ok(Target::new(coordinators, login))
    }
}

impl Output {
    fn print(&self, result: &(impl Display + Serialize)) -> anyhow::Result<()> {
        if self.json {
            writeln!(stderr(), "{result}")?;
            writeln!(stdout(), "{}", serde_json::to_string(result)?)?;
        } else {
            writeln!(stdout(), "{result}")?;
        }
        Ok(())
    }
}
