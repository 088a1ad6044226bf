//! No timestamp repeats, and none is below one that a client held before it was asked for.

use super::{Promise, Violation};
use crate::record::{Record, Stamp};

/// Every timestamp that a client was shown: fresh ones, snapshots and commits.
pub fn all(record: &Record) -> Vec<Stamp> {
    let of_transactions = record.transactions.iter().flat_map(|transaction| {
        let span = transaction.span;
        let timestamps = transaction.snapshot.into_iter().chain(transaction.commit);
        timestamps.map(move |timestamp| Stamp { span, timestamp })
    });
    record
        .stamps
        .iter()
        .copied()
        .chain(of_transactions)
        .collect()
}

pub fn check(record: &Record) -> Vec<Violation> {
    let mut found = Vec::new();
    for transaction in &record.transactions {
        if let (Some(snapshot), Some(commit)) = (transaction.snapshot, transaction.commit)
            && commit < snapshot
        {
            let what = format!("a transaction began at {snapshot} and committed at {commit}");
            found.push(Promise::Forward.broken(transaction.span, what));
        }
    }

    let mut stamps = all(record);
    stamps.sort_by_key(|stamp| std::cmp::Reverse(stamp.timestamp));
    for pair in stamps
        .windows(2)
        .filter(|it| it[0].timestamp == it[1].timestamp)
    {
        let what = format!("{} was issued twice", pair[0].timestamp);
        found.push(Promise::Forward.broken(pair[1].span, what));
    }
    // Going down, remember which of the higher timestamps was in a client's hands first.
    let mut first_held: Option<Stamp> = None;
    for stamp in stamps {
        if let Some(higher) = first_held.filter(|it| it.span.ended < stamp.span.began) {
            let what = format!("{} was issued after {}", stamp.timestamp, higher.timestamp);
            found.push(Promise::Forward.broken(stamp.span, what));
        }
        if first_held.is_none_or(|held| stamp.span.ended < held.span.ended) {
            first_held = Some(stamp);
        }
    }
    found
}
