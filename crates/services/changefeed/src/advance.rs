//! Moves the slots whose changes a transaction has taken, as a condition of its commit. So of two
//! transactions that were given the same changes, at most one commits.

use std::rc::Rc;
use std::time::Duration;

use base::Timestamp;
use changes::{Hold, Holds};
use coordinator::{Interruption, Transaction, TxnError};

use crate::Lease;
use crate::source::RETRY_PAUSE;

/// How long a transaction that wrote nothing tries to learn whether its slots have moved.
const IN_DOUBT_TIMEOUT: Duration = Duration::from_mins(5);
const LEASE_LOST: TxnError = TxnError::Interrupted(Interruption::LocksLost);

/// Some slots, each with the moment up to which one transaction has taken its changes.
pub struct Advance(pub Vec<(Rc<Lease>, Timestamp)>);

impl Advance {
    /// Has `txn`, which is about to commit, advance and free the slots.
    pub async fn write_in(&self, txn: &mut Transaction) -> Result<(), TxnError> {
        Holds::edit_in(txn, |holds| self.apply(holds)).await
    }

    /// The same in a transaction of its own, for one that has written nothing. Its client has no other
    /// copy of the changes, and may drop them at an error. So an unknown outcome is waited out.
    pub async fn commit(&self) -> Result<(), TxnError> {
        let Some(slots) = self.0.first().map(|(lease, _)| lease.slots()) else {
            return Ok(());
        };
        let (host, holds) = (&slots.host, slots.holds());
        match holds.edit(|all, _| Ok(self.apply(all))).await {
            Err(TxnError::OutcomeUnknown) => {}
            outcome => return outcome?,
        }
        let deadline = host.now() + IN_DOUBT_TIMEOUT;
        while host.now() < deadline {
            let again = holds.edit(|all, _| Ok(self.apply(all).or_else(|_| self.outcome(all))));
            match again.await {
                Ok(outcome) => return outcome,
                Err(_) => host.sleep(RETRY_PAUSE).await,
            }
        }
        Err(TxnError::OutcomeUnknown)
    }

    /// Changes all of the slots, or none.
    fn apply(&self, holds: &mut [Hold]) -> Result<(), TxnError> {
        let mut advanced = holds.to_vec();
        for (lease, moment) in &self.0 {
            let released = lease.release_in(&mut advanced, *moment);
            if released.is_none() {
                return Err(LEASE_LOST);
            }
        }
        holds.swap_with_slice(&mut advanced);
        Ok(())
    }

    /// What became of an earlier attempt, now that the slots are no longer all this transaction's.
    fn outcome(&self, holds: &[Hold]) -> Result<(), TxnError> {
        let mut outcome = Err(TxnError::OutcomeUnknown);
        for (lease, moment) in &self.0 {
            match holds.iter().find(|it| it.name == lease.name()) {
                Some(hold) if hold.position < *moment => return Err(LEASE_LOST),
                Some(hold) if hold.position == *moment => outcome = Ok(()),
                _ => {}
            }
        }
        outcome
    }
}
