//! A cursor that PL/pgSQL has opened. Its query is evaluated as it is fetched, and so with the rights
//! and settings of whoever fetches. It keeps the rows that it has come to, and can move either way.

use types::{SqlError, SqlState};

use super::Nest;
use super::nested::Outcome;
use crate::execute::attempt::locks_when_opened;
use crate::execute::{Held, Reading, SavepointNumber};
use crate::{Failure, ResultColumn};

pub(super) struct Cursor {
    pub outcome: Outcome,
    /// The row that it is on, counted from 1. It may be just before the first, or just after the last.
    pub position: usize,
    pub opened_after: SavepointNumber,
    /// Set while it is being read, and for good if that fails.
    pub is_taken: bool,
    /// Counts the reads of its query that have failed, or may have locked or changed something. A
    /// retry would undo that and keep the rows, so no statement that has made such a read is retried.
    pub lasting_reads: u64,
}

/// What a client is given of a [`Cursor`]: the rows that it has yet to come to.
pub enum Remainder {
    Read(Held),
    Unread(Box<Reading>),
}

impl Cursor {
    pub fn into_remainder(self) -> Option<(Vec<ResultColumn>, Remainder)> {
        let columns = self.outcome.columns().filter(|_| !self.is_taken)?.to_vec();
        let (rows, share) = self.outcome.rows.after(self.position);
        let Some(mut reading) = self.outcome.unread else {
            return Some((columns, Remainder::Read(Held::new(rows, share))));
        };
        reading.put_back(rows);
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
            it.lasting_reads += u64::from(it.is_taken);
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
        let effects = &self.session_state.effects;
        let (start, write_requests) = (effects.mark(), self.txn.write_requests());
        let mut sink = self.collector();
        sink.rows = rows;
        let fetching = (self.executor).fetch(
            &mut reading,
            missing,
            (self.session_state, self.txn),
            &mut sink,
        );
        let count = Box::pin(fetching).await?;
        let has_only_read = effects.allow_statement_repeat(&start)
            && (self.txn.write_requests() == write_requests
                || locks_when_opened(reading.plan_context(), self.txn));
        Ok(calls.with_cursor(name, |it| {
            it.lasting_reads = it.lasting_reads.saturating_sub(has_only_read.into());
            (it.outcome.rows, it.is_taken) = (sink.rows, false);
            it.outcome.unread = (count == missing).then_some(reading);
        })?)
    }
}
