//! Compares the detector with a plain search from each waiter, and counts its work on large crowds.

use std::collections::BTreeSet;

use base::effort::Effort;
use base::{ClusterVersion, Instant, ShardId, Timestamp, TxnId, codec};
use proptest::prelude::*;
use protocol::deadlock::{Challenge, Victim, WaitGroup, Waiter};

use super::cycles::{Groups, search};
use super::detector::REPORT_LIFE;
use super::*;

fn txn(start: u32) -> TxnId {
    TxnId(Timestamp(start.into()))
}

fn shard(number: u32) -> Reporter {
    Reporter::Shard(ShardId(number))
}

fn group(
    waiters: impl IntoIterator<Item = u32>,
    holders: impl IntoIterator<Item = u32>,
) -> WaitGroup {
    let waiter = |start| Waiter {
        txn: txn(start),
        seniority: txn(start),
        companions: Vec::new(),
        is_deferring: false,
    };
    WaitGroup {
        holders: holders.into_iter().map(txn).collect(),
        waiters: waiters.into_iter().map(waiter).collect(),
    }
}

/// One tick, in which each reporter answers the challenge that it has in `heard`.
fn tick(
    detector: &mut Detector,
    (version, now): (ClusterVersion, Instant),
    reports: &Groups,
    heard: &mut BTreeMap<Reporter, Challenge>,
) -> Vec<Victim> {
    let report = |(by, groups): (&Reporter, &Vec<WaitGroup>)| {
        Report::new(version, *by, groups, heard.remove(by))
    };
    let verdicts = detector.judge(reports.iter().map(report).collect(), now);
    let challenges = reports.keys().zip(&verdicts);
    heard.extend(challenges.filter_map(|(by, verdict)| Some((*by, verdict.challenge?))));
    verdicts.into_iter().flat_map(|it| it.victims).collect()
}

/// The waiters that fail when the first reports are followed by the second.
fn victims(version: ClusterVersion, reports: [&Groups; 2]) -> Vec<TxnId> {
    let (mut detector, mut heard) = (Detector::default(), BTreeMap::new());
    let when = (version, Instant::default());
    let ticks = reports.map(|it| tick(&mut detector, when, it, &mut heard));
    let waiters = BTreeSet::from_iter(ticks.iter().flatten().map(|it| it.waiter));
    waiters.into_iter().collect()
}

fn plain_waits(reports: &Groups) -> Vec<Wait> {
    (reports.values().flatten().flat_map(WaitGroup::waits)).collect()
}

/// Whether a way leads from `holder` back to `wait`, through waits that are all older than it.
fn leads_back(all: &[Wait], wait: &Wait, holder: TxnId) -> bool {
    let age = |it: &Wait| (it.is_deferring, it.seniority, it.waiter);
    let (mut ahead, mut seen) = (vec![holder], BTreeSet::new());
    while let Some(holder) = ahead.pop() {
        let is_stuck_in = |it: &&Wait| it.waiter == holder || it.companions.contains(&holder);
        let is_new = seen.insert(holder);
        for next in all.iter().filter(|_| is_new).filter(is_stuck_in) {
            if next.waiter == wait.waiter {
                return true;
            } else if age(next) < age(wait) {
                ahead.extend(&next.holders);
            }
        }
    }
    false
}

/// The quadratic search, from each waiter in turn.
fn plain_victims(all: &[Wait]) -> Vec<TxnId> {
    let is_victim = |wait: &&Wait| wait.holders.iter().any(|it| leads_back(all, wait, *it));
    let waiters = BTreeSet::from_iter(all.iter().filter(is_victim).map(|it| it.waiter));
    waiters.into_iter().collect()
}

/// Up to 12 transactions, each of which waits at most once at each of 3 shards. Some are retries,
/// some only defer, and some have a companion, which is numbered 12 higher.
fn any_reports() -> impl Strategy<Value = [Groups; 2]> {
    use prop::collection::{btree_set, vec};
    let holders = vec(
        btree_set(prop_oneof![4 => 0..12_u32, 1 => 12..24_u32], 1..4),
        4,
    );
    let at_a_shard = (holders, vec(prop::option::weighted(0.3, 0..4_usize), 12));
    let traits = vec((0..12_u32, prop::bool::weighted(0.1), any::<bool>()), 12);
    let changes = vec((0..3_u32, 0..4_usize, 0..12_u32, any::<bool>()), 0..6);
    (vec(at_a_shard, 3), traits, changes).prop_map(|(shards, traits, changes)| {
        let mut first = Groups::new();
        for ((holders, places), number) in shards.into_iter().zip(0..) {
            let mut groups = Vec::from_iter(holders.into_iter().map(|it| group([], it)));
            for ((place, start), &(first_run, is_deferring, has_companion)) in
                places.into_iter().zip(0..).zip(&traits)
            {
                let Some(place) = place else { continue };
                groups[place].waiters.push(Waiter {
                    txn: txn(start),
                    seniority: txn(first_run.min(start)),
                    companions: Vec::from_iter(has_companion.then(|| txn(start + 12))),
                    is_deferring,
                });
            }
            first.insert(shard(number), groups);
        }
        let mut second = first.clone();
        for (number, place, holder, moves_a_waiter) in changes {
            let groups = second.get_mut(&shard(number)).unwrap();
            match moves_a_waiter {
                true => {
                    let moved = groups[place].waiters.pop();
                    groups[(place + 1) % 4].waiters.extend(moved);
                }
                false => groups[place].holders[0] = txn(holder),
            }
        }
        [first, second]
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn the_search_picks_the_victims_of_a_plain_search_from_each_waiter([reports, _] in any_reports()) {
        let all = plain_waits(&reports);
        for version in [ClusterVersion::V8, ClusterVersion::V9] {
            prop_assert_eq!(victims(version, [&reports; 2]), plain_victims(&all));
        }
        for ((reporter, waiter), victim) in search(&reports).victims {
            let mut there = reports[&reporter].iter().flat_map(WaitGroup::waits);
            let wait = there.find(|it| it.waiter == waiter).unwrap();
            prop_assert!(wait.holders.contains(&victim.holder));
            prop_assert!(leads_back(&all, &wait, victim.holder));
        }
    }

    #[test]
    fn nobody_fails_unless_a_cycle_is_in_one_report_or_all_its_waits_are_reported_twice(
        [first, second] in any_reports()
    ) {
        let (mut lasting, mut expected) = (Vec::new(), BTreeSet::new());
        for reporter in first.keys() {
            let [before, after] = [&first, &second]
                .map(|it| Vec::from_iter(it[reporter].iter().flat_map(WaitGroup::waits)));
            expected.extend([plain_victims(&before), plain_victims(&after)].concat());
            for mut wait in before {
                let later = after.iter().find(|it| it.waiter == wait.waiter).unwrap();
                wait.holders.retain(|it| later.holders.contains(it));
                lasting.push(wait);
            }
        }
        expected.extend(plain_victims(&lasting));
        let found = BTreeSet::from_iter(victims(ClusterVersion::V9, [&first, &second]));
        prop_assert!(found.is_subset(&expected), "{found:?} against {expected:?}");
    }
}

fn at_shards_of_their_own(waits: &[(u32, u32)]) -> Groups {
    let report = |&(waiter, holder): &(u32, u32)| (shard(waiter), vec![group([waiter], [holder])]);
    waits.iter().map(report).collect()
}

#[test]
fn only_the_youngest_of_a_cycle_fails_and_not_those_queued_behind_it() {
    let reports = at_shards_of_their_own(&[(1, 2), (2, 3), (3, 1), (4, 1)]);
    assert_eq!(victims(ClusterVersion::V9, [&reports; 2]), [txn(3)]);
}

#[test]
fn a_retry_is_spared_if_its_first_run_was_the_older() {
    let mut groups = vec![group([3], [2]), group([2], [3])];
    groups[0].waiters[0].seniority = txn(1);
    let reports = Groups::from([(shard(0), groups)]);
    assert_eq!(victims(ClusterVersion::V9, [&reports; 2]), [txn(2)]);
}

#[test]
fn a_wait_that_is_no_longer_reported_closes_no_cycle() {
    let (mut detector, mut heard) = (Detector::default(), BTreeMap::new());
    let later = Instant::default() + REPORT_LIFE;
    for (wait, now) in [((1, 2), Instant::default()), ((2, 1), later)] {
        let (reports, when) = (at_shards_of_their_own(&[wait]), (ClusterVersion::V9, now));
        assert_eq!(tick(&mut detector, when, &reports, &mut heard), []);
        assert!(heard.is_empty());
    }
}

#[test]
fn a_cycle_across_shards_fails_nobody_until_every_reporter_has_answered() {
    let (mut detector, mut heard) = (Detector::default(), BTreeMap::new());
    let reports = at_shards_of_their_own(&[(1, 2), (2, 1)]);
    let when = (ClusterVersion::V9, Instant::default());
    for _ in 0..3 {
        heard.remove(&shard(1));
        assert_eq!(tick(&mut detector, when, &reports, &mut heard), []);
    }
    assert_eq!(tick(&mut detector, when, &reports, &mut heard).len(), 1);
}

#[test]
fn a_waiter_that_has_moved_on_to_another_holder_confirms_no_cycle() {
    let first = at_shards_of_their_own(&[(1, 2), (2, 1)]);
    let second = at_shards_of_their_own(&[(1, 3), (2, 1), (3, 1)]);
    assert_eq!(victims(ClusterVersion::V9, [&first, &second]), []);
    base::probe::plant(Some("confirm-a-wait-for-another"));
    let wrongly_failed = victims(ClusterVersion::V9, [&first, &second]);
    base::probe::plant(None);
    assert_eq!(wrongly_failed.is_empty(), !cfg!(debug_assertions));
}

const CROWD: u32 = 20_000;

/// Spreads `groups` over 256 shards, and adds a deadlock of two. Returns how many victims there are
/// besides, and the work of finding and confirming them all, for each transaction of the crowd.
fn judge_a_crowd(groups: impl IntoIterator<Item = WaitGroup>) -> (usize, u64) {
    let (elder, younger) = (2 * CROWD, 2 * CROWD + 1);
    let pair = [group([elder], [younger]), group([younger], [elder])];
    let mut reports = Groups::new();
    for (group, number) in groups.into_iter().chain(pair).zip(0..) {
        reports.entry(shard(number % 256)).or_default().push(group);
    }
    let sent_bytes: usize = reports.values().map(|it| codec::encode(it).len()).sum();
    assert!(sent_bytes < 20 * CROWD as usize, "{sent_bytes}");
    let effort = Effort::from_now();
    let found = victims(ClusterVersion::V9, [&reports; 2]);
    assert_eq!(found.last(), Some(&txn(younger)));
    (found.len() - 1, effort.spent() / u64::from(CROWD))
}

#[test]
fn the_work_on_a_chain_a_star_or_a_crowd_of_sharers_is_linear_in_the_waits() {
    let chain = judge_a_crowd((1..CROWD).map(|it| group([it], [it - 1])));
    let star = judge_a_crowd((1..CROWD).map(|it| group([it], [0])));
    let sharers = judge_a_crowd([group(CROWD / 2..CROWD, 0..CROWD / 2)]);
    for (victims, work) in [chain, star, sharers] {
        assert!(
            victims == 0 && work < 100,
            "{victims} victims, {work} steps"
        );
    }
}

#[test]
fn the_work_on_one_huge_deadlock_is_nearly_linear_in_the_waits() {
    let ring = judge_a_crowd((0..CROWD).map(|it| group([it], [(it + 1) % CROWD])));
    let upgraders = judge_a_crowd([group(0..CROWD, 0..CROWD)]);
    assert_eq!([ring.0, upgraders.0], [1, CROWD as usize - 1]);
    assert!(ring.1 < 500 && upgraders.1 < 1000, "{ring:?} {upgraders:?}");
}
