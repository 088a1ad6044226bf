//! Groups, spaces and batches in RocksDB's terms. Shared by the live store and its frozen views.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use base::GroupId;
use bytes::Bytes;
use rocksdb::{
    ColumnFamily, ColumnFamilyDescriptor, DB, FlushOptions, ReadOptions, Snapshot, WriteBatch,
    WriteOptions,
};
use smallvec::SmallVec;
use storage::{Batch, Change, DiskError, Space, Visitor};

use super::buffer::{Buffer, Update};
use super::options::Tuning;
use super::sieves::Sieves;
use crate::failure::failure;

const GROUP_BYTES: usize = size_of::<GroupId>();

pub type StoredKey = SmallVec<[u8; 64]>;

pub fn stored_key(group: GroupId, key: &[u8]) -> StoredKey {
    let mut stored = StoredKey::from_slice(&group.0.to_be_bytes());
    stored.extend_from_slice(key);
    stored
}

/// The first stored key above all of `group`'s.
fn end_of(group: GroupId) -> StoredKey {
    let next = group.0.checked_add(1).expect("no group has the largest id");
    stored_key(GroupId(next), &[])
}

/// The stored keys of one scan.
pub struct Span {
    space: Space,
    start: StoredKey,
    end: StoredKey,
}

impl Span {
    pub fn new(group: GroupId, space: Space, start: &[u8], end: Option<&[u8]>) -> Self {
        Self {
            space,
            start: stored_key(group, start),
            end: end.map_or_else(|| end_of(group), |end| stored_key(group, end)),
        }
    }

    pub fn contains(&self, space: Space, key: &[u8]) -> bool {
        space == self.space && &self.start[..] <= key && key < &self.end[..]
    }
}

fn family_name(space: Space) -> &'static str {
    match space {
        Space::Latest => "latest",
        Space::History => "history",
        Space::State => "state",
        Space::Local => "local",
    }
}

pub struct Database {
    path: PathBuf,
    pub rocks: DB,
    pub sieves: Sieves,
}

impl Database {
    pub fn open(path: &Path, memory_bytes: usize) -> Result<Self, DiskError> {
        let tuning = Tuning::new(memory_bytes);
        let sieves = Sieves::default();
        let options = |space| sieves.fit(space, tuning.family(space));
        let families =
            Space::ALL.map(|space| ColumnFamilyDescriptor::new(family_name(space), options(space)));
        let rocks = DB::open_cf_descriptors(&tuning.database(), path, families);
        Ok(Self {
            path: path.to_owned(),
            rocks: rocks.map_err(|error| failure(path, error))?,
            sieves,
        })
    }

    pub fn get(
        &self,
        options: &ReadOptions,
        space: Space,
        key: &[u8],
    ) -> Result<Option<Bytes>, DiskError> {
        let value = self
            .rocks
            .get_pinned_cf_opt(self.family(space), key, options);
        Ok(self
            .checked(value)?
            .map(|value| Bytes::copy_from_slice(&value)))
    }

    /// Visits the span as it will be after `updates`.
    pub fn scan(
        &self,
        mut options: ReadOptions,
        span: &Span,
        updates: BTreeMap<&[u8], Update<'_>>,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        options.set_iterate_upper_bound(span.end.to_vec());
        // An audit must not push the transfers' rows out of the cache.
        options.fill_cache(false);
        let mut cursor = self
            .rocks
            .raw_iterator_cf_opt(self.family(span.space), options);
        cursor.seek(&span.start);
        let mut updates = updates.into_iter().peekable();
        loop {
            let stored = cursor.item();
            if stored.is_none() {
                self.checked(cursor.status())?;
            }
            let update = updates.next_if(|(key, _)| stored.is_none_or(|(next, _)| *key <= next));
            let Some((key, value)) = update.or(stored.map(|(key, value)| (key, Some(value))))
            else {
                return Ok(());
            };
            if value.is_some_and(|value| visitor(&key[GROUP_BYTES..], value).is_break()) {
                return Ok(());
            }
            if update.is_none() || stored.is_some_and(|(next, _)| next == key) {
                cursor.next();
            }
        }
    }

    pub fn write(&self, buffer: &Buffer) -> Result<(), DiskError> {
        // In order, each insertion finds in the cache much of what the last one looked at.
        let mut updates: Vec<_> = buffer.updates().collect();
        updates.sort_unstable();
        let mut encoded = WriteBatch::with_capacity_bytes(2 * buffer.size_bytes());
        let families = Space::ALL.map(|space| self.family(space));
        for (space, key, update) in updates {
            match update {
                Some(value) => encoded.put_cf(families[space as usize], key, value),
                None => encoded.delete_cf(families[space as usize], key),
            }
        }
        self.commit(encoded)
    }

    /// For a batch that clears a space, which no buffer can express.
    pub fn write_directly(&self, batch: &Batch) -> Result<(), DiskError> {
        // Twice the keys and values is ample room for their tags, lengths and prefixes.
        let mut encoded = WriteBatch::with_capacity_bytes(2 * batch.size_bytes());
        let families = Space::ALL.map(|space| self.family(space));
        for (group, space, change) in batch.changes() {
            let family = families[space as usize];
            match change {
                Change::Put { key, value } => encoded.put_cf(family, stored_key(group, key), value),
                Change::Delete { key } => encoded.delete_cf(family, stored_key(group, key)),
                // One tombstone, which frozen views do not see and later scans jump over.
                Change::Clear => {
                    encoded.delete_range_cf(family, stored_key(group, &[]), end_of(group));
                }
            }
        }
        self.commit(encoded)
    }

    fn commit(&self, batch: WriteBatch) -> Result<(), DiskError> {
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        self.checked(self.rocks.write_opt(batch, &options))
    }

    pub fn snapshot(&self) -> Snapshot<'_> {
        self.rocks.snapshot()
    }

    /// Blocks until everything written so far is durable.
    pub fn flush(&self) -> Result<(), DiskError> {
        let families = Space::ALL.map(|space| self.family(space));
        let mut options = FlushOptions::default();
        options.set_wait(true);
        self.checked(self.rocks.flush_cfs_opt(&families, &options))
    }

    pub fn family(&self, space: Space) -> &ColumnFamily {
        let family = self.rocks.cf_handle(family_name(space));
        family.expect("every space is opened with the database")
    }

    fn checked<T>(&self, result: Result<T, rocksdb::Error>) -> Result<T, DiskError> {
        result.map_err(|error| failure(&self.path, error))
    }
}
