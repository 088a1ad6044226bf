//! Two-phase commit: prepare everywhere, take a timestamp, have the home log the decision.

use base::Timestamp;
use futures_util::future::try_join_all;
use shard::protocol::{Decide, Outcome, Prepare};

use crate::{Interruption, Transaction, TxnError};

impl Transaction {
    /// Returns the commit timestamp, or `None` if no row was changed.
    pub async fn commit(mut self) -> Result<Option<Timestamp>, TxnError> {
        let Some(home) = self.home else {
            return Ok(None);
        };
        let (router, txn, reach) = (&self.shared.router, self.id, self.reach);
        let prepares = self.progress.iter().map(|(&shard, &progress)| {
            let prepare = Prepare {
                txn,
                progress,
                home,
            };
            router.call(shard, prepare)
        });
        try_join_all(prepares).await?;

        let proposal = Outcome::Committed(reach.commit_timestamp(&self.shared.oracle).await?);
        if !base::planted!("roll-back-unknown-outcome") {
            self.outcome = None;
        }
        let decide = Decide {
            txn,
            proposal,
            reach,
        };
        let Ok(outcome) = router.call(router.shard_for(home), decide).await else {
            base::rare!("txn: the outcome is unknown");
            return Err(TxnError::OutcomeUnknown);
        };

        // Dropping the transaction tells its shards.
        self.outcome = Some(outcome);
        match outcome {
            Outcome::Committed(at) => Ok(Some(at)),
            Outcome::Aborted => {
                base::rare!("txn: a commit loses to an abort");
                Err(TxnError::Interrupted(Interruption::LocksLost))
            }
        }
    }
}
