//! What some consecutive batches add up to: the last update of each key, found by hash or in order.
//!
//! Updates lie end to end in one allocation, and both ways to them are lists of offsets. The order
//! is worked out by the first thread that needs it, which is seldom the one that fills the run.

use std::hash::BuildHasher;
use std::sync::OnceLock;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use storage::compare;

use super::key::{Prefix, Span};

/// Each update begins with the lengths of its key and its value.
const HEADER_BYTES: usize = 2 * size_of::<u32>();
/// In place of a value's length.
const DELETED: u32 = u32::MAX;
const MIN_WIDE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Update<'a> {
    pub key: &'a [u8],
    /// `None` if the key is deleted.
    pub value: Option<&'a [u8]>,
}

#[derive(Default)]
pub struct Run {
    /// Whatever older runs and RocksDB hold under these is gone.
    cleared: Vec<Prefix>,
    bytes: Vec<u8>,
    /// How much of that is in values of a megabyte or more.
    wide_bytes: usize,
    index: HashTable<u32>,
    order: OnceLock<Vec<u32>>,
}

impl Run {
    /// An empty run with room for all that `runs` hold.
    pub fn as_large_as<'a>(runs: impl Iterator<Item = &'a Self> + Clone) -> Self {
        Self {
            bytes: Vec::with_capacity(runs.clone().map(|run| run.bytes.len()).sum()),
            index: HashTable::with_capacity(runs.map(|run| run.index.len()).sum()),
            ..Self::default()
        }
    }

    /// Fills an empty run with distinct updates that come in order.
    pub fn filled<'a>(
        mut self,
        cleared: Vec<Prefix>,
        updates: impl Iterator<Item = Update<'a>>,
    ) -> Self {
        let mut order = Vec::with_capacity(self.index.capacity());
        for update in updates {
            let offset = self.append(update);
            let rehash = |offset: &u32| hash(key_at(&self.bytes, *offset));
            self.index.insert_unique(hash(update.key), offset, rehash);
            order.push(offset);
        }
        self.bytes.shrink_to_fit();
        (self.cleared, self.order) = (cleared, order.into());
        self
    }

    pub fn set(&mut self, update: Update<'_>) {
        let offset = self.append(update);
        let key_at = |offset: &u32| key_at(&self.bytes, *offset);
        let is_same = |other: &u32| key_at(other) == update.key;
        let place = (self.index).entry(hash(update.key), is_same, |other| hash(key_at(other)));
        place.insert(offset);
    }

    pub fn clear(&mut self, prefix: Prefix) {
        (self.index).retain(|offset| Prefix::of(key_at(&self.bytes, *offset)) != prefix);
        if !self.cleared.contains(&prefix) {
            self.cleared.push(prefix);
        }
    }

    fn append(&mut self, Update { key, value }: Update<'_>) -> u32 {
        let narrow = |size: usize| u32::try_from(size).expect("a run is far smaller than 4 GiB");
        let offset = narrow(self.bytes.len());
        let value_bytes = value.map_or(DELETED, |value| narrow(value.len()));
        let header = u64::from(narrow(key.len())) | u64::from(value_bytes) << u32::BITS;
        self.bytes.extend_from_slice(&header.to_le_bytes());
        self.bytes.extend_from_slice(key);
        let value = value.unwrap_or_default();
        self.bytes.extend_from_slice(value);
        if value.len() >= MIN_WIDE_BYTES {
            self.wide_bytes += value.len();
        }
        offset
    }

    pub fn is_empty(&self) -> bool {
        self.index.is_empty() && self.cleared.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + self.index.allocation_size() + self.index.len() * size_of::<u32>()
    }

    pub fn wide_bytes(&self) -> usize {
        self.wide_bytes
    }

    pub fn cleared(&self) -> &[Prefix] {
        &self.cleared
    }

    /// In order.
    pub fn updates(&self, span: Option<&Span>) -> Updates<'_> {
        let bytes = &self.bytes;
        let mut order = &self.order.get_or_init(|| self.sort())[..];
        if let Some(Span { start, end, .. }) = span {
            order = &order[order.partition_point(|offset| key_at(bytes, *offset) < &start[..])..];
            order = &order[..order.partition_point(|offset| key_at(bytes, *offset) < &end[..])];
        }
        let offsets = order.iter();
        Updates { bytes, offsets }
    }

    fn sort(&self) -> Vec<u32> {
        let keyed = self.index.iter().map(|&it| (key_at(&self.bytes, it), it));
        let mut keyed: Vec<_> = keyed.collect();
        keyed.sort_unstable_by(|(left, _), (right, _)| compare(left, right));
        keyed.iter().map(|(_, offset)| *offset).collect()
    }
}

/// What the first of `runs` that knows of `key` says of it.
pub fn find<'a>(mut runs: impl Iterator<Item = &'a Run>, key: &'a [u8]) -> Option<Update<'a>> {
    let (hash, prefix) = (hash(key), Prefix::of(key));
    runs.find_map(
        |run| match (run.index).find(hash, |offset| key_at(&run.bytes, *offset) == key) {
            Some(offset) => Some(update_at(&run.bytes, *offset)),
            None => (run.cleared.contains(&prefix)).then_some(Update { key, value: None }),
        },
    )
}

pub struct Updates<'a> {
    bytes: &'a [u8],
    offsets: std::slice::Iter<'a, u32>,
}

impl<'a> Iterator for Updates<'a> {
    type Item = Update<'a>;

    #[inline]
    fn next(&mut self) -> Option<Update<'a>> {
        Some(update_at(self.bytes, *self.offsets.next()?))
    }
}

impl DoubleEndedIterator for Updates<'_> {
    fn next_back(&mut self) -> Option<Self::Item> {
        Some(update_at(self.bytes, *self.offsets.next_back()?))
    }
}

#[inline]
fn update_at(bytes: &[u8], offset: u32) -> Update<'_> {
    let parts = bytes[offset as usize..].split_first_chunk::<HEADER_BYTES>();
    let (header, rest) = parts.expect("an update begins at each offset");
    let header = u64::from_le_bytes(*header);
    let (key_bytes, value_bytes) = (header as u32, (header >> u32::BITS) as u32);
    let (key, rest) = rest.split_at(key_bytes as usize);
    let value = (value_bytes != DELETED).then(|| &rest[..value_bytes as usize]);
    Update { key, value }
}

fn key_at(bytes: &[u8], offset: u32) -> &[u8] {
    update_at(bytes, offset).key
}

fn hash(key: &[u8]) -> u64 {
    FxBuildHasher.hash_one(key)
}
