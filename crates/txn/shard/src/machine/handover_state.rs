//! What a leader holds only in memory, in a form that another leader can carry on with.

use base::{Slot, Term, TxnId};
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

/// The latest terms that this replica has seen end in a handover. They are never saved: without one, a
/// sequence may skip a number.
///
/// A leader answers nothing once it has proposed to retire. If that has committed, every later leader was
/// elected with it in its log. So nobody had succeeded the leader when it gave any of its answers.
#[derive(Clone, Default)]
pub struct RetiredTerms(Vec<Term>);

impl RetiredTerms {
    const MAX_KEPT: usize = 16;

    pub fn note(&mut self, term: Term) {
        self.0.truncate(Self::MAX_KEPT - 1);
        self.0.insert(0, term);
    }

    pub fn contains(&self, term: Term) -> bool {
        self.0.contains(&term) && !base::planted!("forget-who-handed-over")
    }
}
