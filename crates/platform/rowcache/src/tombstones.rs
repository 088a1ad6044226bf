//! Tells when a whole leaf, or a whole extent, has nothing but tombstones. A queue's head is mostly those.

use std::ops::RangeInclusive;

use base::Timestamp;

use crate::leaf::Leaf;

pub type Stamps = RangeInclusive<Timestamp>;

/// From the earliest to the latest, if every row of `leaves` is a tombstone.
pub fn stamps_of(leaves: &[Leaf]) -> Option<Stamps> {
    let (mut least, mut greatest) = (u64::MAX, 0);
    for (_, value) in leaves.iter().flat_map(Leaf::rows) {
        let stamp = u64::from_be_bytes(value.try_into().ok()?);
        (least, greatest) = (least.min(stamp), greatest.max(stamp));
    }
    (least <= greatest).then_some(Timestamp(least)..=Timestamp(greatest))
}
