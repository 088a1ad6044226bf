//! What a session lends to the transactions that are run apart from its own, on its behalf.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::Signal;
use txn::{SessionLocks, Transaction};

use super::Catalogs;
use crate::Failure;

/// The default is nobody's: it waits for ever, and nothing interrupts it.
#[derive(Default)]
pub struct Sponsor {
    pub lock_timeout: Option<Duration>,
    /// So that a deadlock which passes through them is found.
    pub locks: SessionLocks,
    pub shield: Shield,
}

/// Holds back a cancel or a timeout, while its error could be untrue: the statement is committing,
/// or has taken effect.
#[derive(Clone, Default)]
pub struct Shield(Rc<(Cell<bool>, Signal)>);

impl Shield {
    pub(super) fn raise(&self) {
        self.0.0.set(true);
    }

    pub(crate) fn lower(&self) {
        if self.0.0.replace(false) {
            self.0.1.notify();
        }
    }

    /// Resolves when the statement may be dropped.
    pub async fn lowered(&self) {
        self.0.1.wait_until(|| !self.0.0.get()).await;
    }
}

impl Catalogs {
    pub(super) async fn begin_for(&self, sponsor: &Sponsor) -> Result<Transaction, Failure> {
        let mut txn = self.coordinator.begin().await?;
        txn.set_lock_timeout(sponsor.lock_timeout);
        txn.join(&sponsor.locks);
        Ok(txn)
    }
}
