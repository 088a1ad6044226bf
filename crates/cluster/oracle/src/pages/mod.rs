//! The committed decisions, in pages of consecutive tickets.
//!
//! ```text
//!   first_page   watermark       cached_from
//!       | forgotten | in the store only | in memory, and in the store as of the last save
//!  -----+-----------+-------------------+------------------------------------------------> tickets
//! ```
//!
//! A node takes its tickets in long runs, so pages are dense under load, and nearly every lookup is
//! of a recent ticket. Such a lookup reads only memory, whether or not there is a record. Any other
//! reads one key. Pages reach the store only in a save, so the store never shows a later command.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::mem;
use std::ops::{ControlFlow, Range};

use base::{Direction, GroupId, HashMap, codec};
use storage::{Batch, DiskError, Space, Stretch, View};

use crate::format::{self, PageNumber, RETENTION_KEY, Record, Retention};
use crate::{Outcome, Ticket};

/// What a page takes in memory beside its records.
const PAGE_OVERHEAD_BYTES: usize = 128;
/// One command deletes no more pages than this, so that a long backlog stalls no replica.
const MAX_PAGES_DELETED: usize = 4096;

pub struct Pages {
    retention: Retention,
    /// The store still has the pages from here up to `retention.first_page`.
    first_stored: PageNumber,
    /// Every page from `cached_from` on, whole. Of earlier pages, only records that are not yet saved.
    cache: HashMap<PageNumber, Page>,
    /// The keys of `cache`.
    order: BTreeSet<PageNumber>,
    cached_from: PageNumber,
    unsaved: Vec<PageNumber>,
    cache_bytes: usize,
    max_cache_bytes: usize,
}

/// The records of one page, in the order of their places.
#[derive(Default)]
pub struct PageRecords(Vec<(u8, Record)>);

impl PageRecords {
    /// Tickets mostly come in order, so the end is tried first.
    fn search(&self, place: u8) -> Result<usize, usize> {
        match self.0.last() {
            Some(&(last, _)) if last < place => Err(self.0.len()),
            _ => self.0.binary_search_by_key(&place, |it| it.0),
        }
    }

    pub fn get(&self, place: u8) -> Option<Record> {
        Some(self.0[self.search(place).ok()?].1)
    }

    pub fn insert(&mut self, place: u8, record: Record) {
        let index = self.search(place).expect_err("a ticket is decided once");
        self.0.insert(index, (place, record));
    }
}

#[derive(Default)]
struct Page {
    records: PageRecords,
    /// What the store has of this page, key included.
    stored_bytes: usize,
    is_unsaved: bool,
}

impl Page {
    fn read(store: &dyn View, number: PageNumber) -> Result<Self, DiskError> {
        let Some(bytes) = store.get(GroupId::ORACLE, Space::State, &number.key())? else {
            return Ok(Self::default());
        };
        Ok(Self {
            records: PageRecords(format::decode_page(&bytes)?),
            stored_bytes: PageNumber::KEY_BYTES + bytes.len(),
            is_unsaved: false,
        })
    }

    fn memory_bytes(&self) -> usize {
        PAGE_OVERHEAD_BYTES + self.records.0.capacity() * size_of::<(u8, Record)>()
    }
}

impl Pages {
    pub fn empty(max_cache_bytes: usize) -> Self {
        Self {
            retention: Retention::default(),
            first_stored: PageNumber::default(),
            cache: HashMap::default(),
            order: BTreeSet::new(),
            cached_from: PageNumber::default(),
            unsaved: Vec::new(),
            cache_bytes: 0,
            max_cache_bytes,
        }
    }

    pub fn load(store: &dyn View, max_cache_bytes: usize) -> Result<Self, DiskError> {
        let saved = store.get(GroupId::ORACLE, Space::State, RETENTION_KEY)?;
        let retention: Option<Retention> = saved.map(|it| codec::decode(&it)).transpose()?;
        let retention = retention.unwrap_or_default();
        let mut cached_from = retention.first_page;
        let all = retention.first_page..PageNumber::END;
        walk(store, all, Direction::Descending, |last, _| {
            cached_from = last.next();
            ControlFlow::Break(())
        })?;
        Ok(Self {
            retention,
            first_stored: retention.first_page,
            cached_from,
            ..Self::empty(max_cache_bytes)
        })
    }

    pub fn watermark(&self) -> Ticket {
        self.retention.watermark
    }

    /// As of the last save.
    pub fn stored_bytes(&self) -> u64 {
        self.retention.bytes
    }

    pub fn outcome(&self, store: &dyn View, ticket: Ticket) -> Result<Option<Outcome>, DiskError> {
        if ticket < self.retention.watermark {
            return Ok(Some(Outcome::Forgotten));
        }
        let (number, place) = PageNumber::locate(ticket);
        let mut record = self
            .cache
            .get(&number)
            .and_then(|page| page.records.get(place));
        if record.is_none() && number < self.cached_from {
            record = Page::read(store, number)?.records.get(place);
        }
        Ok(record.map(Record::outcome))
    }

    pub fn insert(&mut self, ticket: Ticket, record: Record) {
        assert!(
            ticket >= self.retention.watermark,
            "{ticket:?} is forgotten"
        );
        let (number, place) = PageNumber::locate(ticket);
        let page = self.cache.entry(number).or_insert_with(|| {
            self.cache_bytes += PAGE_OVERHEAD_BYTES;
            self.order.insert(number);
            Page::default()
        });
        self.cache_bytes -= page.memory_bytes();
        page.records.insert(place, record);
        self.cache_bytes += page.memory_bytes();
        if !mem::replace(&mut page.is_unsaved, true) {
            self.unsaved.push(number);
        }
    }

    pub fn forget(&mut self, watermark: Ticket) {
        self.retention.watermark = self.retention.watermark.max(watermark);
    }

    /// The page below which the next deletion should go, if any page is wholly forgotten.
    pub fn next_deletion(&self, store: &dyn View) -> Result<Option<PageNumber>, DiskError> {
        let forgotten = self.retention.first_page..PageNumber::locate(self.retention.watermark).0;
        let (mut end, mut count) = (forgotten.end, 0);
        walk(store, forgotten.clone(), Direction::Ascending, |page, _| {
            count += 1;
            if count > MAX_PAGES_DELETED {
                end = page;
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        })?;
        Ok((count > 0 || self.order.range(forgotten).next().is_some()).then_some(end))
    }

    pub fn delete_below(&mut self, end: PageNumber) {
        let marked = PageNumber::locate(self.retention.watermark).0;
        assert!(end <= marked, "only forgotten pages are deleted");
        self.retention.first_page = self.retention.first_page.max(end);
        self.evict_while(|_, first| first < end);
    }

    /// The batch must be written before the next lookup, since pages leave memory here.
    pub fn save(&mut self, store: &dyn View, batch: &mut Batch) -> Result<(), DiskError> {
        let deleted = self.first_stored..self.retention.first_page;
        self.first_stored = deleted.end;
        walk(store, deleted, Direction::Ascending, |number, value| {
            batch.delete(GroupId::ORACLE, Space::State, &[&number.key()]);
            self.retention.bytes -= (PageNumber::KEY_BYTES + value.len()) as u64;
            ControlFlow::Continue(())
        })?;
        for number in mem::take(&mut self.unsaved) {
            self.save_page(store, number, batch)?;
        }
        let retention = codec::encode(&self.retention);
        batch.put(
            GroupId::ORACLE,
            Space::State,
            &[RETENTION_KEY],
            &[&retention],
        );
        self.evict_while(|it, first| first < it.cached_from || it.cache_bytes > it.max_cache_bytes);
        Ok(())
    }

    fn save_page(
        &mut self,
        store: &dyn View,
        number: PageNumber,
        batch: &mut Batch,
    ) -> Result<(), DiskError> {
        let Some(cached) = self.cache.get_mut(&number) else {
            return Ok(());
        };
        cached.is_unsaved = false;
        let mut merged;
        let page = if number < self.cached_from {
            merged = Page::read(store, number)?;
            (cached.records.0.iter())
                .for_each(|&(place, record)| merged.records.insert(place, record));
            &mut merged
        } else {
            cached
        };
        let value = format::encode_page(&page.records.0);
        batch.put(GroupId::ORACLE, Space::State, &[&number.key()], &[&value]);
        self.retention.bytes -= page.stored_bytes as u64;
        page.stored_bytes = PageNumber::KEY_BYTES + value.len();
        self.retention.bytes += page.stored_bytes as u64;
        Ok(())
    }

    fn evict_while(&mut self, must_go: impl Fn(&Self, PageNumber) -> bool) {
        while let Some(&first) = self.order.first()
            && must_go(self, first)
        {
            let page = self.cache.remove(&first).expect("it is in the order");
            self.cache_bytes -= page.memory_bytes();
            self.cached_from = self.cached_from.max(first.next());
            self.order.pop_first();
        }
    }
}

/// Visits the stored pages in `range`, each with its encoding.
fn walk(
    store: &dyn View,
    range: Range<PageNumber>,
    direction: Direction,
    mut visit: impl FnMut(PageNumber, &[u8]) -> ControlFlow<()>,
) -> Result<(), DiskError> {
    if range.is_empty() {
        return Ok(());
    }
    let stretch = Stretch {
        group: GroupId::ORACLE,
        space: Space::State,
        start: &range.start.key(),
        end: Some(&range.end.key()),
        direction,
    };
    store.walk(stretch, &mut |key, value| {
        let number = PageNumber::from_key(key).expect("only pages have keys in this range");
        visit(number, value)
    })
}
