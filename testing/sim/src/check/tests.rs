//! Small histories, right and wrong, written by hand.

use std::time::Duration;

use super::*;
use crate::client::{Failure, Protocol};
use crate::workload::{Delivery, Ending, Filter, Outcome, Plan};

const GRACE: Duration = Duration::from_nanos(100);

/// Transactions on item 1, which transaction 1 inserts with the value 5, at timestamp 10.
struct History {
    records: Vec<Record>,
    versions: Vec<Version>,
}

impl History {
    fn new() -> Self {
        let (records, versions) = Default::default();
        let mut history = Self { records, versions };
        let insert = Statement::Insert(Table::Items, vec![vec![1, 5, 1]]);
        history.run(0..1, vec![(insert, Answer::Changed(1))]);
        history.store(10, 5, 1);
        history
    }

    /// Adds a transaction that was acknowledged. They are numbered from one.
    fn run(&mut self, seconds: std::ops::Range<u64>, steps: Vec<Step>) -> &mut Record {
        let (statements, answers) = steps.into_iter().unzip();
        let began = Duration::from_secs(seconds.start);
        self.records.push_mut(Record {
            plan: Plan {
                id: self.records.len() as i64 + 1,
                statements,
                delivery: Delivery::Pipelined,
                protocol: Protocol::Simple,
                ending: Ending::Commit,
                thinking: Duration::ZERO,
            },
            coordinator: 0,
            began,
            commit_asked: began,
            ended: Duration::from_secs(seconds.end),
            answers,
            failure: None,
            outcome: Outcome::Committed,
            reported_commit: None,
        })
    }

    fn store(&mut self, timestamp: u64, value: i64, writer: i64) {
        self.versions.push(Version {
            table: Table::Items,
            id: 1,
            timestamp: Timestamp(timestamp),
            row: Some(vec![1, value, writer]),
        });
    }

    fn verdict(&self) -> String {
        let verdict = check(&self.records, &self.versions, GRACE);
        verdict.map_or_else(|violation| violation.0, |()| "sound".to_owned())
    }
}

type Step = (Statement, Answer);

fn snapshot(timestamp: i64) -> Step {
    (Statement::Snapshot, Answer::Rows(vec![vec![timestamp]]))
}

fn add_one() -> Step {
    let add = Statement::Add(Table::Items, Filter::Id(1), 1);
    (add, Answer::Changed(1))
}

fn read(value: i64) -> Step {
    let select = Statement::Select(Table::Items, Filter::All, Shape::Totals);
    (select, Answer::Rows(vec![vec![1, value]]))
}

#[test]
fn a_reader_may_miss_a_commit_only_until_it_is_acknowledged() {
    let mut history = History::new();
    history.run(2..5, vec![snapshot(20), add_one(), read(6)]);
    history.store(30, 6, 2);
    history.run(3..4, vec![read(5)]);
    history.run(3..4, vec![read(6)]);
    assert_eq!(history.verdict(), "sound");
    history.run(6..7, vec![read(5)]);
    assert!(history.verdict().contains("statement 1 should give"));
}

#[test]
fn a_snapshot_below_an_acknowledged_commit_is_caught() {
    let mut history = History::new();
    history.run(2..3, vec![snapshot(9)]);
    assert!(history.verdict().contains("time went back"));
}

#[test]
fn an_imported_snapshot_is_of_the_past_and_must_show_the_past() {
    let verdict = |value| {
        let mut history = History::new();
        history.run(2..3, vec![snapshot(20), add_one()]);
        history.store(30, 6, 2);
        let import = (Statement::Import(Timestamp(20)), Answer::Rows(Vec::new()));
        history.run(4..5, vec![import, snapshot(20), read(value)]);
        history.verdict()
    };
    assert_eq!(verdict(5), "sound");
    assert!(verdict(6).contains("statement 3 should give"));
}

#[test]
fn a_snapshot_may_be_called_too_old_only_if_it_can_be() {
    let verdict = |afterwards| {
        let mut history = History::new();
        let record = history.run(2..3, vec![snapshot(20)]);
        let (state, message) = (TOO_OLD.into(), String::new());
        record.failure = Some(Failure::Sql { state, message });
        record.outcome = Outcome::Aborted;
        history.run(4..5, vec![snapshot(afterwards)]);
        history.verdict()
    };
    assert_eq!(verdict(200), "sound");
    assert!(verdict(100).contains("too old, and is not"));
}

#[test]
fn a_repeated_timestamp_is_caught() {
    let mut history = History::new();
    history.run(2..4, vec![snapshot(20)]);
    history.run(2..4, vec![snapshot(20)]);
    assert!(history.verdict().contains("repeated"));
}

#[test]
fn a_lost_update_is_caught() {
    let mut history = History::new();
    history.run(2..4, vec![snapshot(20), add_one()]);
    history.run(2..4, vec![snapshot(21), add_one()]);
    history.store(30, 6, 2);
    history.store(31, 6, 3);
    assert!(history.verdict().contains("overwrote"));
}

#[test]
fn only_an_unknown_outcome_may_go_either_way() {
    let verdict = |outcome, is_stored| {
        let mut history = History::new();
        history.run(2..3, vec![add_one()]).outcome = outcome;
        if is_stored {
            history.store(30, 6, 2);
        }
        history.verdict()
    };
    assert_eq!(verdict(Outcome::Unknown, true), "sound");
    assert_eq!(verdict(Outcome::Unknown, false), "sound");
    assert!(verdict(Outcome::Committed, false).contains("is lost"));
    assert!(verdict(Outcome::Aborted, true).contains("left rows"));
}

#[test]
fn a_commit_with_a_row_missing_is_caught() {
    let mut history = History::new();
    let receipt = (Statement::Receipt, Answer::Changed(1));
    history.run(2..3, vec![snapshot(20), add_one(), receipt]);
    history.store(30, 6, 2);
    assert!(history.verdict().contains("the store lacks"));
}

#[test]
fn an_error_needs_a_reason() {
    let verdict = |id| {
        let mut history = History::new();
        let record = history.run(2..3, vec![snapshot(20)]);
        let insert = Statement::Insert(Table::Items, vec![vec![id, 0, 2]]);
        record.plan.statements.push(insert);
        let (state, message) = (model::DUPLICATE_KEY.to_owned(), String::new());
        record.failure = Some(Failure::Sql { state, message });
        record.outcome = Outcome::Aborted;
        history.verdict()
    };
    assert_eq!(verdict(1), "sound");
    assert!(verdict(2).contains("justifies"));
}

fn delete(count: usize) -> Step {
    let delete = Statement::Delete(Table::Items, Filter::Id(1));
    (delete, Answer::Changed(count))
}

impl History {
    /// The shape of seed 1799065649976870. The item is deleted at 20, inserted again at 30 and
    /// deleted at 40. One DELETE finds nothing, and a later one, the fourth record, finds the row.
    fn with_two_deletions() -> Self {
        let mut history = Self::new();
        history.run(4..5, vec![delete(0)]);
        let insert = Statement::Insert(Table::Items, vec![vec![1, 7, 3]]);
        history.run(6..9, vec![(insert, Answer::Changed(1))]);
        history.run(7..10, vec![delete(1)]);
        history.store_deletion(20);
        history.store(30, 7, 3);
        history.store_deletion(40);
        history
    }

    fn store_deletion(&mut self, timestamp: u64) {
        self.versions.push(Version {
            table: Table::Items,
            id: 1,
            timestamp: Timestamp(timestamp),
            row: None,
        });
    }

    /// Adds a DELETE whose client gave up on it.
    fn abandon_delete(&mut self, seconds: std::ops::Range<u64>) -> &mut Record {
        let record = self.run(seconds, vec![delete(1)]);
        record.answers.clear();
        record.outcome = Outcome::Unknown;
        record
    }

    fn assert_caught(&self) {
        assert_ne!(self.verdict(), "sound");
    }
}

#[test]
fn an_unanswered_delete_may_have_made_the_earlier_of_two_deletions() {
    let mut history = History::with_two_deletions();
    history.abandon_delete(2..3);
    assert!(check_under(Guess::Earliest, &history.records, &history.versions, GRACE).is_err());
    assert_eq!(history.verdict(), "sound");
}

/// This is what a DELETE leaves if it commits, is run again, and reports the second run.
#[test]
fn a_deletion_by_a_delete_that_found_nothing_is_caught() {
    History::with_two_deletions().assert_caught();
}

#[test]
fn only_a_delete_that_can_have_made_a_deletion_explains_it() {
    let doctorings: [fn(&mut Record); 4] = [
        |record| record.outcome = Outcome::Aborted,
        |record| record.answers = vec![Answer::Changed(0)],
        |record| record.plan.statements = vec![Statement::Delete(Table::Items, Filter::Id(2))],
        // Sent only after the row was seen to be gone.
        |record| {
            let [sent, ended] = [6, 7].map(Duration::from_secs);
            (record.began, record.commit_asked, record.ended) = (sent, sent, ended);
        },
    ];
    for doctor in doctorings {
        let mut history = History::with_two_deletions();
        doctor(history.abandon_delete(2..3));
        history.assert_caught();
    }
}

#[test]
fn a_delete_applied_twice_is_caught() {
    for outcome in [Outcome::Committed, Outcome::Unknown] {
        let mut history = History::new();
        history.run(2..9, vec![delete(1)]).outcome = outcome;
        history.store_deletion(20);
        let insert = Statement::Insert(Table::Items, vec![vec![1, 7, 3]]);
        history.run(2..9, vec![(insert, Answer::Changed(1))]);
        history.store(30, 7, 3);
        assert_eq!(history.verdict(), "sound");
        history.store_deletion(40);
        history.assert_caught();
    }
}

#[test]
fn unanswered_deletes_do_not_excuse_an_acknowledged_one_that_is_lost() {
    let mut history = History::with_two_deletions();
    history.abandon_delete(2..3);
    history.abandon_delete(2..3);
    assert_eq!(history.verdict(), "sound");
    history.run(11..12, vec![delete(1)]);
    history.assert_caught();
}
