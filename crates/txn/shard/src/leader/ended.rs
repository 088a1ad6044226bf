//! Remembers which transactions have lately ended, so that a late copy of a write waits for no lock.
//!
//! Such a copy commits nothing, and any lock that it takes is soon swept away. But were it to wait for
//! one lock while another copy held a second, it could close a cycle, and a living transaction would
//! be failed for a deadlock with one that is over.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;

use base::{HashSet, TxnId};

/// A few seconds' worth at a busy shard. Each takes the place of an earlier one, by its hash.
const PLACES: usize = 1 << 14;
/// So many consecutive transactions are hashed as one.
const RUN: u64 = 64;

pub struct Ended {
    places: Box<[Cell<TxnId>]>,
    /// Those that have not ended since they came to be [watched](Self::outlives).
    watched: RefCell<HashSet<TxnId>>,
}

impl Default for Ended {
    fn default() -> Self {
        Self {
            places: vec![Cell::new(TxnId(base::Timestamp::ZERO)); PLACES].into(),
            watched: RefCell::default(),
        }
    }
}

impl Ended {
    pub fn note(&self, txn: TxnId) {
        self.place(txn).set(txn);
        self.watched.borrow_mut().remove(&txn);
    }

    /// Whether `txn` is still running after `wait`. An end during that is never forgotten. Of two
    /// waits for one transaction that overlap, only the first to finish is told so.
    pub async fn outlives(&self, txn: TxnId, wait: impl Future<Output = ()>) -> bool {
        if self.contains(txn) {
            return false;
        }
        self.watched.borrow_mut().insert(txn);
        wait.await;
        self.watched.borrow_mut().remove(&txn)
    }

    /// False if it has been forgotten.
    pub fn contains(&self, txn: TxnId) -> bool {
        self.place(txn).get() == txn
    }

    fn place(&self, txn: TxnId) -> &Cell<TxnId> {
        // Consecutive tickets take neighbouring places, and so share lines of the processor's cache.
        let start = txn.start().0;
        let run = HashSet::<()>::default().hasher().hash_one(start / RUN);
        &self.places[run.wrapping_add(start % RUN) as usize % PLACES]
    }
}

#[cfg(test)]
mod tests {
    use futures_lite::future::block_on;

    use super::*;

    #[test]
    fn an_end_during_a_wait_is_remembered_however_many_follow_it() {
        let (ended, txn) = (Ended::default(), |it| TxnId(base::Timestamp(it)));
        let end_from = async |first| (first..100_000).for_each(|it| ended.note(txn(it)));
        assert!(block_on(ended.outlives(txn(1), end_from(2))));
        assert!(!block_on(ended.outlives(txn(1), end_from(1))));
        assert!(!ended.contains(txn(1)));
    }
}
