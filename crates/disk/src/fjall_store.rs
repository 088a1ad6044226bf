//! The store on fjall, for the race: a keyspace for each space, the group's id before each key.
//!
//! Its journal cannot be turned off, so it is written but synced only by a flush. It has no range
//! deletion, so clearing a space deletes each key. Sieves are not applied, which flatters it.

use std::path::Path;
use std::sync::Arc;

use base::{GroupId, LocalFuture};
use bytes::Bytes;
use fjall::config::CompressionPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Snapshot};
use storage::{Batch, Change, DiskError, Sieve, Space, Store, View, Visitor};

use crate::worker::{Work, Worker};

pub struct FjallStore {
    database: Database,
    spaces: Arc<[Keyspace]>,
    flusher: Worker<()>,
}

struct Frozen(Snapshot, Arc<[Keyspace]>);

fn failed(error: impl std::fmt::Display) -> DiskError {
    DiskError(error.to_string())
}

fn stored(group: GroupId, key: &[u8]) -> Vec<u8> {
    [&group.0.to_be_bytes(), key].concat()
}

impl FjallStore {
    pub fn open(path: &Path, memory_bytes: usize) -> Result<Self, DiskError> {
        let builder = Database::builder(path).cache_size(memory_bytes as u64 / 3 * 2);
        let database = builder
            .manual_journal_persist(true)
            .worker_threads(3)
            .open();
        let database = database.map_err(failed)?;
        let options = || {
            KeyspaceCreateOptions::default()
                .manual_journal_persist(true)
                .max_memtable_size(memory_bytes as u64 / 12)
                .data_block_compression_policy(CompressionPolicy::disabled())
        };
        let spaces = Space::ALL.map(|space| database.keyspace(&format!("{space:?}"), options));
        Ok(Self {
            spaces: (spaces.into_iter().collect::<Result<_, _>>()).map_err(failed)?,
            flusher: Worker::start("flush", Flusher(database.clone())).map_err(failed)?,
            database,
        })
    }
}

struct Flusher(Database);

impl Work for Flusher {
    type Request = ();

    fn perform(&mut self, requests: &mut dyn Iterator<Item = ()>) -> Result<(), DiskError> {
        requests.for_each(drop);
        self.0.persist(PersistMode::SyncData).map_err(failed)
    }
}

impl View for FjallStore {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let value = self.spaces[space as usize].get(stored(group, key));
        Ok(value.map_err(failed)?.map(|it| Bytes::copy_from_slice(&it)))
    }

    fn scan(
        &self,
        group: GroupId,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        self.freeze().scan(group, space, start, end, visitor)
    }
}

impl View for Frozen {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let value = self.0.get(&self.1[space as usize], stored(group, key));
        Ok(value.map_err(failed)?.map(|it| Bytes::copy_from_slice(&it)))
    }

    fn scan(
        &self,
        group: GroupId,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        let end = end.map_or_else(|| stored(GroupId(group.0 + 1), &[]), |it| stored(group, it));
        for row in (self.0).range(&self.1[space as usize], stored(group, start)..end) {
            let (key, value) = row.into_inner().map_err(failed)?;
            if visitor(&key[size_of::<GroupId>()..], &value).is_break() {
                break;
            }
        }
        Ok(())
    }
}

impl Store for FjallStore {
    fn write(&self, batch: &Batch) -> Result<(), DiskError> {
        let mut encoded = self.database.batch();
        for (group, space, change) in batch.changes() {
            let keys = &self.spaces[space as usize];
            match change {
                Change::Put { key, value } => encoded.insert(keys, stored(group, key), value),
                Change::Delete { key } => encoded.remove(keys, stored(group, key)),
                Change::Clear => {
                    for row in keys.prefix(stored(group, &[])) {
                        encoded.remove(keys, row.key().map_err(failed)?);
                    }
                }
            }
        }
        encoded.commit().map_err(failed)
    }

    fn sift(&self, _: GroupId, _: Arc<dyn Sieve>) {}

    fn freeze(&self) -> Box<dyn View + Send + Sync> {
        Box::new(Frozen(self.database.snapshot(), self.spaces.clone()))
    }

    fn flush(&self) -> LocalFuture<'static, Result<(), DiskError>> {
        self.flusher.submit(())
    }
}
