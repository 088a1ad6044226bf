//! A set of slots, from which ranges are taken out until none is left.

use base::{Slot, SlotRange};
use smallvec::SmallVec;

/// Ranges in no order, each as its first and its last slot. They may overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SlotSet(SmallVec<[(Slot, Slot); 8]>);

impl FromIterator<SlotRange> for SlotSet {
    fn from_iter<T: IntoIterator<Item = SlotRange>>(ranges: T) -> Self {
        Self(ranges.into_iter().map(|it| (it.first, it.last)).collect())
    }
}

impl SlotSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn remove(&mut self, gone: SlotRange) {
        for place in (0..self.0.len()).rev() {
            let (first, last) = self.0[place];
            if last < gone.first || gone.last < first {
                continue;
            }
            self.0.swap_remove(place);
            if first < gone.first {
                self.0.push((first, Slot(gone.first.0 - 1)));
            }
            if gone.last < last {
                self.0.push((Slot(gone.last.0 + 1), last));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_is_empty_only_once_each_of_its_slots_has_been_removed() {
        let range = |(first, last)| SlotRange {
            first: Slot(first),
            last: Slot(last),
        };
        let mut set = SlotSet::from_iter([(0, 9), (5, 19), (30, u32::MAX)].map(range));
        for gone in [(3, 6), (3, 6), (0, 2), (8, 40), (41, u32::MAX)] {
            set.remove(range(gone));
            assert!(!set.is_empty(), "slot 7 is left after {gone:?}");
        }
        set.remove(range((7, 7)));
        assert!(set.is_empty());
    }
}
