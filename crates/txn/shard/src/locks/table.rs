//! The locks by key: hashed for the writers, and sorted only while scans want that.
//!
//! A change looks its lock up a dozen times in a row, so the table remembers where it found the last. Only a scan needs order. So the first scan sorts the
//! keys, and they are kept sorted until that has cost as much as sorting them again would. A large table
//! is always kept sorted, since sorting it at once would hold up the thread.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included};

use base::prefetch::prefetch;
use base::{Key, KeySpan};
use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Lock;

/// No more keys than this are ever sorted at once.
const MAX_UNSORTED: usize = 8192;

#[derive(Default)]
pub struct Table {
    locks: HashTable<Box<Entry>>,
    /// Clients choose the keys, and must not be able to choose their hashes.
    seed: u64,
    /// The bucket that was last found or filled. It may have been emptied or reused since.
    last: Cell<usize>,
    sorted: OnceCell<BTreeSet<Key>>,
    changes_since_scan: Cell<usize>,
}

struct Entry {
    hash: u64,
    key: Key,
    lock: Lock,
}

impl Table {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            ..Self::default()
        }
    }

    #[inline]
    fn bucket_of(&self, key: &Key) -> Option<usize> {
        let is_last = (self.locks.get_bucket(self.last.get())).is_some_and(|it| it.key == *key);
        if !is_last {
            let found = (self.locks).find_bucket_index(self.hash(key), |it| it.key == *key);
            self.last.set(found?);
        }
        Some(self.last.get())
    }

    pub fn get(&self, key: &Key) -> Option<&Lock> {
        Some(&self.locks.get_bucket(self.bucket_of(key)?)?.lock)
    }

    pub fn prefetch(&self, key: &Key) {
        self.locks
            .iter_hash(self.hash(key))
            .for_each(|it| prefetch::<Entry>(it));
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Lock> {
        Some(&mut self.locks.get_bucket_mut(self.bucket_of(key)?)?.lock)
    }

    pub fn get_or_insert(&mut self, key: &Key) -> &mut Lock {
        let hash = self.hash(key);
        let found = self.locks.find_bucket_index(hash, |it| it.key == *key);
        let bucket = found.unwrap_or_else(|| {
            self.keep_sorted(|sorted| sorted.insert(key.clone()));
            let (key, lock) = (key.clone(), Lock::default());
            let entry = Box::new(Entry { hash, key, lock });
            (self.locks.insert_unique(hash, entry, |it| it.hash)).bucket_index()
        });
        self.last.set(bucket);
        &mut self.locks.get_bucket_mut(bucket).expect("it is full").lock
    }

    pub fn remove(&mut self, key: &Key) {
        let bucket = self.bucket_of(key);
        let Some(Ok(entry)) = bucket.map(|it| self.locks.get_bucket_entry(it)) else {
            return;
        };
        entry.remove();
        self.keep_sorted(|sorted| sorted.remove(key));
        if self.locks.capacity() > 16 * self.locks.len().max(MAX_UNSORTED) {
            self.locks.shrink_to_fit(|it| it.hash);
        }
    }

    /// The locks in a span that is not empty.
    pub fn within(&self, span: &KeySpan) -> impl DoubleEndedIterator<Item = (&Key, &Lock)> {
        self.changes_since_scan.set(0);
        let bounds = (Included(&span.start[..]), Excluded(&span.end[..]));
        let keys = self.sorted().range::<[u8], _>(bounds);
        keys.map(|key| (key, self.get(key).expect("a sorted key has a lock")))
    }

    fn keep_sorted(&mut self, change: impl FnOnce(&mut BTreeSet<Key>) -> bool) {
        self.changes_since_scan.update(|count| count + 1);
        if self.locks.len() >= MAX_UNSORTED {
            self.sorted();
        } else if self.locks.len() < self.changes_since_scan.get().min(MAX_UNSORTED / 2) {
            self.sorted.take();
        }
        self.sorted.get_mut().map(change);
    }

    fn sorted(&self) -> &BTreeSet<Key> {
        (self.sorted).get_or_init(|| self.locks.iter().map(|it| it.key.clone()).collect())
    }

    fn hash(&self, key: &Key) -> u64 {
        xxh3_64_with_seed(key.as_bytes(), self.seed)
    }
}

#[cfg(test)]
mod tests {
    use base::{Slot, TableId};

    use super::*;

    #[test]
    fn a_scan_finds_just_the_locks_in_its_span_however_seldom_it_comes() {
        let (mut table, mut model) = (Table::new(7), BTreeSet::new());
        let span = KeySpan::table(TableId(1));
        for (keys, scan_every) in [(50, 1), (50, 97), (40_000, 19_999), (40_000, 1000)] {
            for step in 0..40_000_u64 {
                let number = xxh3_64_with_seed(&step.to_le_bytes(), keys) % keys;
                let key = Key::new(TableId(number % 3), &number.to_be_bytes(), Slot(0));
                table.get_or_insert(&key);
                if !model.insert(key.clone()) {
                    model.remove(&key);
                    table.remove(&key);
                }
                assert!(table.sorted.get().is_some() || model.len() <= MAX_UNSORTED);
                if step % scan_every == 0 {
                    let wanted = model.iter().filter(|it| span.contains(it.as_bytes()));
                    assert!(table.within(&span).map(|(key, _)| key).eq(wanted));
                }
            }
        }
        assert!(table.locks.is_empty() && table.sorted.get().is_none());
    }
}
