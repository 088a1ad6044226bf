//! What a leader holds only in memory, in a form that another leader can carry on with.

use base::{Slot, TxnId};
use serde::{Deserialize, Serialize};

use super::arrivals::Arrivals;
use crate::locks::HandedLocks;
use crate::locks::participant::TxnState;

#[derive(Clone, Serialize, Deserialize)]
pub struct HandoverState {
    pub participants: Vec<(TxnId, TxnState, HandedLocks)>,
    pub arrivals: Arrivals,
}

impl HandoverState {
    /// The shares of the slots up to `last`, and of those above.
    pub fn split_at(self, last: Slot) -> [Self; 2] {
        let Self {
            participants,
            arrivals,
        } = self;
        let halves = participants.into_iter().map(|(txn, state, locks)| {
            let [lower_state, upper_state] = state.split_at(last);
            let [lower_locks, upper_locks] = locks.split_at(last);
            (
                (txn, lower_state, lower_locks),
                (txn, upper_state, upper_locks),
            )
        });
        let (lower, upper) = halves.unzip();
        [lower, upper].map(|participants| Self {
            participants,
            arrivals: arrivals.clone(),
        })
    }
}
