//! What one transaction is waiting for, and on what terms. No other leader is told of this.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use base::{Key, TxnId};
use protocol::{Mode, Refusal};

use super::Vigil;

#[derive(Default)]
pub struct Waiting {
    /// The lock that it is queued for. The lock table clears this when its turn comes.
    pub(super) awaited: RefCell<Option<(Key, Mode)>>,
    /// Or the transaction that keeps it from a row without a lock in memory, that row, and the mode
    /// that it wants.
    behind: RefCell<Option<Box<(TxnId, Key, Mode)>>>,
    /// Why its wait has been ended for it.
    pub(super) turned_away: Cell<Option<Box<Refusal>>>,
    /// Sweeps since it began to wait.
    sweeps: Cell<u32>,
    /// Whether its wait may be refused for a crowd. One for an advisory lock is meant to be long.
    minds_crowds: Cell<bool>,
    /// How long its wait may last, if it is then ended by evicting whoever holds the row.
    evicts_after: Cell<Option<Duration>>,
    /// Whether it was [orderly](super::Temper::Orderly) when it last joined a queue.
    pub(super) is_orderly: Cell<bool>,
    pub(super) vigil: Cell<Vigil>,
}

impl Waiting {
    pub fn begin(&self, minds_crowds: bool, evicts_after: Option<Duration>) {
        self.sweeps.set(0);
        self.turned_away.take();
        self.minds_crowds.set(minds_crowds);
        self.evicts_after.set(evicts_after);
    }

    pub fn ignore_crowds(&self) {
        self.minds_crowds.set(false);
    }

    pub fn is_under_way(&self) -> bool {
        self.is_queued() || self.behind.borrow().is_some()
    }

    pub fn is_queued(&self) -> bool {
        self.awaited.borrow().is_some()
    }

    pub fn awaited(&self) -> Option<(Key, Mode)> {
        self.awaited.borrow().clone()
    }

    /// The row that it waits for, in a queue or behind a keeper.
    pub fn wanted(&self) -> Option<(Key, Mode)> {
        (self.awaited()).or_else(|| self.behind().map(|(_, key, mode)| (key, mode)))
    }

    pub fn behind(&self) -> Option<(TxnId, Key, Mode)> {
        self.behind.borrow().as_deref().cloned()
    }

    /// Returns the keeper that it was behind.
    pub(super) fn replace_behind(&self, behind: Option<(TxnId, Key, Mode)>) -> Option<TxnId> {
        self.behind.replace(behind.map(Box::new)).map(|it| it.0)
    }

    pub fn row_awaited_from(&self, keeper: TxnId) -> Option<Key> {
        let behind = self.behind.borrow();
        let (txn, key, _) = behind.as_deref()?;
        (*txn == keeper).then(|| key.clone())
    }

    pub fn take_refusal(&self) -> Option<Refusal> {
        self.turned_away.take().map(|why| *why)
    }

    pub fn count_sweep(&self) {
        if self.is_under_way() {
            self.sweeps.update(|sweeps| sweeps.saturating_add(1));
        }
    }

    pub fn sweeps(&self) -> u32 {
        self.sweeps.get()
    }

    pub fn minds_crowds(&self) -> bool {
        self.minds_crowds.get()
    }

    pub fn evicts_after(&self) -> Option<Duration> {
        self.evicts_after.get()
    }
}
