//! A value for every slot.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use base::{Slot, SlotRange};
use serde::{Deserialize, Serialize};

/// Runs of slots with equal values, each filed under its first slot. Slots before the first run have
/// the default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotMap<T>(BTreeMap<Slot, T>);

impl<T: Copy + Default + PartialEq> SlotMap<T> {
    /// The values of `slots`, once for each run.
    pub fn over(&self, slots: SlotRange) -> impl Iterator<Item = T> {
        let later = (Excluded(slots.first), Included(slots.last.max(slots.first)));
        let later = self.0.range(later).map(|(_, value)| *value);
        std::iter::once(self.at(slots.first)).chain(later)
    }

    /// Replaces the value of each of `slots`.
    pub fn update(&mut self, slots: SlotRange, change: impl Fn(T) -> T) {
        if slots.first > slots.last {
            return;
        }
        let end = slots.last.0.checked_add(1).map(Slot);
        for start in end.into_iter().chain([slots.first]) {
            self.0.insert(start, self.at(start));
        }
        for (_, value) in self.0.range_mut(slots.first..=slots.last) {
            *value = change(*value);
        }
        let before = slots.first.0.checked_sub(1).map(|it| self.at(Slot(it)));
        let mut previous = before.unwrap_or_default();
        let repeats = |_: &Slot, value: &mut T| std::mem::replace(&mut previous, *value) == *value;
        let touched = slots.first..=end.unwrap_or(slots.last);
        self.0.extract_if(touched, repeats).for_each(drop);
    }

    fn at(&self, slot: Slot) -> T {
        let run = self.0.range(..=slot).next_back();
        run.map(|(_, value)| *value).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_sequence_of_three_updates_agrees_with_an_array_and_keeps_no_needless_run() {
        const EDGES: [u32; 4] = [0, 1, u32::MAX - 1, u32::MAX];
        let range = |(first, last): (usize, usize)| SlotRange {
            first: Slot(EDGES[first]),
            last: Slot(if last == 1 { EDGES[2] - 1 } else { EDGES[last] }),
        };
        let ranges = Vec::from_iter((0..4).flat_map(|first| (first..4).map(move |it| (first, it))));
        for mut choice in 0..(3 * ranges.len()).pow(3) {
            let (mut map, mut array) = (SlotMap::<usize>::default(), [0; 4]);
            for _ in 0..3 {
                let (value, (first, last)) = (choice % 3, ranges[choice / 3 % ranges.len()]);
                choice /= 3 * ranges.len();
                map.update(range((first, last)), |_| value);
                array[first..=last].fill(value);
            }
            for &(first, last) in &ranges {
                let mut runs = array[first..=last].to_vec();
                runs.dedup();
                assert_eq!(Vec::from_iter(map.over(range((first, last)))), runs);
            }
        }
    }
}
