//! A few neighbouring rows, in order, in one allocation with no slack.
//!
//! ```text
//! count | a byte of each key's hash | where each key and value ends | key, value, key, value, ...
//! ```
//!
//! A value of the same length is overwritten in place. Any other change makes a new leaf. Copies share
//! their memory until one is written to.

use std::sync::Arc;

use base::prefetch::prefetch;

use crate::{Row, hash};

pub const MAX_ROWS: usize = 32;
/// A leaf of several rows splits beyond this.
const MAX_BYTES: usize = 4 << 10;
/// So that every offset fits in 16 bits.
pub const MAX_ROW_BYTES: usize = 16 << 10;

const TAGS_AT: usize = 1;
const OFFSETS_AT: usize = TAGS_AT + MAX_ROWS;

/// It has at least one row.
#[derive(Clone)]
pub struct Leaf(Arc<[u8]>);

fn tag(key: &[u8]) -> u8 {
    hash(key) as u8
}

pub fn fits(rows: usize, bytes: usize) -> bool {
    rows == 1 || rows <= MAX_ROWS && bytes <= MAX_BYTES
}

impl Leaf {
    /// Adds as many leaves as `rows` need, halving them until they fit.
    pub fn pack(rows: &[Row<'_>], leaves: &mut impl Extend<Self>) {
        let row_bytes = rows
            .iter()
            .map(|(key, value)| key.len() + value.len())
            .sum();
        if rows.is_empty() {
            return;
        } else if !fits(rows.len(), row_bytes) {
            let (left, right) = rows.split_at(rows.len() / 2);
            Self::pack(left, leaves);
            return Self::pack(right, leaves);
        }
        let mut end = OFFSETS_AT + size_of::<u16>() * (2 * rows.len() + 1);
        let mut leaf: Arc<[u8]> = std::iter::repeat_n(0, end + row_bytes).collect();
        let bytes = Arc::make_mut(&mut leaf);
        bytes[0] = rows.len() as u8;
        for (place, (key, _)) in rows.iter().enumerate() {
            bytes[TAGS_AT + place] = tag(key);
        }
        let pieces = rows.iter().flat_map(|(key, value)| [*key, *value]);
        for (number, piece) in std::iter::once(&[][..]).chain(pieces).enumerate() {
            bytes[end..][..piece.len()].copy_from_slice(piece);
            end += piece.len();
            let offset = u16::try_from(end).expect("no row is wider than the limit");
            bytes[OFFSETS_AT..].as_chunks_mut().0[number] = offset.to_le_bytes();
        }
        leaves.extend([Self(leaf)]);
    }

    pub fn len(&self) -> usize {
        self.0[0].into()
    }

    /// With its counts, the allocator's rounding, and its place in an extent.
    pub fn size_bytes(&self) -> usize {
        self.0.len() + self.0.len() / 8 + 48
    }

    /// Where the key or the value with this number starts. One past the last gives the leaf's end.
    #[inline]
    fn offset(&self, number: usize) -> usize {
        u16::from_le_bytes(self.0[OFFSETS_AT..].as_chunks().0[number]).into()
    }

    /// Where a row's key starts, where its value starts, and where that ends.
    #[inline]
    fn offsets(&self, place: usize) -> [usize; 3] {
        let offsets = &self.0[OFFSETS_AT..].as_chunks().0[2 * place..][..3];
        [0, 1, 2].map(|it| u16::from_le_bytes(offsets[it]).into())
    }

    #[inline]
    pub fn row(&self, place: usize) -> Row<'_> {
        let [start, middle, end] = self.offsets(place);
        (&self.0[start..middle], &self.0[middle..end])
    }

    pub fn rows(&self) -> impl DoubleEndedIterator<Item = Row<'_>> {
        (0..self.len()).map(|place| self.row(place))
    }

    /// How many of its keys are less than `key`.
    pub fn rows_before(&self, key: &[u8]) -> usize {
        let places: [u8; MAX_ROWS] = std::array::from_fn(|place| place as u8);
        places[..self.len()].partition_point(|place| self.row((*place).into()).0 < key)
    }

    pub fn first_key(&self) -> &[u8] {
        self.row(0).0
    }

    /// The places whose keys hash like `key`.
    pub fn candidates(&self, key: &[u8]) -> impl Iterator<Item = usize> + use<'_> {
        memchr::memchr_iter(tag(key), &self.0[TAGS_AT..][..self.len()])
    }

    /// Reads nothing of the leaf.
    pub fn prefetch_header(&self) {
        const MOST_BYTES: usize = OFFSETS_AT + size_of::<u16>() * (2 * MAX_ROWS + 1);
        prefetch(&self.0[..self.0.len().min(MOST_BYTES)]);
    }

    /// Reads only its header.
    pub fn prefetch_row(&self, key: &[u8]) {
        for place in self.candidates(key) {
            let [start, _, end] = self.offsets(place);
            prefetch(&self.0[start..end]);
        }
    }

    pub fn find(&self, key: &[u8]) -> Option<usize> {
        self.candidates(key).find(|place| self.row(*place).0 == key)
    }

    /// A copy in which `key` has `value`, unless that would not fit in one leaf.
    pub fn with(&self, key: &[u8], value: &[u8]) -> Option<Self> {
        let (count, found) = (self.len(), self.find(key));
        let place = found.unwrap_or_else(|| self.rows_before(key));
        // The old rows that follow it begin at this place, and it takes the room of those between.
        let next = place + usize::from(found.is_some());
        let start_of = |place: usize| self.offset(2 * place);
        let (before, after) = (
            &self.0[start_of(0)..start_of(place)],
            &self.0[start_of(next)..],
        );
        let new_count = count + usize::from(found.is_none());
        let pieces = [before, key, value, after];
        let row_bytes = pieces.iter().map(|it| it.len()).sum();
        if !fits(new_count, row_bytes) {
            return None;
        }
        let rows_at = OFFSETS_AT + size_of::<u16>() * (2 * new_count + 1);
        let mut leaf: Arc<[u8]> = std::iter::repeat_n(0, rows_at + row_bytes).collect();
        let (header, mut rest) = Arc::make_mut(&mut leaf).split_at_mut(rows_at);
        for piece in pieces {
            let room = rest.split_off_mut(..piece.len());
            room.expect("they were counted").copy_from_slice(piece);
        }
        header[0] = new_count as u8;
        let (tags, new_tags) = (
            &self.0[TAGS_AT..][..count],
            &mut header[TAGS_AT..][..new_count],
        );
        new_tags[..place].copy_from_slice(&tags[..place]);
        new_tags[place] = tag(key);
        new_tags[place + 1..].copy_from_slice(&tags[next..]);
        let value_at = rows_at + before.len() + key.len();
        let offsets = (0..=2 * place).map(|it| self.offset(it) - start_of(0) + rows_at);
        let later = (2 * next..=2 * count).map(|it| self.offset(it) - start_of(next));
        let offsets =
            (offsets.chain([value_at])).chain(later.map(|it| it + value_at + value.len()));
        let new_offsets = header[OFFSETS_AT..].as_chunks_mut().0;
        offsets.enumerate().for_each(|(number, offset)| {
            let offset = u16::try_from(offset).expect("no row is wider than the limit");
            new_offsets[number] = offset.to_le_bytes();
        });
        Some(Self(leaf))
    }

    /// Succeeds if `key` has a value of the same length.
    pub fn overwrite(&mut self, key: &[u8], value: &[u8]) -> bool {
        let offsets = self.find(key).map(|place| self.offsets(place));
        let Some([_, start, end]) = offsets.filter(|it| it[2] - it[1] == value.len()) else {
            return false;
        };
        Arc::make_mut(&mut self.0)[start..end].copy_from_slice(value);
        true
    }
}
