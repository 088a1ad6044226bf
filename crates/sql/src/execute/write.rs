//! Running INSERT, UPDATE and DELETE.

use std::sync::Arc;

use base::Key;
use txn::{Change, Transaction, Written};
use value::{Value, key};

use super::Executor;
use crate::catalog::Table;
use crate::plan::{Changes, Effects, Query, Write};
use crate::{CommandTag, Failure, RowSink, Settings};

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
        let written = txn.write(self.changes).await;
        written.map_err(|error| Failure::in_table(table, error))
    }
}

impl Executor {
    pub(super) async fn write(
        &self,
        write: &Write,
        parameters: &Arc<[Value]>,
        txn: &mut Transaction,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let found = match write.search() {
            // Boxed, so that a write to named keys stays a small future.
            Some(query) => Box::pin(self.find_keys(query, &write.table, parameters, txn)).await?,
            None => Vec::new(),
        };
        let mut changes = write.changes(parameters, found)?;
        let mut count = 0;
        // A second round inserts the rows that the first deleted in order to move them.
        while !changes.is_empty() {
            let mut round = changes.into_iter();
            let mut effects = Effects::default();
            while let Some(batch) = self.next_batch(write, &mut round) {
                write.note_sending(&batch.changes, parameters, &mut effects)?;
                let written = batch.send(&write.table, txn).await?;
                write.note_written(written, parameters, &mut effects)?;
                if !effects.returned.is_empty() {
                    sink.rows(std::mem::take(&mut effects.returned)).await?;
                }
            }
            count += effects.count;
            changes = effects.reinsertions;
        }
        Ok((write.tag)(count))
    }

    /// Every key is found before any row is changed, so that no row is found twice. They come in
    /// order, so that two statements lock the rows of a shard in the same order.
    async fn find_keys(
        &self,
        query: &Query,
        table: &Table,
        parameters: &Arc<[Value]>,
        txn: &Transaction,
    ) -> Result<Vec<Key>, Failure> {
        let mut cursor = self.open(query, parameters, txn).await?;
        let (mut keys, mut held_bytes) = (Vec::new(), 0);
        while let Some(rows) = cursor.next().await? {
            for key in rows.iter().map(|values| key::encode(table.id, values)) {
                held_bytes += size_of::<(Key, Change)>() + key.as_bytes().len();
                keys.push(key);
            }
            self.check_memory(held_bytes)?;
        }
        keys.sort();
        Ok(keys)
    }

    fn next_batch(
        &self,
        write: &Write,
        changes: &mut impl Iterator<Item = (Key, Change)>,
    ) -> Option<Batch> {
        let mut batch = Batch::default();
        while !batch.is_full(&self.settings)
            && let Some((key, change)) = changes.next()
        {
            let bytes = write.size_bytes(&change);
            batch.push(key, change, bytes);
        }
        (!batch.changes.is_empty()).then_some(batch)
    }
}
