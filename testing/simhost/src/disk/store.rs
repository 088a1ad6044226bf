//! The store: a crash keeps every flushed batch, and some prefix of the rest.
//!
//! A new compaction filter takes all of its garbage, some or none, and no crash brings them back.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use base::{GroupId, LocalFuture};
use bytes::Bytes;
use imbl::OrdMap;
use send_wrapper::SendWrapper;
use storage::{
    Batch, Change, CompactionFilter, DiskError, ReadJob, SharedStore, Space, Store, Stretch, View,
    Visitor,
};

use super::sifted::{Compactions, Reason, Sifted};
use super::{DiskFault, FLUSH_LATENCY_IN_SYNCS, Handle};
use crate::Random;

/// The store after some number of batches. Copies share their memory.
#[derive(Clone, Default)]
pub(super) struct Contents {
    batches: u64,
    spaces: BTreeMap<(GroupId, Space), OrdMap<Bytes, Bytes>>,
}

#[derive(Clone, Default)]
pub(super) struct StoreState {
    current: Contents,
    flushed: Contents,
    /// One of the states since the last flush, each as likely as any other.
    sampled: Contents,
}

impl StoreState {
    pub fn contents(&self) -> Contents {
        self.current.clone()
    }

    pub fn lose_power(&mut self, random: &Random) {
        let kept = random.pick(&[&self.flushed, &self.sampled, &self.current]);
        if kept.batches > self.flushed.batches {
            self.flushed = kept.clone();
        }
        self.current = self.flushed.clone();
        self.sampled = self.flushed.clone();
    }

    fn write(&mut self, batch: &Batch, random: &Random) {
        for (group, space, change) in batch.changes() {
            let rows = self.current.spaces.entry((group, space)).or_default();
            match change {
                Change::Put { key, value } => {
                    rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
                }
                Change::Delete { key } => drop(rows.remove(key)),
                Change::Clear => rows.clear(),
            }
        }
        self.current.batches += 1;
        if random.within(1..=self.current.batches - self.flushed.batches) == 1 {
            self.sampled = self.current.clone();
        }
    }

    /// Takes the garbage that `is_taken` picks.
    pub fn sift(
        &mut self,
        group: GroupId,
        compaction_filter: &dyn CompactionFilter,
        sifted: &Sifted,
        is_taken: impl Fn() -> bool,
    ) {
        for space in Space::REPLICATED {
            let rows = self.current.spaces.get(&(group, space)).cloned();
            for (key, value) in rows.iter().flatten() {
                let is_garbage = compaction_filter.drops(space, key, value);
                // A real store drops whole segments by the horizon alone.
                let stamp = storage::split_stamp(key).filter(|_| space == Space::History);
                assert!(
                    is_garbage
                        || stamp.is_none_or(|it| it.1 >= compaction_filter.history_horizon())
                );
                if !is_garbage || !is_taken() {
                    continue;
                }
                for contents in [&mut self.current, &mut self.flushed, &mut self.sampled] {
                    let rows = contents.spaces.entry((group, space)).or_default();
                    if rows.get(key) == Some(value) {
                        rows.remove(key);
                    }
                }
                let why = match compaction_filter.has_moved(space, key) {
                    true => Reason::Moved,
                    false => Reason::Obsolete,
                };
                sifted.add(group, space, key.clone(), value.clone(), why);
            }
            // The files also hold values that unflushed batches have replaced.
            let current = self
                .current
                .spaces
                .get(&(group, space))
                .cloned()
                .unwrap_or_default();
            for contents in [&mut self.flushed, &mut self.sampled] {
                let rows = contents.spaces.entry((group, space)).or_default();
                for (key, value) in rows.clone() {
                    let is_replaced = current.get(&key).is_some_and(|it| *it != value);
                    if is_replaced && compaction_filter.drops(space, &key, &value) && is_taken() {
                        rows.remove(&key);
                    }
                }
            }
        }
    }
}

impl View for Contents {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let rows = self.spaces.get(&(group, space));
        Ok(rows.and_then(|rows| rows.get(key)).cloned())
    }

    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError> {
        let Stretch {
            group,
            space,
            start,
            end,
            direction,
        } = stretch;
        if let Some(rows) = self.spaces.get(&(group, space)) {
            let end = end.map_or(Bound::Unbounded, |end| Bound::Excluded(end.max(start)));
            let mut rows = rows.range::<_, [u8]>((Bound::Included(start), end));
            _ = std::iter::from_fn(|| direction.next(&mut rows))
                .try_for_each(|(key, value)| visitor(key, value));
        }
        Ok(())
    }
}

/// Contents whose reads are added to their drive's count, less what has been sifted since.
struct Frozen {
    group: GroupId,
    contents: Contents,
    reads: Arc<AtomicU64>,
    sifted: Sifted,
    compactions: Compactions,
    earlier_compactions: u64,
}

impl Frozen {
    /// Tells whether a key and its value have been taken.
    fn losses(&self, group: GroupId, space: Space) -> impl Fn(&[u8], &[u8]) -> bool {
        assert_eq!(group, self.group, "another group was frozen");
        let compaction_filter = self.compactions.since(self.earlier_compactions, group);
        let compaction_filter = compaction_filter.filter(|_| Space::REPLICATED.contains(&space));
        move |key, value| {
            self.sifted.has(group, space, key, value)
                || compaction_filter
                    .as_ref()
                    .is_some_and(|it| it.drops(space, key, value))
        }
    }
}

impl View for Frozen {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.reads.fetch_add(1, Ordering::Relaxed);
        let value = self.contents.get(group, space, key)?;
        Ok(value.filter(|value| !self.losses(group, space)(key, value)))
    }

    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.reads.fetch_add(1, Ordering::Relaxed);
        let is_lost = self.losses(stretch.group, stretch.space);
        (self.contents).walk(stretch, &mut |key, value| {
            if is_lost(key, value) {
                return ControlFlow::Continue(());
            }
            self.reads.fetch_add(1, Ordering::Relaxed);
            visitor(key, value)
        })
    }
}

impl View for Handle {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.check(DiskFault::Unreadable)?;
        self.device.store_reads.fetch_add(1, Ordering::Relaxed);
        self.device.store.borrow().current.get(group, space, key)
    }

    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.check(DiskFault::Unreadable)?;
        // A copy, because a visitor that halts takes the power away under this scan.
        self.freeze(stretch.group).walk(stretch, visitor)
    }
}

impl Store for Handle {
    fn share(&self) -> SharedStore {
        let handle = SendWrapper::new(self.clone());
        Box::new(move || Rc::new(handle.take()))
    }

    fn write(&self, batch: &Batch) -> Result<(), DiskError> {
        if !self.is_stale() {
            self.check(DiskFault::Full)?;
            let random = &self.device.world.random;
            let mut store = self.device.store.borrow_mut();
            store.write(batch, random);
            if self.device.is_compaction_put_off.get() {
                return Ok(());
            }
            for group in self.device.newly_filtered.take() {
                let compaction_filter = self.device.compaction_filters.borrow()[&group].clone();
                let share = random.pick(&[0.0, 0.5, 1.0, 1.0]);
                store.sift(group, &*compaction_filter, &self.device.sifted, || {
                    random.chance(share)
                });
                if share == 1.0 {
                    self.device.compactions.add(group, compaction_filter);
                }
            }
            // A real compaction filter stays in force, and meets whatever is written later.
            let is_install = batch.changes().any(|(.., it)| it == Change::Clear);
            if random.chance(if is_install || batch.len() > 16 {
                0.3
            } else {
                0.04
            }) {
                let groups: std::collections::BTreeSet<_> =
                    batch.changes().map(|it| it.0).collect();
                for group in groups {
                    if let Some(compaction_filter) =
                        self.device.compaction_filters.borrow().get(&group)
                    {
                        let share = random.pick(&[0.5, 1.0]);
                        store.sift(group, &**compaction_filter, &self.device.sifted, || {
                            random.chance(share)
                        });
                    }
                }
            }
        }
        Ok(())
    }

    fn read_in_memory(
        &self,
        group: GroupId,
        key: &[u8],
        found: &mut dyn FnMut(Option<&[u8]>),
    ) -> Result<bool, DiskError> {
        let is_in_memory = !self.device.world.are_stores_cold.get();
        if is_in_memory {
            found(self.get(group, Space::Latest, key)?.as_deref());
        }
        Ok(is_in_memory)
    }

    /// The job gives the oldest values that it may.
    fn read_elsewhere(&self, keys: Vec<(GroupId, Vec<u8>)>) -> ReadJob {
        let read = |(group, key): (_, Vec<u8>)| self.get(group, Space::Latest, &key);
        let values = keys.into_iter().map(read).collect();
        Box::new(|| values)
    }

    fn medium(&self) -> Rc<dyn storage::Medium> {
        Rc::new(self.clone())
    }

    fn has_room(&self) -> bool {
        !self.device.is_congested.get()
    }

    /// It acts after the next batch, which has the commands that called for it. Before, it could
    /// take a value that they replace, which is harmless but would pass for history with the checks.
    fn sift(&self, group: GroupId, compaction_filter: Arc<dyn CompactionFilter>) {
        if !self.is_stale() {
            self.device
                .compaction_filters
                .borrow_mut()
                .insert(group, compaction_filter);
            self.device.newly_filtered.borrow_mut().push(group);
        }
    }

    fn compaction_filter(&self, group: GroupId) -> Option<Arc<dyn CompactionFilter>> {
        self.device.compaction_filters.borrow().get(&group).cloned()
    }

    fn freeze(&self, group: GroupId) -> Box<dyn View + Send + Sync> {
        let device = &self.device;
        Box::new(Frozen {
            group,
            contents: device.store.borrow().contents(),
            reads: device.store_reads.clone(),
            sifted: device.sifted.clone(),
            compactions: device.compactions.clone(),
            earlier_compactions: device.compactions.count(),
        })
    }

    fn flush(&self) -> LocalFuture<'static, Result<(), DiskError>> {
        self.device.flushes.update(|count| count + 1);
        let contents = self.device.store.borrow().contents();
        let due = self.device.world.now() + self.latency() * FLUSH_LATENCY_IN_SYNCS;
        self.complete_at(due, move |handle| {
            handle.check(DiskFault::Full)?;
            handle.check(DiskFault::FailedSync)?;
            let flushed = &mut handle.device.store.borrow_mut().flushed;
            if contents.batches > flushed.batches {
                *flushed = contents;
            }
            Ok(())
        })
    }
}
