//! All that RocksDB does not have yet, by group.
//!
//! Serving threads add to the runs, one thread merges the newest so that reads look in only a few, and
//! another flushes them all. A run leaves only once RocksDB shows all of it. Each group has a lock of
//! its own, so threads that write different groups do not wait for each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use base::GroupId;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use storage::{DiskError, Space};

use super::merge;
use super::pressure::Pressure;
use super::run::{Run, Size};
use super::segments::Segments;
use super::stack::{LARGE_RUN_BYTES, Stack};

pub struct Backlog {
    groups: Mutex<BTreeMap<GroupId, SharedRecent>>,
    /// Shared by whoever is changing the runs, so that a flush takes only whole batches.
    cut: RwLock<()>,
    pub pressure: Pressure,
}

pub type SharedRecent = Arc<Mutex<Recent>>;

/// One group's share.
pub struct Recent {
    pub stacks: [Stack; Space::ALL.len()],
    /// As of the last flush that has ended.
    pub segments: Arc<Segments>,
}

/// A group's runs at one moment, oldest first, and the segments that lie beneath them.
pub struct Layers {
    pub group: GroupId,
    pub runs: [Vec<Arc<Run>>; Space::ALL.len()],
    pub segments: Arc<Segments>,
}

fn recent(segments: Arc<Segments>) -> SharedRecent {
    let stacks = Space::ALL.map(Stack::new);
    Arc::new(Recent { stacks, segments }.into())
}

impl Backlog {
    pub fn new(flush_bytes: usize, segments: BTreeMap<GroupId, Arc<Segments>>) -> Self {
        let groups = segments.into_iter().map(|(group, it)| (group, recent(it)));
        Self {
            groups: Mutex::new(groups.collect()),
            cut: RwLock::default(),
            pressure: Pressure::new(flush_bytes),
        }
    }

    pub fn group(&self, group: GroupId) -> SharedRecent {
        let new = || recent(Arc::default());
        self.groups.lock().entry(group).or_insert_with(new).clone()
    }

    pub fn is_taking_a_snapshot(&self) -> bool {
        let groups = Vec::from_iter(self.groups.lock().values().cloned());
        (groups.iter()).any(|it| it.lock().stacks[Space::Latest as usize].is_filling_in_order())
    }

    /// Taken before any group's lock.
    pub fn hold_off_flushes(&self) -> RwLockReadGuard<'_, ()> {
        self.cut.read()
    }

    /// Gives every run so far to `file`, which updates the segments, and then forgets them. Only one
    /// thread calls this.
    pub fn flush(
        &self,
        file: impl FnOnce(&mut [Layers]) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let cut = self.cut.write();
        let mut taken = Vec::from_iter(self.groups.lock().iter().map(|(&group, recent)| {
            let mut recent = recent.lock();
            Layers {
                group,
                runs: recent.stacks.each_mut().map(Stack::begin_flush),
                segments: recent.segments.clone(),
            }
        }));
        self.pressure.begin_flush();
        drop(cut);
        let outcome = file(&mut taken);
        for layers in taken.into_iter().filter(|_| outcome.is_ok()) {
            let recent = self.group(layers.group);
            let mut recent = recent.lock();
            recent.stacks.iter_mut().for_each(Stack::end_flush);
            recent.segments = layers.segments;
            drop(recent);
            self.pressure.retire(layers.runs.into_iter().flatten());
        }
        self.pressure.end_flush(outcome.clone());
        outcome
    }

    /// Makes whatever merges are due in one stack.
    pub fn merge(&self, recent: &SharedRecent, space: Space) {
        let due = || recent.lock().stacks[space as usize].take_due_merge();
        while let Some(runs) = due() {
            let merged = Arc::new(merge::into_one(&runs));
            // Otherwise a serving thread would have to, while its group waited.
            let is_large = merged.size_bytes() >= LARGE_RUN_BYTES / 2;
            if space != Space::History && (is_large || runs.iter().any(|it| it.is_indexed())) {
                merged.index();
            }
            let no_flush = self.hold_off_flushes();
            if recent.lock().stacks[space as usize].replace(&runs, &merged) {
                let old = runs.iter().map(|it| it.size());
                (self.pressure).note_merge(old.fold(Size::default(), Size::plus), merged.size());
            }
            drop(no_flush);
            self.pressure.retire(runs);
        }
    }
}
