//! UPDATE and DELETE, whether the shards work out the new rows or the coordinator does.

use std::mem;

use base::Key;
use bytes::Bytes;
use coordinator::{Change, WriteSet, Written};
use planner::{Batch, Home, Keys, Mutate, MutateEach, Node, Rewrite};
use types::{Echo, SqlError, Value, key};

use super::{LateRows, Writer, parameters_for};
use crate::execute::{Parameters, Row, Stream};
use crate::{Failure, RowSink};

impl<S: RowSink> Writer<'_, '_, S> {
    pub(super) async fn mutate(
        &mut self,
        mutate: &Mutate,
        parameters: &Parameters,
    ) -> Result<(), Failure> {
        if let Some(guard) = &mutate.guard
            && !Box::pin(self.cx.holds(guard, parameters)).await?
        {
            return Ok(());
        }
        let parameters = match mutate.hoisted.is_empty() {
            true => parameters.clone(),
            false => Box::pin(self.cx.bind(&mutate.hoisted, parameters)).await?,
        };
        let change = mutate.change(&parameters)?;
        let (home, mut batch) = (self.write.named_home(), Batch::default());
        match &mutate.keys {
            Keys::Named(access) if self.write.routing.is_some() => {
                let keys = access.keys(&parameters)?;
                return Box::pin(self.mutate_partitions((mutate, &change), keys, &parameters))
                    .await;
            }
            Keys::Named(access) => {
                for key in access.keys(&parameters)? {
                    if self.write.overlap.is_written && self.cx.has_touched(&key) {
                        continue;
                    }
                    mutate.add(key, Change::clone(&change), &mut batch);
                    if self.is_enough(mutate, &batch) {
                        Box::pin(self.apply(home, mutate, &parameters, mem::take(&mut batch)))
                            .await?;
                    }
                }
            }
            Keys::Found(search) => {
                batch = Box::pin(self.mutate_found((mutate, &change), search, &parameters)).await?;
            }
        }
        self.apply(home, mutate, &parameters, batch).await
    }

    /// In a blind transaction, changes the rows of a partitioned table that have these keys.
    async fn mutate_partitions(
        &mut self,
        (mutate, change): (&Mutate, &Change),
        keys: Vec<Key>,
        parameters: &Parameters,
    ) -> Result<(), Failure> {
        for key in keys {
            let located = self.write.in_partition(mutate, (&key, change));
            let (home, key, change) = located.ok_or_else(Failure::needs_snapshot)?;
            let mut batch = Batch::default();
            mutate.add(key, Change::clone(&change), &mut batch);
            self.apply(home, mutate, parameters, batch).await?;
        }
        Ok(())
    }

    /// In a blind transaction, changes the one row that `given` names, or else loses the bet.
    pub(super) async fn mutate_for(
        &mut self,
        each: &MutateEach,
        given: &[Value],
    ) -> Result<(), Failure> {
        let parameters = parameters_for(each, given, self.parameters);
        let expected = self.count + 1;
        self.mutate(&each.mutate, &parameters).await?;
        match self.count == expected {
            true => Ok(()),
            false => Err(Failure::needs_snapshot()),
        }
    }

    /// Changes rows behind where the search has got to, and returns the last batch unsent.
    async fn mutate_found(
        &mut self,
        (mutate, change): (&Mutate, &Change),
        search: &Node,
        parameters: &Parameters,
    ) -> Result<Batch, Failure> {
        (self.cx.statement())
            .inspect(|it| it.note_search(&mutate.search(self.table(), parameters)));
        let (mut found, mut batch) = (Stream::open(search, self.parameters), Batch::default());
        while let Some(rows) = found.next(self.cx).await? {
            for values in rows {
                mutate.add(
                    key::encode(self.table().id, &values),
                    change.clone(),
                    &mut batch,
                );
                if self.is_enough(mutate, &batch) {
                    let home = self.write.named_home();
                    (self.apply(home, mutate, parameters, mem::take(&mut batch))).await?;
                }
            }
        }
        Ok(batch)
    }

    fn is_enough(&self, mutate: &Mutate, batch: &Batch) -> bool {
        batch.is_full(match mutate.mutation.echo {
            Echo::Nothing if !self.write.target.is_logged => self.cx.batch_rows(),
            _ => self.cx.batch_rows().min(self.pace.rows),
        })
    }

    /// Sends a batch of mutations of rows that `home` stores.
    async fn apply(
        &mut self,
        home: Home<'_>,
        mutate: &Mutate,
        parameters: &[Value],
        mut batch: Batch,
    ) -> Result<(), Failure> {
        let is_shared = self.write.overlap.is_written;
        let is_late = mutate.mutation.echo == Echo::Row && self.cx.run.is_speculative();
        let keys = Vec::from_iter(batch.keys().filter(|_| is_shared || is_late).cloned());
        let mutations = self
            .cx
            .change_log()
            .describe_mutations(home.target, &mut batch)
            .await;
        let answers = self.cx.send(home.table(), batch).await?;
        self.cx
            .change_log()
            .log_mutations(mutations, &answers)
            .await?;
        for (key, written) in keys.iter().zip(&answers) {
            if is_shared && written.has_changed_row() {
                self.cx.touch(key)?;
            }
        }
        if is_late {
            return self.promise(home, &keys).await;
        }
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

    /// In a speculative transaction, says that the rows that it has just changed will come later.
    async fn promise(&mut self, home: Home<'_>, keys: &[Key]) -> Result<(), Failure> {
        let end = self.cx.txn().await.write_set().map_or(0, WriteSet::echoes);
        let rows = keys.iter().zip(end - keys.len()..);
        let rows = rows.map(|(key, echo)| self.builder().late_row(home, key, echo));
        let rows = LateRows(rows.collect::<Result<_, _>>()?);
        self.count += keys.len() as u64;
        Ok(self.sink.rows_later(rows)?)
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
                target.follow_deletion(&old, &mut self.effects)?;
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
        if let Some(each) = &self.write.blind_method
            && self.cx.run.is_speculative()
        {
            return match &each.joined {
                Some(joined) => self.mutate_each(each, joined).await,
                None => self.mutate(&each.mutate, self.parameters).await,
            };
        }
        let mut found = Stream::open(&rewrite.rows, self.parameters);
        while let Some(rows) = self.next_to_lock(&mut found).await? {
            self.rewrite_rows(rewrite, rows).await?;
        }
        Ok(())
    }

    pub(super) async fn rewrite_rows(
        &mut self,
        rewrite: &Rewrite,
        rows: Vec<Row>,
    ) -> Result<(), Failure> {
        let may_repeat = rewrite.may_repeat || self.write.overlap.is_written;
        for mut row in rows {
            if may_repeat && !self.cx.touch(&self.write.key_of(&row)?)? {
                continue;
            }
            if let Some(assigned) = &rewrite.assigned {
                let values = row.split_off(row.len() - assigned.len());
                let joined = row.split_off(self.table().columns.len());
                let Some(new) = self.update(&row, assigned, values).await? else {
                    continue;
                };
                row = new;
                row.extend(joined);
            } else if !self.delete(&row).await? {
                continue;
            }
            self.count(row);
            self.cx.breathe(1);
            if self.is_full() {
                self.flush().await?;
            }
        }
        Ok(())
    }

    async fn mutate_each(&mut self, each: &MutateEach, joined: &Node) -> Result<(), Failure> {
        let mut joined = Stream::open(joined, self.parameters);
        while let Some(rows) = joined.next(self.cx).await? {
            for given in rows {
                self.mutate_for(each, &given).await?;
            }
        }
        Ok(())
    }
}
