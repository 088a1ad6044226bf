//! What is cached of one group's rows, and what should be read next. It does no I/O.

use std::sync::Arc;

use base::{GroupId, HashMap, KeySpan, TableId};
use bytes::Bytes;
use smallvec::SmallVec;
use storage::{Batch, Change, CompactionFilter, Space, Stretch};
use tokio::sync::mpsc::UnboundedSender;

use crate::budget::Budget;
use crate::census::{Census, Step};
use crate::extent::Extent;
use crate::fetcher::Miss;
use crate::residents::Residents;
use crate::singles::Singles;
use crate::{Bound, table_of};

/// While there is room, an extent is loaded after this many misses. Otherwise it takes as many as an
/// extent has rows, so that loading adds a few percent to the cost of data that does not fit.
const MISSES_FOR_A_LOAD: usize = 4;
/// A scan that meets a gap counts as this many.
const MISSES_FOR_A_SCAN: usize = 64;
/// A load from the start of a gap goes on to the other gaps within this many extents.
const SWEPT_EXTENTS: usize = 4;
/// A load is given up if this many extents' worth is written to its gap meanwhile.
const MAX_OVERTAKING_EXTENTS: usize = 4;
/// A processor has about this many misses of its cache under way at once.
const PREFETCHED_TOGETHER: usize = 16;

pub struct Group {
    id: GroupId,
    budget: Arc<Budget>,
    pub residents: Residents,
    pub singles: Singles,
    censuses: HashMap<TableId, Census>,
    garbage: Option<Arc<dyn CompactionFilter>>,
    loader: UnboundedSender<GroupId>,
    /// The loader has been called, and has yet to find nothing to do.
    has_called_loader: bool,
    misses_to_wait: usize,
    /// Loads take turns to start at the key that missed, which finds what is hot, and at the start of
    /// its gap, which leaves no slivers.
    starts_at_gap: bool,
    want: Option<Want>,
    due_survey: Option<TableId>,
    loading: Option<Loading>,
}

/// The gaps that lie within `rows` of `start`, and begin before `end`.
struct Want {
    start: Bound,
    end: Bound,
    rows: usize,
}

/// The gap that is being read, and what has been written to it since.
struct Loading {
    start: Bound,
    end: Bound,
    writes: Batch,
}

/// Reads a view that is frozen after it was handed out. A group has one at a time.
pub enum Job {
    Load {
        start: Bound,
        end: Bound,
        garbage: Option<Arc<dyn CompactionFilter>>,
    },
    Survey(TableId, Step),
}

impl Group {
    pub fn new(id: GroupId, budget: Arc<Budget>, loader: UnboundedSender<GroupId>) -> Self {
        Self {
            id,
            singles: Singles::new(&budget),
            budget,
            residents: Residents::default(),
            censuses: HashMap::default(),
            garbage: None,
            loader,
            has_called_loader: false,
            misses_to_wait: MISSES_FOR_A_LOAD,
            starts_at_gap: false,
            want: None,
            due_survey: None,
            loading: None,
        }
    }

    /// `None` if only the store can tell.
    pub fn get(&mut self, key: &[u8]) -> Option<Option<Bytes>> {
        let table = table_of(key)?;
        if let Some(census) = self.censuses.get_mut(&table).filter(|it| it.rules_out(key)) {
            census.note_hit();
            self.survey_if_due(table);
            return Some(None);
        }
        let single = || Some(self.singles.get(key)?.map(Bytes::copy_from_slice));
        self.residents.get(key).or_else(single)
    }

    /// The same, but it does not count as a use.
    pub fn peek(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        match self.residents.covering(key) {
            Some(extent) => Some(extent.get(key)),
            None if self.rules_out(key) => Some(None),
            None => self.singles.peek(key),
        }
    }

    /// Whether the row would have to be read from the store, and could then be kept.
    pub fn lacks(&self, key: &[u8]) -> bool {
        self.residents.covering(key).is_none()
            && !self.rules_out(key)
            && self.singles.peek(key).is_none()
            && table_of(key).is_some_and(|table| !self.purges(table))
    }

    fn purges(&self, table: TableId) -> bool {
        self.garbage.as_ref().is_some_and(|it| it.purges(table))
    }

    /// The store has just been asked for a key that this [lacks](Self::lacks).
    pub fn keep(&mut self, key: &[u8], value: Option<&[u8]>) {
        // While there is room, the row's extent will soon be loaded.
        let budget = &self.budget;
        let is_admitted = value.is_some() && !budget.has_room() && budget.ghosts.note(key);
        self.singles.add(key, value, is_admitted, budget);
        self.note_miss(key, value);
    }

    /// The store was asked on another thread, and its answer may be out of date.
    pub fn end_fetch(&mut self, Miss { key, lease, .. }: &Miss, value: Option<&[u8]>) {
        if self.singles.redeem(key, *lease) {
            return self.keep(key, value);
        }
        base::rare!("rowcache: a fetch is overtaken");
    }

    pub fn note_miss(&mut self, key: &[u8], value: Option<&[u8]>) {
        match value {
            Some(_) => self.note_missed_row(key),
            None => self.note_missed_absence(key),
        }
    }

    fn rules_out(&self, key: &[u8]) -> bool {
        let census = table_of(key).and_then(|table| self.censuses.get(&table));
        census.is_some_and(|it| it.rules_out(key))
    }

    /// Each loop reads only what the loop before has asked for.
    pub fn prefetch(&self, keys: &[&[u8]]) {
        for keys in keys.chunks(PREFETCHED_TOGETHER) {
            let mut covered = SmallVec::<[_; PREFETCHED_TOGETHER]>::new();
            for key in keys {
                if let Some(census) = table_of(key).and_then(|table| self.censuses.get(&table)) {
                    census.prefetch(key);
                }
                if let Some(extent) = self.residents.covering(key) {
                    extent.prefetch_place(key);
                    covered.push((key, extent));
                }
            }
            let leaves: SmallVec<[_; PREFETCHED_TOGETHER]> = (covered.into_iter())
                .filter_map(|(key, extent)| Some((key, extent.leaf_of(key)?)))
                .inspect(|(_, leaf)| leaf.prefetch_header())
                .collect();
            for (key, leaf) in leaves {
                leaf.prefetch_row(key);
            }
        }
    }

    /// As a follower's is. Then no write concerns it.
    pub fn is_empty(&self) -> bool {
        self.residents.is_empty()
            && self.singles.is_empty()
            && self.censuses.is_empty()
            && self.loading.is_none()
    }

    /// The store has these changes already.
    pub fn apply_all<'a>(&mut self, mut changes: impl Iterator<Item = Change<'a>>) {
        let key_of = |change: &Change<'a>| match *change {
            Change::Put { key, .. } | Change::Delete { key } => Some(key),
            Change::Clear => None,
        };
        loop {
            let some: SmallVec<[_; PREFETCHED_TOGETHER]> =
                changes.by_ref().take(PREFETCHED_TOGETHER).collect();
            let keys: SmallVec<[_; PREFETCHED_TOGETHER]> = some.iter().filter_map(key_of).collect();
            match some.len() {
                0 => return,
                1 => {}
                _ => self.prefetch(&keys),
            }
            some.into_iter().for_each(|change| self.apply(change));
        }
    }

    /// The store was asked for `key`, and had it.
    fn note_missed_row(&mut self, key: &[u8]) {
        if !self.is_load_due_after(1) || self.want.is_some() {
            return;
        }
        if let Some(((gap, _), table)) = self.residents.gap_around(key).zip(table_of(key)) {
            self.starts_at_gap = !self.starts_at_gap && self.budget.has_room();
            let (start, rows) = match self.starts_at_gap {
                true => (gap, SWEPT_EXTENTS * self.budget.settings.extent_rows),
                false => (key.into(), 0),
            };
            let end = KeySpan::table(table).end.into();
            self.want = Some(Want { start, end, rows });
            self.call_loader();
        }
    }

    /// The store was asked for `key`, in vain.
    fn note_missed_absence(&mut self, key: &[u8]) {
        if let Some(table) = table_of(key) {
            self.censuses.entry(table).or_default().note_miss();
            self.survey_if_due(table);
        }
    }

    /// A scan's gaps are loaded only into free room, so one larger than memory pushes nothing out.
    pub fn pin(&mut self, stretch: Stretch<'_>, mut rows: usize) -> Vec<Arc<Extent>> {
        let pinned = self.residents.pin(stretch, rows);
        if let Some(end) = stretch.end
            && self.budget.has_room()
            && let Some(start) = self
                .residents
                .next_gap(stretch.start, &mut rows)
                .map(Bound::from)
            && &start[..] < end
            && self.is_load_due_after(MISSES_FOR_A_SCAN)
        {
            self.want = Some(Want {
                start,
                end: end.into(),
                rows,
            });
            self.call_loader();
        }
        pinned
    }

    fn is_load_due_after(&mut self, misses: usize) -> bool {
        self.misses_to_wait = self.misses_to_wait.saturating_sub(misses);
        self.misses_to_wait == 0
    }

    fn survey_if_due(&mut self, table: TableId) {
        if self.due_survey.is_none() && self.censuses[&table].due_step(&self.budget).is_some() {
            self.due_survey = Some(table);
            self.call_loader();
        }
    }

    fn call_loader(&mut self) {
        if !std::mem::replace(&mut self.has_called_loader, true) {
            // It ends only with the process.
            _ = self.loader.send(self.id);
        }
    }

    fn apply(&mut self, change: Change<'_>) {
        let (key, value) = match change {
            Change::Put { key, value } => (key, Some(value)),
            Change::Delete { key } => (key, None),
            Change::Clear => {
                (self.residents, self.censuses, self.loading) = Default::default();
                return self.singles.clear();
            }
        };
        self.residents.set(key, value, &self.budget);
        self.singles.set(key, value, &self.budget);
        if let Some(census) = value.and(table_of(key)).and_then(|it| self.census(it)) {
            census.add(key);
        }
        if let Some(Loading { start, end, writes }) = &mut self.loading
            && (&start[..]..&end[..]).contains(&key)
        {
            let most_bytes = MAX_OVERTAKING_EXTENTS * self.budget.extent_bytes();
            match value {
                _ if writes.size_bytes() + value.map_or(0, <[_]>::len) > most_bytes => {
                    self.loading = None
                }
                Some(value) => writes.put(self.id, Space::Latest, &[key], &[value]),
                None => writes.delete(self.id, Space::Latest, &[key]),
            }
        }
    }

    pub fn census(&mut self, table: TableId) -> Option<&mut Census> {
        self.censuses.get_mut(&table)
    }

    pub fn sift(&mut self, garbage: Arc<dyn CompactionFilter>) {
        self.residents.sift(&*garbage);
        self.singles.sift(&*garbage);
        (self.loading).take_if(|it| table_of(&it.start).is_some_and(|it| garbage.purges(it)));
        (self.censuses).retain(|table, census| census.note_round() && !garbage.purges(*table));
        self.garbage = Some(garbage);
    }

    /// Whichever kind is preferred, the other is given if only that is due.
    pub fn next_job(&mut self, prefers_survey: bool) -> Option<Job> {
        let job = match prefers_survey {
            true => self.next_survey_step().or_else(|| self.next_load()),
            false => self.next_load().or_else(|| self.next_survey_step()),
        };
        self.has_called_loader = job.is_some();
        job
    }

    fn next_survey_step(&mut self) -> Option<Job> {
        let table = self.due_survey.take()?;
        let census = self.censuses.get_mut(&table)?;
        let step = census.due_step(&self.budget)?;
        census.pay_for_step(&self.budget);
        self.due_survey = Some(table);
        Some(Job::Survey(table, step))
    }

    fn next_load(&mut self) -> Option<Job> {
        let mut want = self.want.take()?;
        let start = Bound::from(self.residents.next_gap(&want.start, &mut want.rows)?);
        let (_, end) = self
            .residents
            .gap_around(&start)
            .filter(|_| start < want.end)?;
        want.start = start.clone();
        let goes_on = want.rows > 0 && self.budget.has_room();
        want.rows = want.rows.saturating_sub(self.budget.settings.extent_rows);
        self.want = goes_on.then_some(want);
        self.wait_for_misses(self.budget.has_room());
        self.loading = Some(Loading {
            start: start.clone(),
            end: end.clone(),
            writes: Batch::default(),
        });
        let garbage = self.garbage.clone();
        Some(Job::Load {
            start,
            end,
            garbage,
        })
    }

    fn wait_for_misses(&mut self, is_eager: bool) {
        self.misses_to_wait = match is_eager {
            true => MISSES_FOR_A_LOAD,
            false => self.budget.settings.extent_rows,
        };
    }

    /// A load has met a row that is too wide, as the next would.
    pub fn back_off(&mut self) {
        self.want = None;
        self.wait_for_misses(false);
    }

    pub fn end_load(&mut self, extent: Option<Extent>) {
        let (Some(Loading { writes, .. }), Some(extent)) = (self.loading.take(), extent) else {
            return;
        };
        self.residents.add(extent, &self.budget);
        if !writes.is_empty() && !base::planted!("load-misses-later-writes") {
            base::rare!("rowcache: writes have overtaken a load");
            writes.changes().for_each(|(.., change)| self.apply(change));
        }
    }
}
