//! Finds the keys that are most in demand, by looking at the lock table once a sweep.
//!
//! Sampling costs a write nothing, and weighs a key by the time for which it is locked, which is what
//! limits its rate. Readers take no locks, so a key that is only read is never found.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::rc::Rc;

use base::{HashMap, Key, ShardId, TxnId};
use stats::locks::HotKey;

use crate::locks::participant::Participant;

/// Every count is halved after this many samples, so that the last ten seconds or so decide.
const HALF_LIFE_SAMPLES: u32 = 100;
/// The most transactions that one sample looks at, and the most keys of each.
const MAX_TRANSACTIONS: usize = 128;
const MAX_KEYS: usize = 4;
/// With this many keys, the cooler half are forgotten.
const MAX_WATCHED: usize = 1024;
const MAX_REPORTED: usize = 16;
/// Unless some wait for it, a key is hot only once this many transactions were seen to lock it.
const MIN_TRANSACTIONS: u32 = 3;

#[derive(Default)]
pub struct HotKeys(RefCell<Samples>);

#[derive(Default)]
struct Samples {
    taken: u32,
    /// How many of them the counts are out of.
    weight: u32,
    keys: HashMap<Key, Heat>,
}

#[derive(Default)]
struct Heat {
    last_sample: u32,
    busy_samples: u32,
    waiters: u32,
    newest: Option<TxnId>,
    transactions: u32,
}

impl HotKeys {
    pub fn sample(&self, participants: &[Rc<Participant>]) {
        let mut samples = self.0.borrow_mut();
        samples.begin();
        for participant in participants.iter().take(MAX_TRANSACTIONS) {
            let holdings = &participant.holdings;
            let (written, locked, additions) =
                (holdings.keys(), holdings.row_locked(), holdings.additions());
            let held = (additions.iter().map(|it| &it.key))
                .chain(written.iter())
                .chain(locked.keys());
            for key in held.take(MAX_KEYS) {
                samples.note(key, participant.txn);
            }
            if let Some((key, _)) = participant.waiting.awaited() {
                samples.note(&key, participant.txn).waiters += 1;
            }
        }
    }

    /// The hottest first.
    pub fn report(&self, shard: ShardId) -> Vec<HotKey> {
        let samples = self.0.borrow();
        let is_hot = |(_, it): &(&Key, &Heat)| {
            it.transactions >= MIN_TRANSACTIONS || it.waiters >= MIN_TRANSACTIONS
        };
        let mut hot = Vec::from_iter(samples.keys.iter().filter(is_hot));
        hot.sort_by_key(|(key, it)| (it.rank(), *key));
        let mean = |count| f64::from(count) / f64::from(samples.weight);
        let shown = hot.into_iter().take(MAX_REPORTED).map(|(key, it)| HotKey {
            shard,
            key: key.clone(),
            busy: mean(it.busy_samples),
            waiters: mean(it.waiters),
        });
        shown.collect()
    }
}

impl Samples {
    fn begin(&mut self) {
        self.taken = self.taken.wrapping_add(1);
        if self.taken.is_multiple_of(HALF_LIFE_SAMPLES) {
            let taken = self.taken;
            self.weight /= 2;
            self.keys.retain(|_, it| {
                (it.busy_samples, it.waiters, it.transactions) =
                    (it.busy_samples / 2, it.waiters / 2, it.transactions / 2);
                taken.wrapping_sub(it.last_sample) <= HALF_LIFE_SAMPLES
            });
        }
        self.weight += 1;
        if self.keys.len() >= MAX_WATCHED {
            let mut all = Vec::from_iter(self.keys.drain());
            all.select_nth_unstable_by_key(MAX_WATCHED / 2, |(_, it)| {
                (it.rank(), Reverse(it.last_sample))
            });
            self.keys.extend(all.into_iter().take(MAX_WATCHED / 2));
        }
    }

    fn note(&mut self, key: &Key, txn: TxnId) -> &mut Heat {
        let heat = self.keys.entry(key.clone()).or_default();
        heat.busy_samples +=
            u32::from(std::mem::replace(&mut heat.last_sample, self.taken) != self.taken);
        heat.transactions += u32::from(Some(txn) > heat.newest);
        heat.newest = heat.newest.max(Some(txn));
        heat
    }
}

impl Heat {
    fn rank(&self) -> Reverse<u32> {
        Reverse(self.busy_samples + self.waiters)
    }
}

#[cfg(test)]
mod tests {
    use base::{Slot, TableId, Timestamp};

    use super::*;

    #[test]
    fn a_key_is_hot_while_it_passes_from_hand_to_hand_and_not_while_one_holds_it() {
        let key = |number: u64| Key::new(TableId(1), &number.to_be_bytes(), Slot(0));
        let hot_keys = HotKeys::default();
        for sample in 1..1000 {
            let mut samples = hot_keys.0.borrow_mut();
            samples.begin();
            samples.note(&key(0), TxnId(Timestamp(1)));
            let passing = (sample * 200..sample * 200 + 200).chain((sample % 2 == 0).then_some(1));
            for number in passing {
                samples.note(&key(number), TxnId(Timestamp(sample)));
            }
        }
        let [hot] = &hot_keys.report(ShardId(0))[..] else {
            panic!("one key is hot");
        };
        assert!(
            hot.key == key(1) && (0.45..0.55).contains(&hot.busy),
            "{hot:?}"
        );
        (0..2 * HALF_LIFE_SAMPLES).for_each(|_| hot_keys.0.borrow_mut().begin());
        assert!(hot_keys.report(ShardId(0)).is_empty());
    }
}
