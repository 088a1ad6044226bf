//! Remembers, in a byte each, which rows have lately been read from the store.
//!
//! Most rows of a large table are read once in a long while, and would only push the busy ones out of
//! memory. So a row is admitted at its second reading. Being wrong about that costs only time.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

/// There is one place for this much of the cache, or about two for each row that it could hold.
const CACHE_BYTES_FOR_A_PLACE: usize = 48;
/// So that they take only a moment to make.
const MAX_PLACES: usize = 4 << 20;

pub struct Ghosts {
    /// Made when first needed. Each holds a few bits of a key's hash, or 0.
    places: OnceLock<Box<[AtomicU8]>>,
    count: usize,
}

impl Ghosts {
    pub fn for_a_cache_of(bytes: usize) -> Self {
        Self {
            places: OnceLock::new(),
            count: (bytes / CACHE_BYTES_FOR_A_PLACE).clamp(1, MAX_PLACES),
        }
    }

    /// Notes that `key` has been read, and says whether it had been already.
    pub fn note(&self, key: &[u8]) -> bool {
        let empty = || (0..self.count).map(|_| AtomicU8::new(0)).collect();
        let hash = crate::hash(key);
        let place = (u128::from(hash) * self.count as u128) >> u64::BITS;
        let mark = (hash as u8).max(1);
        self.places.get_or_init(empty)[place as usize].swap(mark, Relaxed) == mark
    }
}
