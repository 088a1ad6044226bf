//! The cache as a [`Store`]. Each group has a lock, for which its thread seldom has a rival.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use base::{GroupId, HashMap, Host, LocalFuture, Timestamp};
use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::SmallVec;
use storage::{
    ArePast, Batch, CompactionFilter, DiskError, ReadJob, SharedStore, Space, Store, Stretch, View,
    Visitor,
};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use crate::Settings;
use crate::budget::Budget;
use crate::fetcher::{self, Fetcher, Miss};
use crate::group::Group;
use crate::pinned::{Pinned, walk_extents};

/// Each group nominates the least used of this many extents for an eviction.
const CANDIDATES: usize = 4;
/// To make room among single rows, a group's hand passes this many at a time.
const SINGLES_IN_A_STEP: usize = 256;
/// A walk in memory takes the extents of about this many rows, and gives up beyond them.
const ROWS_WALKED_IN_MEMORY: usize = 1024;

/// What all threads share.
pub struct Cache {
    pub budget: Arc<Budget>,
    groups: Mutex<BTreeMap<GroupId, Arc<Mutex<Group>>>>,
    /// It holds each group at most once.
    loader: UnboundedSender<GroupId>,
}

impl Cache {
    pub fn new(settings: Settings) -> (Arc<Self>, UnboundedReceiver<GroupId>) {
        let (loader, calls) = mpsc::unbounded_channel();
        let (budget, groups) = (Budget::new(settings).into(), Mutex::default());
        (
            Arc::new(Self {
                budget,
                groups,
                loader,
            }),
            calls,
        )
    }

    pub fn group(&self, id: GroupId) -> Arc<Mutex<Group>> {
        let new = || Arc::new(Group::new(id, self.budget.clone(), self.loader.clone()).into());
        self.groups.lock().entry(id).or_insert_with(new).clone()
    }

    /// Until the cache is within its memory. The caller holds no group's lock.
    pub fn evict(&self) {
        while self.budget.has_too_many_singles() {
            let groups = Vec::from_iter(self.groups.lock().values().cloned());
            if let Some(largest) = (groups.iter()).max_by_key(|it| it.lock().singles.size_bytes()) {
                largest.lock().singles.turn_hand(SINGLES_IN_A_STEP);
            }
        }
        while self.budget.is_exceeded() {
            let groups = Vec::from_iter(self.groups.lock().values().cloned());
            let nominees = (groups.iter())
                .filter_map(|group| Some((group.lock().residents.nominate(CANDIDATES)?, group)));
            let Some(((_, start), group)) = nominees.min_by_key(|((hits, _), _)| *hits) else {
                return;
            };
            base::rare!("rowcache: an extent is evicted");
            let evicted = group.lock().residents.evict(&start);
            drop(evicted);
        }
    }
}

/// One thread's handle.
pub struct CachedStore {
    cache: Arc<Cache>,
    beneath: Rc<dyn Store>,
    fetcher: Rc<Fetcher>,
    /// Those that this thread has used, to be found without a lock that all threads take.
    groups: RefCell<HashMap<GroupId, Arc<Mutex<Group>>>>,
}

impl CachedStore {
    pub fn new(cache: Arc<Cache>, beneath: Rc<dyn Store>) -> Self {
        let groups = RefCell::default();
        Self {
            fetcher: Fetcher::new(cache.clone(), beneath.clone()),
            cache,
            beneath,
            groups,
        }
    }

    fn with<T>(&self, id: GroupId, act: impl FnOnce(&mut Group) -> T) -> T {
        let mut groups = self.groups.borrow_mut();
        act(&mut groups
            .entry(id)
            .or_insert_with(|| self.cache.group(id))
            .lock())
    }
}

impl View for CachedStore {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        if space != Space::Latest {
            return self.beneath.get(group, space, key);
        } else if let Some(known) = self.with(group, |it| it.get(key)) {
            return Ok(known);
        }
        let value = self.beneath.get(group, space, key)?;
        self.with(group, |it| it.note_miss(key, value.as_deref()));
        Ok(value)
    }

    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.beneath.walk(stretch, visitor)
    }

    fn walk_in_memory(
        &self,
        stretch: Stretch<'_>,
        are_past: &ArePast<'_>,
        visitor: &mut Visitor<'_>,
    ) -> bool {
        if stretch.space != Space::Latest {
            return false;
        }
        // The group's lock is not held during the walk, since the visitor may read.
        let extents = self.with(stretch.group, |it| {
            it.residents.pin(stretch, ROWS_WALKED_IN_MEMORY)
        });
        walk_extents(&extents, stretch, are_past, visitor)
    }

    fn first_replaced_after(
        &self,
        group: GroupId,
        row: &[u8],
        after: Timestamp,
    ) -> Result<Option<(Timestamp, Bytes)>, DiskError> {
        self.beneath.first_replaced_after(group, row, after)
    }
}

impl Store for CachedStore {
    fn share(&self) -> SharedStore {
        let (cache, beneath) = (self.cache.clone(), self.beneath.share());
        Box::new(move || Rc::new(Self::new(cache, beneath())))
    }

    fn write(&self, batch: &Batch) -> Result<(), DiskError> {
        self.beneath.write(batch)?;
        let mut rows = batch
            .changes()
            .filter(|it| it.1 == Space::Latest)
            .peekable();
        while let Some(&(id, ..)) = rows.peek() {
            let changes = std::iter::from_fn(|| Some(rows.next_if(|it| it.0 == id)?.2));
            self.with(id, |group| match group.is_empty() {
                true => changes.for_each(drop),
                false => group.apply_all(changes),
            });
        }
        self.cache.evict();
        Ok(())
    }

    fn prefetch(&self, group: GroupId, keys: &[&[u8]]) {
        if let Some(group) = self.groups.borrow().get(&group) {
            group.lock().prefetch(keys);
        }
    }

    fn fetch(
        &self,
        host: &Host,
        id: GroupId,
        keys: &mut dyn Iterator<Item = &[u8]>,
    ) -> Result<Option<LocalFuture<'static, ()>>, DiskError> {
        let mut batches = SmallVec::<[Rc<fetcher::Batch>; 2]>::new();
        let (mut bytes, max_bytes) = (0, self.cache.budget.probation_bytes() / 2);
        self.with(id, |group| {
            for key in keys {
                if !group.lacks(key) {
                    continue;
                }
                let mut keep = |value: Option<&[u8]>| group.keep(key, value);
                let is_in_memory = self.beneath.read_in_memory(id, key, &mut keep)?;
                let likely_bytes = group.singles.likely_bytes(key);
                if !is_in_memory {
                    let miss = Miss {
                        key: key.to_vec(),
                        lease: group.singles.lease(key),
                        likely_bytes,
                    };
                    let batch = self.fetcher.add(host, id, miss);
                    if !batches.last().is_some_and(|it| Rc::ptr_eq(it, &batch)) {
                        batches.push(batch);
                    }
                }
                bytes += likely_bytes;
                if bytes >= max_bytes {
                    break;
                }
            }
            Ok::<(), DiskError>(())
        })?;
        if bytes > 0 {
            self.cache.evict();
        }
        if batches.is_empty() {
            return Ok(None);
        }
        Ok(Some(Box::pin(async move {
            for batch in batches {
                batch.arrival().await;
            }
        })))
    }

    fn read_in_memory(
        &self,
        group: GroupId,
        key: &[u8],
        found: &mut dyn FnMut(Option<&[u8]>),
    ) -> Result<bool, DiskError> {
        match self.with(group, |it| it.peek(key).map(&mut *found)) {
            Some(()) => Ok(true),
            None => self.beneath.read_in_memory(group, key, found),
        }
    }

    fn read_elsewhere(&self, keys: Vec<(GroupId, Vec<u8>)>) -> ReadJob {
        self.beneath.read_elsewhere(keys)
    }

    fn has_room(&self) -> bool {
        self.beneath.has_room()
    }

    fn has_room_to_spare(&self) -> bool {
        self.beneath.has_room_to_spare()
    }

    fn sift(&self, group: GroupId, compaction_filter: Arc<dyn CompactionFilter>) {
        self.beneath.sift(group, compaction_filter.clone());
        self.with(group, |it| it.sift(compaction_filter));
    }

    fn compaction_filter(&self, group: GroupId) -> Option<Arc<dyn CompactionFilter>> {
        self.beneath.compaction_filter(group)
    }

    fn freeze(&self, group: GroupId) -> Box<dyn View + Send + Sync> {
        self.beneath.freeze(group)
    }

    fn freeze_for(&self, stretch: Stretch<'_>, keys: usize) -> Box<dyn View + Send + Sync> {
        let (beneath, group) = (self.beneath.freeze_for(stretch, keys), stretch.group);
        if stretch.space != Space::Latest {
            return beneath;
        }
        let extents = self.with(group, |it| it.pin(stretch, keys));
        Box::new(Pinned {
            beneath,
            group,
            extents,
        })
    }

    fn medium(&self) -> Rc<dyn storage::Medium> {
        self.beneath.medium()
    }

    fn flush(&self) -> LocalFuture<'static, Result<(), DiskError>> {
        self.beneath.flush()
    }
}
