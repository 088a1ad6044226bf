//! COPY FROM: reads the client's rows into a loader, and reads on while the last lot is written.

use std::collections::VecDeque;

use base::{Host, Phase};
use futures_lite::future::or;
use sql::{CommandTag, Loader};
use txn::Transaction;
use value::{SqlError, SqlState, Value};

use super::Dialect;
use super::decoder::{Decoder, Row};
use crate::error::Error;
use crate::socket::Input;
use crate::wire::{Batch, Request, violation};

/// About how much is decoded ahead of the loader.
const READ_AHEAD_BYTES: usize = 1 << 20;

/// The rows that a client is sending. Any wait for them may be dropped with nothing lost.
pub struct Source<'a> {
    decoder: Decoder,
    /// The connection's own, since the data may begin in the batch that asked for the COPY.
    batch: &'a mut Batch,
    input: &'a mut Input,
    ahead: VecDeque<Row>,
    ahead_bytes: usize,
}

impl<'a> Source<'a> {
    pub fn new(
        dialect: Dialect,
        loader: &Loader,
        batch: &'a mut Batch,
        input: &'a mut Input,
    ) -> Result<Self, SqlError> {
        let decoder = Decoder::new(dialect, loader.table_name(), loader.columns())?;
        Ok(Self {
            decoder,
            batch,
            input,
            ahead: VecDeque::new(),
            ahead_bytes: 0,
        })
    }

    pub async fn load(
        mut self,
        host: &Host,
        mut loader: Loader,
        transaction: &mut Transaction,
    ) -> Result<CommandTag, Error> {
        while let Some(Row { line, values }) = self.next_row().await? {
            loader
                .push(values)
                .map_err(|error| self.decoder.locate(error, line))?;
            if loader.is_full() {
                let flush = async { Ok(loader.flush(transaction).await?) };
                or(flush, self.read_ahead(host)).await?;
            }
        }
        let finish = async { Ok(loader.finish(transaction).await?) };
        or(finish, async { Err(self.input.closed().await) }).await
    }

    async fn next_row(&mut self) -> Result<Option<Row>, Error> {
        match self.ahead.pop_front() {
            Some(row) => {
                self.ahead_bytes -= size_bytes(&row);
                Ok(Some(row))
            }
            None => self.read_row().await,
        }
    }

    /// Resolves only if something goes wrong.
    async fn read_ahead(&mut self, host: &Host) -> Result<(), Error> {
        // The write must leave first, or the shards would sit idle while we decode.
        host.end_of_turn(Phase::Act).await;
        while self.ahead_bytes < READ_AHEAD_BYTES
            && let Some(row) = self.read_row().await?
        {
            self.ahead_bytes += size_bytes(&row);
            self.ahead.push_back(row);
        }
        Err(self.input.closed().await)
    }

    async fn read_row(&mut self) -> Result<Option<Row>, Error> {
        loop {
            let row = self.decoder.next_row()?;
            if row.is_some() || self.decoder.is_complete() {
                return Ok(row);
            }
            match self.batch.next() {
                Some(frame) => self.receive(&Request::decode(&frame)?)?,
                None => *self.batch = self.input.read_batch().await?,
            }
        }
    }

    fn receive(&mut self, request: &Request<'_>) -> Result<(), Error> {
        match request {
            Request::CopyData(bytes) => self.decoder.push(bytes),
            Request::CopyDone => self.decoder.complete(),
            Request::CopyFail(reason) => {
                let message = format!("COPY from stdin failed: {reason}");
                return Err(SqlError::new(SqlState::QUERY_CANCELED, message).into());
            }
            // A client sends these after any Execute, before it knows that it has begun a COPY.
            Request::Flush | Request::Sync => {}
            _ => {
                return Err(Error::Fatal(violation(
                    "unexpected message during COPY from stdin",
                )));
            }
        }
        Ok(())
    }
}

fn size_bytes(row: &Row) -> usize {
    size_of::<Row>() + row.values.iter().map(Value::size_bytes).sum::<usize>()
}
