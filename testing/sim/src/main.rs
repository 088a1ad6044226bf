//! `./dev sim`: searches fresh seeds for a broken promise, or replays one.
#![expect(
    clippy::disallowed_methods,
    reason = "a search is timed by the real clock"
)]

use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use base::probe;
use clap::Parser;
use indicatif::{ProgressBar, ProgressStyle};
use sim::{Bill, Fault, Finding, Findings, Fleet, Search};
use simhost::Sim;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const DEFAULT_SEEDS: u64 = 10_000;
/// A search of at least this many seeds must reach every rare branch.
const LONG_RUN_SEEDS: u64 = 10_000;

/// Runs whole clusters under faults, each in one seeded thread, and checks every answer.
#[derive(Parser)]
#[command(name = "./dev sim")]
struct Options {
    /// How many seeds to run [default: 10000]
    #[arg(long, conflicts_with = "seconds")]
    seeds: Option<u64>,
    /// Run seeds for this long instead
    #[arg(long)]
    seconds: Option<u64>,
    /// The first seed [default: a fresh one]
    #[arg(long)]
    from: Option<u64>,
    /// Replay this one seed
    #[arg(long, conflicts_with_all = ["seeds", "seconds", "from", "planted"])]
    seed: Option<u64>,
    // It shows how a seed came to fail. It is off because the events bury the verdict. Turn it on
    // to study a failed seed. The gain was not measured. See journal/simulator.md.
    /// Print every event of the replay
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Use only this kind of fault
    #[arg(long)]
    fault: Option<Fault>,
    /// Run this sideshow beside every seed
    #[arg(long, value_name = "NAME", value_parser = bill)]
    sideshow: Option<Bill>,
    /// Run only the seeds whose commits are carried, which are the odd ones
    #[arg(long, conflicts_with = "seed")]
    carried: bool,
    // It shows whether the checks catch one bug, which is no gain to measure. It is off because it
    // breaks the database on purpose. Turn it on after adding a planted bug. See
    // journal/simulator.md.
    /// Switch on one planted bug; a search then succeeds if it is caught
    #[arg(long, value_name = "NAME", value_parser = plantable)]
    plant: Option<&'static str>,
    // It shows whether the checks still catch every planted bug. It is off because it then looks
    // for no real one. Turn it on after changing the faults or the checks. journal/simulator.md
    // records how many seeds each took.
    /// Switch on each planted bug in turn, and show how soon it is caught
    #[arg(long, conflicts_with = "plant")]
    planted: bool,
    /// Instead, count the packets of this many data nodes, with 2,000 transfers a second for each
    #[arg(long, value_name = "DATA_NODES", exclusive = true, value_parser = clap::value_parser!(u16).range(3..))]
    packets: Option<u16>,
    /// Stop after this many failures
    #[arg(long, default_value_t = 1)]
    failures: usize,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

fn plantable(name: &str) -> Result<&'static str, String> {
    let bugs = probe::plantable_bugs();
    let found = bugs.iter().find(|bug| **bug == name).copied();
    found.ok_or_else(|| format!("the bugs are {}", bugs.join(", ")))
}

fn bill(name: &str) -> Result<Bill, String> {
    let names: Vec<_> = sim::BILLS.iter().map(|bill| bill.name).collect();
    Bill::named(name).ok_or_else(|| format!("the sideshows are {}", names.join(", ")))
}

fn main() -> ExitCode {
    let options = Options::parse();
    if let Some(count) = options.packets {
        let fleet = Fleet {
            data_nodes: count.into(),
            rate: 2000 * u32::from(count),
            direct_peers: node::Settings::default().direct_peers,
        };
        println!("{}", fleet.count_packets());
        return ExitCode::SUCCESS;
    }
    let passed = match (options.seed, options.plant) {
        _ if !cfg!(debug_assertions) => {
            eprintln!("error: a release build has no checks to run; use `./dev sim`");
            false
        }
        (Some(seed), _) => replay(seed, &options),
        (None, Some(bug)) => catch(&[bug], &options),
        (None, None) if options.planted => catch(&sim::bugs_to_catch(), &options),
        (None, None) => hunt(&options),
    };
    ExitCode::from(u8::from(!passed))
}

fn replay(seed: u64, options: &Options) -> bool {
    probe::plant(options.plant);
    let sim = Sim::new(seed);
    if options.trace {
        sim.print_trace();
    }
    let outcome = sim::run_seed(&sim, options.fault, options.sideshow);
    match &outcome {
        Ok(summary) => println!("seed {seed} passed: {summary:?}"),
        Err(violation) => println!("seed {seed} failed: {violation}"),
    }
    outcome.is_ok()
}

fn hunt(options: &Options) -> bool {
    let started = Instant::now();
    let (search, findings) = search(options, None);
    for (name, seeds) in &findings.rare_branches {
        println!("{seeds:9} seeds reached  {name}");
    }
    for Finding { seed, what } in &findings.failures {
        println!("\nseed {seed} failed: {what}");
        println!("replay: {}", search.replay_command(*seed));
    }
    println!(
        "\n{} seeds in {:.0?}, {} failed: {} transactions, {} commits, {:.1} simulated hours",
        findings.seeds,
        started.elapsed(),
        findings.failures.len(),
        findings.transactions,
        findings.commits,
        findings.virtual_time.as_secs_f64() / 3600.0,
    );
    let is_long =
        findings.seeds >= LONG_RUN_SEEDS && options.fault.is_none() && options.sideshow.is_none();
    let unreached: Vec<_> = findings.unreached().filter(|_| is_long).collect();
    for name in &unreached {
        println!("error: no seed reached the rare branch \"{name}\"");
    }
    findings.failures.is_empty() && unreached.is_empty()
}

fn catch(bugs: &[&'static str], options: &Options) -> bool {
    let escapes = |bug: &&&'static str| {
        let (search, findings) = search(options, Some(bug));
        let Some(Finding { seed, what }) = findings.failures.first() else {
            println!("{bug}: NOT CAUGHT in {} seeds", findings.seeds);
            return true;
        };
        let (failed, seeds) = (findings.failures.len(), findings.seeds);
        let what = what.lines().next().unwrap_or_default();
        println!("{bug}: caught by {failed} of {seeds} seeds\n    {what:.110}");
        println!("    replay: {}", search.replay_command(*seed));
        false
    };
    bugs.iter().filter(escapes).count() == 0
}

fn search(options: &Options, planted: Option<&'static str>) -> (Search, Findings) {
    // A failure is reported with its seed, and its replay shows where it panicked.
    std::panic::set_hook(Box::new(|_| {}));
    let first = options.from.unwrap_or_else(fresh_seed);
    let (count, limit) = match options.seconds {
        Some(seconds) => (u64::MAX, Duration::from_secs(seconds)),
        None => (options.seeds.unwrap_or(DEFAULT_SEEDS), Duration::MAX),
    };
    let span = count.saturating_mul(if options.carried { 2 } else { 1 });
    let mut search = Search::of(first..first.saturating_add(span));
    (search.planted, search.fault) = (planted, options.fault);
    (search.sideshow, search.only_carried) = (options.sideshow, options.carried);
    search.threads = options.threads.unwrap_or(search.threads).max(1);
    let style = ProgressStyle::with_template("{bar:40} {msg}, {eta} left");
    let bar = ProgressBar::new(options.seconds.unwrap_or(count));
    bar.set_style(style.expect("the template is sound"));
    let findings = search.run(|findings| {
        let (seeds, failed) = (findings.seeds, findings.failures.len());
        bar.set_position(options.seconds.map_or(seeds, |_| bar.elapsed().as_secs()));
        bar.set_message(format!("{seeds} seeds, {failed} failed"));
        failed < options.failures && bar.elapsed() < limit
    });
    bar.finish_and_clear();
    (search, findings)
}

/// Microseconds since 1970, which grow faster than any search uses them up.
fn fresh_seed() -> u64 {
    let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH);
    now.unwrap_or_default().as_micros() as u64
}
