//! Keys as the store keeps them: `space ++ group ++ key` in memory, and the same without its first
//! byte in RocksDB, where each space is a column family.

use base::{Direction, GroupId};
use smallvec::SmallVec;
use storage::{Space, Stretch};

const PREFIX_BYTES: usize = 1 + size_of::<GroupId>();

pub type FullKey = SmallVec<[u8; 64]>;

/// What all of one group's keys in one space begin with.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Prefix([u8; PREFIX_BYTES]);

impl Prefix {
    pub fn new(group: GroupId, space: Space) -> Self {
        let mut bytes = [space as u8; PREFIX_BYTES];
        bytes[1..].copy_from_slice(&group.0.to_be_bytes());
        Self(bytes)
    }

    pub fn of(key: &[u8]) -> Self {
        Self(*key.first_chunk().expect("a full key has a prefix"))
    }

    pub fn space(self) -> Space {
        Space::ALL[usize::from(self.0[0])]
    }

    pub fn join(self, key: &[u8]) -> FullKey {
        let mut full = FullKey::from_slice(&self.0);
        full.extend_from_slice(key);
        full
    }

    /// The first key above all those with this prefix.
    fn end(self) -> FullKey {
        let [_, group @ ..] = self.0;
        let next = u32::from_be_bytes(group).checked_add(1);
        let next = GroupId(next.expect("no group has the largest id"));
        Self::new(next, self.space()).join(&[])
    }
}

/// The full keys of one scan.
pub struct Span {
    pub prefix: Prefix,
    pub start: FullKey,
    pub end: FullKey,
    pub direction: Direction,
}

impl Span {
    pub fn of(
        Stretch {
            group,
            space,
            start,
            end,
            direction,
        }: Stretch<'_>,
    ) -> Self {
        Self {
            direction,
            ..Self::new(Prefix::new(group, space), start, end)
        }
    }

    pub fn new(prefix: Prefix, start: &[u8], end: Option<&[u8]>) -> Self {
        Self {
            direction: Direction::Ascending,
            prefix,
            start: prefix.join(start),
            end: end.map_or_else(|| prefix.end(), |end| prefix.join(end)),
        }
    }
}

/// A full key as RocksDB has it.
pub fn filed(full: &[u8]) -> &[u8] {
    &full[1..]
}

/// A key of RocksDB's as its group knows it.
pub fn bare(filed: &[u8]) -> &[u8] {
    &filed[PREFIX_BYTES - 1..]
}
