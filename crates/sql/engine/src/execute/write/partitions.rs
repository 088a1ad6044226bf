//! Writes to a partitioned table. Each partition that is met gets a [`Writer`] of its own, so its
//! indexes, foreign keys and triggers are kept as if it had been named.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::slice::IterMut;

use catalog::Leaf;
use planner::{Insert, Method, Rewrite, Routing};

use super::Writer;
use crate::execute::stream::Stream;
use crate::execute::{Context, Parameters, Row};
use crate::interface::Nowhere;
use crate::{Failure, RowSink};

/// The writers of the partitions that have been met so far.
struct Leaves<'a, 'c> {
    cx: &'a Context<'c>,
    routing: &'a Routing,
    parameters: &'a Parameters,
    sinks: IterMut<'a, Nowhere>,
    writers: BTreeMap<usize, Writer<'a, 'c, Nowhere>>,
}

impl<'a, 'c> Leaves<'a, 'c> {
    fn new(
        cx: &'a Context<'c>,
        routing: &'a Routing,
        parameters: &'a Parameters,
        sinks: &'a mut Vec<Nowhere>,
    ) -> Self {
        sinks.resize_with(routing.writes.len(), || Nowhere);
        Self {
            cx,
            routing,
            parameters,
            sinks: sinks.iter_mut(),
            writers: BTreeMap::new(),
        }
    }

    /// That of the partition in which a row of the parent's belongs.
    async fn writer_for(
        &mut self,
        row: &Row,
    ) -> Result<(&mut Writer<'a, 'c, Nowhere>, &'a Leaf), Failure> {
        let place = self.routing.router.route(row)?;
        let writer = match self.writers.entry(place) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(slot) => {
                let sink = self.sinks.next().expect("each partition has one");
                let writer = slot.insert(Writer::new(
                    self.cx,
                    &self.routing.writes[place],
                    self.parameters,
                    sink,
                ));
                writer.begin_for_partition().await?;
                writer
            }
        };
        if writer.is_full() {
            writer.flush().await?;
        }
        Ok((writer, &self.routing.router.leaves[place]))
    }

    /// Returns the row as it is stored, unless a trigger has said to leave it out.
    async fn insert(&mut self, row: &Row) -> Result<Option<Row>, Failure> {
        let cx = self.cx;
        let (writer, leaf) = self.writer_for(row).await?;
        let (mut own, first) = (leaf.row_from_parent(row), leaf.table.key[0]);
        // It may come from a partition that has a primary key, to one that has none.
        if own[first].is_null() && !leaf.table.columns[first].is_visible() {
            own[first] = cx
                .evaluate_alone(&[leaf.table.columns[first].default()], &[])
                .await?
                .remove(0);
        }
        cx.breathe(1);
        Ok(writer
            .insert_row(own)
            .await?
            .map(|it| leaf.row_for_parent(&it)))
    }

    async fn flush(&mut self) -> Result<(), Failure> {
        for writer in self.writers.values_mut() {
            writer.flush().await?;
        }
        Ok(())
    }

    async fn send_all(&mut self) -> Result<(), Failure> {
        for writer in self.writers.values_mut() {
            writer.send_all().await?;
        }
        Ok(())
    }
}

/// What an UPDATE or a DELETE has done with one row, and that row as the parent has it.
enum Fate {
    Spared,
    Changed(Row),
    /// It has left its partition, and has yet to be put in another.
    Moving(Row),
}

impl<S: RowSink> Writer<'_, '_, S> {
    async fn begin_for_partition(&mut self) -> Result<(), Failure> {
        match self.cx.run.plan_context.reentry.happens {
            true => self.begin_reentrant().await,
            false => Ok(()),
        }
    }

    pub(super) async fn insert_routed(
        &mut self,
        routing: &Routing,
        rows: Vec<Row>,
    ) -> Result<(), Failure> {
        if matches!(
            self.write.method,
            Method::Insert(Insert {
                upsert: Some(_),
                ..
            })
        ) {
            return self.upsert_routed(routing, rows).await;
        }
        let mut sinks = Vec::new();
        let mut leaves = Leaves::new(self.cx, routing, self.parameters, &mut sinks);
        for row in rows {
            leaves
                .insert(&row)
                .await?
                .into_iter()
                .for_each(|it| self.count(it));
        }
        leaves.send_all().await?;
        self.send_effects().await
    }

    /// Takes the rows a run at a time, so that they are returned in their order.
    async fn upsert_routed(&mut self, routing: &Routing, rows: Vec<Row>) -> Result<(), Failure> {
        let routed = rows
            .into_iter()
            .map(|row| routing.router.route(&row).map(|place| (place, row)));
        let mut routed = routed.collect::<Result<Vec<_>, _>>()?;
        if self.write.returning.is_none() && self.reentrant.is_none() {
            routed.sort_by_key(|it| it.0);
        }
        for run in routed.chunk_by(|a, b| a.0 == b.0) {
            let (write, leaf) = (&routing.writes[run[0].0], &routing.router.leaves[run[0].0]);
            let Method::Insert(Insert {
                upsert: Some(upsert),
                ..
            }) = &write.method
            else {
                unreachable!("a partition is written as its parent is")
            };
            let mut writer = Writer::new(self.cx, write, self.parameters, &mut *self.sink);
            writer.begin_for_partition().await?;
            writer
                .upsert(
                    upsert,
                    run.iter().map(|it| leaf.row_from_parent(&it.1)).collect(),
                )
                .await?;
            writer.send_all().await?;
            self.count += writer.count;
        }
        Ok(())
    }

    /// Rows that move are inserted last, so that the statement cannot come upon them again.
    /// But a routine that runs between rows must see them, and its statement reads from a view.
    pub(super) async fn rewrite_routed(
        &mut self,
        routing: &Routing,
        rewrite: &Rewrite,
    ) -> Result<(), Failure> {
        let (cx, mut sinks, mut moving) = (self.cx, Vec::new(), Vec::new());
        let mut leaves = Leaves::new(cx, routing, self.parameters, &mut sinks);
        let may_repeat = rewrite.may_repeat || self.write.overlap.is_written;
        let mut found = Stream::open(&rewrite.rows, self.parameters);
        while let Some(rows) = self.next_to_lock(&mut found).await? {
            for mut row in rows {
                let values =
                    row.split_off(row.len() - rewrite.assigned.as_ref().map_or(0, Vec::len));
                let joined = row.split_off(self.table().columns.len());
                let (writer, leaf) = leaves.writer_for(&row).await?;
                let old = leaf.row_from_parent(&row);
                if may_repeat && !cx.touch(&leaf.table.key_of(&old))? {
                    continue;
                }
                match writer.change_in_partition(leaf, old, values).await? {
                    Fate::Spared => {}
                    Fate::Changed(row) => self.count([row, joined].concat()),
                    Fate::Moving(row) if cx.run.plan_context.reentry.is_between_rows => {
                        if let Some(row) = leaves.insert(&row).await? {
                            self.count([row, joined].concat());
                        }
                    }
                    Fate::Moving(row) => {
                        cx.retain(types::row::held_bytes(&row) + types::row::held_bytes(&joined))?;
                        moving.push((row, joined));
                    }
                }
                cx.breathe(1);
            }
            leaves.flush().await?;
            self.send_effects().await?;
        }
        leaves.send_all().await?;
        for (row, joined) in moving {
            if let Some(row) = leaves.insert(&row).await? {
                self.count([row, joined].concat());
            }
        }
        leaves.send_all().await
    }

    async fn change_in_partition(
        &mut self,
        leaf: &Leaf,
        old: Row,
        values: Row,
    ) -> Result<Fate, Failure> {
        let Method::Rewrite(Rewrite {
            assigned: Some(assigned),
            ..
        }) = &self.write.method
        else {
            let is_deleted = self.delete(&old).await?;
            return Ok(if is_deleted {
                Fate::Changed(leaf.row_for_parent(&old))
            } else {
                Fate::Spared
            });
        };
        let mut new = old.clone();
        (assigned.iter().zip(values)).for_each(|(at, value)| new[*at] = value);
        // A trigger has the last word on where the row belongs.
        if self.reentrant.is_some()
            && !self
                .fire_before(Some(&old), Some(&mut new), assigned)
                .await?
        {
            return Ok(Fate::Spared);
        }
        let mut conditions = leaf.table.partition.iter().flat_map(|it| &it.conditions);
        if conditions.try_fold(true, |stays, it| it.holds(&new, &[]).map(|it| stays && it))? {
            let new = self.cx.admit(&self.write.target, new).await?;
            let new = self.update_admitted(&old, assigned, new).await?;
            return Ok(Fate::Changed(leaf.row_for_parent(&new)));
        }
        if !self.delete(&old).await? {
            return Ok(Fate::Spared);
        }
        // Whoever waits for the row must learn that it has moved, and has not been deleted.
        let marker = coordinator::move_marker(&leaf.table.key_of(&old));
        self.effects
            .batch
            .add(0, marker, coordinator::Change::Put(None));
        Ok(Fate::Moving(leaf.row_for_parent(&new)))
    }
}
