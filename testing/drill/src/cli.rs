//! `ledgerline drill`.

use std::fs;
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use workload::{Login, Target};

use crate::record::{BACKUP_FILE, FAULTS_FILE, Lines, Record};
use crate::recorder::{Load, Recording};
use crate::report;
use crate::stage::{Backup, Cluster, Schedule, Shape, Stage};
use crate::stop::Stop;

const DEFAULT_FOLDER: &str = "drill-record";
const CLUSTER_FOLDER: &str = "cluster";
const LOGS_FOLDER: &str = "logs";
const PAGE_FILE: &str = "drill.html";

/// The arguments of `ledgerline drill`.
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    part: Option<Part>,
    #[command(flatten)]
    drill: Drill,
}

#[derive(Debug, clap::Args)]
struct Drill {
    /// Schedules and faults, separated by commas
    ///
    /// A schedule is short, regions, relays, recovery, partitions, grey, disks, changes, losses, overload, or tour (the
    /// last seven). A fault is random, or HARM:VICTIM. The harms are kill, freeze, cut, mute, deafen,
    /// split, cut-link, cut-oracles, slow, starve, wipe, rollback, standoff, flip-log, flip-store, fill,
    /// restart, grow, drain, lose, replace, kill-splitting, kill-moving, zone, blackout and last-copy. The
    /// victims are coordinator, data, primary, standby, relay, region and all.
    #[arg(long, default_value = "tour")]
    schedule: Schedule,
    /// How many times to go through the schedule
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    rounds: u16,
    /// Draws the victims and the random faults [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// How many seconds each harm lasts. A grey failure lasts at least 10
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u8).range(1..))]
    hold_seconds: u8,
    /// A new or empty folder, for the record, the page and the cluster
    #[arg(long, value_name = "FOLDER", default_value = DEFAULT_FOLDER)]
    dir: PathBuf,
    #[command(flatten)]
    judging: Judging,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    load: Load,
}

#[derive(Debug, clap::Args)]
struct Judging {
    // It catches a recovery that has become slower, which is no gain to measure. It is off because
    // a busy machine misses the targets with sound code. Turn it on when nothing else runs on the
    // machine. See journal/drill.md.
    /// Fail also if a recovery misses its target. That depends on the machine; the promises do not
    #[arg(long)]
    require_targets: bool,
}

#[derive(Debug, clap::Subcommand)]
enum Part {
    /// Only run the clients, against a cluster whose faults come from elsewhere
    Record {
        /// The SQL address of every coordinator
        #[arg(value_name = "HOST:PORT", required = true)]
        coordinators: Vec<String>,
        /// How long to record. The cluster must be able to serve again by then, or soon after
        /// [default: until interrupted]
        #[arg(long)]
        seconds: Option<u32>,
        /// A new or empty folder for the record
        #[arg(long, value_name = "FOLDER", default_value = DEFAULT_FOLDER)]
        dir: PathBuf,
        #[command(flatten)]
        load: Load,
    },
    /// Only check a record, and draw its page
    ///
    /// To have faults from elsewhere counted, list them in faults.jsonl in the folder, one to a
    /// line, in microseconds since 1970 by the recorder's clock:
    ///
    /// {"harm": "kill", "victim": "coordinator", "began": 1800000000000000, "ended":
    /// 1800000005000000, "nodes": ["sql-1"], "coordinators": ["10.0.0.1:5432"]}
    Check {
        /// The folder that holds the record
        #[arg(default_value = DEFAULT_FOLDER)]
        folder: PathBuf,
        #[command(flatten)]
        judging: Judging,
    },
    /// Send generated hostile statements, and check that they harm no node and no bystander
    ///
    /// It fails if a node stops or a group holds an election, if a bystander's transfer or read fails
    /// or waits long, or if a statement hangs or gets an internal error.
    Hostile(crate::hostile::Args),
}

/// Runs `ledgerline drill`, outside any runtime. A broken promise is an error.
pub fn main(args: Args) -> Result<()> {
    match args.part {
        None => args.drill.run(),
        Some(Part::Hostile(hostile)) => hostile.run(),
        Some(Part::Check { folder, judging }) => judging.judge(&folder),
        Some(Part::Record {
            coordinators,
            seconds,
            dir,
            load,
        }) => record(coordinators, load, seconds, &dir),
    }
}

fn record(coordinators: Vec<String>, load: Load, seconds: Option<u32>, dir: &Path) -> Result<()> {
    claim(dir)?;
    let recording = Recording::start(
        Target::new(coordinators, Login::from_environment()?),
        load,
        dir,
    )?;
    let stop = Stop::catch()?;
    eprintln!("Recording...");
    let _ends_either_way = stop.sleep(Duration::from_secs(seconds.unwrap_or(u32::MAX).into()));
    recording.finish()?;
    eprintln!(
        "To check the record: ledgerline drill check {}",
        dir.display()
    );
    Ok(())
}

impl Drill {
    fn run(self) -> Result<()> {
        claim(&self.dir)?;
        let stop = Stop::catch()?;
        eprintln!("Starting a cluster...");
        let cluster_folder = self.dir.join(CLUSTER_FOLDER);
        let shape = self.shape.clone().suited_to(&self.schedule);
        let cluster = Cluster::start(&cluster_folder, &shape)?;
        let mut recording = Recording::start(cluster.target()?, self.load.clone(), &self.dir)?;
        let performed = self.perform(&cluster, &mut recording, &stop);
        cluster.restore();
        let finished = recording.finish();
        drop(cluster);

        let judged = self.judging.judge(&self.dir);
        let outcome = finished.and(performed).and(judged);
        match outcome {
            Ok(()) => {
                fs::rename(cluster_folder.join(LOGS_FOLDER), self.dir.join(LOGS_FOLDER))?;
                fs::remove_dir_all(cluster_folder)?;
            }
            Err(_) => eprintln!(
                "The nodes' logs and disks are in {}",
                cluster_folder.display()
            ),
        }
        outcome
    }

    fn perform(&self, cluster: &Cluster, recording: &mut Recording, stop: &Stop) -> Result<()> {
        let seed = self.seed.unwrap_or_else(|| fastrand::u32(..).into());
        let mut random = fastrand::Rng::with_seed(seed);
        let schedule = self.schedule.draw(self.rounds.into(), &mut random);
        eprintln!("Causing {} faults, by --seed {seed}", schedule.len());
        let hold = Duration::from_secs(self.hold_seconds.into());
        let mut backup = Backup::start(cluster, &cluster.dir().join("backup"))?;
        let mut stage = Stage {
            cluster,
            recording,
            stop,
            random,
            hold,
        };
        let faults = Lines::create(&self.dir.join(FAULTS_FILE))?;
        let performed = (1..)
            .zip(schedule)
            .try_for_each(|(number, (harm, victim))| {
                let fault = stage.perform(harm, victim)?;
                eprintln!("{number:>4}  {fault:<34} {}", fault.nodes.join(", "));
                faults.add(fault.clone());
                match &fault.failure {
                    Some(why) => bail!("the cluster did not recover: {why}"),
                    None => backup.carry_on_after(&fault),
                }
            });
        faults.close().and(performed)?;
        eprintln!("Restoring the backup into a second cluster...");
        let restores = Lines::create(&self.dir.join(BACKUP_FILE))?;
        restores.add(backup.restore().context("restoring the backup")?);
        restores.close()
    }
}

impl Judging {
    fn judge(&self, folder: &Path) -> Result<()> {
        let record = Record::read(folder)?;
        let findings = crate::check::check(&record);
        let page = folder.join(PAGE_FILE);
        let written = fs::write(&page, report::page(&record, &findings));
        written.with_context(|| format!("writing {}", page.display()))?;
        let text = report::text(&record, &findings);
        writeln!(stdout(), "\n{text}\nThe timeline is in {}", page.display())?;

        let (broken, missed) = (findings.broken(), findings.missed_targets());
        ensure!(broken.is_empty(), "promises broken: {}", broken.join(", "));
        ensure!(
            findings.failures.is_empty(),
            "{}",
            findings.failures.join("; ")
        );
        ensure!(
            !self.require_targets || missed == 0,
            "targets missed: {missed}"
        );
        Ok(())
    }
}

pub fn claim(folder: &Path) -> Result<()> {
    let shown = folder.display();
    fs::create_dir_all(folder).with_context(|| format!("creating {shown}"))?;
    ensure!(
        fs::read_dir(folder)?.next().is_none(),
        "{shown} is not empty\nhint: remove it, or name another folder with --dir"
    );
    Ok(())
}
