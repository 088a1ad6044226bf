//! A register-blocked Bloom filter (Lang et al., VLDB 2019): all of a key's bits lie in one word, so a
//! lookup misses the processor's cache once. Several threads may add keys at once.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use base::prefetch::prefetch;

use crate::budget::{Account, Charge};
use crate::hash;

/// With so many, it passes one absent key in a hundred. With twice that, one in twelve.
const KEYS_IN_A_WORD: usize = 5;
const BITS_FOR_A_KEY: u32 = 5;

pub struct Filter {
    words: Box<[AtomicU64]>,
    _charge: Charge,
}

impl Filter {
    pub fn new(capacity: usize, account: &Account) -> Self {
        let words = capacity.div_ceil(KEYS_IN_A_WORD);
        Self {
            _charge: account.charge(words * size_of::<u64>()),
            words: (0..words).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    pub fn capacity_of(bytes: usize) -> usize {
        bytes / size_of::<u64>() * KEYS_IN_A_WORD
    }

    pub fn capacity(&self) -> usize {
        self.words.len() * KEYS_IN_A_WORD
    }

    /// Says whether the key is new for certain.
    pub fn add(&self, key: &[u8]) -> bool {
        let (word, bits) = self.bits_of(key);
        word.fetch_or(bits, Relaxed) & bits != bits
    }

    pub fn may_have(&self, key: &[u8]) -> bool {
        let (word, bits) = self.bits_of(key);
        word.load(Relaxed) & bits == bits
    }

    pub fn prefetch(&self, key: &[u8]) {
        prefetch(self.bits_of(key).0);
    }

    fn bits_of(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = hash(key);
        let place = (u128::from(hash) * self.words.len() as u128) >> u64::BITS;
        let bits = (0..BITS_FOR_A_KEY).fold(0, |bits, it| bits | 1 << (hash >> (6 * it) & 63));
        (&self.words[place as usize], bits)
    }
}

#[cfg(test)]
mod tests {
    use base::{Key, Slot, TableId};

    use super::*;

    #[test]
    fn a_full_filter_passes_all_its_keys_and_about_one_other_in_a_hundred() {
        let filter = Filter::new(100_000, &Account::default());
        let key = |id: u64| Key::new(TableId(7), &id.to_be_bytes(), Slot(0));
        (0..100_000).for_each(|id| _ = filter.add(key(id).as_bytes()));
        let passed = (0..200_000).filter(|id| filter.may_have(key(*id).as_bytes()));
        let (own, others): (Vec<_>, Vec<_>) = passed.partition(|id| *id < 100_000);
        assert_eq!(own.len(), 100_000);
        assert!(others.len() < 1200, "{}", others.len());
    }
}
