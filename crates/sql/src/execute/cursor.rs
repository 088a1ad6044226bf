//! A query that is read a few rows at a time, with other statements in between.
//!
//! It must not see what its transaction writes meanwhile. If the table had not been written when it
//! was opened, it simply asks the shards for none of the transaction's writes. Otherwise the rest of
//! its rows are read into memory before the table is written again.

use std::collections::VecDeque;
use std::sync::Arc;

use txn::{OwnWrites, Transaction};
use value::{Value, row};

use super::Executor;
use super::memory::Share;
use super::query::{Row, Stream};
use crate::{Failure, RowSink};
use plan::Query;

pub struct Reading {
    stream: Stream,
    /// Rows that have been read and not yet fetched.
    ahead: VecDeque<Row>,
    ahead_bytes: usize,
    share: Share,
}

impl Reading {
    pub fn would_see_later_writes(&self) -> bool {
        self.stream.own_writes() == OwnWrites::Seen
    }
}

impl Executor {
    pub async fn start_reading(
        &self,
        query: &Query,
        parameters: &Arc<[Value]>,
        txn: &Transaction,
    ) -> Result<Reading, Failure> {
        Ok(Reading {
            stream: self.open(query, parameters, txn).await?,
            ahead: VecDeque::new(),
            ahead_bytes: 0,
            share: Share::default(),
        })
    }

    /// Sends `sink` the next `wanted` rows, or as many as there are, and counts them.
    pub async fn fetch(
        &self,
        reading: &mut Reading,
        wanted: u64,
        txn: &Transaction,
        sink: &mut impl RowSink,
    ) -> Result<u64, Failure> {
        let mut sent = 0;
        while sent < wanted && (!reading.ahead.is_empty() || reading.read_on(txn).await?) {
            let count = (reading.ahead.len()).min(self.settings.max_batch_rows);
            let count = (wanted - sent).min(count as u64);
            let rows: Vec<_> = reading.ahead.drain(..count as usize).collect();
            reading.ahead_bytes -= size_bytes(&rows);
            sent += count;
            sink.rows(rows).await?;
        }
        let held_bytes = reading.ahead_bytes + reading.stream.ahead_bytes();
        self.hold(&mut reading.share, held_bytes)?;
        Ok(sent)
    }

    pub async fn read_to_end(
        &self,
        reading: &mut Reading,
        txn: &Transaction,
    ) -> Result<(), Failure> {
        while reading.read_on(txn).await? {
            self.hold(&mut reading.share, reading.ahead_bytes)?;
        }
        Ok(())
    }
}

impl Reading {
    /// False at the end.
    async fn read_on(&mut self, txn: &Transaction) -> Result<bool, Failure> {
        let Some(rows) = self.stream.next(txn).await? else {
            return Ok(false);
        };
        self.ahead_bytes += size_bytes(&rows);
        self.ahead.extend(rows);
        Ok(true)
    }
}

fn size_bytes(rows: &[Row]) -> usize {
    rows.iter().map(|values| row::held_bytes(values)).sum()
}
