//! Logs a rewrite's updates, so that each unique value is freed before it is taken:
//!
//! 1. those that take none, at once;
//! 2. those that free one which another takes, [in order](super::super::order);
//! 3. the rest.
//!
//! Only the second kind is kept in memory. Where they make a cycle, one row is deleted and inserted.

use std::rc::Rc;

use base::Key;
use catalog::Table;
use changefeed::Part;
use planner::RowEvent;
use types::{Value, row};

use super::super::{EventOrder, record_of};
use super::{Setback, new_rows_reader};
use crate::Failure;
use crate::execute::Context;
use crate::execute::spill::Sorter;

/// The updates that wait for each other may take this part of a statement's memory.
const SHARE_OF_MEMORY: usize = 4;

pub struct Updates<'a, 'c> {
    cx: &'a Context<'c>,
    table: Rc<Table>,
    identity: Vec<usize>,
    /// Whether some row's key has changed.
    renumbers: bool,
    /// Whether no cast says what a copy has in some row. Even rows that seem unchanged are then logged.
    restates: bool,
    /// Those that take a unique value, each as its old row and then its new.
    takers: Sorter,
}

impl<'a, 'c> Updates<'a, 'c> {
    pub fn new(cx: &'a Context<'c>, table: &Rc<Table>, identity: Vec<usize>) -> Self {
        Self {
            cx,
            table: table.clone(),
            identity,
            renumbers: false,
            restates: false,
            takers: spool(cx),
        }
    }

    pub fn note_unknown(&mut self, columns: &[usize]) {
        self.restates |= columns.iter().any(|at| !self.identity.contains(at));
    }

    pub fn note_new_identity(&mut self) {
        self.renumbers = self.table.finding_index().is_some();
    }

    pub async fn add(&mut self, old: &[Value], new: &[Value]) -> Result<(), Setback> {
        self.cx.breathe(1);
        if !self.restates && old.iter().zip(new).all(|(old, new)| old.is_identical(new)) {
            return Ok(());
        }
        let event = self.event(old, new);
        if event.takes.is_empty() {
            return self.log(event, Part::Whole).await;
        }
        (self.takers.add_rows([[old, new].concat()]).await).map_err(Setback::of_sorter)
    }

    pub async fn finish(mut self) -> Result<(), Setback> {
        let mut order = self.take_awaited().await?;
        for (event, part) in order.take_all() {
            self.log(event, part).await?;
        }
        let rest = std::mem::replace(&mut self.takers, spool(self.cx));
        let mut rest = rest.finish().await.map_err(Setback::of_sorter)?;
        while let Some(pair) = rest.next_if(|_| true).await.map_err(Setback::of_sorter)? {
            self.log(self.event_of(&pair), Part::Whole).await?;
        }
        Ok(())
    }

    /// Takes out of `takers` those that free a value which some new row has.
    async fn take_awaited(&mut self) -> Result<EventOrder, Setback> {
        let (cx, mut order) = (self.cx, EventOrder::default());
        let all = std::mem::replace(&mut self.takers, spool(cx));
        let mut all = all.finish().await.map_err(Setback::of_sorter)?;
        let reader = new_rows_reader(cx).await?;
        while let Some(pairs) = (all.take(cx.batch_rows()).await).map_err(Setback::of_sorter)? {
            let events = Vec::from_iter(pairs.iter().map(|it| self.event_of(it)));
            let freed = Vec::from_iter(events.iter().flat_map(|it| it.frees.clone()));
            let mut holders = reader.get(&freed).await.map_err(Failure::from)?.into_iter();
            for (pair, event) in pairs.into_iter().zip(events) {
                match holders.by_ref().take(event.frees.len()).flatten().count() {
                    0 => (self.takers.add_rows([pair]).await).map_err(Setback::of_sorter)?,
                    _ => order.keep(event),
                }
            }
            if order.size_bytes() > cx.executor.settings.max_held_bytes / SHARE_OF_MEMORY {
                return Err(Setback::MustReplace);
            }
            order.charge_to(cx)?;
        }
        Ok(order)
    }

    /// `part` is as [`EventOrder`] gives it.
    async fn log(&self, event: RowEvent, part: Part) -> Result<(), Setback> {
        self.cx.breathe(1);
        // A converted copy would not find the old row to delete, and so refuse the new one.
        if part == Part::Departure && !self.keeps_identity(&event)? {
            return Err(Setback::MustReplace);
        }
        if part != Part::Whole {
            let mut half = event.clone();
            half.new.take_if(|_| part == Part::Departure);
            half.old.take_if(|_| part == Part::Arrival);
            self.cx.log(&record_of(half, Part::Rekeying)).await?;
        }
        // An arrival's update is for the consumers that are given neither half.
        let part = match part {
            Part::Departure => return Ok(()),
            _ if self.renumbers => Part::Rekeying,
            _ if self.restates => Part::Restatement,
            _ => Part::Conversion,
        };
        Ok(self.cx.log(&record_of(event, part)).await?)
    }

    fn keeps_identity(&self, event: &RowEvent) -> Result<bool, Failure> {
        let [old, new] =
            [&event.old, &event.new].map(|it| self.table.decode(it.as_deref().unwrap_or_default()));
        let (old, new) = (old?, new?);
        Ok(self.identity.iter().all(|at| old[*at] == new[*at]))
    }

    fn event_of(&self, pair: &[Value]) -> RowEvent {
        let (old, new) = pair.split_at(pair.len() / 2);
        self.event(old, new)
    }

    fn event(&self, old: &[Value], new: &[Value]) -> RowEvent {
        let (mut frees, mut takes) = (Vec::new(), Vec::new());
        for (before, after) in self.unique_keys(old).zip(self.unique_keys(new)) {
            if before != after {
                frees.extend(before);
                takes.extend(after);
            }
        }
        RowEvent {
            table: self.table.oid,
            old: Some(row::encode(old)),
            new: Some(row::encode(new)),
            frees,
            takes,
        }
    }

    /// The row's key in each unique index, but for its identity, which no update takes from another row.
    /// If a key cannot be worked out, no copy has the row in such an index.
    fn unique_keys(&self, row: &[Value]) -> impl Iterator<Item = Option<Key>> {
        let (table, catalog) = (&*self.table, &self.cx.run.catalog);
        let is_wanted = move |index: &&catalog::Index| {
            index.is_unique() && table.finding_index().is_none_or(|it| it.oid != index.oid)
        };
        let primary = table.primary_index.iter().filter(is_wanted);
        let others = table.indexes.iter().filter(is_wanted).map(move |index| {
            let entry = table.entry(index, row, catalog).ok()??;
            entry.is_unique.then_some(entry.key)
        });
        primary.map(move |_| Some(table.key_of(row))).chain(others)
    }
}

/// Keeps rows in the order in which they come.
fn spool(cx: &Context<'_>) -> Sorter {
    Sorter::of_rows(&cx.executor.spill_resources(), Vec::new())
}
