//! Holds each list transaction against the lists as they ended, and each read against the
//! timestamps that the database itself gave out.

use std::collections::{HashMap, HashSet};

use super::{Promise, Violation};
use crate::record::{Closing, Ending, Record, Transaction};

pub fn check(record: &Record) -> Vec<Violation> {
    let mut found = inventions(record);
    let mut writers = HashMap::<i64, Vec<_>>::new();
    for transaction in &record.transactions {
        let closing = record.closing.as_ref();
        found.extend(closing.and_then(|closing| check_fate(transaction, closing)));
        if transaction.ending == Ending::Committed {
            for (list, element) in transaction.appends() {
                writers
                    .entry(list)
                    .or_default()
                    .push((element, transaction));
            }
        }
    }
    for reader in &record.transactions {
        for (list, elements) in reader.reads() {
            for &(element, writer) in writers.get(&list).into_iter().flatten() {
                if !std::ptr::eq(reader, writer) {
                    let sight = Sight {
                        reader,
                        writer,
                        list,
                        element,
                        is_seen: elements.contains(&element),
                    };
                    found.extend(sight.against_timestamps());
                    found.extend(sight.against_real_time());
                }
            }
        }
    }
    found
}

/// Elements that were read, though nobody appended them. The anomaly search passes over these.
fn inventions(record: &Record) -> Vec<Violation> {
    let appended: HashSet<_> = record
        .transactions
        .iter()
        .flat_map(Transaction::appends)
        .collect();
    let last_read = record.closing.as_ref().map(Closing::as_transaction);
    let mut found = Vec::new();
    for reader in record.transactions.iter().chain(&last_read) {
        for (list, elements) in reader.reads() {
            if let Some(element) = elements.iter().find(|it| !appended.contains(&(list, **it))) {
                let what = format!("list {list} held {element}, which nobody appended to it");
                found.push(Promise::Whole.broken(reader.span, what));
            }
        }
    }
    found
}

/// What was acknowledged is all there, what was refused is not, and the rest is all or nothing.
fn check_fate(transaction: &Transaction, closing: &Closing) -> Option<Violation> {
    let is_there = |&(list, element): &(i64, i64)| {
        let elements = closing.lists.get(list as usize);
        elements.is_some_and(|elements| elements.contains(&element))
    };
    let there = transaction.appends().find(is_there);
    let missing = transaction.appends().find(|append| !is_there(append));
    let (promise, (list, element), why) = match (transaction.ending, there, missing) {
        (Ending::Committed, _, Some(lost)) => (Promise::Saved, lost, "was acknowledged, and lost"),
        (Ending::Refused, Some(kept), _) => (Promise::Whole, kept, "was refused, yet is there"),
        (Ending::Unknown, Some(_), Some(torn)) => {
            (Promise::Whole, torn, "is missing from its transaction")
        }
        _ => return None,
    };
    let what = format!("the append of {element} to list {list} {why}");
    Some(promise.broken(transaction.span, what))
}

/// Whether one read saw one acknowledged append to its list.
struct Sight<'a> {
    reader: &'a Transaction,
    writer: &'a Transaction,
    list: i64,
    element: i64,
    is_seen: bool,
}

impl Sight<'_> {
    fn against_timestamps(&self) -> Option<Violation> {
        let (snapshot, commit) = (self.reader.snapshot?, self.writer.commit?);
        (self.is_seen != (commit <= snapshot)).then(|| {
            let Self { list, element, .. } = self;
            let verb = if self.is_seen { "saw" } else { "skipped" };
            let what = format!("a read of list {list} at {snapshot} {verb} {element}, of {commit}");
            Promise::Whole.broken(self.reader.span, what)
        })
    }

    fn against_real_time(&self) -> Option<Violation> {
        (!self.is_seen && self.writer.span.ended < self.reader.span.began).then(|| {
            let Self { list, element, .. } = self;
            let age = self
                .writer
                .span
                .ended
                .until(self.reader.span.began)
                .length();
            let what =
                format!("a read of list {list} missed {element}, acknowledged {age:?} before");
            Promise::InOrder.broken(self.reader.span, what)
        })
    }
}
