//! How a row is named, and where that name puts it.
//!
//! A key is `table ++ primary key ++ slot`. The primary key's encoding keeps its order and is
//! never a prefix of another's, so keys sort by table and primary key. The slot rides at the end,
//! where it disturbs no order and anyone can read it without knowing the table's columns.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::{fmt, iter};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::TableId;

const TABLE_BYTES: usize = size_of::<u64>();
const SLOT_BYTES: usize = size_of::<u32>();
/// Enough for a UUID or two integers, in a key that takes 32 bytes in all.
const MAX_SHORT_BYTES: usize = 30;

/// A point in the one hash space of all tables: the hash of a row's first primary-key column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u32);

/// The slots that a shard holds, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlotRange {
    pub first: Slot,
    pub last: Slot,
}

impl SlotRange {
    pub const ALL: Self = Self {
        first: Slot(0),
        last: Slot(u32::MAX),
    };

    pub fn only(slot: Slot) -> Self {
        Self {
            first: slot,
            last: slot,
        }
    }

    #[inline]
    pub fn contains(self, slot: Slot) -> bool {
        (self.first..=self.last).contains(&slot)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}

/// The name of one row.
///
/// A key is copied and compared a dozen times on its way through a commit. A short one takes a few
/// instructions for either, and a long one is shared.
#[derive(Clone, PartialEq, Eq)]
pub struct Key(Stored);

/// The length decides which form a key has, so equal keys have the same one.
#[derive(Clone, PartialEq, Eq)]
enum Stored {
    /// The bytes beyond `length` are zero.
    Short {
        length: u8,
        bytes: [u8; MAX_SHORT_BYTES],
    },
    Long(Arc<[u8]>),
}

impl Key {
    #[inline]
    pub fn new(table: TableId, primary_key: &[u8], slot: Slot) -> Self {
        Self::filled(TABLE_BYTES + primary_key.len() + SLOT_BYTES, |bytes| {
            let (start, rest) = bytes.split_at_mut(TABLE_BYTES);
            let (middle, end) = rest.split_at_mut(primary_key.len());
            start.copy_from_slice(&table.0.to_be_bytes());
            middle.copy_from_slice(primary_key);
            end.copy_from_slice(&slot.0.to_be_bytes());
        })
    }

    /// The inverse of [`Key::as_bytes`], or `None` if `bytes` is too short to be a key.
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        (bytes.len() >= TABLE_BYTES + SLOT_BYTES)
            .then(|| Self::filled(bytes.len(), |to| to.copy_from_slice(bytes)))
    }

    #[inline]
    fn filled(length: usize, fill: impl FnOnce(&mut [u8])) -> Self {
        if length <= MAX_SHORT_BYTES {
            let mut bytes = [0; MAX_SHORT_BYTES];
            fill(&mut bytes[..length]);
            let length = length as u8;
            return Self(Stored::Short { length, bytes });
        }
        let mut bytes: Arc<[u8]> = iter::repeat_n(0, length).collect();
        fill(Arc::get_mut(&mut bytes).expect("it has just been made"));
        Self(Stored::Long(bytes))
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Stored::Short { length, bytes } => &bytes[..usize::from(*length)],
            Stored::Long(bytes) => bytes,
        }
    }

    /// The memory that it takes beyond its own size, if it has no clone. A short key takes none.
    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            Stored::Short { .. } => 0,
            Stored::Long(bytes) => 2 * size_of::<usize>() + bytes.len(),
        }
    }

    #[inline]
    pub fn table(&self) -> TableId {
        let bytes = self
            .as_bytes()
            .first_chunk()
            .expect("a key starts with its table");
        TableId(u64::from_be_bytes(*bytes))
    }

    pub fn primary_key(&self) -> &[u8] {
        let bytes = self.as_bytes();
        &bytes[TABLE_BYTES..bytes.len() - SLOT_BYTES]
    }

    #[inline]
    pub fn slot(&self) -> Slot {
        Self::slot_in(self.as_bytes()).expect("a key ends with its slot")
    }

    /// The slot of the key whose bytes these are.
    #[inline]
    pub fn slot_in(bytes: &[u8]) -> Option<Slot> {
        Some(Slot(u32::from_be_bytes(*bytes.last_chunk()?)))
    }
}

impl std::borrow::Borrow<[u8]> for Key {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self.as_bytes()
    }
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_bytes().cmp(other.as_bytes())
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Key {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_bytes().hash(state);
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/", self.table())?;
        let mut bytes = self.primary_key().iter();
        bytes.try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(<&[u8]>::deserialize(deserializer)?)
            .ok_or_else(|| de::Error::custom("too short for a key"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    Ascending,
    Descending,
}

impl Direction {
    /// How two things compare to one who goes this way, given their usual order.
    #[inline]
    pub fn orient(self, usual: Ordering) -> Ordering {
        match self {
            Self::Ascending => usual,
            Self::Descending => usual.reverse(),
        }
    }

    #[inline]
    pub fn next<T>(self, items: &mut impl DoubleEndedIterator<Item = T>) -> Option<T> {
        match self {
            Self::Ascending => items.next(),
            Self::Descending => items.next_back(),
        }
    }
}

/// The keys from `start`, included, to `end`, excluded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySpan {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
}

impl KeySpan {
    /// Every row of `table`.
    pub fn table(table: TableId) -> Self {
        Self::prefix(table, &[])
    }

    /// The rows of `table` whose encoded primary key starts with `prefix`.
    pub fn prefix(table: TableId, prefix: &[u8]) -> Self {
        Self::starting_with([&table.0.to_be_bytes(), prefix].concat())
    }

    /// The keys that start with these bytes, which must include a whole table id.
    pub fn starting_with(start: Vec<u8>) -> Self {
        let mut end = start.clone();
        while end.pop_if(|byte| *byte == u8::MAX).is_some() {}
        *end.last_mut().expect("no table has the largest id") += 1;
        Self { start, end }
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    /// What one who goes in `direction` passes before coming to `key`, and the rest.
    pub fn cut_before(&self, key: &[u8], direction: Direction) -> (Self, Self) {
        let (mut passed, mut rest) = (self.clone(), self.clone());
        match direction {
            Direction::Ascending => (passed.end, rest.start) = (key.to_vec(), key.to_vec()),
            Direction::Descending => {
                let above = [key, &[0]].concat();
                (passed.start, rest.end) = (above.clone(), above);
            }
        }
        (passed, rest)
    }

    /// The keys that are in both.
    #[must_use]
    pub fn meet(&self, other: &Self) -> Self {
        Self {
            start: (&self.start).max(&other.start).clone(),
            end: (&self.end).min(&other.end).clone(),
        }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.start.as_slice() <= key && key < self.end.as_slice()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_by_primary_key_whatever_their_slots() {
        let low = Key::new(TableId(7), &[1], Slot(u32::MAX));
        let high = Key::new(TableId(7), &[2], Slot(0));
        assert!(low < high);
        assert_eq!((low.table(), low.slot()), (TableId(7), Slot(u32::MAX)));
    }

    #[test]
    fn short_and_long_keys_compare_and_hash_as_their_bytes_do() {
        let lengths = TABLE_BYTES + SLOT_BYTES..2 * MAX_SHORT_BYTES;
        let all = Vec::from_iter(lengths.flat_map(|length| [vec![0; length], vec![9; length]]));
        let keys = Vec::from_iter(all.iter().map(|it| Key::from_bytes(it).unwrap()));
        let set = crate::HashSet::from_iter(keys.iter().cloned());
        for (key, bytes) in keys.iter().zip(&all) {
            assert!(set.contains(&bytes[..]));
            assert_eq!(*key, Key::new(key.table(), key.primary_key(), key.slot()));
            for (other, its_bytes) in keys.iter().zip(&all) {
                assert_eq!(key.cmp(other), bytes.cmp(its_bytes));
                assert_eq!(key == other, bytes == its_bytes);
            }
        }
        assert_eq!(size_of::<Key>(), 32);
    }

    #[test]
    fn a_prefix_ending_in_the_largest_byte_still_bounds_its_span() {
        let span = KeySpan::prefix(TableId(7), &[1, 0xff]);
        assert!(span.contains(Key::new(TableId(7), &[1, 0xff, 0xff], Slot(9)).as_bytes()));
        assert!(!span.contains(Key::new(TableId(7), &[2], Slot(0)).as_bytes()));
    }
}
