//! Every row of one range of one table's keys: a B-tree of two levels.

use std::ops::ControlFlow;

use base::Direction;
use base::prefetch::prefetch;
use smallvec::SmallVec;
use storage::{ArePast, Visitor};

use crate::leaf::{self, Leaf};
use crate::tombstones::{Stamps, Tombstones, stamps_of};
use crate::{Bound, Row, TABLE_BYTES};

#[derive(Clone)]
pub struct Extent {
    pub start: Bound,
    /// It is excluded.
    pub end: Bound,
    /// Every key of the range has the same first bytes, this many.
    shared_bytes: usize,
    /// The next eight of each leaf's first key, so that a search seldom touches another leaf.
    heads: Vec<u64>,
    leaves: Vec<Leaf>,
    rows: usize,
    leaf_bytes: usize,
    tombstones: Tombstones,
}

impl Extent {
    pub fn new(start: Bound, end: Bound, leaves: Vec<Leaf>) -> Self {
        assert!(start < end);
        let shared_bytes = start.iter().zip(&end).take_while(|(a, b)| a == b).count();
        let shared_bytes = shared_bytes.max(TABLE_BYTES);
        Self {
            start,
            end,
            shared_bytes,
            heads: Vec::from_iter(leaves.iter().map(|it| head(it.first_key(), shared_bytes))),
            rows: leaves.iter().map(Leaf::len).sum(),
            leaf_bytes: leaves.iter().map(Leaf::size_bytes).sum(),
            leaves,
            tombstones: Tombstones::default(),
        }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Present if it has nothing else.
    pub fn tombstones(&self) -> Option<Stamps> {
        self.tombstones.of_all(&self.leaves)
    }

    /// With its place in its group's list.
    pub fn size_bytes(&self) -> usize {
        2 * size_of::<Self>() + self.start.len() + self.end.len() + self.leaf_bytes
    }

    /// That of the last leaf that starts by `key`, or else of the first. `key` is within the range.
    fn place_of(&self, key: &[u8]) -> usize {
        let head = head(key, self.shared_bytes);
        let mut after = partition_near(&self.heads, self.guess(head), |it| *it <= head);
        if self.heads[..after].last() == Some(&head) {
            let tied = partition_near(&self.heads, after - 1, |it| *it < head);
            after = tied + self.leaves[tied..after].partition_point(|it| it.first_key() <= key);
        }
        after.saturating_sub(1)
    }

    /// Where `head` would be, were the heads evenly spread, as those of serial or random keys are.
    fn guess(&self, head: u64) -> usize {
        let [first, .., last] = self.heads[..] else {
            return 0;
        };
        let share = (head.clamp(first, last) - first) as f64 / (last - first).max(1) as f64;
        (share * (self.heads.len() - 1) as f64) as usize
    }

    pub fn prefetch_place(&self, key: &[u8]) {
        const LIKELY_ERROR: usize = 6;
        let guess = self.guess(head(key, self.shared_bytes));
        let near = guess.saturating_sub(LIKELY_ERROR)..self.heads.len().min(guess + LIKELY_ERROR);
        prefetch(&self.heads[near.clone()]);
        prefetch(&self.leaves[near]);
    }

    pub fn leaf_of(&self, key: &[u8]) -> Option<&Leaf> {
        self.leaves.get(self.place_of(key))
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let leaf = self.leaf_of(key)?;
        Some(leaf.row(leaf.find(key)?).1)
    }

    /// With no value, deletes the key.
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let place = self.place_of(key);
        self.tombstones.note_write(place);
        if let (Some(leaf), Some(value)) = (self.leaves.get_mut(place), value) {
            if leaf.overwrite(key, value) {
                return;
            } else if let Some(new) = leaf.with(key, value) {
                self.rows += new.len() - leaf.len();
                self.leaf_bytes = self.leaf_bytes + new.size_bytes() - leaf.size_bytes();
                self.heads[place] = head(new.first_key(), self.shared_bytes);
                *leaf = new;
                return;
            }
        }
        let old = place..self.leaves.len().min(place + 1);
        let others = self.leaves[old.clone()].iter().flat_map(Leaf::rows);
        let mut rows: SmallVec<[Row<'_>; leaf::MAX_ROWS + 1]> =
            others.filter(|it| it.0 != key).collect();
        if let Some(value) = value {
            rows.insert(rows.partition_point(|it| it.0 < key), (key, value));
        }
        let mut new = SmallVec::<[Leaf; 2]>::new();
        Leaf::pack(&rows, &mut new);
        self.rows += rows.len();
        drop(rows);
        self.leaf_bytes += new.iter().map(Leaf::size_bytes).sum::<usize>();
        let heads = new.iter().map(|it| head(it.first_key(), self.shared_bytes));
        self.heads.splice(old.clone(), heads);
        if new.len() != old.len() {
            self.tombstones.note_shift(place, self.heads.len());
        }
        for leaf in self.leaves.splice(old, new) {
            self.rows -= leaf.len();
            self.leaf_bytes -= leaf.size_bytes();
        }
    }

    /// `None` if it has but one leaf.
    pub fn halves(&self) -> Option<[Self; 2]> {
        let (left, right) = self.leaves.split_at(self.leaves.len().div_ceil(2));
        let middle = Bound::from_slice(right.first()?.first_key());
        Some([
            Self::new(self.start.clone(), middle.clone(), left.to_vec()),
            Self::new(middle, self.end.clone(), right.to_vec()),
        ])
    }

    /// Up to `count` rows, spread evenly.
    pub fn sample(&self, count: usize) -> impl Iterator<Item = Row<'_>> {
        let step = self.leaves.len().div_ceil(count).max(1);
        self.leaves.iter().step_by(step).map(|leaf| leaf.row(0))
    }

    /// Visits the rows from `start` to `end`, which is a part of the range and is not empty.
    pub fn walk(
        &self,
        (start, end): (&[u8], &[u8]),
        direction: Direction,
        are_past: &ArePast<'_>,
        visitor: &mut Visitor<'_>,
    ) -> ControlFlow<()> {
        if self.tombstones().is_some_and(are_past) {
            return ControlFlow::Continue(());
        }
        let (first, after) = match end < &self.end[..] {
            true => (
                self.place_of(start),
                self.leaves.len().min(self.place_of(end) + 1),
            ),
            false => (self.place_of(start), self.leaves.len()),
        };
        let (mut places, mut is_among_tombstones) = (first..after, false);
        while let Some(place) = direction.next(&mut places) {
            if is_among_tombstones
                && let Some((block, stamps)) = self.tombstones.block_around(&self.leaves, place)
                && are_past(stamps)
            {
                match direction {
                    Direction::Ascending => places.start = block.end,
                    Direction::Descending => places.end = block.start,
                }
                continue;
            }
            is_among_tombstones = stamps_of(&self.leaves[place..=place]).is_some_and(are_past);
            if is_among_tombstones {
                continue;
            }
            let leaf = &self.leaves[place];
            let low = if place > first {
                0
            } else {
                leaf.rows_before(start)
            };
            let high = if place + 1 < after {
                leaf.len()
            } else {
                leaf.rows_before(end)
            };
            let mut rows = (low..high).map(|it| leaf.row(it));
            while let Some((key, value)) = direction.next(&mut rows) {
                visitor(key, value)?;
            }
        }
        ControlFlow::Continue(())
    }
}

/// Padded with zeros, so that a lesser key never has a greater head.
fn head(key: &[u8], shared_bytes: usize) -> u64 {
    let rest = &key[shared_bytes..];
    u64::from_be_bytes(match rest.first_chunk() {
        Some(whole) => *whole,
        None => std::array::from_fn(|place| rest.get(place).copied().unwrap_or(0)),
    })
}

/// As `partition_point`, by a galloping search that touches little memory if the point is near `guess`.
fn partition_near(heads: &[u64], guess: usize, is_before: impl Fn(&u64) -> bool) -> usize {
    let (mut low, mut high, mut step) = (guess, guess, 2);
    while low > 0 && !is_before(&heads[low - 1]) {
        (low, high, step) = (low.saturating_sub(step), low - 1, 2 * step);
    }
    while high < heads.len() && is_before(&heads[high]) {
        (low, high, step) = (high + 1, heads.len().min(high + step), 2 * step);
    }
    low + heads[low..high].partition_point(is_before)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_walk_passes_over_only_old_tombstones_as_leaves_die_revive_split_and_go() {
        const ROWS: u64 = 3000;
        let key = |number: u64| [1u64.to_be_bytes(), number.to_be_bytes()].concat();
        let mut extent = Extent::new(key(0).into(), key(ROWS).into(), Vec::new());
        let mut model = std::collections::BTreeMap::new();
        for step in 1..400u64 {
            let (tombstone, first) = (step.to_be_bytes(), step * step * 7919 % ROWS);
            let (value, count) = match step % 5 {
                0 => (None, 70),
                1 => (Some(&b"a live row"[..]), 1),
                _ => (Some(&tombstone[..]), 400),
            };
            for key in (first..ROWS.min(first + count)).map(key) {
                extent.set(&key, value);
                model.insert(key, value.map(<[u8]>::to_vec));
            }
            let matters = |value: &[u8]| value.len() > tombstone.len() || value == tombstone;
            let expected = model
                .iter()
                .filter(|it| it.1.as_deref().is_some_and(matters));
            for direction in [Direction::Ascending, Direction::Descending] {
                let (mut seen, are_past) = (Vec::new(), |it: Stamps| it.end().0 < step);
                _ = extent.walk(
                    (&key(0), &key(ROWS)),
                    direction,
                    &are_past,
                    &mut |key, value| {
                        seen.extend(matters(value).then(|| key.to_vec()));
                        ControlFlow::Continue(())
                    },
                );
                seen.sort();
                assert!(seen.iter().eq(expected.clone().map(|it| it.0)), "{step}");
            }
        }
    }

    #[test]
    fn a_search_finds_the_same_place_from_any_guess() {
        for length in 0..40 {
            let heads = Vec::from_iter((0..length).map(|it| it * it / 7));
            for (guess, head) in
                (0..=heads.len()).flat_map(|it| (0..230).map(move |head| (it, head)))
            {
                let place = heads.partition_point(|it| *it < head);
                assert_eq!(partition_near(&heads, guess, |it| *it < head), place);
            }
        }
    }
}
