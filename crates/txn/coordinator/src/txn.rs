//! What a statement is executed in: a live [`Transaction`], or a [`Speculation`].
//!
//! The executor runs the same code in both, and sees either as a `dyn Txn`. That has only the methods
//! which make sense without a snapshot. For anything else it must ask for the live transaction, and a
//! speculation then fails with [`Interruption::NeedsSnapshot`], so that its statements are run again in
//! earnest. A new method of `Transaction` is thus closed to speculation until it is added here.

use base::Key;
use oracle::CatalogEpoch;
use protocol::{Change, Written};

use crate::{Interruption, Isolation, Speculation, Transaction, TxnError, WriteSet};

pub enum TxnKind<Live, Speculative> {
    Live(Live),
    Speculative(Speculative),
}

use TxnKind::{Live, Speculative};

pub trait Txn: 'static {
    fn kind(&self) -> TxnKind<&Transaction, &Speculation>;
    fn kind_mut(&mut self) -> TxnKind<&mut Transaction, &mut Speculation>;
}

impl Txn for Transaction {
    fn kind(&self) -> TxnKind<&Transaction, &Speculation> {
        Live(self)
    }

    fn kind_mut(&mut self) -> TxnKind<&mut Transaction, &mut Speculation> {
        Live(self)
    }
}

impl Txn for Speculation {
    fn kind(&self) -> TxnKind<&Transaction, &Speculation> {
        Speculative(self)
    }

    fn kind_mut(&mut self) -> TxnKind<&mut Transaction, &mut Speculation> {
        Speculative(self)
    }
}

impl dyn Txn {
    /// For work that a speculation can do without.
    #[inline]
    pub fn as_live(&self) -> Option<&Transaction> {
        match self.kind() {
            Live(txn) => Some(txn),
            Speculative(_) => None,
        }
    }

    #[inline]
    pub fn as_live_mut(&mut self) -> Option<&mut Transaction> {
        match self.kind_mut() {
            Live(txn) => Some(txn),
            Speculative(_) => None,
        }
    }

    /// For work that needs a snapshot, or an answer from a shard.
    #[inline]
    pub fn live(&self) -> Result<&Transaction, TxnError> {
        (self.as_live()).ok_or(TxnError::Interrupted(Interruption::NeedsSnapshot))
    }

    #[inline]
    pub fn live_mut(&mut self) -> Result<&mut Transaction, TxnError> {
        (self.as_live_mut()).ok_or(TxnError::Interrupted(Interruption::NeedsSnapshot))
    }

    /// What has been gathered so far, if it is a speculation.
    #[inline]
    pub fn write_set(&self) -> Option<&WriteSet> {
        match self.kind() {
            Live(_) => None,
            Speculative(it) => Some(&it.write_set),
        }
    }

    pub fn write_set_mut(&mut self) -> Option<&mut WriteSet> {
        match self.kind_mut() {
            Live(_) => None,
            Speculative(it) => Some(&mut it.write_set),
        }
    }

    /// The epoch of its snapshot. That of a speculation is a guess, which its commit checks.
    #[inline]
    pub fn catalog_epoch(&self) -> CatalogEpoch {
        match self.kind() {
            Live(txn) => txn.catalog_epoch(),
            Speculative(it) => it.write_set.catalog_epoch(),
        }
    }

    /// A speculation is alike at every level, and none of its statements has a snapshot of its own.
    #[inline]
    pub fn isolation(&self) -> Isolation {
        (self.as_live()).map_or(Isolation::RepeatableRead, Transaction::isolation)
    }

    #[inline]
    pub fn has_imported_snapshot(&self) -> bool {
        self.as_live()
            .is_some_and(Transaction::has_imported_snapshot)
    }

    #[inline]
    pub fn has_changed_catalog(&self) -> bool {
        self.as_live().is_some_and(Transaction::has_changed_catalog)
    }

    /// Whether `id` is its name. A speculation has none.
    pub fn is_named(&self, id: base::TxnId) -> bool {
        self.as_live().is_some_and(|txn| txn.id() == id)
    }

    /// A speculation waits for no lock, and its commit has a limit of its own.
    #[inline]
    pub fn set_lock_timeout(&mut self, timeout: Option<std::time::Duration>) {
        if let Live(txn) = self.kind_mut() {
            txn.set_lock_timeout(timeout);
        }
    }

    /// Makes the changes, or gathers them and predicts what each will do.
    pub async fn write(&mut self, changes: Vec<(Key, Change)>) -> Result<Vec<Written>, TxnError> {
        match self.kind_mut() {
            Live(txn) => txn.write(changes).await,
            Speculative(it) => it.write_set.gather(changes),
        }
    }

    /// Adds a record to its change log.
    pub async fn log_change(&mut self, record: &[u8]) -> Result<(), TxnError> {
        match self.kind_mut() {
            Live(txn) => txn.log_change(record).await,
            Speculative(it) => it.write_set.log_change(record),
        }
    }

    /// How many are in force. Only a live transaction can roll back to one.
    pub fn savepoints(&self) -> usize {
        match self.kind() {
            Live(txn) => txn.savepoints(),
            Speculative(it) => it.savepoints,
        }
    }

    pub fn set_savepoint(&mut self) {
        match self.kind_mut() {
            Live(txn) => txn.set_savepoint(),
            Speculative(it) => it.savepoints += 1,
        }
    }

    /// Releases the savepoint at this depth, which is 0 for the outermost, and all within it.
    pub fn release_savepoint(&mut self, depth: usize) {
        match self.kind_mut() {
            Live(txn) => txn.release_savepoint(depth),
            Speculative(it) => it.savepoints = depth,
        }
    }
}
