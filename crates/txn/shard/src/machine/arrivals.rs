//! Lets each blind transaction begin at a shard only once.
//!
//! A late copy of a blind write would be prepared anew, found committed by the oracle, and applied a
//! second time. So a leader remembers who has arrived lately, and refuses anyone older than its
//! memory. Whoever arrived at an earlier leader is within that leader's lease.

use std::mem;

use base::{HashMap, Timestamp, TxnId};
use serde::{Deserialize, Serialize};

/// How many arrivals a leader passes on. A transaction on its way to the successor is younger than
/// nearly all of them.
const MAX_HANDED_OVER: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
pub struct Arrivals {
    /// Every arrival that is not listed is at or below this.
    forgotten: TxnId,
    young: TxnSet,
    old: TxnSet,
}

/// A commit queue gives out consecutive tickets, so a word of bits for each 64 keeps the set small, and
/// the words in use in the processor's cache. It is encoded as a list.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<TxnId>", into = "Vec<TxnId>")]
struct TxnSet(HashMap<u64, u64>);

impl TxnSet {
    const WORD_BITS: u64 = u64::BITS as u64;

    /// The number of its word, and its bit there.
    fn place(TxnId(Timestamp(start)): TxnId) -> (u64, u64) {
        (start / Self::WORD_BITS, 1 << (start % Self::WORD_BITS))
    }

    fn contains(&self, txn: TxnId) -> bool {
        let (number, bit) = Self::place(txn);
        self.0.get(&number).is_some_and(|word| word & bit != 0)
    }

    /// Says whether it is new.
    fn insert(&mut self, txn: TxnId) -> bool {
        let (number, bit) = Self::place(txn);
        let word = self.0.entry(number).or_default();
        mem::replace(word, *word | bit) & bit == 0
    }

    fn iter(&self) -> impl Iterator<Item = TxnId> {
        self.0.iter().flat_map(|(number, word)| {
            let places = (0..Self::WORD_BITS).filter(move |it| word >> it & 1 == 1);
            places.map(move |it| TxnId(Timestamp(number * Self::WORD_BITS + it)))
        })
    }

    fn newest(&self) -> Option<TxnId> {
        let (number, word) = self.0.iter().max()?;
        Some(TxnId(Timestamp(
            number * Self::WORD_BITS + u64::from(word.ilog2()),
        )))
    }
}

impl From<Vec<TxnId>> for TxnSet {
    fn from(txns: Vec<TxnId>) -> Self {
        let mut set = Self::default();
        txns.into_iter().for_each(|txn| _ = set.insert(txn));
        set
    }
}

impl From<TxnSet> for Vec<TxnId> {
    fn from(set: TxnSet) -> Self {
        set.iter().collect()
    }
}

impl Arrivals {
    pub fn above(inherited_lease: Timestamp) -> Self {
        Self {
            forgotten: TxnId(inherited_lease),
            young: TxnSet::default(),
            old: TxnSet::default(),
        }
    }

    /// Notes that `txn` has arrived, and says whether it is certain never to have before.
    pub fn is_first(&mut self, txn: TxnId) -> bool {
        txn > self.forgotten && !self.old.contains(txn) && self.young.insert(txn)
    }

    /// A copy that has forgotten all but the youngest.
    pub fn latest(&self) -> Self {
        let mut listed: Vec<_> = self.young.iter().chain(self.old.iter()).collect();
        listed.sort_unstable();
        let (dropped, kept) = listed.split_at(listed.len().saturating_sub(MAX_HANDED_OVER));
        Self {
            forgotten: dropped.iter().copied().fold(self.forgotten, Ord::max),
            young: kept.to_vec().into(),
            old: TxnSet::default(),
        }
    }

    /// Forgets those that arrived before the last call.
    pub fn age(&mut self) {
        self.forgotten = self.old.newest().into_iter().fold(self.forgotten, Ord::max);
        self.old.0.clear();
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
    fn arrivals_are_encoded_as_lists_and_forgotten_up_to_the_newest() {
        let txns = [63, 64, 130, 1 << 60].map(|start| TxnId(Timestamp(start)));
        let stored = base::codec::encode(&(Timestamp(1), &txns[3..], &txns[..3]));
        let mut arrivals: Arrivals = base::codec::decode(&stored).unwrap();
        assert_eq!(base::codec::encode(&arrivals).len(), stored.len());
        assert!(!txns.iter().any(|txn| arrivals.is_first(*txn)));
        assert!(arrivals.is_first(TxnId(Timestamp(65))));
        arrivals.age();
        assert_eq!(arrivals.forgotten, txns[2]);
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
