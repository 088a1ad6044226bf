//! The simulator's fixed seeds, and the proof that its checks can fail.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::{env, fs, thread};

use clap::ValueEnum;
use sim::{Bill, Fault, Finding, Search};
use simhost::Sim;

const FIXED_SEEDS: u64 = 200;
const SEEDS_FOR_ONE_FAULT: u64 = 6;
/// Each planted bug must be caught by one of this many seeds, however the code changes.
const MAX_SEEDS_TO_CATCH: u64 = 5000;
/// The seed that last caught each planted bug. It only saves time.
const RECORD: &str = "tests/catching-seeds.txt";

fn assert_passes(search: &Search) {
    let findings = search.run(|findings| findings.failures.is_empty());
    if let Some(Finding { seed, what }) = findings.failures.first() {
        let replay = search.replay_command(*seed);
        panic!("seed {seed} failed: {what}\nreplay: {replay}");
    }
}

fn one_seed(seed: u64) -> Search {
    Search {
        threads: 1,
        ..Search::of(seed..seed + 1)
    }
}

/// Shares the jobs among the cores, and starts them in order.
fn on_every_core<T>(jobs: impl Iterator<Item = T> + Send, work: impl Fn(T) + Sync) {
    let jobs = Mutex::new(jobs);
    let next = || jobs.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| std::iter::from_fn(next).for_each(&work));
        }
    });
}

#[test]
fn the_fixed_seeds_pass() {
    assert_passes(&Search::of(0..FIXED_SEEDS));
}

#[test]
fn the_fixed_seeds_pass_beside_migrations() {
    assert_passes(&Search {
        sideshow: Bill::named("migrations"),
        ..Search::of(0..FIXED_SEEDS / 5)
    });
}

#[test]
fn the_fixed_seeds_pass_beside_locked_audits() {
    assert_passes(&Search {
        sideshow: Bill::named("locked-audits"),
        ..Search::of(0..FIXED_SEEDS / 5)
    });
}

#[test]
fn the_faults_that_few_seeds_draw_pass() {
    let others = [
        Fault::RepeatRequests,
        Fault::RepeatAcrossSplit,
        Fault::RestartSplit,
        Fault::CallOffSplit,
    ];
    on_every_core(Fault::AMBUSHES.into_iter().chain(others), |fault| {
        assert_passes(&Search {
            fault: Some(fault),
            ..Search::of(0..SEEDS_FOR_ONE_FAULT)
        });
    });
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed-seeds.txt").lines();
    on_every_core(lines.filter(|line| !line.starts_with('#')), |line| {
        let words = Vec::from_iter(line.split(' '));
        let option = |name| Some(words[words.iter().position(|it| *it == name)? + 1]);
        let seed: u64 = words[0].parse().unwrap();
        assert_passes(&Search {
            fault: option("--fault").map(|it| Fault::from_str(it, false).unwrap()),
            sideshow: option("--sideshow").map(|it| Bill::named(it).unwrap()),
            ..one_seed(seed)
        });
    });
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seed| sim::run_seed(&Sim::new(seed), None, None).unwrap();
    let first: Vec<_> = (0..8).map(run).collect();
    for seed in (0..8).rev() {
        assert_eq!(run(seed), first[seed as usize]);
    }
    assert_ne!(first[0].fingerprint, first[1].fingerprint);
}

/// The fault that exposes a bug which hundreds of ordinary seeds may miss. It only saves time.
fn shortcut(bug: &str) -> Option<Fault> {
    Some(match bug {
        "acknowledge-before-fsync" | "answer-a-draw-before-it-is-logged" => {
            Fault::LoseLeaderInBlackout
        }
        "ignore-earlier-lease" | "read-past-lease" | "trust-unconfirmed-oracle-batch" => {
            Fault::Depose
        }
        "admit-a-blind-write-twice" | "reuse-a-stay" => Fault::BadNetwork,
        "vote-by-own-old-log" => Fault::LoseLastCopy,
        "import-under-todays-schema" => Fault::StepClock,
        "leave-half-a-snapshot-unmarked" => Fault::InterruptSnapshot,
        "retry-unknown-outcome" | "roll-back-unknown-outcome" => Fault::Maroon,
        "restore-an-old-handover-state"
        | "prepare-without-row-locks"
        | "restart-an-interrupted-write" => Fault::Terminate,
        "leave-a-child-waiting" => Fault::HarrySplit,
        "abandon-child-unasked" => Fault::CallOffSplit,
        "keep-an-earlier-attempt" => Fault::RestartSplit,
        "trust-messages-of-an-earlier-boot" => Fault::Haunt,
        "draw-off-the-record"
        | "forget-history-that-a-voter-needs"
        | "roll-a-sequence-back"
        | "roll-a-spill-back-by-its-start"
        | "serve-behind-the-fence"
        | "settle-behind-the-fence"
        | "start-without-the-oracles-record"
        | "trust-a-last-copy"
        | "trust-the-last-oracle" => Fault::Disaster,
        "never-demote" => Fault::LoseZone,
        "skip-lost-pages" => Fault::ResendSnapshot,
        "go-by-the-highest-configuration" => Fault::CallOffMove,
        "vouch-for-a-half-caught-up-replica" => Fault::Blackout,
        "commit-past-a-closed-gate" | "commit-under-any-schema" | "commit-whatever-was-read" => {
            Fault::LoseAttendance
        }
        "commit-without-the-sessions-locks" | "decide-beside-the-prepares" => Fault::DelayPrepares,
        _ => return None,
    })
}

fn catches(seed: u64, bug: &'static str) -> bool {
    let search = Search {
        planted: Some(bug),
        fault: shortcut(bug),
        ..one_seed(seed)
    };
    if search.run(|_| true).failures.is_empty() {
        return false;
    }
    // A seed that fails anyway would seem to catch every bug.
    assert_passes(&Search {
        planted: None,
        sideshow: search.bill(),
        ..search
    });
    true
}

/// The bugs that the variable `PLANTED` names, with spaces or commas between them, or else all.
fn chosen_bugs() -> Vec<&'static str> {
    let (all, names) = (sim::bugs_to_catch(), env::var("PLANTED"));
    assert!(all.len() >= 10);
    let find = |name| match all.iter().find(|bug| **bug == name) {
        Some(bug) => *bug,
        None => panic!("{name} is no planted bug, or a story stages it"),
    };
    let names = names.iter().flat_map(|names| names.split([' ', ',']));
    let named = Vec::from_iter(names.filter(|name| !name.is_empty()).map(find));
    if named.is_empty() { all } else { named }
}

fn recorded_seeds() -> BTreeMap<&'static str, u64> {
    let (record, bugs) = (fs::read_to_string(RECORD).unwrap(), sim::bugs_to_catch());
    let entry = |line: &str| {
        let (name, seed) = line.split_once(' ')?;
        Some((*bugs.iter().find(|it| **it == name)?, seed.parse().unwrap()))
    };
    record.lines().filter_map(entry).collect()
}

fn record(seeds: &BTreeMap<&str, u64>) {
    let head =
        "# The seed that last caught each planted bug. `./dev planted --record` writes this.\n";
    let lines = seeds.iter().map(|(bug, seed)| format!("{bug} {seed}\n"));
    fs::write(RECORD, head.to_owned() + &String::from_iter(lines)).unwrap();
}

/// `./dev planted` runs this alone.
#[test]
fn each_planted_bug_is_caught() {
    let (bugs, seeds) = (chosen_bugs(), recorded_seeds());
    let caught = Mutex::new(BTreeMap::new());
    let is_at_large = |bug: &str| !caught.lock().unwrap().contains_key(bug);
    let try_seed = |(bug, seed)| {
        if is_at_large(bug) && catches(seed, bug) {
            let mut caught = caught.lock().unwrap();
            caught.entry(bug).or_insert(seed);
            if env::var_os("RECORD_SEEDS").is_some() {
                record(&seeds.clone().into_iter().chain(caught.clone()).collect());
            }
        }
    };
    let recorded = bugs.iter().filter_map(|bug| Some((*bug, *seeds.get(bug)?)));
    on_every_core(recorded, try_seed);
    let missed = Vec::from_iter(bugs.iter().copied().filter(|bug| is_at_large(bug)));
    let each_with = |seed: u64| {
        if seed.is_power_of_two() {
            let at_large = Vec::from_iter(missed.iter().filter(|bug| is_at_large(bug)));
            println!("at seed {seed}, still searching for {at_large:?}");
        }
        missed.iter().map(move |bug| (*bug, seed))
    };
    on_every_core((0..MAX_SEEDS_TO_CATCH).flat_map(each_with), try_seed);

    let escaped = Vec::from_iter(missed.into_iter().filter(|bug| is_at_large(bug)));
    assert!(escaped.is_empty(), "never caught: {escaped:?}");
}
