//! Tells when a leaf, a block of leaves or an extent has nothing but tombstones. A queue's head is mostly those.

use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

use base::Timestamp;

use crate::leaf::Leaf;

pub type Stamps = RangeInclusive<Timestamp>;

const LEAVES_IN_A_BLOCK: usize = 8;

/// What is known of an extent's leaves. Each part is worked out when a scan first asks, and forgotten
/// at a write to it.
#[derive(Clone, Default)]
pub struct Tombstones {
    whole: OnceLock<Option<Stamps>>,
    /// Present once a scan has met a leaf of tombstones.
    blocks: OnceLock<Vec<OnceLock<Option<Stamps>>>>,
}

impl Tombstones {
    pub fn of_all(&self, leaves: &[Leaf]) -> Option<Stamps> {
        // A queue's last leaf is live, and tells so sooner than all the dead ones before it.
        let stamps =
            || stamps_of(&leaves[leaves.len().checked_sub(1)?..]).and_then(|_| stamps_of(leaves));
        self.whole.get_or_init(stamps).clone()
    }

    /// The places of the block that has the leaf at `place`, if it is all tombstones.
    pub fn block_around(&self, leaves: &[Leaf], place: usize) -> Option<(Range<usize>, Stamps)> {
        let (number, count) = (place / LEAVES_IN_A_BLOCK, leaves.len());
        let blocks =
            (self.blocks).get_or_init(|| vec![OnceLock::new(); count.div_ceil(LEAVES_IN_A_BLOCK)]);
        let places = number * LEAVES_IN_A_BLOCK..count.min((number + 1) * LEAVES_IN_A_BLOCK);
        let stamps = blocks[number].get_or_init(|| stamps_of(&leaves[places.clone()]));
        Some((places, stamps.clone()?))
    }

    pub fn note_write(&mut self, place: usize) {
        self.whole.take();
        let blocks = self.blocks.get_mut();
        if let Some(block) = blocks.and_then(|it| it.get_mut(place / LEAVES_IN_A_BLOCK)) {
            block.take();
        }
    }

    /// The leaves after `place` have moved, and there are now `count` in all.
    pub fn note_shift(&mut self, place: usize, count: usize) {
        if let Some(blocks) = self.blocks.get_mut() {
            blocks.truncate(place / LEAVES_IN_A_BLOCK);
            blocks.resize(count.div_ceil(LEAVES_IN_A_BLOCK), OnceLock::new());
        }
    }
}

/// From the earliest to the latest, if every row of `leaves` is a tombstone.
pub fn stamps_of(leaves: &[Leaf]) -> Option<Stamps> {
    let (mut least, mut greatest) = (u64::MAX, 0);
    for (_, value) in leaves.iter().flat_map(Leaf::rows) {
        let stamp = u64::from_be_bytes(value.try_into().ok()?);
        (least, greatest) = (least.min(stamp), greatest.max(stamp));
    }
    (least <= greatest).then_some(Timestamp(least)..=Timestamp(greatest))
}
