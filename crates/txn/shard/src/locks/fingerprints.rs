//! Which keys under a transaction's range locks were really locked, at a few bytes for each.
//!
//! A prepare logs only a range lock's spans. While the transaction runs, its leader also keeps a hash of
//! each key, and hands those over, so that the rows in between are not barred. Two keys are taken
//! for each other once in 2^64 pairs.
//!
//! When the hashes in turn take too much memory they spill: they go through the log into the store,
//! a [`Lot`] at a time, under a name that is drawn at random. Memory keeps that name, and what has
//! changed since. A stored hash means nothing to a leader that lacks the name, so forgetting the name
//! releases them all, and the store's compaction filter drops them once their transaction is below the
//! watermark.

use std::collections::BTreeSet;

use base::{GroupId, Key, Timestamp, TxnId};
use protocol::Mode;
use serde::{Deserialize, Serialize};
use storage::{Batch, Space};
use xxhash_rust::xxh3::xxh3_64;

use crate::mvcc::prefixes::FINGERPRINT;

/// About how much memory one takes, with its share of a tree.
const FINGERPRINT_BYTES: usize = 16;

/// A set for each [`Mode`]. They are trees, which unlike hash tables never stop to grow.
type Sets = [BTreeSet<u64>; Mode::ALL.len()];

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fingerprints {
    /// Those that the store may not have.
    added: Sets,
    spilled: Option<Spilled>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Spilled {
    name: u64,
    /// For each mode, whether any lot of it has been proposed.
    modes: [bool; Mode::ALL.len()],
    /// Those that a rewind has taken back, and that the store may still have.
    removed: Sets,
}

/// Where the store keeps the fingerprints of one mode.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Shelf {
    pub txn: TxnId,
    name: u64,
    mode: Mode,
}

/// Fingerprints for the store to add, or else to delete. It bears repeating.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lot {
    shelf: Shelf,
    is_added: bool,
    hashes: Vec<u64>,
}

/// Says whether the store has a fingerprint.
pub trait Shelves {
    fn have(&self, shelf: Shelf, hash: u64) -> bool;
}

impl Fingerprints {
    pub fn add(&mut self, mode: Mode, key: &Key) {
        let hash = xxh3_64(key.as_bytes());
        self.added[mode as usize].insert(hash);
        if let Some(spilled) = &mut self.spilled {
            spilled.removed[mode as usize].remove(&hash);
        }
    }

    pub fn remove(&mut self, mode: Mode, key: &Key) {
        let hash = xxh3_64(key.as_bytes());
        self.added[mode as usize].remove(&hash);
        if let Some(spilled) = (self.spilled.as_mut()).filter(|it| it.modes[mode as usize]) {
            spilled.removed[mode as usize].insert(hash);
        }
    }

    /// `txn` is the transaction that they belong to.
    pub fn include(&self, txn: TxnId, mode: Mode, key: &Key, shelves: &dyn Shelves) -> bool {
        let hash = xxh3_64(key.as_bytes());
        let is_stored = |it: &Spilled| {
            let name = it.name;
            it.modes[mode as usize]
                && !it.removed[mode as usize].contains(&hash)
                && shelves.have(Shelf { txn, name, mode }, hash)
        };
        self.added[mode as usize].contains(&hash) || self.spilled.as_ref().is_some_and(is_stored)
    }

    /// About how much memory they take.
    pub fn size_bytes(&self) -> usize {
        let removed = self.spilled.iter().flat_map(|it| &it.removed);
        let sets = self.added.iter().chain(removed);
        sets.map(BTreeSet::len).sum::<usize>() * FINGERPRINT_BYTES
    }

    /// The next lot to log. Memory keeps it too, until it is [stored](Self::note_stored).
    pub fn next_lot(&mut self, txn: TxnId, max_bytes: usize, random: u64) -> Option<Lot> {
        let spilled = self.spilled.get_or_insert_with(|| Spilled {
            name: random,
            ..Spilled::default()
        });
        let added = Mode::ALL.map(|mode| (mode, true, &self.added[mode as usize]));
        let removed = Mode::ALL.map(|mode| (mode, false, &spilled.removed[mode as usize]));
        let sets = added.into_iter().chain(removed);
        let (mode, is_added, set) = sets.max_by_key(|(.., set)| set.len())?;
        let hashes = Vec::from_iter(set.iter().copied().take(max_bytes / FINGERPRINT_BYTES));
        spilled.modes[mode as usize] |= !hashes.is_empty();
        let name = spilled.name;
        (!hashes.is_empty()).then_some(Lot {
            shelf: Shelf { txn, name, mode },
            is_added,
            hashes,
        })
    }

    pub fn note_stored(&mut self, lot: &Lot) {
        let Some(spilled) = (self.spilled.as_mut()).filter(|it| it.name == lot.shelf.name) else {
            return;
        };
        let sets = match lot.is_added {
            true => &mut self.added,
            false => &mut spilled.removed,
        };
        for hash in &lot.hashes {
            sets[lot.shelf.mode as usize].remove(hash);
        }
    }
}

impl Shelf {
    /// The key of `Space::State` that stands for `hash`.
    pub fn key(self, hash: u64) -> [u8; 26] {
        let mut key = [FINGERPRINT; 26];
        key[1..9].copy_from_slice(&self.txn.start().0.to_be_bytes());
        key[9..17].copy_from_slice(&self.name.to_be_bytes());
        key[17] = self.mode as u8;
        key[18..].copy_from_slice(&hash.to_be_bytes());
        key
    }
}

impl Lot {
    pub fn apply(&self, group: GroupId, batch: &mut Batch) {
        for key in self.hashes.iter().map(|hash| self.shelf.key(*hash)) {
            match self.is_added {
                true => batch.put(group, Space::State, &[&key], &[]),
                false => batch.delete(group, Space::State, &[&key]),
            }
        }
    }
}

/// Whose fingerprint a key of `Space::State` is, if anyone's.
pub fn fingerprint_of(key: &[u8]) -> Option<TxnId> {
    let start = key.strip_prefix(&[FINGERPRINT])?.first_chunk()?;
    Some(TxnId(Timestamp(u64::from_be_bytes(*start))))
}
