//! Judges a run from what its clients were told and the row versions that it left.
//!
//! The committed transactions are replayed in timestamp order on a plain map. Every answer of every
//! transaction, committed or not, must be the one that the map gives at its snapshot.

mod ages;
mod causes;
mod fates;
mod model;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::BTreeSet;
use std::time::Duration;

use base::Timestamp;

use self::causes::TRANSIENT;
pub use self::causes::{Circumstances, TOO_OLD, check_causes};
use self::fates::{Fate, Guess};
use self::model::{Key, Model, Twin, Writes};
use self::timeline::Timeline;
use crate::workload::{Answer, Record, Row, Shape, Statement, Table};

/// Whether a failure says nothing of the data. [`check_causes`] judges those.
pub fn is_transient(failure: &crate::Failure) -> bool {
    failure
        .state()
        .is_none_or(|state| TRANSIENT.contains(&state))
}

/// A broken promise, in words.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Violation(pub String);

/// A committed version of a row of one of [`Table::LASTING`], as a store holds it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    pub table: Table,
    pub id: i64,
    pub timestamp: Timestamp,
    /// `None` for a deletion.
    pub row: Option<Row>,
}

/// A run is right if every check passes under one of the guesses. No transaction is too old
/// within `grace` of its snapshot.
pub fn check(history: &[Record], versions: &[Version], grace: Duration) -> Result<(), Violation> {
    let under = |guess| check_under(guess, history, versions, grace);
    under(Guess::Earliest).or_else(|violation| under(Guess::Latest).map_err(|_| violation))
}

fn check_under(
    guess: Guess,
    history: &[Record],
    versions: &[Version],
    grace: Duration,
) -> Result<(), Violation> {
    let fates = fates::resolve(history, versions, guess)?;
    let timeline = Timeline::of(&fates);
    timeline.check(&fates)?;
    ages::check(&fates, &timeline, grace)?;
    let (mut committed, others): (Vec<_>, Vec<_>) =
        fates.iter().partition(|fate| fate.commit.is_some());
    committed.sort_by_key(|fate| fate.commit);
    let mut model = Model::default();
    for fate in &committed {
        replay_commit(&mut model, fate)?;
    }
    let commits: Vec<_> = committed.iter().filter_map(|fate| fate.commit).collect();
    for fate in others {
        explain(&model, fate, &timeline, &commits)?;
    }
    compare_versions(&model, versions)
}

/// One that told no snapshot only writes, and must act as if it ran just before its commit.
fn replay_commit(model: &mut Model, fate: &Fate<'_>) -> Result<(), Violation> {
    let commit = fate.commit.expect("only commits are replayed");
    let just_before = Timestamp(commit.0 - 1);
    let snapshot = fate.snapshot.unwrap_or(just_before);
    if snapshot >= commit {
        return Err(fate.violation("it committed below its snapshot"));
    }
    let mut twin = replay(model, fate, snapshot, just_before)?;
    for statement in &fate.record.plan.statements[fate.record.answers.len()..] {
        let failed = |state| fate.violation(format!("it should have failed with {state}"));
        twin.run(statement).map_err(failed)?;
    }
    if let Some(key) = twin
        .writes
        .keys()
        .find(|key| twin.is_orphaned(**key, commit))
    {
        return Err(fate.violation(format!("it wrote {key:?}, whose table had been dropped")));
    }
    let writes = twin.writes;
    for &key in writes.keys().filter(|key| matches!(key, Key::Row { .. })) {
        if let Some((rival, _)) = model.versions_after(key, snapshot).first() {
            let what = format!("it overwrote {key:?}, committed at {rival} and unseen");
            return Err(fate.violation(what));
        }
    }
    model.commit(commit, writes);
    Ok(())
}

/// Checks a transaction that left nothing. If it told no snapshot, any that real time allows will do.
fn explain(
    model: &Model,
    fate: &Fate<'_>,
    timeline: &Timeline,
    commits: &[Timestamp],
) -> Result<(), Violation> {
    let record = fate.record;
    let latest = timeline.oldest_asked_after(record.ended);
    let explain_with = |snapshot, defines_at| {
        let mut twin = replay(model, fate, snapshot, defines_at)?;
        let state = record.failure.as_ref().and_then(|failure| failure.state());
        let Some(state) = state.filter(|state| !TRANSIENT.contains(state)) else {
            return Ok(());
        };
        let failed = record.plan.statements.get(record.answers.len());
        let justified = failed.is_some_and(|statement| {
            twin.later_clash(statement, latest) == Some(state) || twin.run(statement) == Err(state)
        });
        let unjustified = || fate.violation(format!("nothing at {snapshot} justifies its error"));
        justified.then_some(()).ok_or_else(unjustified)
    };
    let defines = |it: &Statement| matches!(it, Statement::Create(_) | Statement::Drop(_));
    let defines = record.plan.statements.iter().any(defines);
    let explain_at = |snapshot| {
        explain_with(snapshot, snapshot).or_else(|violation| {
            let mut later = commits
                .iter()
                .filter(|&&at| defines && snapshot < at && at < latest);
            let explained = later.any(|&at| explain_with(snapshot, at).is_ok());
            explained.then_some(()).ok_or(violation)
        })
    };
    if let Some(snapshot) = fate.snapshot {
        return explain_at(snapshot);
    }
    let earliest = timeline.newest_known_at(record.began);
    explain_at(earliest).or_else(|violation| {
        let mut meanwhile = commits.iter().filter(|&&at| earliest < at && at < latest);
        let explained = meanwhile.any(|&snapshot| explain_at(snapshot).is_ok());
        explained.then_some(()).ok_or(violation)
    })
}

/// Runs the statements that were answered, and compares the answers.
fn replay<'a>(
    model: &'a Model,
    fate: &Fate<'_>,
    snapshot: Timestamp,
    defines_at: Timestamp,
) -> Result<Twin<'a>, Violation> {
    let mut twin = Twin {
        model,
        id: fate.record.plan.id,
        snapshot,
        defines_at,
        writes: Writes::new(),
        cursor: Vec::new(),
    };
    for (place, (statement, answer)) in fate.record.steps().enumerate() {
        let expected = twin.run(statement);
        let mut answer = answer.clone();
        match (statement, &mut answer) {
            (Statement::Now, _) => continue,
            (Statement::Select(_, _, Shape::Rows) | Statement::CopyOut(_), Answer::Rows(rows)) => {
                rows.sort();
            }
            _ => {}
        }
        if expected != Ok(answer) {
            let number = place + 1;
            let what = format!("at {snapshot}, statement {number} should give {expected:?}");
            return Err(fate.violation(what));
        }
    }
    Ok(twin)
}

/// The store must hold the model's versions and no others: no torn commit, and no stray write.
fn compare_versions(model: &Model, stored: &[Version]) -> Result<(), Violation> {
    let mut expected = Vec::new();
    for (key, versions) in &model.0 {
        if let &Key::Row {
            table,
            creator: 0,
            id,
        } = key
        {
            expected.extend(versions.iter().cloned().map(|(timestamp, row)| Version {
                table,
                id,
                timestamp,
                row,
            }));
        }
    }
    let (expected, stored) = (visible(expected), visible(stored.to_vec()));
    if let Some(missing) = expected.difference(&stored).next() {
        return Err(Violation(format!("the store lacks {missing:?}")));
    }
    match stored.difference(&expected).next() {
        Some(stray) => Err(Violation(format!("no commit explains {stray:?}"))),
        None => Ok(()),
    }
}

/// Leaves out deletions of rows that were not there, which a store need not keep.
fn visible(mut versions: Vec<Version>) -> BTreeSet<Version> {
    versions.sort();
    let mut live = None;
    versions.retain(|version| {
        let key = Some((version.table, version.id));
        let was_live = live == key;
        live = key.filter(|_| version.row.is_some());
        was_live || version.row.is_some()
    });
    versions.into_iter().collect()
}
