//! Gives a write its rows one at a time, each after those that free the unique keys which it takes.
//!
//! A write is usually held to its unique keys only at its end. That cannot be where routines run between
//! its rows, since they must find the indexes whole. PostgreSQL checks each row as it comes, in the order
//! of its heap, and rows come in another order here. So a row whose new key is still held waits:
//!
//! ```text
//! as found:    a: 3 -> 2,  b: 1 -> 0,  c: 2 -> 1
//! as written:  b, c, a
//! ```
//!
//! Only the order rests on the keys that are foreseen here. The write itself refuses any duplicate.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use base::Key;
use planner::{CommonBody, Given, Insert, Method, Rewrite, Write};
use types::Value;
use types::row::held_bytes;

use super::Writer;
use crate::execute::memory::Share;
use crate::execute::{Parameters, Row, Stream};
use crate::{Failure, RowSink};

pub(super) struct RowOrder {
    source: Source,
    /// Each under a key that it needs, and that another row holds.
    waiting: BTreeMap<Key, Vec<Row>>,
    /// Those whose keys are worth another look.
    woken: VecDeque<Row>,
    /// Set once too many have waited. Rows are then given as they come.
    has_given_up: bool,
    bytes: usize,
    share: Share,
}

enum Source {
    Found(Stream),
    Listed { given: usize },
    Ended,
}

impl RowOrder {
    pub(super) fn new(write: &Write, parameters: &Parameters) -> Self {
        let source = match &write.method {
            Method::Insert(insert) => match &insert.given {
                Given::Found(rows) => Source::Found(Stream::open(rows, parameters)),
                Given::Listed(_) => Source::Listed { given: 0 },
            },
            Method::Rewrite(rewrite) => Source::Found(Stream::open(&rewrite.rows, parameters)),
            Method::Mutate(_) | Method::Merge(..) => unreachable!("these order their own rows"),
        };
        Self {
            source,
            waiting: BTreeMap::new(),
            woken: VecDeque::new(),
            has_given_up: false,
            bytes: 0,
            share: Share::default(),
        }
    }

    /// The next row, or at last all those that no order lets through.
    async fn next<S: RowSink>(
        &mut self,
        writer: &Writer<'_, '_, S>,
    ) -> Result<Option<Vec<Row>>, Failure> {
        loop {
            let row = if let Some(row) = self.woken.pop_front() {
                self.bytes -= waiting_bytes(&row);
                row
            } else if let Source::Ended = self.source {
                return Ok(Some(self.take_waiting()).filter(|it| !it.is_empty()));
            } else if let Some(row) = self.read(writer).await? {
                row
            } else {
                // Another write, or a routine, may have freed their keys.
                (self.source, self.woken) = (Source::Ended, self.take_waiting().into());
                continue;
            };
            if self.has_given_up || !writer.must_order_rows() {
                return Ok(Some(vec![row]));
            }
            let (frees, takes) = writer.foresee_keys(&row);
            let Some(key) = writer.first_held(takes).await? else {
                let woken = frees.iter().filter_map(|it| self.waiting.remove(it));
                self.woken.extend(woken.flatten());
                return Ok(Some(vec![row]));
            };
            self.bytes += waiting_bytes(&row);
            self.waiting.entry(key).or_default().push(row);
            writer.cx.hold(&mut self.share, self.bytes)?;
            // Unless a routine looks or a row is returned, new keys can still wait for the end, on disk.
            let max_bytes = writer.cx.executor.settings.max_held_bytes / 16;
            if self.bytes > max_bytes
                && writer.write.returning.is_none()
                && matches!(writer.write.method, Method::Rewrite(_))
            {
                (self.has_given_up, self.woken) = (true, self.take_waiting().into());
            }
        }
    }

    fn take_waiting(&mut self) -> Vec<Row> {
        let waiting = mem::take(&mut self.waiting).into_values().flatten();
        self.woken.drain(..).chain(waiting).collect()
    }

    async fn read<S: RowSink>(
        &mut self,
        writer: &Writer<'_, '_, S>,
    ) -> Result<Option<Row>, Failure> {
        let method = &writer.write.method;
        let mut rows = match (&mut self.source, method) {
            (Source::Found(found), _) => found.take(writer.cx, 1).await?.unwrap_or_default(),
            (Source::Listed { given }, Method::Insert(insert))
                if let Given::Listed(listed) = &insert.given
                    && let Some(exprs) = listed.get(*given) =>
            {
                *given += 1;
                vec![writer.evaluate_listed(exprs).await?]
            }
            _ => Vec::new(),
        };
        if let Method::Insert(insert) = method
            && !rows.is_empty()
        {
            rows = writer.complete(insert, rows).await?;
        }
        Ok(rows.pop())
    }
}

/// Allows as much again for the key under which it waits.
fn waiting_bytes(row: &Row) -> usize {
    2 * held_bytes(row)
}

impl<S: RowSink> Writer<'_, '_, S> {
    /// Whether a row's new key may be checked before a later row of the statement has freed it.
    pub(super) fn must_order_rows(&self) -> bool {
        let plan_context = &self.cx.run.plan_context;
        let frees_keys_in_step = |it: &planner::CommonTable| {
            matches!(&it.body, CommonBody::Write(other) if other.is_stepped
                && !matches!(other.method, Method::Insert(Insert { upsert: None, .. }))
                && other.target.table.root() == self.table().root())
        };
        plan_context.reentry.is_between_rows
            && match &self.write.method {
                Method::Rewrite(rewrite) => rewrite.assigned.is_some(),
                Method::Insert(Insert { upsert: None, .. }) => {
                    plan_context.common_tables.iter().any(frees_keys_in_step)
                }
                Method::Insert(_) | Method::Mutate(_) | Method::Merge(..) => false,
            }
    }

    pub(super) async fn write_in_order(&mut self) -> Result<(), Failure> {
        let mut order = RowOrder::new(self.write, self.parameters);
        while self.write_next(&mut order).await? {}
        Ok(())
    }

    /// Returns false if no row was left.
    pub(super) async fn write_next(&mut self, order: &mut RowOrder) -> Result<bool, Failure> {
        let Some(rows) = order.next(self).await? else {
            return Ok(false);
        };
        self.returns_at_end = rows.len() > 1;
        match &self.write.method {
            Method::Insert(insert) => self.insert_complete(insert, rows).await?,
            Method::Rewrite(rewrite) => self.rewrite_rows(rewrite, rows).await?,
            Method::Mutate(_) | Method::Merge(..) => unreachable!("these order their own rows"),
        }
        Ok(true)
    }

    /// The unique keys that a row frees, and those that it takes, unless a trigger changes it.
    fn foresee_keys(&self, row: &[Value]) -> (Vec<Key>, Vec<Key>) {
        // A row that has no partition is left for the write itself to refuse.
        let keys_of = |row: &[Value]| match self.write.home_of(row) {
            Ok(home) => self.unique_keys(home, &home.stored(row)),
            Err(_) => Vec::new(),
        };
        let Method::Rewrite(Rewrite {
            assigned: Some(assigned),
            ..
        }) = &self.write.method
        else {
            return (Vec::new(), keys_of(row));
        };
        let old = &row[..self.table().columns.len()];
        let mut new = old.to_vec();
        for (&column, value) in assigned.iter().zip(&row[row.len() - assigned.len()..]) {
            new[column] = value.clone();
        }
        let (had, has) = (keys_of(old), keys_of(&new));
        let only_in = |one: &[Key], other: &[Key]| {
            Vec::from_iter(one.iter().filter(|it| !other.contains(it)).cloned())
        };
        (only_in(&had, &has), only_in(&has, &had))
    }

    async fn first_held(&self, keys: Vec<Key>) -> Result<Option<Key>, Failure> {
        if keys.is_empty() {
            return Ok(None);
        }
        let reader = self.cx.txn().await.reader().untracked();
        let found = reader.get(&keys).await?;
        let mut held = (keys.into_iter().zip(found)).filter_map(|(key, row)| row.map(|_| key));
        Ok(held.find(|it| !self.cx.has_parked_removal_of(it)))
    }
}
