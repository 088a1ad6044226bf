//! The store: recent writes in runs of our own, over RocksDB's files.
//!
//! Inserting a key into RocksDB's write buffer misses the processor's cache a dozen times, which is
//! more than all the rest of a write costs. So that buffer is never used. The node's thread fills a
//! small [`Run`], which is a hash table. Another thread sorts and merges those, touching memory only
//! in order, and a third writes them out as table files for RocksDB to read and compact.
//!
//! A run holds whole batches, and a flush takes the oldest runs, all or none. So a crash leaves the
//! store as it was after some whole batch. A flush first waits for the log, so that no power cut
//! leaves rows here whose commands are not there.

mod backlog;
mod compaction_filters;
mod database;
mod frozen;
mod intake;
mod key;
mod merge;
mod options;
mod run;
mod sifter;

use std::iter;
use std::path::Path;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};

use base::{GroupId, LocalFuture};
use bytes::Bytes;
use rocksdb::ReadOptions;
use storage::{
    Batch, Change, CompactionFilter, DiskError, SharedStore, Space, Store, Stretch, View, Visitor,
};

use self::backlog::Backlog;
use self::database::Database;
use self::frozen::Frozen;
use self::intake::Intake;
use self::key::Prefix;
use self::options::Tuning;
use self::run::{Run, Update};
use self::sifter::Sifter;
use crate::failure::failure;
use crate::log::Barrier;
use crate::worker::{Work, Worker};

/// The run being filled stays in the processor's cache, and a scan can sort it in a moment.
const FULL_RUN_BYTES: usize = 128 << 10;

pub struct RocksStore(Arc<Shared>);

struct Shared {
    database: Arc<Database>,
    filling: Mutex<Run>,
    backlog: Arc<Backlog>,
    merger: Option<JoinHandle<()>>,
    flusher: Worker<()>,
    _sifter: Sifter,
    /// Kept, so that each read need not allocate its own.
    read_options: ReadOptions,
}

impl RocksStore {
    pub fn open(path: &Path, memory_bytes: usize, log: Barrier) -> Result<Self, DiskError> {
        let tuning = Tuning::new(memory_bytes);
        let database = Arc::new(Database::open(path, &tuning)?);
        let intake = Intake::open(path, database.clone(), &tuning)?;
        let backlog = Arc::new(Backlog::new(tuning.flush_bytes));
        let flusher = Worker::start("flush", Flusher(backlog.clone(), intake, log));
        let flusher = flusher.map_err(|error| failure(path, error))?;
        let sifter = Sifter::start(database.clone()).map_err(|error| failure(path, error))?;
        let (merger, merged) = (thread::Builder::new().name("merge".into()), backlog.clone());
        let merger = merger.spawn(move || merged.keep_merging());
        Ok(Self(Arc::new(Shared {
            database,
            filling: Mutex::default(),
            backlog,
            merger: Some(merger.map_err(|error| failure(path, error))?),
            flusher,
            _sifter: sifter,
            read_options: ReadOptions::default(),
        })))
    }
}

impl Shared {
    fn filling(&self) -> MutexGuard<'_, Run> {
        self.filling.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Hands over whatever is in the run that is being filled.
    fn seal(&self) {
        let mut filling = self.filling();
        if filling.is_empty() {
            return;
        }
        let next = Run::as_large_as(iter::once(&*filling));
        if self.backlog.push(std::mem::replace(&mut filling, next)) {
            // If it fails, so does the next write.
            drop(self.flusher.submit(()));
        }
    }

    fn frozen(&self) -> Frozen {
        self.seal();
        Frozen::new(self.backlog.read(<[_]>::to_vec), self.database.clone())
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.backlog.close();
        drop(self.merger.take().map(JoinHandle::join));
    }
}

impl View for RocksStore {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let (key, filling) = (Prefix::new(group, space).join(key), self.0.filling());
        let recent = self.0.backlog.read(|sealed| {
            let runs = iter::once(&*filling).chain(sealed.iter().rev().map(Arc::as_ref));
            run::find(runs, &key).map(|update| update.value.map(Bytes::copy_from_slice))
        });
        recent.map_or_else(|| self.0.database.get(&self.0.read_options, &key), Ok)
    }

    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.0.frozen().walk(stretch, visitor)
    }
}

impl Store for RocksStore {
    fn share(&self) -> SharedStore {
        let shared = self.0.clone();
        Box::new(move || Rc::new(Self(shared)))
    }

    fn write(&self, batch: &Batch) -> Result<(), DiskError> {
        let mut filling = self.0.filling();
        for (group, space, change) in batch.changes() {
            let prefix = Prefix::new(group, space);
            let (key, value) = match change {
                Change::Put { key, value } => (&prefix.join(key), Some(value)),
                Change::Delete { key } => (&prefix.join(key), None),
                Change::Clear => {
                    filling.clear(prefix);
                    continue;
                }
            };
            filling.set(Update { key, value });
        }
        let is_full = filling.size_bytes() >= FULL_RUN_BYTES;
        drop(filling);
        if is_full {
            self.0.seal();
        }
        self.0.backlog.wait_for_room()
    }

    fn has_room(&self) -> bool {
        self.0.backlog.has_room()
    }

    fn has_room_to_spare(&self) -> bool {
        self.0.backlog.has_room_to_spare()
    }

    fn sift(&self, group: GroupId, compaction_filter: Arc<dyn CompactionFilter>) {
        self.0
            .database
            .compaction_filters
            .set(group, compaction_filter);
    }

    fn freeze(&self) -> Box<dyn View + Send + Sync> {
        Box::new(self.0.frozen())
    }

    fn flush(&self) -> LocalFuture<'static, Result<(), DiskError>> {
        self.0.seal();
        self.0.flusher.submit(())
    }
}

struct Flusher(Arc<Backlog>, Intake, Barrier);

impl Work for Flusher {
    type Request = ();

    fn perform(&mut self, requests: &mut dyn Iterator<Item = ()>) -> Result<(), DiskError> {
        // One flush answers everyone who asked before it began.
        requests.for_each(drop);
        let Self(backlog, intake, sync_log) = self;
        backlog.flush(|runs| sync_log().and_then(|()| intake.file(runs)))
    }
}
