//! The simulator's fixed seeds, and the proof that its checks can fail.

use clap::ValueEnum;
use sim::{Bill, Fault, Finding, Search};
use simhost::Sim;

const FIXED_SEEDS: u64 = 200;
const SEEDS_FOR_ONE_FAULT: u64 = 6;
/// Each planted bug must be caught by one of this many seeds, however the code changes.
const MAX_SEEDS_TO_CATCH: u64 = 5000;

fn assert_passes(search: &Search) {
    let findings = search.run(|findings| findings.failures.is_empty());
    if let Some(Finding { seed, what }) = findings.failures.first() {
        let replay = search.replay_command(*seed);
        panic!("seed {seed} failed: {what}\nreplay: {replay}");
    }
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
fn the_faults_that_no_fixed_seed_draws_pass() {
    let repeats = [Fault::RepeatRequests, Fault::RepeatAcrossSplit];
    for fault in Fault::AMBUSHES.into_iter().chain(repeats) {
        assert_passes(&Search {
            fault: Some(fault),
            ..Search::of(0..SEEDS_FOR_ONE_FAULT)
        });
    }
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed-seeds.txt").lines();
    for line in lines.filter(|line| !line.starts_with('#')) {
        let words = Vec::from_iter(line.split(' '));
        let option = |name| Some(words[words.iter().position(|it| *it == name)? + 1]);
        let seed: u64 = words[0].parse().unwrap();
        assert_passes(&Search {
            fault: option("--fault").map(|it| Fault::from_str(it, false).unwrap()),
            sideshow: option("--sideshow").map(|it| Bill::named(it).unwrap()),
            ..Search::of(seed..seed + 1)
        });
    }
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
        "decline-too-soon" => Fault::SlowDisk,
        "leave-half-a-snapshot-unmarked" => Fault::InterruptSnapshot,
        "rerun-unknown-outcome" | "roll-back-unknown-outcome" => Fault::Maroon,
        "honour-an-old-bequest" | "prepare-without-pins" | "restart-an-interrupted-write" => {
            Fault::Terminate
        }
        "abandon-heir-unasked"
        | "keep-an-earlier-attempt"
        | "leave-an-heir-waiting"
        | "shorten-a-lease-too-far"
        | "split-without-decisions"
        | "split-without-the-lease" => Fault::HarrySplit,
        "trust-messages-of-an-earlier-boot" => Fault::Haunt,
        "join-two-shipments" => Fault::ResendSnapshot,
        "go-by-the-highest-configuration" => Fault::CallOffMove,
        "vouch-for-a-half-taught-replica" => Fault::Blackout,
        "forgotten-is-undecided" => Fault::Freeze,
        "commit-without-the-sessions-locks" | "stamp-before-the-prepares" => Fault::DelayPrepares,
        _ => return None,
    })
}

#[test]
fn each_planted_bug_is_caught() {
    let escapes = |bug: &&'static str| {
        let search = Search {
            planted: Some(bug),
            fault: shortcut(bug),
            ..Search::of(0..MAX_SEEDS_TO_CATCH)
        };
        let findings = search.run(|findings| findings.failures.is_empty());
        // A seed that fails anyway would seem to catch every bug.
        if let Some(Finding { seed, .. }) = findings.failures.first() {
            assert_passes(&Search {
                fault: search.fault,
                sideshow: search.bill(),
                ..Search::of(*seed..seed + 1)
            });
        }
        findings.failures.is_empty()
    };
    let bugs = sim::bugs_to_catch();
    assert!(bugs.len() >= 10);
    let escaped: Vec<_> = bugs.into_iter().filter(escapes).collect();
    assert!(escaped.is_empty(), "never caught: {escaped:?}");
}
