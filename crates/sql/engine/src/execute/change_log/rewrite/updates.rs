//! Logs a rewrite's updates, so that each unique value is freed before it is taken:
//!
//! 1. those that take none, at once;
//! 2. those that free one which another takes, [in order](super::super::order);
//! 3. the rest.
//!
//! Only the second kind is kept in memory. Where they make a cycle, or do not fit, a row first moves to
//! [spare values](super::spares). If it has none, it is deleted and inserted.

use std::collections::BTreeMap;

use base::Key;
use bytes::Bytes;
use changefeed::{Part, Telling};
use planner::RowEvent;
use types::{Value, row};

use super::super::{EventOrder, record_of};
use super::spares::Spares;
use super::{RewriteLog, Setback, are_identical, push};
use crate::Failure;
use crate::execute::Row;
use crate::execute::spill::Sorter;

/// The updates that wait for each other may take this part of a statement's memory.
const SHARE_OF_MEMORY: usize = 4;

pub struct Updates<'a, 'c> {
    log: &'a RewriteLog<'a, 'c>,
    /// Whether some row's key or unique number has changed.
    renumbers: bool,
    restates: bool,
    /// Those that take a unique value, each as its old row and then its new. One that
    /// leaves spare values has a null after those.
    takers: Sorter,
    spares: Spares<'a, 'c>,
}

impl<'a, 'c> Updates<'a, 'c> {
    pub fn new(log: &'a RewriteLog<'a, 'c>) -> Self {
        Self {
            log,
            renumbers: log.has_unique_numbers(),
            restates: log.restates(),
            takers: log.sorter([]),
            spares: Spares::new(log),
        }
    }

    pub fn note_new_key(&mut self) {
        self.renumbers = true;
    }

    pub async fn add(&mut self, old: &[Value], new: &[Value]) -> Result<(), Setback> {
        self.log.cx.breathe(1);
        let [before, after] = [old, new].map(|it| self.spares.unique_keys(it));
        self.spares.avoid(&before);
        self.spares.avoid(&after);
        if !self.restates && are_identical(old, new) {
            return Ok(());
        }
        let event = self.event_with_keys([old, new], [before, after]);
        match event.takes.is_empty() {
            true => self.log_update(event).await,
            false => push(&mut self.takers, [old, new].concat()).await,
        }
    }

    pub async fn finish(mut self) -> Result<Telling, Setback> {
        let mut order = self.take_awaited().await?;
        // By the first key that its row has freed.
        let mut waiting: BTreeMap<Key, Bytes> = BTreeMap::new();
        for (mut event, part) in order.take_all() {
            if part == Part::Departure {
                let [old, new] = self.rows_of(&event)?;
                let Some(row) = self.spares.waiting_row(&old, &new) else {
                    self.delete(event, [&old, &new]).await?;
                    continue;
                };
                let row = event.new.insert(row::encode(&row));
                waiting.insert(event.frees[0].clone(), row.clone());
                self.mark_spare(RowEvent {
                    old: None,
                    ..event.clone()
                })
                .await?;
            } else if part == Part::Arrival {
                match waiting.remove(&event.frees[0]) {
                    Some(row) => {
                        event.old = Some(row);
                        self.mark_spare(RowEvent {
                            new: None,
                            ..event.clone()
                        })
                        .await?;
                    }
                    // Its update is then for the consumers that are given neither half.
                    None => {
                        self.log_half(RowEvent {
                            old: None,
                            ..event.clone()
                        })
                        .await?
                    }
                }
            }
            self.log_update(event).await?;
        }
        let rest = std::mem::replace(&mut self.takers, self.log.sorter([]));
        let mut rest = rest.finish().await.map_err(Setback::of_sorter)?;
        while let Some(pair) = rest.next_if(|_| true).await.map_err(Setback::of_sorter)? {
            let event = self.event(halves(&pair));
            if pair.len() % 2 == 1 {
                self.mark_spare(RowEvent {
                    new: None,
                    ..event.clone()
                })
                .await?;
            }
            self.log_update(event).await?;
        }
        Ok(match self.renumbers {
            true => Telling::Rekeying,
            false => Telling::Conversion,
        })
    }

    /// Takes out of `takers` those that free a value which some new row has.
    async fn take_awaited(&mut self) -> Result<EventOrder, Setback> {
        let (cx, mut order) = (self.log.cx, EventOrder::default());
        let all = std::mem::replace(&mut self.takers, self.log.sorter([]));
        let mut all = all.finish().await.map_err(Setback::of_sorter)?;
        let room_bytes = cx.executor.settings.max_held_bytes / SHARE_OF_MEMORY;
        // Nothing says which row of a converted copy has which number.
        let are_all_awaited = self.log.has_unique_numbers();
        while let Some(pairs) = (all.take(cx.batch_rows()).await).map_err(Setback::of_sorter)? {
            let events = Vec::from_iter(pairs.iter().map(|it| self.event(halves(it))));
            let freed = Vec::from_iter(events.iter().flat_map(|it| it.frees.clone()));
            let holders = cx.run.reader.get(&freed).await.map_err(Failure::from)?;
            let mut holders = holders.into_iter();
            for (pair, event) in pairs.into_iter().zip(events) {
                let is_awaited = holders.by_ref().take(event.frees.len()).flatten().count() > 0;
                if are_all_awaited || (is_awaited && order.size_bytes() > room_bytes) {
                    self.set_aside(halves(&pair)).await?;
                } else if is_awaited {
                    order.keep(event);
                } else {
                    push(&mut self.takers, pair).await?;
                }
            }
            order.charge_to(cx)?;
        }
        Ok(order)
    }

    /// Has a row free its unique values now, and take its new ones among the last.
    async fn set_aside(&mut self, [old, new]: [&[Value]; 2]) -> Result<(), Setback> {
        let row = (self.spares.waiting_row(old, new)).ok_or(Setback::MustReplace)?;
        let mut pair = [&row, new].concat();
        if !are_identical(old, &row) || self.log.has_unique_numbers() {
            let event = self.event([old, &row]);
            self.mark_spare(RowEvent {
                old: None,
                ..event.clone()
            })
            .await?;
            self.log_update(event).await?;
            pair.push(Value::Null);
        }
        push(&mut self.takers, pair).await
    }

    async fn mark_spare(&self, end: RowEvent) -> Result<(), Setback> {
        Ok(self.log.cx.log(&record_of(end, Part::Spare)).await?)
    }

    async fn delete(&self, event: RowEvent, [old, new]: [&Row; 2]) -> Result<(), Setback> {
        // A converted copy would not find the old row to delete, and so refuse the new one.
        let mut finding = self.log.identity.iter().chain(&self.log.rival_key);
        if finding.any(|at| old[*at] != new[*at]) {
            return Err(Setback::MustReplace);
        }
        self.log_half(RowEvent { new: None, ..event }).await
    }

    async fn log_half(&self, event: RowEvent) -> Result<(), Setback> {
        Ok(self.log.cx.log(&record_of(event, Part::Rekeying)).await?)
    }

    async fn log_update(&self, event: RowEvent) -> Result<(), Setback> {
        self.log.cx.breathe(1);
        let part = match (self.renumbers, self.restates) {
            (true, _) => Part::Rekeying,
            (false, true) => Part::Restatement,
            (false, false) => Part::Conversion,
        };
        Ok(self.log.cx.log(&record_of(event, part)).await?)
    }

    fn rows_of(&self, event: &RowEvent) -> Result<[Row; 2], Failure> {
        let decode = |it: &Option<Bytes>| self.log.table.decode(it.as_deref().unwrap_or_default());
        Ok([decode(&event.old)?, decode(&event.new)?])
    }

    fn event(&self, rows: [&[Value]; 2]) -> RowEvent {
        self.event_with_keys(rows, rows.map(|it| self.spares.unique_keys(it)))
    }

    fn event_with_keys(
        &self,
        [old, new]: [&[Value]; 2],
        [before, after]: [Vec<Option<Key>>; 2],
    ) -> RowEvent {
        let (mut frees, mut takes) = (Vec::new(), Vec::new());
        for (before, after) in before.into_iter().zip(after) {
            if before != after {
                frees.extend(before);
                takes.extend(after);
            }
        }
        RowEvent {
            table: self.log.table.oid,
            old: Some(row::encode(old)),
            new: Some(row::encode(new)),
            frees,
            takes,
        }
    }
}

fn halves(pair: &[Value]) -> [&[Value]; 2] {
    let width = pair.len() / 2;
    [&pair[..width], &pair[width..2 * width]]
}
