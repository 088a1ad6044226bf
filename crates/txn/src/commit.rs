//! Two-phase commit: prepare everywhere, take a timestamp, have the home log the decision.
//!
//! The timestamp is asked for as the prepares leave, so that the oracle's round trips hide behind
//! theirs. It serves unless some shard had already seen a later one, and then another is taken.

use base::{Slot, Timestamp};
use futures_util::future::try_join_all;
use oracle::{Stamp, Unavailable};
use shard::protocol::{Decide, Floor, Footing, Outcome, Prepare, Reach};

use crate::deal::tell_all;
use crate::{Interruption, Transaction, TxnError};

impl Transaction {
    /// Returns the commit timestamp, or `None` if no row was changed.
    pub async fn commit(self) -> Result<Option<Timestamp>, TxnError> {
        let Some(home) = self.home else {
            return Ok(None);
        };
        let early = self.shared.oracle.now();
        let floor = self.prepare(home).await?;
        self.decide(home, floor, early).await.map(Some)
    }

    pub(crate) async fn prepare(&self, home: Slot) -> Result<Floor, TxnError> {
        let prepares = self.progress.iter().map(|(slots, progress)| {
            let prepare = Prepare {
                txn: self.id,
                progress,
                home,
            };
            tell_all(&self.shared.router, slots, prepare)
        });
        let floors = try_join_all(prepares).await?.into_iter().flatten();
        Ok(floors.max().unwrap_or_default())
    }

    /// Commits a transaction that is prepared at all of its shards.
    pub(crate) async fn decide(
        mut self,
        home: Slot,
        floor: Floor,
        early: impl Future<Output = Result<Stamp, Unavailable>>,
    ) -> Result<Timestamp, TxnError> {
        let (router, txn, reach) = (&self.shared.router, self.id, self.reach);
        let stamp = async {
            if reach == Reach::Rows
                && let Ok(early) = early.await
            {
                if early.timestamp > floor.0 {
                    return Ok(early);
                }
                base::rare!("txn: an early commit timestamp is too low");
            }
            reach.commit_stamp(&self.shared.oracle).await
        };
        let stamp = self.shared.while_holding_locks(stamp).await?;
        // A blind transaction was planned on a guess at the schema, which is checked only now.
        if self.footing == Footing::Blind
            && stamp.catalog != self.catalog
            && !base::planted!("trust-a-guessed-schema")
        {
            base::rare!("txn: the schema changed under a blind transaction");
            return Err(TxnError::Interrupted(Interruption::NotBlind));
        }

        let proposal = Outcome::Committed(stamp.timestamp);
        if !base::planted!("roll-back-unknown-outcome") {
            self.outcome = None;
        }
        let decide = Decide {
            txn,
            proposal,
            reach,
        };
        let Ok(outcome) = router.call_at(home, decide).await else {
            base::rare!("txn: the outcome is unknown");
            return Err(TxnError::OutcomeUnknown);
        };

        // Dropping the transaction tells its shards.
        self.outcome = Some(outcome);
        match outcome {
            Outcome::Committed(at) => Ok(at),
            Outcome::Aborted => {
                base::rare!("txn: a commit loses to an abort");
                Err(TxnError::Interrupted(Interruption::LocksLost))
            }
        }
    }
}
