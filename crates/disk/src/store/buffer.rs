//! Whole batches that RocksDB has yet to take, in a form that can be read meanwhile.

use std::hash::BuildHasher;
use std::ops::Range;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use storage::Space;

/// A key's new value, or `None` if it is deleted.
pub type Update<'a> = Option<&'a [u8]>;

/// Holds only the last update of each key.
#[derive(Default)]
pub struct Buffer {
    bytes: Vec<u8>,
    entries: HashTable<Entry>,
}

struct Entry {
    hash: u64,
    space: Space,
    key: Range<usize>,
    value: Option<Range<usize>>,
}

impl Buffer {
    /// An empty buffer with as much room as this one has needed.
    pub fn successor(&self) -> Self {
        Self {
            bytes: Vec::with_capacity(self.bytes.len()),
            entries: HashTable::with_capacity(self.entries.len()),
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn set(&mut self, space: Space, key: &[u8], update: Update<'_>) {
        let entry = Entry {
            hash: hash(space, key),
            space,
            key: self.keep(key),
            value: update.map(|value| self.keep(value)),
        };
        let is_same = |other: &Entry| other.is_for(space, key, &self.bytes);
        let place = self.entries.entry(entry.hash, is_same, |other| other.hash);
        place.insert(entry);
    }

    pub fn get(&self, space: Space, key: &[u8]) -> Option<Update<'_>> {
        let is_same = |entry: &Entry| entry.is_for(space, key, &self.bytes);
        let entry = self.entries.find(hash(space, key), is_same)?;
        Some(self.update(entry))
    }

    /// In no order.
    pub fn updates(&self) -> impl Iterator<Item = (Space, &[u8], Update<'_>)> {
        let entries = self.entries.iter();
        entries.map(|it| (it.space, &self.bytes[it.key.clone()], self.update(it)))
    }

    fn update(&self, entry: &Entry) -> Update<'_> {
        Some(&self.bytes[entry.value.clone()?])
    }

    fn keep(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }
}

impl Entry {
    fn is_for(&self, space: Space, key: &[u8], bytes: &[u8]) -> bool {
        self.space == space && bytes[self.key.clone()] == *key
    }
}

fn hash(space: Space, key: &[u8]) -> u64 {
    FxBuildHasher.hash_one((space, key))
}
