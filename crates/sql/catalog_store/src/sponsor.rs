//! What a session lends to the transactions that are run apart from its own, on its behalf.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Generation, Signal, Timestamp};
use coordinator::{SessionLocks, Transaction};
use failure::Failure;

use super::Catalogs;

/// The default is nobody's: it waits for ever, and nothing interrupts it.
#[derive(Clone, Default)]
pub struct Sponsor {
    pub lock_timeout: Option<Duration>,
    /// So that a deadlock which passes through them is found.
    pub locks: SessionLocks,
    pub shield: Shield,
    /// The timestamp of the last step of a definition that was committed on its behalf.
    pub last_commit: Rc<Cell<Option<Timestamp>>>,
    /// That of the earlier transactions on which these rest, if they do.
    pub generation: Option<Generation>,
}

/// Holds back a cancel, a timeout or a lack of memory, while its error could be untrue: the statement
/// is committing, or has taken effect. Or while it would lose more than the statement.
#[derive(Clone, Default)]
pub struct Shield(Rc<State>);

#[derive(Default)]
struct State {
    is_raised: Cell<bool>,
    is_struck: Cell<bool>,
    changed: Signal,
}

impl Shield {
    /// Readies it for another statement.
    pub fn reset(&self) {
        self.0.is_raised.set(false);
        self.0.is_struck.set(false);
    }

    pub fn raise(&self) {
        self.0.is_raised.set(true);
    }

    pub fn lower(&self) {
        self.0.is_raised.set(false);
        self.0.changed.notify();
    }

    pub fn is_raised(&self) -> bool {
        self.0.is_raised.get()
    }

    /// Asks the statement to stop, and resolves when it may be dropped.
    pub async fn strike(&self) {
        self.0.is_struck.set(true);
        self.0.changed.notify();
        self.0.changed.wait_until(|| !self.0.is_raised.get()).await;
    }

    pub(super) async fn struck(&self) {
        self.0.changed.wait_until(|| self.0.is_struck.get()).await;
    }
}

impl Catalogs {
    pub(super) async fn begin_for(&self, sponsor: &Sponsor) -> Result<Transaction, Failure> {
        let mut txn = self.begin_within(sponsor.generation).await?;
        txn.set_lock_timeout(sponsor.lock_timeout);
        txn.join(&sponsor.locks);
        Ok(txn)
    }

    pub(super) async fn begin_within(
        &self,
        generation: Option<Generation>,
    ) -> Result<Transaction, Failure> {
        Ok(match generation {
            Some(generation) if !base::planted!("build-on-what-was-discarded") => {
                self.coordinator.begin_within(generation).await?
            }
            _ => self.coordinator.begin().await?,
        })
    }
}
