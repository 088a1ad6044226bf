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

use oracle::Position;
use protocol::{Finish, Outcome};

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
    fn may_become(self, next: Self) -> bool {
        matches!(
            (self, next),
            (Self::Running, Self::Preparing)
                | (Self::Preparing, Self::Deciding)
                | (Self::Deciding, Self::Decided(..))
        )
    }
}

impl Transaction {
    pub(crate) fn enter(&mut self, next: Phase) {
        let last = std::mem::replace(&mut self.phase, next);
        assert!(last.may_become(next), "{:?}: {last:?} to {next:?}", self.id);
    }

    /// Tells its shards that it has ended, as dropping it would. It is then good only for a retry.
    pub fn release(&mut self) {
        let (txn, router) = (self.id, &self.shared.router);
        let Some(enlisted) = self.shared.writers.borrow_mut().remove(&txn) else {
            return;
        };
        let (outcome, recorded) = match self.phase {
            Phase::Deciding if !base::planted!("roll-back-unknown-outcome") => return,
            Phase::Running | Phase::Preparing | Phase::Deciding => (Outcome::Aborted, None),
            Phase::Decided(outcome, position) => (outcome, Some(position)),
        };
        let finish = Finish {
            txn,
            outcome,
            recorded,
        };
        for route in enlisted.into_iter().flat_map(|slots| router.routes(slots)) {
            router.send(route, finish);
        }
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.release();
    }
}
