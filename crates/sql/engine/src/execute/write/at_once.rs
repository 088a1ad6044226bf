//! Inserts a few rows and their index entries in one round trip.
//!
//! A [`Batch`](planner::Batch) has rounds so that nobody waits for a row while holding one of its entries, and so
//! that duplicates are found in PostgreSQL's order. Most inserts meet neither a lock nor a duplicate. So all
//! the rounds are first tried together, under a savepoint and without waiting.

use std::rc::Rc;

use catalog::Table;
use coordinator::{Change, Written};
use planner::Changes;

use crate::Failure;
use crate::execute::Context;

/// More changes gain little by sharing a round trip, and are more likely to meet a lock.
const MAX_CHANGES: usize = 64;

impl Context<'_> {
    /// The answers to the `first` round, if all have been made. `None`, with nothing done, if they must be sent in turn.
    pub(super) async fn try_rounds_at_once(
        &self,
        table: &Rc<Table>,
        first: &Changes,
        later: &[Changes],
    ) -> Result<Option<Vec<Written>>, Failure> {
        let changes = || (first.iter().chain(later.iter().flatten())).map(|(_, change)| change);
        let only_adds = |change: &Change| {
            matches!(change, Change::Insert(_) | Change::Put(Some(_))) || change.is_key_share()
        };
        let is_watched = !self
            .session_state
            .watches
            .borrow()
            .keys_among(first)
            .is_empty();
        if changes().nth(MAX_CHANGES).is_some()
            || !changes().all(only_adds)
            || self.batch.is_some()
            || is_watched
            || self.notes_overwritten(table)
        {
            return Ok(None);
        }
        let mut txn = self.txn().await;
        let Some(txn) = txn.as_live_mut() else {
            return Ok(None);
        };
        resources::room::check_changes(self.executor.placement.room(), changes())?;
        let written = txn.write_rounds_at_once(self.found(None)?, first, later);
        written.await.map_err(|error| self.failure_in(table, error))
    }
}
