//! COPY FROM: reads the client's rows into a loader, and reads on while the last lot is written.

use base::Phase;
use base::waiting::announced;
use coordinator::Transaction;
use engine::{Charge, CommandTag, Loader};
use futures_lite::future::or;
use types::time::Style;
use types::{SqlError, SqlState};

use super::Dialect;
use super::decoder::{Decoder, Row};
use crate::error::Error;
use crate::service::Service;
use crate::socket::{Input, chargeable};
use crate::wire::{Batch, Request, violation};

/// The rows that a client is sending. Any wait for them may be dropped with nothing lost.
pub struct Source<'a> {
    decoder: Decoder,
    /// The connection's own, since the data may begin in the batch that asked for the COPY.
    batch: &'a mut Batch,
    input: &'a mut Input,
    service: &'a Service,
    /// For the row that has yet to end.
    charge: Charge,
}

impl<'a> Source<'a> {
    pub fn new(
        dialect: Dialect,
        style: Style,
        loader: &Loader<'_>,
        batch: &'a mut Batch,
        input: &'a mut Input,
        service: &'a Service,
    ) -> Result<Self, SqlError> {
        let decoder = Decoder::new(dialect, style, loader.table_name(), loader.columns())?;
        Ok(Self {
            decoder,
            batch,
            input,
            service,
            charge: service.engine.memory().charge(),
        })
    }

    pub async fn load(
        mut self,
        mut loader: Loader<'_>,
        transaction: &mut Transaction,
    ) -> Result<CommandTag, Error> {
        while self.fill(&mut loader).await? {
            let flush = loader.flush(transaction);
            let read_ahead = async {
                // The write must leave first, or the shards would sit idle while we decode.
                self.service.host.end_of_turn(Phase::Act).await;
                self.fill(&mut loader).await?;
                Err(self.input.closed().await)
            };
            or(async { Ok(flush.await?) }, read_ahead).await?;
        }
        let finish = async { Ok(loader.finish(transaction).await?) };
        or(finish, async { Err(self.input.closed().await) }).await
    }

    /// False if the rows end before the loader is full.
    async fn fill(&mut self, loader: &mut Loader<'_>) -> Result<bool, Error> {
        while !loader.is_full() {
            let Some(Row { line, values }) = self.read_row().await? else {
                return Ok(false);
            };
            (loader.push(values, line)).map_err(|error| self.decoder.quote_line(error))?;
        }
        Ok(true)
    }

    async fn read_row(&mut self) -> Result<Option<Row>, Error> {
        loop {
            let row = self.decoder.next_row()?;
            if row.is_some() || self.decoder.is_complete() {
                return Ok(row);
            }
            self.charge.try_set(chargeable(self.decoder.held_bytes()))?;
            match self.batch.next() {
                Some(frame) if frame.is_dropped => {
                    return Err(self.service.engine.memory().exhausted().into());
                }
                Some(frame) => self.receive(&Request::decode(&frame)?)?,
                None => {
                    // Even when empty, a batch keeps the memory into which it was read.
                    *self.batch = Batch::default();
                    *self.batch =
                        announced(&self.service.host, self.input.read_batch(|| ())).await?;
                }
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
