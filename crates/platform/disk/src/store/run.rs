//! What some consecutive batches did to one space of one group: the last update of each key.
//!
//! Updates lie end to end in one allocation, so writing one is a copy. Both ways to them, by hash and
//! in order, are lists of offsets that the first reader works out. So a follower pays for no index.

use std::hash::BuildHasher;
use std::sync::OnceLock;

use base::Timestamp;
use base::prefetch::prefetch;
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use storage::{Change, Space, compare, split_stamp};

use super::key::{Keys, abbreviate, stamp_of};

/// Each update begins with the lengths of its key and its value.
const HEADER_BYTES: usize = 2 * size_of::<u32>();
/// What an update takes in the index and the order together.
const LISTED_BYTES: usize = 12;
/// In place of a value's length.
const DELETED: u32 = u32::MAX;
const MIN_WIDE_BYTES: usize = 1 << 20;
/// A reader in order asks for the start of the update that is so many ahead.
const PREFETCH_AHEAD: usize = 4;
const PREFETCHED_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub struct Update<'a> {
    pub key: &'a [u8],
    /// `None` if the key is deleted.
    pub value: Option<&'a [u8]>,
}

impl<'a> Update<'a> {
    /// `None` for a clearing.
    pub fn of(change: Change<'a>) -> Option<Self> {
        let (key, value) = match change {
            Change::Put { key, value } => (key, Some(value)),
            Change::Delete { key } => (key, None),
            Change::Clear => return None,
        };
        Some(Self { key, value })
    }

    /// What it takes in a run.
    pub fn size(self) -> Size {
        let value_bytes = self.value.map_or(0, <[u8]>::len);
        Size {
            bytes: HEADER_BYTES + self.key.len() + value_bytes + LISTED_BYTES,
            wide_bytes: if value_bytes >= MIN_WIDE_BYTES {
                value_bytes
            } else {
                0
            },
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Size {
    pub bytes: usize,
    /// How much of that is in values of a megabyte or more.
    pub wide_bytes: usize,
}

impl Size {
    pub fn plus(self, other: Self) -> Self {
        Self {
            bytes: self.bytes + other.bytes,
            wide_bytes: self.wide_bytes + other.wide_bytes,
        }
    }

    pub fn minus(self, other: Self) -> Self {
        Self {
            bytes: self.bytes - other.bytes,
            wide_bytes: self.wide_bytes - other.wide_bytes,
        }
    }
}

pub struct Run {
    pub space: Space,
    /// Whatever older runs and RocksDB hold is gone.
    pub clears: bool,
    bytes: Vec<u8>,
    count: usize,
    size: Size,
    /// The latest timestamp among its keys, if they are of the history.
    newest: Timestamp,
    /// The last update of each [`Subject`].
    index: OnceLock<HashTable<u32>>,
    order: OnceLock<Vec<u32>>,
}

impl Run {
    pub fn new(space: Space, capacity_bytes: usize) -> Self {
        Self {
            space,
            clears: false,
            bytes: Vec::with_capacity(capacity_bytes),
            count: 0,
            size: Size::default(),
            newest: Timestamp::ZERO,
            index: OnceLock::new(),
            order: OnceLock::new(),
        }
    }

    /// Fills an empty run with distinct updates that come in order.
    pub fn fill<'a>(&mut self, updates: impl Iterator<Item = Update<'a>>) {
        self.order = Vec::from_iter(updates.map(|update| self.append(update))).into();
        self.shrink();
    }

    pub fn shrink(&mut self) {
        self.bytes
            .shrink_to(self.bytes.len() + self.bytes.len() / 4);
    }

    pub fn set(&mut self, update: Update<'_>) {
        let offset = self.append(update);
        if let Some(index) = self.index.get_mut() {
            list(index, self.space, &self.bytes, offset);
        }
    }

    #[inline]
    fn append(&mut self, Update { key, value }: Update<'_>) -> u32 {
        let narrow = |size: usize| u32::try_from(size).expect("a run is far smaller than 4 GiB");
        let offset = narrow(self.bytes.len());
        let value_bytes = value.map_or(DELETED, |value| narrow(value.len()));
        let header = u64::from(narrow(key.len())) | u64::from(value_bytes) << u32::BITS;
        self.size = self.size.plus(Update { key, value }.size());
        let value = value.unwrap_or_default();
        self.bytes.extend_from_slice(&header.to_le_bytes());
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.count += 1;
        if self.space == Space::History {
            self.newest = self.newest.max(stamp_of(key));
        }
        offset
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0 && !self.clears
    }

    pub fn size_bytes(&self) -> usize {
        self.size.bytes
    }

    pub fn size(&self) -> Size {
        self.size
    }

    pub fn newest(&self) -> Timestamp {
        self.newest
    }

    pub fn is_indexed(&self) -> bool {
        self.index.get().is_some()
    }

    pub fn index(&self) -> &HashTable<u32> {
        self.index.get_or_init(|| {
            let mut index = HashTable::with_capacity(self.count);
            (self.offsets()).for_each(|offset| list(&mut index, self.space, &self.bytes, offset));
            index
        })
    }

    /// The last update of a key or, in the history, of any of a row's keys.
    pub fn last_of(&self, wanted: Subject<'_>) -> Option<Update<'_>> {
        let is_wanted =
            |offset: &u32| subject(self.space, key_at(&self.bytes, *offset)) == wanted.bytes;
        Some(update_at(
            &self.bytes,
            *self.index().find(wanted.hash, is_wanted)?,
        ))
    }

    /// In order. The run must take no more updates.
    pub fn updates(&self, (start, end): Keys<'_>) -> Updates<'_> {
        let (bytes, order) = (&self.bytes, self.order.get_or_init(|| self.sort()));
        let place_of = |key| order.partition_point(|it| compare(key_at(bytes, *it), key).is_lt());
        let first = place_of(start);
        let offsets = order[first..end.map_or(order.len(), place_of).max(first)].iter();
        Updates { bytes, offsets }
    }

    /// Of all updates, as they came.
    fn offsets(&self) -> impl Iterator<Item = u32> {
        let mut next = 0;
        (0..self.count).map(move |_| {
            let (offset, Update { key, value }) = (next, update_at(&self.bytes, next));
            next += (HEADER_BYTES + key.len() + value.map_or(0, <[u8]>::len)) as u32;
            offset
        })
    }

    fn sort(&self) -> Vec<u32> {
        let key = |offset| key_at(&self.bytes, offset);
        let mut all = Vec::from_iter(self.offsets().map(|it| (abbreviate(key(it)), it)));
        all.sort_unstable_by_key(|(abbreviation, _)| *abbreviation);
        for ties in all.chunk_by_mut(|a, b| a.0 == b.0) {
            ties.sort_unstable_by(|a, b| compare(key(a.1), key(b.1)).then(b.1.cmp(&a.1)));
        }
        all.dedup_by(|a, b| a.0 == b.0 && key(a.1) == key(b.1));
        all.iter().map(|(_, offset)| *offset).collect()
    }
}

/// What an index is asked about: a key or, in the history, a row.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    bytes: &'a [u8],
    hash: u64,
}

impl<'a> Subject<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        let hash = FxBuildHasher.hash_one(bytes);
        Self { bytes, hash }
    }
}

fn subject(space: Space, key: &[u8]) -> &[u8] {
    match split_stamp(key) {
        Some((row, _)) if space == Space::History => row,
        _ => key,
    }
}

fn list(index: &mut HashTable<u32>, space: Space, bytes: &[u8], offset: u32) {
    let subject_at = |offset: &u32| subject(space, key_at(bytes, *offset));
    let (new, hash) = (subject_at(&offset), |it: &u32| {
        Subject::new(subject_at(it)).hash
    });
    (index.entry(hash(&offset), |other| subject_at(other) == new, hash)).insert(offset);
}

/// What the first of `runs` that knows of `key` says its value is. Those of the history must be sealed.
pub fn find<'a>(
    mut runs: impl Iterator<Item = &'a Run>,
    space: Space,
    key: &[u8],
) -> Option<Option<&'a [u8]>> {
    let wanted = Subject::new(subject(space, key));
    runs.find_map(|run| {
        let update = run.last_of(wanted).and_then(|last| match space {
            Space::History => run.updates((key, None)).next().filter(|it| it.key == key),
            _ => Some(last),
        });
        update.map(|it| it.value).or(run.clears.then_some(None))
    })
}

pub struct Updates<'a> {
    bytes: &'a [u8],
    offsets: std::slice::Iter<'a, u32>,
}

impl<'a> Iterator for Updates<'a> {
    type Item = Update<'a>;

    #[inline]
    fn next(&mut self) -> Option<Update<'a>> {
        // A merge reads many runs by turns, and each in an order of its own, which no processor foresees.
        if let Some(&ahead) = self.offsets.as_slice().get(PREFETCH_AHEAD) {
            let ahead = &self.bytes[ahead as usize..];
            prefetch(&ahead[..ahead.len().min(PREFETCHED_BYTES)]);
        }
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
