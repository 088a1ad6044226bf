//! The keys that compaction filters have taken from a drive, kept where no crash or wipe reaches them.
//!
//! Frozen views lose them too, as real ones may. Checks find in them what the stores once held.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use base::GroupId;
use bytes::Bytes;
use storage::{CompactionFilter, Space};

/// The values that each key has had when it was taken.
type Taken = BTreeMap<(GroupId, Space), BTreeMap<Bytes, Vec<(Bytes, Reason)>>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reason {
    Obsolete,
    /// Another group has the key now, and may yet take back this value.
    Moved,
}

/// Each group's latest compaction: its number on the drive, and its compaction filter.
type Latest = BTreeMap<GroupId, (u64, Arc<dyn CompactionFilter>)>;

/// Compaction filters that have gone through every file. Those also hold values that have since been
/// replaced, which only the views frozen before then can miss.
#[derive(Clone, Default)]
pub(super) struct Compactions(Arc<Mutex<(u64, Latest)>>);

impl Compactions {
    pub fn add(&self, group: GroupId, compaction_filter: Arc<dyn CompactionFilter>) {
        let (count, latest) = &mut *lock(&self.0);
        *count += 1;
        latest.insert(group, (*count, compaction_filter));
    }

    pub fn count(&self) -> u64 {
        lock(&self.0).0
    }

    /// The group's latest, if it is not among the first `count`.
    pub fn since(&self, count: u64, group: GroupId) -> Option<Arc<dyn CompactionFilter>> {
        let (number, compaction_filter) = lock(&self.0).1.get(&group).cloned()?;
        (number > count).then_some(compaction_filter)
    }
}

#[derive(Clone, Default)]
pub(super) struct Sifted(Arc<Mutex<Taken>>);

impl Sifted {
    pub fn add(&self, group: GroupId, space: Space, key: Bytes, value: Bytes, why: Reason) {
        let mut taken = self.taken();
        let keys = taken.entry((group, space)).or_default();
        keys.entry(key).or_default().push((value, why));
    }

    pub fn has(&self, group: GroupId, space: Space, key: &[u8], value: &[u8]) -> bool {
        let taken = self.taken();
        let values = taken.get(&(group, space)).and_then(|keys| keys.get(key));
        values.is_some_and(|values| values.iter().any(|(taken, _)| taken == value))
    }

    pub fn obsolete(&self) -> Vec<(Space, Bytes, Bytes)> {
        let mut all = Vec::new();
        for ((_, space), keys) in self.taken().iter() {
            for (key, values) in keys {
                let values = values.iter().filter(|(_, why)| *why == Reason::Obsolete);
                all.extend(values.map(|(it, _)| (*space, key.clone(), it.clone())));
            }
        }
        all
    }

    fn taken(&self) -> MutexGuard<'_, Taken> {
        lock(&self.0)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
