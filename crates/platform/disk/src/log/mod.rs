//! The shared log, on raft-engine. Reads run on the caller's thread, writes and purges on others.
//!
//! A torn tail is cut off at opening: to the replicas that is one more old disk. Damage anywhere
//! before the last sync that the log itself tells of is an error, at opening or when the entry is read.
//! So is a missing file.
//! Damage that takes the very end looks like a torn tail, and is cut off too, but each group is told.

mod files;
mod gauge;
mod inventory;
mod layout;
mod purger;
mod seal;
mod tail;
#[cfg(test)]
mod tests;
mod writer;

use std::fmt::Display;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{fs, io};

use base::{GroupId, LocalFuture};
use raft_engine::{Config, ReadableSize, RecoveryMode};
use storage::{DiskError, Durability, Entry, Log, LogChange, LogSize, Recovered};

use self::files::Files;
use self::seal::Sealer;
use self::writer::{Write, Writer};
use crate::failure::failure;
use crate::folder;
use crate::worker::Worker;

pub type Barrier = Box<dyn Fn() -> Result<(), DiskError> + Send>;

type Engine = raft_engine::Engine<Files>;

const LOGS_IN_THE_ROOM: u64 = 8;
/// A log that is cut promptly still passes its bound by up to this many files, while a purge is due or under way.
const FILES_OF_SLACK: u64 = 4;

#[derive(Clone, Copy)]
pub struct Sizes {
    file_bytes: u64,
    /// Files that hold only cut entries are reused once the log is larger than this.
    purge_above_bytes: u64,
}

impl Sizes {
    pub const PRODUCTION: Self = Self {
        file_bytes: 32 << 20,
        purge_above_bytes: 256 << 20,
    };

    /// A larger node has more cores, and each cuts its logs only after a flush that it asked for. If
    /// together they keep more than the purges allow, the engine copies their entries forward.
    ///
    /// But a log keeps its files for reuse, and no `DROP` frees them. So it grows past the least only
    /// within a small share of the [room](room_bytes) that it has.
    pub fn beside_a_store_of(memory_bytes: usize, room_bytes: u64) -> Self {
        let wanted = (memory_bytes as u64 / 4).min(room_bytes / LOGS_IN_THE_ROOM);
        let (least, most) = (Self::PRODUCTION.purge_above_bytes, 3 << 29);
        Self {
            purge_above_bytes: wanted.clamp(least, most),
            ..Self::PRODUCTION
        }
    }
}

fn free_bytes(folder: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// What is free on the disk of the node's `folder`, and what the log at `path` already takes.
pub fn room_bytes(folder: &Path, path: &Path) -> io::Result<u64> {
    let files = fs::read_dir(path).into_iter().flatten();
    let sizes = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len()));
    Ok(sizes.fold(free_bytes(folder)?, u64::saturating_add))
}

#[derive(Clone)]
pub struct SharedLog {
    shared: Arc<Shared>,
    writer: Arc<Worker<Write>>,
}

/// What the log's threads all use.
struct Shared {
    path: PathBuf,
    engine: Engine,
    files: Arc<Files>,
    sizes: Sizes,
    /// Held throughout each purge.
    purging: Mutex<()>,
    /// Set from when a purge is asked for until it has succeeded.
    is_purge_pending: AtomicBool,
    /// Set by [`Log::purge`], until the writer begins one.
    is_purge_wanted: AtomicBool,
}

impl Shared {
    fn failure(&self, error: impl Display) -> DiskError {
        failure(&self.path, error)
    }

    fn exclude_purge(&self) -> MutexGuard<'_, ()> {
        self.purging.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl SharedLog {
    pub fn open(path: &Path, sizes: Sizes) -> Result<Self, DiskError> {
        let dir = path.to_str();
        let dir = dir.ok_or_else(|| DiskError(format!("{path:?} is not a UTF-8 path")))?;
        let config = Config {
            dir: dir.to_owned(),
            recovery_mode: RecoveryMode::TolerateTailCorruption,
            recovery_threads: 1,
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(sizes.file_bytes),
            purge_threshold: ReadableSize(sizes.purge_above_bytes),
            ..Config::default()
        };
        let sealer = Sealer::open(path).map_err(|error| failure(path, error))?;
        let synced = sealer.search(path).map_err(|error| failure(path, error))?;
        let files = Arc::new(Files::open(path, synced).map_err(|error| failure(path, error))?);
        let engine = Engine::open_with_file_system(config, files.clone());
        let shared = Arc::new(Shared {
            path: path.to_owned(),
            engine: engine.map_err(|error| failure(path, error))?,
            files,
            sizes,
            purging: Mutex::default(),
            is_purge_pending: AtomicBool::default(),
            is_purge_wanted: AtomicBool::default(),
        });
        let writer = Writer::new(shared.clone(), sealer)?;
        sync_all(path).map_err(|error| shared.failure(error))?;
        let writer = Worker::start("log", writer).map_err(|error| shared.failure(error))?;
        Ok(Self {
            shared,
            writer: writer.into(),
        })
    }

    /// What lets another thread wait until every write that has been submitted is synced.
    pub fn barrier(&self) -> Barrier {
        let writer = self.writer.clone();
        Box::new(move || {
            writer.call(Write {
                changes: Vec::new(),
                durability: Durability::Synced,
            })
        })
    }
}

/// What opening has cut or created is about to be relied on, so it must be durable first.
fn sync_all(path: &Path) -> io::Result<()> {
    for entry in fs::read_dir(path)? {
        folder::sync(&entry?.path())?;
    }
    folder::sync(path)
}

impl Log for SharedLog {
    fn share(&self) -> Box<dyn FnOnce() -> Rc<dyn Log> + Send> {
        let log = self.clone();
        Box::new(|| Rc::new(log))
    }

    fn groups(&self) -> Vec<GroupId> {
        layout::groups(&self.shared.engine)
    }

    fn recover(&self, group: GroupId) -> Result<Recovered, DiskError> {
        Ok(Recovered {
            record: layout::record(&self.shared.engine, group),
            indexes: layout::indexes(&self.shared.engine, group),
            is_cut_short: layout::is_cut_short(&self.shared.engine, group),
        })
    }

    fn read(
        &self,
        group: GroupId,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError> {
        let read = || {
            let _no_reuse = self.shared.files.exclude_reuse();
            layout::read(&self.shared.engine, group, indexes.clone(), max_bytes)
        };
        // A purge may have freed a file between finding an entry's place and reading it.
        let entries = read().or_else(|_| {
            let _no_purge = self.shared.exclude_purge();
            read()
        });
        entries.map_err(|error| self.shared.failure(error))
    }

    fn write(
        &self,
        changes: Vec<(GroupId, LogChange)>,
        durability: Durability,
    ) -> LocalFuture<'static, Result<(), DiskError>> {
        self.writer.submit(Write {
            changes,
            durability,
        })
    }

    fn size(&self) -> LogSize {
        let sizes = self.shared.sizes;
        LogSize {
            bytes: self.shared.engine.get_used_size() as u64,
            usual_bytes: sizes.purge_above_bytes + FILES_OF_SLACK * sizes.file_bytes,
        }
    }

    fn purge(&self) {
        self.shared.is_purge_wanted.store(true, SeqCst);
        // This wakes the writer. If it fails, so does the next write.
        drop(self.write(Vec::new(), Durability::Buffered));
    }
}
