//! Which keys under a transaction's blankets were really pinned, at a few bytes for each.
//!
//! A prepare logs only a blanket's spans. While the transaction runs, its leader also keeps a hash of
//! each key, and hands those over, so that the rows in between are not barred. Two keys are taken
//! for each other once in 2^64 pairs.

use std::collections::BTreeSet;

use base::Key;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::protocol::Mode;

/// About how much memory one takes, with its share of a tree.
const FINGERPRINT_BYTES: usize = 16;

/// A set for each [`Mode`]. They are trees, which unlike hash tables never stop to grow.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fingerprints([BTreeSet<u64>; Mode::ALL.len()]);

impl Fingerprints {
    pub fn add(&mut self, mode: Mode, key: &Key) {
        self.0[mode as usize].insert(xxh3_64(key.as_bytes()));
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, mode: Mode, key: &Key) -> bool {
        self.0[mode as usize].remove(&xxh3_64(key.as_bytes()))
    }

    pub fn include(&self, mode: Mode, key: &Key) -> bool {
        self.0[mode as usize].contains(&xxh3_64(key.as_bytes()))
    }

    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(BTreeSet::len).sum::<usize>() * FINGERPRINT_BYTES
    }
}
