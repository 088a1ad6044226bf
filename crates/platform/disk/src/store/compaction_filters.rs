//! The groups' compaction filters, joined into one that RocksDB runs on every key that it compacts.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use base::{GroupId, TableId, Timestamp};
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use rocksdb::{CompactionDecision, Options};
use storage::{CompactionFilter, Space};

use super::key::Family;

type ByGroup = BTreeMap<GroupId, Arc<dyn CompactionFilter>>;

#[derive(Clone, Default)]
pub struct CompactionFilters(Arc<Mutex<ByGroup>>);

impl CompactionFilters {
    pub fn set(&self, group: GroupId, filter: Arc<dyn CompactionFilter>) {
        self.by_group().insert(group, filter);
    }

    pub fn of(&self, group: GroupId) -> Option<Arc<dyn CompactionFilter>> {
        self.by_group().get(&group).cloned()
    }

    pub fn history_horizon(&self, group: GroupId) -> Timestamp {
        (self.by_group().get(&group)).map_or(Timestamp::ZERO, |it| it.history_horizon())
    }

    /// The compaction filters as they are now.
    pub fn filter(&self, space: Space) -> Filter {
        let by_group = match Space::REPLICATED.contains(&space) {
            true => self.by_group().clone(),
            false => ByGroup::new(),
        };
        Filter { space, by_group }
    }

    /// Adds the filter to the options of a space's column family. Even one that drops nothing has
    /// RocksDB rewrite the bottom level when the sifter asks.
    pub fn fit(&self, family: Family, mut options: Options) -> Options {
        if let Family::Space(space) = family {
            options.set_compaction_filter_factory(Factory(self.clone(), space));
        }
        options
    }

    fn by_group(&self) -> MutexGuard<'_, ByGroup> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct Filter {
    space: Space,
    by_group: ByGroup,
}

impl Filter {
    pub fn drops(&self, stored_key: &[u8], value: &[u8]) -> bool {
        let filter = self.filter_for(stored_key);
        filter.is_some_and(|(filter, key)| filter.drops(self.space, key, value))
    }

    pub fn has_moved(&self, stored_key: &[u8]) -> bool {
        let filter = self.filter_for(stored_key);
        filter.is_some_and(|(filter, key)| filter.has_moved(self.space, key))
    }

    pub fn purged_tables(&self) -> impl Iterator<Item = (GroupId, TableId)> {
        let by_group = self.by_group.iter().filter(|_| self.space == Space::Latest);
        by_group.flat_map(|(group, it)| it.purged_tables().into_iter().map(|table| (*group, table)))
    }

    /// With the key as its group knows it.
    fn filter_for<'a>(&self, stored_key: &'a [u8]) -> Option<(&dyn CompactionFilter, &'a [u8])> {
        let (group, key) = stored_key.split_first_chunk()?;
        let filter = self.by_group.get(&GroupId(u32::from_be_bytes(*group)))?;
        Some((&**filter, key))
    }
}

impl rocksdb::compaction_filter::CompactionFilter for Filter {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> CompactionDecision {
        match self.drops(key, value) {
            true => CompactionDecision::Remove,
            false => CompactionDecision::Keep,
        }
    }

    fn name(&self) -> &CStr {
        c"sieves"
    }
}

struct Factory(CompactionFilters, Space);

impl CompactionFilterFactory for Factory {
    type Filter = Filter;

    fn create(&mut self, _: CompactionFilterContext) -> Filter {
        self.0.filter(self.1)
    }

    fn name(&self) -> &CStr {
        c"sieves"
    }
}
