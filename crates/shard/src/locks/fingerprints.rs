//! Which keys under a blanket were really pinned, at a few bytes for each.
//!
//! A blanket's spans are what is logged and handed over. The leader that made the blanket also keeps
//! a hash of each key, so that it need not bar the rows in between. A hash may bar too many, once in
//! 2^64 pairs of keys, but never too few.

use base::{HashMap, HashSet, Key, TxnId};
use xxhash_rust::xxh3::xxh3_64;

use crate::protocol::Mode;

/// The most for one blanket, which then take 9 MiB. Past this it bars all of its spans.
const MAX_FINGERPRINTS: usize = 900_000;

#[derive(Default)]
pub struct Fingerprints(HashMap<(TxnId, u8), HashSet<u64>>);

impl Fingerprints {
    /// Starts on a blanket that has no keys yet.
    pub fn begin(&mut self, txn: TxnId, mode: Mode) {
        self.0.insert((txn, mode as u8), HashSet::default());
    }

    pub fn add(&mut self, txn: TxnId, mode: Mode, key: &Key) {
        let blanket = (txn, mode as u8);
        match self.0.get_mut(&blanket) {
            Some(known) if known.len() < MAX_FINGERPRINTS => {
                known.insert(xxh3_64(key.as_bytes()));
            }
            _ => drop(self.0.remove(&blanket)),
        }
    }

    /// Whether `txn` pinned `key` in `mode`, or `None` if that is no longer known.
    pub fn include(&self, txn: TxnId, mode: Mode, key: &Key) -> Option<bool> {
        let known = self.0.get(&(txn, mode as u8))?;
        Some(known.contains(&xxh3_64(key.as_bytes())))
    }

    pub fn forget(&mut self, txn: TxnId) {
        self.0.retain(|(holder, _), _| *holder != txn);
    }
}
