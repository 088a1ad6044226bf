//! UPDATE and DELETE, whether the shards work out the new rows or the coordinator does.

use std::mem;

use bytes::Bytes;
use plan::{Batch, Keys, Mutate, Node, Rewrite};
use txn::{Blind, Written};
use value::{Echo, SqlError, Value, key};

use super::{LateRows, Writer};
use crate::execute::{Parameters, Row, Stream};
use crate::{Failure, RowSink};

impl<S: RowSink> Writer<'_, '_, S> {
    pub(super) async fn mutate(&mut self, mutate: &Mutate) -> Result<(), Failure> {
        if let Some(guard) = &mutate.guard
            && !Box::pin(self.cx.holds(guard, self.parameters)).await?
        {
            return Ok(());
        }
        let parameters = match mutate.hoisted.is_empty() {
            true => self.parameters.clone(),
            false => Box::pin(self.cx.bind(&mutate.hoisted, self.parameters)).await?,
        };
        let mut batch = Batch::default();
        match &mutate.keys {
            Keys::Named(access) => {
                for key in access.keys(&parameters)? {
                    if self.write.overlap.is_written && self.cx.has_touched(&key) {
                        continue;
                    }
                    mutate.add(key, &parameters, &mut batch);
                    if self.is_enough(mutate, &batch) {
                        Box::pin(self.apply(mutate, &parameters, mem::take(&mut batch))).await?;
                    }
                }
            }
            Keys::Found(search) => {
                batch = Box::pin(self.mutate_found(mutate, search, &parameters)).await?;
            }
        }
        self.apply(mutate, &parameters, batch).await
    }

    /// Changes rows behind where the search has got to, and returns the last batch unsent.
    async fn mutate_found(
        &mut self,
        mutate: &Mutate,
        search: &Node,
        parameters: &Parameters,
    ) -> Result<Batch, Failure> {
        let (mut found, mut batch) = (Stream::open(search, self.parameters), Batch::default());
        while let Some(rows) = found.next(self.cx).await? {
            for values in rows {
                mutate.add(
                    key::encode(self.table().id, &values),
                    parameters,
                    &mut batch,
                );
                if self.is_enough(mutate, &batch) {
                    (self.apply(mutate, parameters, mem::take(&mut batch))).await?;
                }
            }
        }
        Ok(batch)
    }

    fn is_enough(&self, mutate: &Mutate, batch: &Batch) -> bool {
        batch.is_full(match mutate.mutation.echo {
            Echo::Nothing => self.cx.batch_rows(),
            Echo::Row | Echo::Before => self.cx.batch_rows().min(self.pace.rows),
        })
    }

    async fn apply(
        &mut self,
        mutate: &Mutate,
        parameters: &[Value],
        batch: Batch,
    ) -> Result<(), Failure> {
        let is_shared = self.write.overlap.is_written;
        let keys = Vec::from_iter(batch.keys().filter(|_| is_shared).cloned());
        let answers = self.cx.send(self.table(), batch).await?;
        for (key, written) in keys.iter().zip(&answers) {
            if written.has_changed_row() {
                self.cx.touch(key)?;
            }
        }
        if mutate.mutation.echo == Echo::Row && self.promise(answers.len()).await? {
            return Ok(());
        }
        (self.cx).refuse_moved(self.table(), mutate.if_moved, &answers)?;
        (self.pace).observe(answers.iter().filter_map(Written::row).map(Bytes::len));
        for written in answers {
            self.follow(mutate, parameters, written)?;
            self.cx.breathe(1);
            if self.is_full() {
                Box::pin(self.flush()).await?;
            }
        }
        Ok(())
    }

    /// In a speculative transaction, says that the rows of the last `count` changes will come later.
    async fn promise(&mut self, count: usize) -> Result<bool, Failure> {
        let echoes = self.cx.txn().await.gathered().map(Blind::echoes);
        let (Some(end), Some(outputs)) = (echoes, &self.write.returning) else {
            return Ok(false);
        };
        self.count += count as u64;
        self.sink.rows_later(LateRows {
            table: self.table().clone(),
            outputs: outputs.clone(),
            places: end - count..end,
        })?;
        Ok(true)
    }

    /// Sees to all that follows from what a shard did to a row.
    fn follow(
        &mut self,
        mutate: &Mutate,
        parameters: &[Value],
        written: Written,
    ) -> Result<(), SqlError> {
        let (target, table) = (&self.write.target, self.table());
        match written {
            Written::Mutated => self.count(Row::new()),
            Written::Updated(new) => self.count(table.decode(&new)?),
            Written::Deleted(old) => {
                let old = table.decode(&old)?;
                target.follow_deletion(&old, &mut self.effects);
                self.count(old);
            }
            Written::Replaced(old) => {
                let new = mutate.mutation.apply(&old, parameters)?.unwrap_or_default();
                let new = table.decode(&new)?;
                target.follow_update(&table.decode(&old)?, &new, &mut self.effects)?;
                self.count(new);
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) async fn rewrite(&mut self, rewrite: &Rewrite) -> Result<(), Failure> {
        let may_repeat = rewrite.may_repeat || self.write.overlap.is_written;
        let mut found = Stream::open(&rewrite.rows, self.parameters);
        while let Some(rows) = self.next_to_lock(&mut found).await? {
            for mut row in rows {
                if may_repeat && !self.cx.touch(&self.table().key_of(&row))? {
                    continue;
                }
                if let Some(assigned) = &rewrite.assigned {
                    let values = row.split_off(row.len() - assigned.len());
                    let joined = row.split_off(self.table().columns.len());
                    row = self.update(&row, assigned, values)?;
                    if self.write.overlap.is_written {
                        self.cx.touch(&self.table().key_of(&row))?;
                    }
                    row.extend(joined);
                } else {
                    self.write.target.delete(&row, &mut self.effects);
                }
                self.count(row);
                self.cx.breathe(1);
                if self.is_full() {
                    self.flush().await?;
                }
            }
        }
        Ok(())
    }

    /// Gives the `assigned` columns of a locked row these values, and returns the new row.
    pub(super) fn update(
        &mut self,
        old: &[Value],
        assigned: &[usize],
        values: Row,
    ) -> Result<Row, SqlError> {
        let (target, mut new) = (&self.write.target, old.to_vec());
        for (&column, value) in assigned.iter().zip(values) {
            new[column] = value;
        }
        let new = self.cx.services().admit(target, new)?;
        target.update(old, new, &mut self.effects)
    }
}
