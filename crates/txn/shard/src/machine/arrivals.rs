//! Lets each blind transaction begin at a shard only once.
//!
//! A late copy of a blind write would be prepared anew, found committed by the oracle, and applied a
//! second time. So a leader remembers who has arrived lately, and refuses anyone older than its
//! memory. Whoever arrived at an earlier leader is within that leader's lease.

use std::mem;

use base::{HashSet, Timestamp, TxnId};
use serde::{Deserialize, Serialize};

/// How many arrivals a leader passes on. A transaction on its way to the successor is younger than
/// nearly all of them.
const MAX_HANDED_OVER: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
pub struct Arrivals {
    /// Every arrival that is not listed is at or below this.
    forgotten: TxnId,
    young: HashSet<TxnId>,
    old: HashSet<TxnId>,
}

impl Arrivals {
    pub fn above(inherited_lease: Timestamp) -> Self {
        Self {
            forgotten: TxnId(inherited_lease),
            young: HashSet::default(),
            old: HashSet::default(),
        }
    }

    /// Notes that `txn` has arrived, and says whether it is certain never to have before.
    pub fn is_first(&mut self, txn: TxnId) -> bool {
        txn > self.forgotten && !self.old.contains(&txn) && self.young.insert(txn)
    }

    /// A copy that has forgotten all but the youngest.
    pub fn latest(&self) -> Self {
        let mut listed: Vec<_> = self.young.iter().chain(&self.old).copied().collect();
        listed.sort_unstable();
        let (dropped, kept) = listed.split_at(listed.len().saturating_sub(MAX_HANDED_OVER));
        Self {
            forgotten: dropped.iter().copied().fold(self.forgotten, Ord::max),
            young: kept.iter().copied().collect(),
            old: HashSet::default(),
        }
    }

    /// Forgets those that arrived before the last call.
    pub fn age(&mut self) {
        self.forgotten = self.old.drain().fold(self.forgotten, Ord::max);
        mem::swap(&mut self.young, &mut self.old);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_is_refused_a_second_time_however_late() {
        let mut arrivals = Arrivals::above(Timestamp(10));
        let [inherited, ours, later] = [10, 20, 21].map(|start| TxnId(Timestamp(start)));
        assert!(!arrivals.is_first(inherited));
        assert!(arrivals.is_first(ours));
        for _ in 0..4 {
            assert!(!arrivals.is_first(ours));
            arrivals.age();
        }
        assert!(arrivals.is_first(later));
    }

    #[test]
    fn a_successor_refuses_all_that_have_arrived_and_admits_a_straggler() {
        let mut arrivals = Arrivals::above(Timestamp::ZERO);
        let txn = |number: usize| TxnId(Timestamp(number as u64));
        let mut even = (1..=2 * MAX_HANDED_OVER).map(|number| txn(2 * number));
        assert!(even.clone().all(|txn| arrivals.is_first(txn)));
        let mut successor = arrivals.latest();
        assert!(!even.any(|txn| successor.is_first(txn)));
        assert!(successor.is_first(txn(3 * MAX_HANDED_OVER + 1)));
    }
}
