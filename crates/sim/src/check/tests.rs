//! Small histories, right and wrong, written by hand.

use std::time::Duration;

use super::*;
use crate::client::{Failure, Protocol};
use crate::workload::{Delivery, Ending, Filter, Outcome, Plan};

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
        let verdict = check(&self.records, &self.versions);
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
