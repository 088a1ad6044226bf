//! A cursor that PL/pgSQL has opened. Its query is evaluated as it is fetched, and so with the rights
//! and settings of whoever fetches. It keeps the rows that it has come to, and can move either way.

use types::{SqlError, SqlState};

use super::Nest;
use super::nested::Outcome;
use crate::execute::{Held, Reading, SavepointNumber};
use crate::{Failure, ResultColumn};

pub(super) struct Cursor {
    pub outcome: Outcome,
    /// The row that it is on, counted from 1. It may be just before the first, or just after the last.
    pub position: usize,
    pub opened_after: SavepointNumber,
    /// Set while it is being read, and for good if that fails.
    pub is_taken: bool,
}

/// What a client is given of a [`Cursor`]: the rows that it has yet to come to.
pub enum Remainder {
    Read(Held),
    Unread(Box<Reading>),
}

impl Cursor {
    pub fn into_remainder(self) -> Option<(Vec<ResultColumn>, Remainder)> {
        let columns = self.outcome.columns().filter(|_| !self.is_taken)?.to_vec();
        let held = self.outcome.rows.held_after(self.position);
        let Some(mut reading) = self.outcome.unread else {
            return Some((columns, Remainder::Read(held)));
        };
        reading.put_back(held);
        Some((columns, Remainder::Unread(reading)))
    }
}

impl Nest<'_> {
    /// Reads on until the cursor has as many rows as are `needed` from its position, or has no more.
    pub(super) async fn read_cursor(
        &mut self,
        name: &str,
        needed: impl FnOnce(i64) -> i64,
    ) -> Result<(), Failure> {
        let calls = &self.session_state.calls;
        let taken = calls.with_cursor(name, |it| {
            if it.is_taken {
                let message = format!("portal \"{name}\" cannot be run");
                return Err(SqlError::new(
                    SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                    message,
                ));
            }
            let missing = needed(it.position as i64) - it.outcome.rows.as_slice().len() as i64;
            let reading = it.outcome.unread.take_if(|_| missing > 0);
            it.is_taken = reading.is_some();
            Ok(reading.map(|reading| {
                (
                    reading,
                    std::mem::take(&mut it.outcome.rows),
                    missing as u64,
                )
            }))
        })??;
        let Some((mut reading, rows, missing)) = taken else {
            return Ok(());
        };
        self.catch_up().await?;
        let mut sink = self.collector();
        sink.rows = rows;
        let fetching = (self.executor).fetch(
            &mut reading,
            missing,
            (self.session_state, self.txn),
            &mut sink,
        );
        let count = Box::pin(fetching).await?;
        Ok(calls.with_cursor(name, |it| {
            (it.outcome.rows, it.is_taken) = (sink.rows, false);
            it.outcome.unread = (count == missing).then_some(reading);
        })?)
    }
}
