//! The store, on RocksDB: a column family for each space, and the group's id before each key.
//!
//! RocksDB's own write-ahead log is off. All the spaces are flushed as one, so a crash leaves the
//! store as it was after some whole batch.

mod database;
mod options;

use std::path::Path;
use std::sync::Arc;

use base::{GroupId, LocalFuture};
use bytes::Bytes;
use rocksdb::{ReadOptions, Snapshot, WriteOptions};
use storage::{Batch, DiskError, Space, Store, View, Visitor};

use self::database::Database;
use crate::failure::failure;
use crate::worker::{Work, Worker};

pub struct RocksStore {
    database: Arc<Database>,
    flusher: Worker<()>,
    // Kept, so that each read and write need not allocate its own.
    read_options: ReadOptions,
    write_options: WriteOptions,
}

impl RocksStore {
    pub fn open(path: &Path, memory_bytes: usize) -> Result<Self, DiskError> {
        let database = Arc::new(Database::open(path, memory_bytes)?);
        let flusher = Worker::start("flush", Flusher(database.clone()));
        let mut write_options = WriteOptions::default();
        write_options.disable_wal(true);
        Ok(Self {
            database,
            flusher: flusher.map_err(|error| failure(path, error))?,
            read_options: ReadOptions::default(),
            write_options,
        })
    }
}

impl View for RocksStore {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.database.get(&self.read_options, group, space, key)
    }

    fn scan(
        &self,
        group: GroupId,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        let options = ReadOptions::default();
        (self.database).scan(options, group, space, (start, end), visitor)
    }
}

impl Store for RocksStore {
    fn write(&self, batch: &Batch) -> Result<(), DiskError> {
        if batch.is_empty() {
            return Ok(());
        }
        self.database.write(batch, &self.write_options)
    }

    fn freeze(&self) -> Box<dyn View + Send + Sync> {
        let database = self.database.clone();
        Box::new(Frozen::new(database, |database| database.snapshot()))
    }

    fn flush(&self) -> LocalFuture<'static, Result<(), DiskError>> {
        self.flusher.submit(())
    }
}

struct Flusher(Arc<Database>);

impl Work for Flusher {
    type Request = ();

    fn perform(&mut self, requests: &mut dyn Iterator<Item = ()>) -> Result<(), DiskError> {
        // One flush answers everyone who asked before it began.
        requests.for_each(drop);
        self.0.flush()
    }
}

self_cell::self_cell!(
    /// A snapshot that keeps its database open.
    struct Frozen {
        owner: Arc<Database>,
        #[covariant]
        dependent: Snapshot,
    }
);

impl Frozen {
    fn options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        options
    }
}

impl View for Frozen {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.borrow_owner().get(&self.options(), group, space, key)
    }

    fn scan(
        &self,
        group: GroupId,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        let database = self.borrow_owner();
        database.scan(self.options(), group, space, (start, end), visitor)
    }
}
