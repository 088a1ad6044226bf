//! The store, on RocksDB: a column family for each space, and the group's id before each key.
//!
//! Inserting a key into RocksDB misses the processor's cache a dozen times, which is more than all
//! the rest of a write costs. So the node's thread only fills a [`Buffer`], and another thread
//! inserts those. Reads look in the buffers first.
//!
//! RocksDB's own write-ahead log is off. A buffer is written whole and all the spaces are flushed
//! as one, so a crash leaves the store as it was after some whole batch.

mod backlog;
mod buffer;
mod database;
mod options;
mod sieves;
mod sifter;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use base::{GroupId, LocalFuture};
use bytes::Bytes;
use rocksdb::{ReadOptions, Snapshot};
use storage::{Batch, Change, DiskError, Sieve, Space, Store, View, Visitor};

use self::backlog::Backlog;
use self::buffer::Buffer;
use self::database::{Database, Span, stored_key};
use self::sifter::Sifter;
use crate::failure::failure;
use crate::worker::{Work, Worker};

/// A scan looks through every buffered key, so buffers are small.
const FULL_BUFFER_BYTES: usize = 64 << 10;
/// With this many buffers waiting, a write blocks the node's thread.
const MAX_BACKLOG: usize = 32;

pub struct RocksStore {
    database: Arc<Database>,
    filling: RefCell<Buffer>,
    backlog: Arc<Backlog>,
    writer: Option<JoinHandle<()>>,
    flusher: Worker<()>,
    _sifter: Sifter,
    /// Kept, so that each read need not allocate its own.
    read_options: ReadOptions,
}

impl RocksStore {
    pub fn open(path: &Path, memory_bytes: usize) -> Result<Self, DiskError> {
        let database = Arc::new(Database::open(path, memory_bytes)?);
        let backlog = Arc::<Backlog>::default();
        let flusher = Worker::start("flush", Flusher(database.clone(), backlog.clone()));
        let (from, into) = (backlog.clone(), database.clone());
        let writer = thread::Builder::new().name("store".into());
        let writer = writer.spawn(move || from.pour_into(&into));
        Ok(Self {
            _sifter: Sifter::start(database.clone()).map_err(|error| failure(path, error))?,
            database,
            filling: RefCell::default(),
            backlog,
            writer: Some(writer.map_err(|error| failure(path, error))?),
            flusher: flusher.map_err(|error| failure(path, error))?,
            read_options: ReadOptions::default(),
        })
    }

    /// Hands over whatever is in the buffer that is being filled.
    fn seal(&self) {
        if self.filling.borrow().size_bytes() > 0 {
            self.backlog
                .push(self.filling.replace_with(|it| it.successor()));
        }
    }

    fn backlog(&self) -> Vec<Arc<Buffer>> {
        self.backlog
            .read(|buffers| buffers.iter().cloned().collect())
    }
}

impl Drop for RocksStore {
    /// Waits for the writing thread, so that the files are closed when this returns.
    fn drop(&mut self) {
        self.backlog.close();
        drop(self.writer.take().map(JoinHandle::join));
    }
}

impl View for RocksStore {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let (key, filling) = (stored_key(group, key), self.filling.borrow());
        let buffered = self.backlog.read(|buffers| {
            let buffers = buffers.iter().map(Arc::as_ref).chain([&*filling]);
            last_update(buffers, space, &key)
        });
        buffered.map_or_else(|| self.database.get(&self.read_options, space, &key), Ok)
    }

    fn scan(
        &self,
        group: GroupId,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        let (backlog, filling) = (self.backlog(), self.filling.borrow());
        let span = Span::new(group, space, start, end);
        let updates = updates_within(backlog.iter().map(Arc::as_ref).chain([&*filling]), &span);
        (self.database).scan(ReadOptions::default(), &span, updates, visitor)
    }
}

impl Store for RocksStore {
    fn write(&self, batch: &Batch) -> Result<(), DiskError> {
        if batch.changes().any(|(.., change)| change == Change::Clear) {
            self.seal();
            self.backlog.drain_to(0)?;
            return self.database.write_directly(batch);
        }
        let mut filling = self.filling.borrow_mut();
        for (group, space, change) in batch.changes() {
            match change {
                Change::Put { key, value } => {
                    filling.set(space, &stored_key(group, key), Some(value));
                }
                Change::Delete { key } => filling.set(space, &stored_key(group, key), None),
                Change::Clear => unreachable!("such a batch is written directly"),
            }
        }
        let is_full = filling.size_bytes() >= FULL_BUFFER_BYTES;
        drop(filling);
        if is_full {
            self.seal();
        }
        self.backlog.drain_to(MAX_BACKLOG)
    }

    fn sift(&self, group: GroupId, sieve: Arc<dyn Sieve>) {
        self.database.sieves.set(group, sieve);
    }

    fn freeze(&self) -> Box<dyn View + Send + Sync> {
        self.seal();
        // In this order, so that no buffer can slip into RocksDB unseen.
        let buffers = self.backlog();
        let snapshot = OwnedSnapshot::new(self.database.clone(), |database| database.snapshot());
        Box::new(Frozen { snapshot, buffers })
    }

    fn flush(&self) -> LocalFuture<'static, Result<(), DiskError>> {
        self.seal();
        self.flusher.submit(())
    }
}

/// What the newest of `buffers` that mentions `key` says of it.
fn last_update<'a>(
    buffers: impl DoubleEndedIterator<Item = &'a Buffer>,
    space: Space,
    key: &[u8],
) -> Option<Option<Bytes>> {
    let update = buffers.rev().find_map(|buffer| buffer.get(space, key))?;
    Some(update.map(Bytes::copy_from_slice))
}

fn updates_within<'a>(
    buffers: impl Iterator<Item = &'a Buffer>,
    span: &Span,
) -> BTreeMap<&'a [u8], buffer::Update<'a>> {
    let mut updates = BTreeMap::new();
    for (space, key, update) in buffers.flat_map(Buffer::updates) {
        if span.contains(space, key) {
            updates.insert(key, update);
        }
    }
    updates
}

struct Flusher(Arc<Database>, Arc<Backlog>);

impl Work for Flusher {
    type Request = ();

    fn perform(&mut self, requests: &mut dyn Iterator<Item = ()>) -> Result<(), DiskError> {
        // One flush answers everyone who asked before it began.
        requests.for_each(drop);
        self.1.drain_to(0)?;
        self.0.flush()
    }
}

self_cell::self_cell!(
    /// A snapshot that keeps its database open.
    struct OwnedSnapshot {
        owner: Arc<Database>,
        #[covariant]
        dependent: Snapshot,
    }
);

/// The snapshot may show the oldest of the buffers too, which does no harm.
struct Frozen {
    snapshot: OwnedSnapshot,
    buffers: Vec<Arc<Buffer>>,
}

impl Frozen {
    fn options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.snapshot.borrow_dependent());
        options
    }
}

impl View for Frozen {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let (key, database) = (stored_key(group, key), self.snapshot.borrow_owner());
        let buffered = last_update(self.buffers.iter().map(Arc::as_ref), space, &key);
        buffered.map_or_else(|| database.get(&self.options(), space, &key), Ok)
    }

    fn scan(
        &self,
        group: GroupId,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        let span = Span::new(group, space, start, end);
        let updates = updates_within(self.buffers.iter().map(Arc::as_ref), &span);
        (self.snapshot.borrow_owner()).scan(self.options(), &span, updates, visitor)
    }
}
