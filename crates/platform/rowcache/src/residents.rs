//! The extents that one group has in memory, and which of them deserve to stay.

use std::sync::Arc;

use base::{Direction, KeySpan};
use storage::{CompactionFilter, Space, Stretch};

use crate::budget::{Budget, Charge};
use crate::extent::Extent;
use crate::{Bound, table_of};

/// A row that is found here saves as much as keeping up with this many writes costs.
const WRITES_FOR_A_HIT: usize = 16;
/// A scan of this many rows saves as much.
const ROWS_FOR_A_HIT: usize = 64;
/// A round of garbage collection samples this many extents, and this many rows of each.
const SAMPLED_EXTENTS: usize = 256;
const SAMPLED_ROWS: usize = 8;

/// In order. No two overlap.
#[derive(Default)]
pub struct Residents {
    all: Vec<Resident>,
    /// Counts the extents that have been sampled, to choose the next.
    draws: u64,
}

struct Resident {
    /// The extent's, so that a search follows no pointer.
    end: Bound,
    extent: Arc<Extent>,
    /// Halved each time that it is spared.
    hits: usize,
    /// The writes that no hit has made up for.
    debt: usize,
    charge: Charge,
}

impl Resident {
    fn new(extent: Extent, (hits, debt): (usize, usize), budget: &Budget) -> Self {
        Self {
            end: extent.end.clone(),
            hits,
            debt,
            charge: budget.extents.charge(extent.size_bytes()),
            extent: extent.into(),
        }
    }

    fn note_hits(&mut self, hits: usize) {
        self.hits += hits;
        self.debt = self.debt.saturating_sub(hits * WRITES_FOR_A_HIT);
    }
}

impl Residents {
    /// The place of the extent that covers `key`, or else of the next.
    fn search(&self, key: &[u8]) -> Result<usize, usize> {
        let place = self
            .all
            .partition_point(|it| storage::compare(&it.end, key).is_le());
        match self.all.get(place) {
            Some(it) if storage::compare(&it.extent.start, key).is_le() => Ok(place),
            _ => Err(place),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn covering(&self, key: &[u8]) -> Option<&Extent> {
        Some(&self.all[self.search(key).ok()?].extent)
    }

    /// `None` if no extent covers `key`. An absent key is no hit, since a filter would answer for less.
    pub fn get(&mut self, key: &[u8]) -> Option<Option<bytes::Bytes>> {
        let place = self.search(key).ok()?;
        let resident = &mut self.all[place];
        let value = resident.extent.get(key).map(bytes::Bytes::copy_from_slice);
        resident.note_hits(value.is_some().into());
        Some(value)
    }

    /// The keys around `key`, within its table, that no extent covers.
    pub fn gap_around(&self, key: &[u8]) -> Option<(Bound, Bound)> {
        let (place, table) = (self.search(key).err()?, KeySpan::table(table_of(key)?));
        let (before, after) = (self.all[..place].last(), self.all.get(place));
        let start = before.map_or(&table.start[..], |it| it.end.as_slice().max(&table.start));
        let end = after.map_or(&table.end[..], |it| {
            it.extent.start.as_slice().min(&table.end)
        });
        Some((start.into(), end.into()))
    }

    /// The first key from `start` on that no extent covers, unless over `rows` come before it.
    pub fn next_gap<'a>(&'a self, mut start: &'a [u8], rows: &mut usize) -> Option<&'a [u8]> {
        let mut passed_rows = 0;
        while let Some(extent) = self.covering(start) {
            *rows = rows.checked_sub(std::mem::replace(&mut passed_rows, extent.rows() + 1))?;
            start = &extent.end;
        }
        Some(start)
    }

    pub fn add(&mut self, extent: Extent, budget: &Budget) {
        let place = self
            .search(&extent.start)
            .expect_err("only a gap is loaded");
        assert!(
            self.all
                .get(place)
                .is_none_or(|next| extent.end <= next.extent.start)
        );
        let hits = extent.rows() / ROWS_FOR_A_HIT;
        self.all
            .insert(place, Resident::new(extent, (hits, 0), budget));
    }

    /// With no value, deletes the key.
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>, budget: &Budget) {
        let Ok(place) = self.search(key) else { return };
        let (resident, settings) = (&mut self.all[place], &budget.settings);
        resident.debt += 1;
        let is_wide = value.is_some_and(|it| key.len() + it.len() > settings.max_row_bytes);
        if is_wide || resident.debt > settings.extent_rows {
            return drop(self.all.remove(place));
        }
        let extent = Arc::make_mut(&mut resident.extent);
        extent.set(key, value);
        resident.charge.set(extent.size_bytes());
        let is_large = extent.rows() > 2 * settings.extent_rows
            || extent.size_bytes() > 2 * budget.extent_bytes();
        if is_large && let Some(halves) = extent.halves() {
            let standing = (resident.hits / 2, resident.debt);
            let halves = halves.map(|half| Resident::new(half, standing, budget));
            self.all.splice(place..=place, halves);
        }
    }

    /// The extents that a walk of `stretch` meets within its first `rows`, in order.
    pub fn pin(&mut self, stretch: Stretch<'_>, rows: usize) -> Vec<Arc<Extent>> {
        let (Ok(first) | Err(first)) = self.search(stretch.start);
        let is_reached = |it: &Resident| stretch.end.is_none_or(|end| &it.extent.start[..] < end);
        let count = self.all[first..].partition_point(is_reached);
        let mut met = self.all[first..][..count].iter_mut();
        let (mut pinned, mut passed_rows) = (Vec::new(), 0);
        while passed_rows <= rows
            && let Some(resident) = stretch.direction.next(&mut met)
        {
            // A walk may have only the last row of its first extent, and passes over one of tombstones.
            let rows = if pinned.is_empty() || resident.extent.tombstones().is_some() {
                0
            } else {
                resident.extent.rows()
            };
            resident.note_hits(1 + rows / ROWS_FOR_A_HIT);
            passed_rows += 1 + rows;
            pinned.push(resident.extent.clone());
        }
        if stretch.direction == Direction::Descending {
            pinned.reverse();
        }
        pinned
    }

    /// The place of some extent. Successive draws are spread evenly.
    fn draw(&mut self) -> Option<usize> {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        self.draws = self.draws.wrapping_add(GOLDEN_RATIO);
        let place = (u128::from(self.draws) * self.all.len() as u128) >> u64::BITS;
        (!self.all.is_empty()).then_some(place as usize)
    }

    /// Of `count` extents, the hits and the start of the one that is used least.
    pub fn nominate(&mut self, count: usize) -> Option<(usize, Bound)> {
        let candidates = (0..count.min(self.all.len())).filter_map(|_| {
            let place = self.draw()?;
            let Resident { hits, extent, .. } = &mut self.all[place];
            Some((std::mem::replace(hits, *hits / 2), extent.start.clone()))
        });
        candidates.min()
    }

    pub fn evict(&mut self, key: &[u8]) -> Option<Arc<Extent>> {
        let place = self.search(key).ok()?;
        Some(self.all.remove(place).extent)
    }

    /// Drops the extents of dropped tables, and some that hold much garbage, which the store may have shed.
    pub fn sift(&mut self, garbage: &dyn CompactionFilter) {
        let is_dropped =
            |it: &Resident| table_of(&it.extent.start).is_some_and(|it| garbage.purges(it));
        self.all.retain(|it| !is_dropped(it));
        for _ in 0..SAMPLED_EXTENTS.min(self.all.len()) {
            let Some(place) = self.draw() else { return };
            let sample = || self.all[place].extent.sample(SAMPLED_ROWS);
            let waste = sample().filter(|(key, value)| garbage.drops(Space::Latest, key, value));
            if 4 * waste.count() > sample().count() {
                self.all.remove(place);
            }
        }
    }
}
