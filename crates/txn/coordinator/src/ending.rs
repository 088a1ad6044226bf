//! Where a transaction stands in two-phase commit, and so what its shards are told when its
//! coordinator lets go of it.
//!
//! ```text
//! Running --> Preparing --> Deciding --> Decided
//!    |            |            |            |
//!  abort        abort       nothing    the outcome
//! ```
//!
//! Any of this may be lost with the coordinator. Its shards then ask the oracle, a second later.

use base::{SlotRange, TxnId};
use oracle::Position;
use protocol::{Finish, Outcome, Router};

use crate::Transaction;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Phase {
    Running,
    /// It has a ticket, and writes no more. No commit has been asked for, so none can happen.
    Preparing,
    /// A commit has been asked for. Only a record in the oracle's log can say what came of that.
    Deciding,
    /// The oracle's log holds this outcome, at or before this position.
    Decided(Outcome, Position),
}

impl Phase {
    pub fn advance(&mut self, next: Self, txn: TxnId) {
        let last = std::mem::replace(self, next);
        let is_in_order = matches!(
            (last, next),
            (Self::Running, Self::Preparing)
                | (Self::Preparing, Self::Deciding)
                | (Self::Deciding, Self::Decided(..))
        );
        assert!(is_in_order, "{txn:?}: {last:?} to {next:?}");
    }

    /// Lets go of `txn` in this phase, at the shards that hold `enlisted`.
    pub fn tell_shards(
        self,
        router: &Router,
        txn: TxnId,
        enlisted: impl Iterator<Item = SlotRange>,
    ) {
        let (outcome, recorded) = match self {
            Self::Deciding if !base::planted!("roll-back-unknown-outcome") => return,
            Self::Running | Self::Preparing | Self::Deciding => (Outcome::Aborted, None),
            Self::Decided(outcome, position) => (outcome, Some(position)),
        };
        let finish = Finish {
            txn,
            outcome,
            recorded,
        };
        for route in enlisted.flat_map(|slots| router.routes(slots)) {
            router.send(route, finish);
        }
    }
}

impl Transaction {
    pub(crate) fn enter(&mut self, next: Phase) {
        self.phase.advance(next, self.id);
    }

    /// Tells its shards that it has ended, as dropping it would. It is then good only for a retry.
    pub fn release(&mut self) {
        let enlisted = self.shared.writers.borrow_mut().remove(&self.id);
        (self.phase).tell_shards(&self.shared.router, self.id, enlisted.into_iter().flatten());
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.release();
    }
}
