//! Finds the oldest writer that was open at a snapshot, whether or not it has asked for an [id](crate::xid).
//!
//! Programs written for PostgreSQL note the highest number in a table, and read up to it once `xmin` has passed
//! the `xmax` of that moment. So `xmin` must stay below the start of every open writer. Writers register
//! nowhere, since that would slow every transfer. Whoever wants `xmin` asks, in this order:
//!
//! 1. **The coordinators**, for transactions that have drawn a number which may not have reached its shard.
//!    One that is silent is passed over. PostgreSQL does not cover that instant either.
//! 2. **Every shard's leader**, for the holders of locks on users' rows. This needs no word from their
//!    coordinators, and a writer that no leader knows of can no longer commit.
//! 3. **The oracle**, which of those holders had committed by the snapshot, though their shards had not heard.
//!
//! A writer moves only down that list, so it cannot slip between two questions. Coordinators and leaders also
//! answer for the writers that have [committed since the snapshot](stats::CommittedWriters).

use base::{SlotRange, Timestamp};
use oracle::Answer;
use protocol::OpenWriters;
use stats::{Recorder, Topic};

use crate::scatter::tell_all;
use crate::{Transaction, TxnError};

impl Transaction {
    /// No writer that was open at `snapshot` started before this. It counts itself, since others will
    /// [rely on its answer](crate::xmin). From cluster version 9.
    pub(crate) async fn earliest_open_writer(
        &self,
        snapshot: Timestamp,
        recorder: &Recorder,
    ) -> Result<Option<Timestamp>, TxnError> {
        let draws = recorder.ask_cluster(Topic::OpenDraws(snapshot)).await;
        let drawing =
            (draws.earliest_draw).filter(|_| !base::planted!("ask-no-coordinator-for-draws"));
        let router = &self.shared.router;
        let answers = tell_all(router, SlotRange::ALL, OpenWriters { snapshot }).await?;
        let at_shards = answers.iter().map(|(_, writers)| writers);
        let others = at_shards.clone().filter_map(|it| it.earliest_other);
        let committing = at_shards.flat_map(|writers| &writers.committing);
        let (txns, tickets): (Vec<_>, Vec<_>) = committing.copied().unzip();
        let outcomes = self.shared.oracle.ask(&tickets, snapshot).await?;
        let unfinished = (txns.iter().zip(outcomes))
            .filter(|(_, outcome)| !matches!(outcome, Answer::Committed(at) if *at <= snapshot))
            .map(|(txn, _)| txn.start());
        Ok(others.chain(unfinished).chain(drawing).min())
    }
}
