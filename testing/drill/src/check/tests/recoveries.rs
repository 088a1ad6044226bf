use std::time::Duration;

use super::*;
use crate::record::Reaction;

/// Shard 0 commits every second, and a fault lasts from 10 s to 20 s.
fn recover(harm: Harm, victim: Victim, doctor: impl FnOnce(&mut Record)) -> Recovery {
    let mut record = sound();
    let commits = (0..100).map(|at| probe(seconds(at, at), Did::Commit { shard: 0 }));
    record.probes.extend(commits);
    record
        .faults
        .push(Fault::new(harm, victim, seconds(10, 20)));
    doctor(&mut record);
    let mut findings = check(&record);
    assert!(findings.broken().is_empty());
    findings.recoveries.remove(0)
}

#[test]
fn a_shard_that_never_resumes_has_a_gap_to_the_end_though_the_others_commit() {
    let recovery = recover(Harm::Kill, Victim::Data, |record| {
        record.opening.shards.push(1);
        record
            .probes
            .push(probe(seconds(9, 10), Did::Commit { shard: 1 }));
    });
    let seconds = Duration::from_secs;
    assert_eq!(recovery.gaps, [(0, seconds(1)), (1, seconds(90))]);
    assert_eq!(recovery.missed_targets(), 1);
}

#[test]
fn a_slow_read_and_a_long_blocked_writer_miss_their_targets() {
    let recovery = recover(Harm::Freeze, Victim::Coordinator, |record| {
        record.probes[0].span = seconds(10, 11);
        record.probes.push(probe(seconds(10, 13), Did::Contend));
    });
    assert!(recovery.longest_read.misses_target && recovery.longest_blocked.misses_target);
}

#[test]
fn only_the_struck_coordinator_may_break_its_connections() {
    let misses = |coordinator, code: &str| {
        let recovery = recover(Harm::Kill, Victim::Coordinator, |record| {
            record.faults[0].coordinators = vec!["two".into()];
            record.ticks[0].errors.push(Errors {
                coordinator,
                code: code.into(),
                count: 1,
            });
        });
        recovery.missed_targets() > 0
    };
    assert!(!misses(1, BROKEN) && !misses(0, "40001") && !misses(0, "40003"));
    assert!(misses(0, BROKEN) && misses(0, "58000"));
}

#[test]
fn an_election_under_overload_is_needless() {
    let elect = |record: &mut Record| record.faults[0].elections = Some(1);
    assert_eq!(
        recover(Harm::Overload, Victim::All, elect).missed_targets(),
        1
    );
    assert_eq!(recover(Harm::Kill, Victim::Data, elect).missed_targets(), 0);
}

#[test]
fn a_coordinator_with_one_link_cut_must_itself_go_on() {
    let misses = |until| {
        let recovery = recover(Harm::CutLink, Victim::Coordinator, |record| {
            record.probes.push(probe(seconds(10, until), Did::Contend));
        });
        recovery.missed_targets()
    };
    assert_eq!((misses(11), misses(13)), (0, 1));
}

#[test]
fn a_slow_node_must_be_named_lose_its_leads_for_good_and_leave_p99_as_it_was() {
    let misses = |p99_ms, doctor: fn(&mut Reaction)| {
        let recovery = recover(Harm::Slow, Victim::Data, |record| {
            let tick = |at, p99_ms| Tick {
                span: seconds(at, at + 1),
                commits: 1,
                p99_ms,
                ..Tick::default()
            };
            record.ticks.splice(..0, [tick(8, 10.0), tick(16, p99_ms)]);
            let mut reaction = Reaction {
                is_named: true,
                leads_left: Some(seconds(13, 13).began),
                later_elections: 0,
            };
            doctor(&mut reaction);
            record.faults[0].reaction = Some(reaction);
        });
        recovery.missed_targets()
    };
    assert_eq!(misses(19.0, |_| {}), 0);
    assert_eq!(misses(21.0, |_| {}), 1);
    assert_eq!(misses(10.0, |it| it.is_named = false), 1);
    assert_eq!(misses(10.0, |it| it.leads_left = None), 1);
    assert_eq!(misses(10.0, |it| it.later_elections = 1), 1);
}
