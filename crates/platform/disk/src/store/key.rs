//! Keys as RocksDB has them: `group ++ key` in the column family of a space, and `number ++ key` in
//! that of the [segments](super::segments).

use base::{GroupId, Timestamp};
use smallvec::SmallVec;
use storage::Space;

pub type FiledKey = SmallVec<[u8; 64]>;

/// From the first, included, to the second, excluded, or to the end.
pub type Keys<'a> = (&'a [u8], Option<&'a [u8]>);
pub const ALL_KEYS: Keys<'_> = (&[], None);

#[derive(Clone, Copy)]
pub enum Family {
    Space(Space),
    Segments,
    /// Its one value lists the segments.
    Manifest,
}

impl Family {
    pub fn all() -> impl Iterator<Item = Self> {
        (Space::ALL.map(Self::Space).into_iter()).chain([Self::Segments, Self::Manifest])
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Space(Space::Latest) => "latest",
            Self::Space(Space::History) => "history",
            Self::Space(Space::State) => "state",
            Self::Space(Space::Local) => "local",
            Self::Segments => "segments",
            Self::Manifest => "manifest",
        }
    }
}

/// Where in RocksDB some of a group's keys lie together.
#[derive(Clone, Copy)]
pub enum Prefix {
    Space(GroupId, Space),
    Segment(u64),
}

impl Prefix {
    pub fn family(self) -> Family {
        match self {
            Self::Space(_, space) => Family::Space(space),
            Self::Segment(_) => Family::Segments,
        }
    }

    pub fn join(self, key: &[u8]) -> FiledKey {
        let mut filed = match self {
            Self::Space(group, _) => FiledKey::from_slice(&group.0.to_be_bytes()),
            Self::Segment(number) => FiledKey::from_slice(&number.to_be_bytes()),
        };
        filed.extend_from_slice(key);
        filed
    }

    pub fn bounds(self, (start, end): Keys<'_>) -> [FiledKey; 2] {
        let next = || match self {
            Self::Space(group, space) => Self::Space(GroupId(group.0 + 1), space),
            Self::Segment(number) => Self::Segment(number + 1),
        };
        [
            self.join(start),
            end.map_or_else(|| next().join(&[]), |end| self.join(end)),
        ]
    }
}

/// Of a key in the history.
pub fn stamp_of(key: &[u8]) -> Timestamp {
    storage::split_stamp(key).map_or(Timestamp::ZERO, |(_, stamp)| stamp)
}

/// A key's first bytes, padded with zeros. Most comparisons need no more, and a lesser key's is never greater.
#[inline]
pub fn abbreviate(key: &[u8]) -> u128 {
    u128::from_be_bytes(match key.first_chunk() {
        Some(whole) => *whole,
        None => std::array::from_fn(|place| key.get(place).copied().unwrap_or(0)),
    })
}
