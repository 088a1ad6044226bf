//! What is left to do for a transaction when its coordinator lets go of it.
//!
//! Any of this may be lost with the coordinator. Its shards then ask its home, a second later.

use base::{Slot, SlotRange, Timestamp, TxnId};
use shard::Router;
use shard::protocol::{Decide, Finish, Outcome};

use crate::Transaction;

#[derive(Clone, Copy)]
pub(crate) enum Ending {
    /// Its shards are told this.
    Finish(Outcome),
    /// It is staged, so its home is asked for an abort, and its shards are told the answer.
    Withdraw { home: Slot },
    /// It has committed in one round. Its shards are told only once its home has logged that, since
    /// one that has finished can no longer bear witness.
    Ratify { home: Slot, at: Timestamp },
    /// A decision has been asked for, and only the home can say what came of that.
    Unknown,
}

impl Ending {
    pub fn unknown() -> Self {
        match base::planted!("roll-back-unknown-outcome") {
            true => Self::Finish(Outcome::Aborted),
            false => Self::Unknown,
        }
    }

    pub fn committed_at(self) -> Option<Timestamp> {
        match self {
            Self::Finish(Outcome::Committed(at)) | Self::Ratify { at, .. } => Some(at),
            Self::Finish(Outcome::Aborted) | Self::Withdraw { .. } | Self::Unknown => None,
        }
    }
}

impl Transaction {
    /// Tells its shards that it has ended, as dropping it would. It is then good only for a rerun.
    pub fn release(&mut self) {
        let (txn, router) = (self.id, &self.shared.router);
        let Some(enlisted) = self.shared.writers.borrow_mut().remove(&txn) else {
            return;
        };
        let (home, decide) = match self.ending {
            Ending::Finish(outcome) => return finish(router, enlisted, txn, outcome),
            Ending::Unknown => return,
            Ending::Withdraw { home } => (home, Decide::abort(txn)),
            Ending::Ratify { home, at } => (home, Decide::accepted(txn, at)),
        };
        let router = router.clone();
        self.shared.host.spawn(async move {
            if let Ok(outcome) = router.call_at(home, decide).await {
                finish(&router, enlisted, txn, outcome);
            }
        });
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.release();
    }
}

fn finish(router: &Router, enlisted: Vec<SlotRange>, txn: TxnId, outcome: Outcome) {
    for route in enlisted.into_iter().flat_map(|slots| router.routes(slots)) {
        router.send(route, Finish { txn, outcome });
    }
}
