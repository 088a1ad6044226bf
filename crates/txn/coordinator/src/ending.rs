//! What is left to do for a transaction when its coordinator lets go of it.
//!
//! Any of this may be lost with the coordinator. Its shards then ask its home, a second later.

use protocol::{Finish, Outcome};

use crate::Transaction;

#[derive(Clone, Copy)]
pub(crate) enum Ending {
    /// Its shards are told this.
    Finish(Outcome),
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
}

impl Transaction {
    /// Tells its shards that it has ended, as dropping it would. It is then good only for a rerun.
    pub fn release(&mut self) {
        let (txn, router) = (self.id, &self.shared.router);
        let Some(enlisted) = self.shared.writers.borrow_mut().remove(&txn) else {
            return;
        };
        let Ending::Finish(outcome) = self.ending else {
            return;
        };
        for route in enlisted.into_iter().flat_map(|slots| router.routes(slots)) {
            router.send(route, Finish { txn, outcome });
        }
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.release();
    }
}
