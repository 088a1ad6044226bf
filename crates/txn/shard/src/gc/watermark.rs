//! Works out the watermark from what replicas say of their own slots.
//!
//! A replica's word is that, in its slots, no transaction older than some time is prepared or ever
//! will be. It rests on committed entries, and a child inherits both the cutoff and the prepared
//! rows. So it stays true however late it comes, whoever leads, and wherever the slots have gone,
//! and no map is needed: the watermark is as far as the words together cover every slot.

use std::collections::BTreeMap;

use base::{Slot, SlotRange, Timestamp};

/// Far more than there are shards. Beyond it, the words are gathered afresh.
const MAX_RANGES: usize = 1 << 18;

#[derive(Default)]
pub struct Watermark {
    pub reached: Timestamp,
    /// By first and last slot, where they go beyond `reached`.
    settled: BTreeMap<(Slot, Slot), Timestamp>,
}

impl Watermark {
    pub fn note(&mut self, slots: SlotRange, settled_below: Timestamp) {
        if self.settled.len() >= MAX_RANGES {
            self.settled.clear();
        }
        let known = self.settled.entry((slots.first, slots.last)).or_default();
        *known = settled_below.max(*known);
    }

    pub fn rise(&mut self) {
        let mut candidates: Vec<_> = self.settled.values().copied().collect();
        candidates.sort_unstable();
        let covered = candidates.partition_point(|time| self.covers_every_slot(*time));
        let highest = candidates[..covered].last().copied().unwrap_or_default();
        self.reached = self.reached.max(highest);
        self.settled.retain(|_, time| *time > self.reached);
    }

    fn covers_every_slot(&self, time: Timestamp) -> bool {
        let mut uncovered = 0;
        for ((first, last), _) in self.settled.iter().filter(|(_, it)| **it >= time) {
            if u64::from(first.0) <= uncovered {
                uncovered = uncovered.max(u64::from(last.0) + 1);
            }
        }
        uncovered > u64::from(SlotRange::ALL.last.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIDDLE: u32 = u32::MAX / 2;

    fn after(watermark: &mut Watermark, first: u32, last: u32, settled_below: u64) -> u64 {
        let (first, last) = (Slot(first), Slot(last));
        watermark.note(SlotRange { first, last }, Timestamp(settled_below));
        watermark.rise();
        watermark.reached.0
    }

    #[test]
    fn the_watermark_waits_for_every_slot_and_never_falls() {
        let watermark = &mut Watermark::default();
        assert_eq!(after(watermark, 0, MIDDLE, 30), 0);
        assert_eq!(after(watermark, MIDDLE + 2, u32::MAX, 20), 0);
        assert_eq!(after(watermark, MIDDLE + 1, MIDDLE + 1, 25), 20);
        assert_eq!(after(watermark, 0, u32::MAX, 10), 20);
    }

    #[test]
    fn a_parent_does_not_speak_for_the_slots_that_it_has_split_off() {
        let watermark = &mut Watermark::default();
        assert_eq!(after(watermark, 0, u32::MAX, 10), 10);
        assert_eq!(after(watermark, 0, MIDDLE, 50), 10);
        assert_eq!(after(watermark, MIDDLE + 1, u32::MAX, 40), 40);
    }
}
