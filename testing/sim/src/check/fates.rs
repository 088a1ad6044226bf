//! Works out which transactions committed, and when, from the rows that they left.

use std::collections::BTreeMap;
use std::time::Duration;

use base::Timestamp;

use super::{Version, Violation};
use crate::workload::{Answer, Filter, Outcome, Record, Statement, Table};

/// A transaction, with what its client and the store together know of it.
pub struct Fate<'a> {
    pub record: &'a Record,
    pub snapshot: Option<Timestamp>,
    pub commit: Option<Timestamp>,
}

impl Fate<'_> {
    pub fn violation(&self, what: impl std::fmt::Display) -> Violation {
        let (record, snapshot, commit) = (self.record, self.snapshot, self.commit);
        Violation(format!(
            "{what}\n{record}\n  snapshot {snapshot:?}, commit {commit:?}"
        ))
    }

    /// The answers to each statement like `wanted`, which gives a timestamp.
    pub fn told(&self, wanted: fn(&Statement) -> bool) -> impl Iterator<Item = Timestamp> {
        self.record.steps().filter_map(move |step| match step {
            (statement, Answer::Rows(rows)) if wanted(statement) => {
                Some(Timestamp(rows[0][0] as u64))
            }
            _ => None,
        })
    }

    /// The item that it deletes, if that is all it does. Only these leave no row that names them.
    fn lone_deletion(&self) -> Option<i64> {
        match self.record.plan.statements[..] {
            [Statement::Delete(Table::Items, Filter::Id(id))] => Some(id),
            _ => None,
        }
    }

    fn committed_at(&mut self, timestamp: Timestamp) -> Result<(), Violation> {
        match self.commit.replace(timestamp) {
            Some(other) if other != timestamp => {
                Err(self.violation(format!("it also committed at {other}")))
            }
            _ => Ok(()),
        }
    }

    fn check_outcome(&self) -> Result<(), Violation> {
        match (self.record.outcome, self.commit) {
            (Outcome::Aborted, Some(_)) => Err(self.violation("it failed, yet left rows")),
            (Outcome::Committed, None) if self.record.wrote() => {
                Err(self.violation("it was acknowledged, yet is lost"))
            }
            _ => Ok(()),
        }
    }
}

/// A lone DELETE leaves no row that names it, so its client's word and the store may fit together in
/// more than one way. This says which deletion an acknowledged one is taken to have made.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Guess {
    Earliest,
    Latest,
}

pub fn resolve<'a>(
    history: &'a [Record],
    versions: &[Version],
    guess: Guess,
) -> Result<Vec<Fate<'a>>, Violation> {
    let mut fates = BTreeMap::new();
    for record in history {
        let mut fate = Fate {
            record,
            snapshot: None,
            commit: record.reported_commit,
        };
        let told = fate.told(|one| matches!(one, Statement::Snapshot)).next();
        fate.snapshot = record.plan.imported().or(told);
        fates.insert(record.plan.id, fate);
    }
    for version in versions {
        let (Some(row), Some(column)) = (&version.row, version.table.writer_column()) else {
            continue;
        };
        let Some(fate) = fates.get_mut(&row[column]) else {
            return Err(Violation(format!("no client wrote {version:?}")));
        };
        fate.committed_at(version.timestamp)?;
        if version.table == Table::Receipts {
            fate.snapshot.get_or_insert(Timestamp(row[1] as u64));
        }
    }
    let mut fates: Vec<_> = fates.into_values().collect();
    attribute_deletions(&mut fates, versions, guess);
    fates.iter().try_for_each(Fate::check_outcome)?;
    Ok(fates)
}

/// Gives each deletion that is nobody else's to a lone DELETE of that item that can have made it.
///
/// Deletions are taken in order, and each goes to the candidate that must be done soonest. If any
/// attribution respects real time, this one does. [`Guess::Latest`] is its mirror image.
fn attribute_deletions(fates: &mut [Fate<'_>], versions: &[Version], guess: Guess) {
    let mut deletions: Vec<_> = versions.iter().filter(|one| one.row.is_none()).collect();
    deletions.sort_by_key(|version| version.timestamp);
    if guess == Guess::Latest {
        deletions.reverse();
    }
    let timeline = super::timeline::Timeline::of(fates);
    for &Version { id, timestamp, .. } in deletions {
        if fates.iter().any(|fate| fate.commit == Some(timestamp)) {
            continue;
        }
        let candidates = fates.iter_mut().filter(|fate| {
            let record = fate.record;
            let possible = match record.outcome {
                Outcome::Committed => record.wrote(),
                Outcome::Unknown => record.answers != [Answer::Changed(0)],
                Outcome::Aborted => false,
            };
            let is_too_late = guess == Guess::Latest
                && record.outcome == Outcome::Committed
                && timestamp >= timeline.oldest_asked_after(record.ended);
            let in_time = timeline.newest_known_at(record.began) < timestamp && !is_too_late;
            possible && in_time && fate.commit.is_none() && fate.lone_deletion() == Some(id)
        });
        let urgency = |record: &Record| {
            let deadline = match guess {
                Guess::Earliest => record.ended,
                Guess::Latest => Duration::MAX - record.began,
            };
            (record.outcome == Outcome::Unknown, deadline)
        };
        if let Some(fate) = candidates.min_by_key(|fate| urgency(fate.record)) {
            fate.commit = Some(timestamp);
        }
    }
}
