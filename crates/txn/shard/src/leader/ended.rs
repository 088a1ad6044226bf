//! Remembers which transactions have lately ended, so that a late copy of a write waits for no lock.
//!
//! Such a copy commits nothing, and any lock that it takes is soon swept away. But were it to wait for
//! one lock while another copy held a second, it could close a cycle, and a living transaction would
//! be failed for a deadlock with one that is over.

use std::cell::Cell;
use std::hash::BuildHasher;

use base::{HashSet, TxnId};

/// A few seconds' worth at a busy shard. Each takes the place of an earlier one, by its hash.
const PLACES: usize = 1 << 14;

pub struct Ended(Box<[Cell<TxnId>]>);

impl Default for Ended {
    fn default() -> Self {
        Self(vec![Cell::new(TxnId(base::Timestamp::ZERO)); PLACES].into())
    }
}

impl Ended {
    pub fn note(&self, txn: TxnId) {
        self.place(txn).set(txn);
    }

    /// False if it has been forgotten.
    pub fn contains(&self, txn: TxnId) -> bool {
        self.place(txn).get() == txn
    }

    fn place(&self, txn: TxnId) -> &Cell<TxnId> {
        &self.0[HashSet::<()>::default().hasher().hash_one(txn) as usize % PLACES]
    }
}
