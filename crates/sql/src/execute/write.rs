//! Running INSERT, UPDATE and DELETE.

use std::sync::Arc;

use base::Key;
use txn::{Change, Transaction, Written};
use value::{Value, key};

use super::memory::Share;
use super::{Context, Stream};
use crate::catalog::Table;
use crate::{CommandTag, Failure, RowSink, Settings};
use plan::{Changes, Effects, Node, Write};

/// A batch is closed once it is this large, so that it fits in a frame.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// Changes that will be sent together.
#[derive(Default)]
pub struct Batch {
    changes: Changes,
    bytes: usize,
}

impl Batch {
    /// Adds a change that takes about `bytes` to send.
    pub fn push(&mut self, key: Key, change: Change, bytes: usize) {
        self.bytes += key.as_bytes().len() + bytes;
        self.changes.push((key, change));
    }

    pub fn is_full(&self, settings: &Settings) -> bool {
        self.changes.len() >= settings.max_batch_rows || self.bytes >= MAX_BATCH_BYTES
    }

    pub async fn send(self, table: &Table, txn: &mut Transaction) -> Result<Vec<Written>, Failure> {
        // Boxed, so that an ordinary write stays a small future.
        if txn.has_imported_snapshot() && Box::pin(txn.began_after_drop_of(table.id)).await? {
            return Err(Failure::concurrent_definition(&table.name));
        }
        let written = txn.write(self.changes).await;
        written.map_err(|error| Failure::in_table(table, error))
    }
}

impl Context<'_> {
    pub(super) async fn write(
        &self,
        write: &Write,
        parameters: &Arc<[Value]>,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let mut writer = Writer {
            cx: self,
            write,
            parameters,
            sink,
            effects: Effects::default(),
            memory: Share::default(),
        };
        match write.search() {
            // Boxed, so that a write to named keys stays a small future.
            Some(search) => Box::pin(writer.change_found(search)).await?,
            None => (writer.change(write.changes(parameters, Vec::new())?)).await?,
        }
        // Rows that were deleted in order to move go back only now, so that none is found twice.
        let reinsertions = std::mem::take(&mut writer.effects.reinsertions);
        writer.change(reinsertions).await?;
        Ok((write.tag)(writer.effects.count))
    }
}

/// One statement's writing.
struct Writer<'a, 'c, S> {
    cx: &'a Context<'c>,
    write: &'a Write,
    parameters: &'a Arc<[Value]>,
    sink: &'a mut S,
    effects: Effects,
    memory: Share,
}

impl<S: RowSink> Writer<'_, '_, S> {
    /// Changes rows as the search finds them, which is always behind where it has got to. They come
    /// in order, so that two statements lock the rows of a shard in the same order.
    async fn change_found(&mut self, search: &Node) -> Result<(), Failure> {
        let mut found = Stream::open(search, self.parameters);
        let mut batch = Batch::default();
        while let Some(rows) = found.next(self.cx).await? {
            let table = self.write.table.id;
            let keys = rows.iter().map(|values| key::encode(table, values));
            let changes = self.write.changes(self.parameters, keys.collect())?;
            self.add(changes, &mut batch).await?;
        }
        self.send(batch).await
    }

    async fn change(&mut self, changes: Changes) -> Result<(), Failure> {
        let mut batch = Batch::default();
        self.add(changes, &mut batch).await?;
        self.send(batch).await
    }

    /// Adds to `batch`, and sends it each time it fills.
    async fn add(&mut self, changes: Changes, batch: &mut Batch) -> Result<(), Failure> {
        for (key, change) in changes {
            let bytes = self.write.size_bytes(&change);
            batch.push(key, change, bytes);
            if batch.is_full(&self.cx.executor.settings) {
                self.send(std::mem::take(batch)).await?;
            }
        }
        Ok(())
    }

    async fn send(&mut self, batch: Batch) -> Result<(), Failure> {
        if batch.changes.is_empty() {
            return Ok(());
        }
        let (write, effects) = (self.write, &mut self.effects);
        write.note_sending(&batch.changes, self.parameters, effects)?;
        let written = batch.send(&write.table, *self.cx.txn().await).await?;
        write.note_written(written, self.parameters, effects)?;
        self.cx.hold(&mut self.memory, effects.reinsertion_bytes)?;
        if !effects.returned.is_empty() {
            (self.sink.rows(std::mem::take(&mut effects.returned))).await?;
        }
        Ok(())
    }
}
