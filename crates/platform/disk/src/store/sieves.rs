//! The groups' sieves, as a filter that RocksDB runs on every key that it compacts.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use base::GroupId;
use rocksdb::compaction_filter::CompactionFilter;
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use rocksdb::{CompactionDecision, Options};
use storage::{Sieve, Space};

type ByGroup = BTreeMap<GroupId, Arc<dyn Sieve>>;

#[derive(Clone, Default)]
pub struct Sieves(Arc<Mutex<ByGroup>>);

impl Sieves {
    pub fn set(&self, group: GroupId, sieve: Arc<dyn Sieve>) {
        self.by_group().insert(group, sieve);
    }

    /// The sieves as they are now.
    pub fn filter(&self, space: Space) -> Filter {
        let by_group = self.by_group().clone();
        Filter { space, by_group }
    }

    /// Adds the filter to the options of a space's column family.
    pub fn fit(&self, space: Space, mut options: Options) -> Options {
        if Space::REPLICATED.contains(&space) {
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
        let sieve = self.sieve_for(stored_key);
        sieve.is_some_and(|(sieve, key)| sieve.drops(self.space, key, value))
    }

    pub fn has_moved(&self, stored_key: &[u8]) -> bool {
        let sieve = self.sieve_for(stored_key);
        sieve.is_some_and(|(sieve, key)| sieve.has_moved(self.space, key))
    }

    /// With the key as its group knows it.
    fn sieve_for<'a>(&self, stored_key: &'a [u8]) -> Option<(&dyn Sieve, &'a [u8])> {
        let (group, key) = stored_key.split_first_chunk()?;
        let sieve = self.by_group.get(&GroupId(u32::from_be_bytes(*group)))?;
        Some((&**sieve, key))
    }
}

impl CompactionFilter for Filter {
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

struct Factory(Sieves, Space);

impl CompactionFilterFactory for Factory {
    type Filter = Filter;

    fn create(&mut self, _: CompactionFilterContext) -> Filter {
        self.0.filter(self.1)
    }

    fn name(&self) -> &CStr {
        c"sieves"
    }
}
