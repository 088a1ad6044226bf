use super::*;

#[test]
fn without_faults_most_promises_are_not_tested() {
    assert_eq!(having(&sound(), Standing::Kept), [Whole, InOrder]);
    assert_eq!(having(&sound(), Standing::Broken), []);
}

#[test]
fn with_faults_every_promise_can_be_kept() {
    let mut record = sound();
    let fault = |harm, victim| Fault::new(harm, victim, seconds(0, 9));
    record.faults = vec![
        fault(Harm::Wipe, Victim::Primary),
        fault(Harm::Cut, Victim::Coordinator),
    ];
    closing(&mut record).wear.versions = 10_000;
    record.restores.push(restored_with_hash(0));
    assert_eq!(having(&record, Standing::Kept).len(), 9);
}

fn restored_with_hash(hash: i64) -> crate::record::Restored {
    let sums = |hash| {
        vec![crate::record::TableSum {
            table: "t".into(),
            rows: 1,
            hash,
        }]
    };
    crate::record::Restored {
        expected: sums(0),
        found: sums(hash),
        ..Default::default()
    }
}

#[test]
fn a_restored_table_that_differs_breaks_the_promise_of_backups() {
    let mut record = sound();
    record.restores.push(restored_with_hash(1));
    assert_eq!(having(&record, Standing::Broken), [Promise::Restorable]);
}

#[test]
fn a_lost_append_or_posting_breaks_saved() {
    assert!(broken_by(|it| closing(it).lists[0].clear()).contains(&Saved));
    let lose = |it: &mut Record| closing(it).wrong_in_ledger.examples.push("missing".into());
    assert_eq!(broken_by(lose), [Saved]);
}

#[test]
fn a_record_with_no_last_read_is_a_failure() {
    let mut record = sound();
    record.closing = None;
    assert_eq!(check(&record).failures.len(), 1);
}

#[test]
fn a_debit_without_its_credit_breaks_whole() {
    let total = Some(-1);
    assert_eq!(
        broken_by(|it| it.probes[0].did = Did::Read { total }),
        [Whole]
    );
    let (at, what) = (Moment(1), "the audit is off".into());
    assert_eq!(broken_by(|it| it.wrong.push(Wrong { at, what })), [Whole]);
}

#[test]
fn a_refused_transaction_that_took_effect_breaks_whole() {
    let refuse = |it: &mut Record| it.transactions[0].ending = Ending::Refused;
    assert_eq!(broken_by(refuse), [Whole]);
}

#[test]
fn an_element_that_nobody_appended_breaks_whole() {
    assert_eq!(broken_by(|it| closing(it).lists[0].push(7)), [Whole]);
    let invent = |it: &mut Record| it.transactions[1].steps[0] = read(A, &[1, 7]);
    assert_eq!(broken_by(invent), [Whole]);
}

#[test]
fn a_transaction_in_doubt_may_be_all_there_or_not_at_all_but_not_half() {
    let broken = |a: &[i64], b: &[i64]| {
        let mut doubtful = committed(seconds(1, 2), &[append(A, 1), append(B, 2)]);
        doubtful.ending = Ending::Unknown;
        having(&history(vec![doubtful], a, b), Standing::Broken)
    };
    assert_eq!(broken(&[1], &[2]), []);
    assert_eq!(broken(&[], &[]), []);
    assert_eq!(broken(&[1], &[]), [Whole]);
}

#[test]
fn a_read_that_disagrees_with_the_timestamps_breaks_whole() {
    let sees_the_future = |it: &mut Record| {
        it.transactions[1].span = seconds(1, 4);
        it.transactions[1].snapshot = Some(15);
    };
    assert_eq!(broken_by(sees_the_future), [Whole]);
    let skips_the_past = |it: &mut Record| {
        it.transactions[1].span = seconds(1, 4);
        it.transactions[1].steps = vec![read(A, &[]), read(B, &[])];
    };
    assert_eq!(broken_by(skips_the_past), [Whole]);
}

fn read_stale(record: &mut Record) {
    record.transactions[1] = committed(seconds(3, 4), &[read(A, &[]), read(B, &[])]);
}

#[test]
fn a_stale_read_breaks_in_order() {
    assert_eq!(broken_by(read_stale), [InOrder]);
}

#[test]
fn a_timestamp_that_repeats_or_goes_back_breaks_forward() {
    let issue = |span, timestamp| broken_by(|it| it.stamps.push(Stamp { span, timestamp }));
    assert_eq!(issue(seconds(0, 9), 20), [Forward]);
    assert_eq!(issue(seconds(5, 6), 25), [Forward]);
    assert_eq!(issue(seconds(3, 6), 25), []);
}

#[test]
fn a_violation_during_a_fault_also_breaks_the_promise_about_that_fault() {
    let during = |harm, victim, span| {
        broken_by(|record| {
            read_stale(record);
            record.faults.push(Fault::new(harm, victim, span));
        })
    };
    let (then, later) = (seconds(0, 5), seconds(50, 55));
    assert_eq!(during(Harm::Cut, Victim::Data, then), [InOrder, Partitions]);
    assert_eq!(
        during(Harm::Rollback, Victim::Data, then),
        [InOrder, OldDisks]
    );
    assert_eq!(
        during(Harm::Kill, Victim::Coordinator, then),
        [InOrder, NoStall]
    );
    assert_eq!(during(Harm::Cut, Victim::Data, later), [InOrder]);
}

fn stand_off(record: &mut Record, shard: Option<u32>, explanation: Option<&str>) {
    let mut fault = Fault::new(Harm::Standoff, Victim::Data, seconds(10, 20));
    fault.standoff = Some(Standoff {
        span: seconds(10, 20),
        shard,
        holder: "data-1".into(),
        explanation: explanation.map(String::from),
    });
    record.faults.push(fault);
}

#[test]
fn a_group_that_serves_during_a_standoff_or_does_not_say_why_breaks_old_disks() {
    let why = Some("it waits for data-1");
    assert_eq!(broken_by(|it| stand_off(it, Some(0), why)), []);
    assert!(broken_by(|it| stand_off(it, Some(0), None)).contains(&OldDisks));
    let shard_commits = |it: &mut Record| {
        stand_off(it, Some(0), why);
        it.probes
            .push(probe(seconds(11, 12), Did::Commit { shard: 0 }));
    };
    assert!(broken_by(shard_commits).contains(&OldDisks));
    let oracle_answers = |it: &mut Record| {
        stand_off(it, None, why);
        let (span, timestamp) = (seconds(11, 12), 99);
        it.stamps.push(Stamp { span, timestamp });
    };
    assert!(broken_by(oracle_answers).contains(&OldDisks));
}

#[test]
fn a_read_that_waits_for_another_coordinator_to_wake_breaks_no_stall() {
    let freeze = |coordinator: &str| {
        broken_by(|record| {
            let mut fault = Fault::new(Harm::Freeze, Victim::Coordinator, seconds(10, 20));
            fault.coordinators = vec![coordinator.into()];
            record.faults.push(fault);
            record.probes[0].span = seconds(11, 21);
        })
    };
    assert_eq!(freeze("two"), [NoStall]);
    assert_eq!(freeze("one"), []);
}

#[test]
fn a_row_that_slows_with_its_versions_breaks_flat() {
    let wear = Wear {
        versions: 10_000,
        worn_ms: 1.0,
        fresh_ms: 0.2,
    };
    assert_eq!(broken_by(|it| closing(it).wear = wear), [Flat]);
}
