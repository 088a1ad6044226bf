//! The engine's files, with failed syncs turned from panics into errors, and quicker syncs.
//!
//! The engine panics if a sync fails. So it is told that the sync worked, and the failure is kept
//! for the writer, which checks before it acknowledges anything. From then on no file is changed.
//!
//! The files also keep track of how far they are synced, and refuse to be cut short of that.

use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};

use super::inventory::Inventory;
use super::seal::{self, Series, Synced};
use super::tail;

type RealHandle = <DefaultFileSystem as FileSystem>::Handle;
type RealWriter = <DefaultFileSystem as FileSystem>::Writer;

/// Larger writes would be cached in larger pieces, which makes each small write to them dearer.
pub const WRITE_BYTES: usize = 16 << 10;
const ZEROS: &[u8] = &[0; WRITE_BYTES];

pub struct Files {
    health: Arc<Health>,
    reusing: Mutex<()>,
    inventory: Mutex<Inventory>,
}

#[derive(Default)]
struct Health {
    folder: PathBuf,
    failure: OnceLock<String>,
    synced: Mutex<Synced>,
    #[cfg(test)]
    fail_next_sync: std::sync::atomic::AtomicBool,
}

impl Health {
    fn synced(&self) -> MutexGuard<'_, Synced> {
        self.synced.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn check(&self) -> io::Result<()> {
        let failure = self.failure.get();
        failure.map_or(Ok(()), |failure| Err(io::Error::other(failure.clone())))
    }
}

impl Files {
    /// Fails if a file is missing. Otherwise all that the files hold is then durable.
    pub fn open(folder: &Path, synced: Synced) -> io::Result<Self> {
        let inventory = Inventory::check(folder)?;
        tail::write_again(folder, synced)?;
        let health = Health {
            folder: folder.to_owned(),
            synced: synced.into(),
            ..Health::default()
        };
        Ok(Self {
            health: health.into(),
            reusing: Mutex::default(),
            inventory: inventory.into(),
        })
    }

    pub fn synced(&self) -> Synced {
        *self.health.synced()
    }

    /// Fails if any sync or purge ever has.
    pub fn check(&self) -> io::Result<()> {
        self.health.check()
    }

    pub fn fail(&self, reason: String) {
        self.health.failure.get_or_init(|| reason);
    }

    /// While this is held, no freed file is renamed for reuse, and so none is written over.
    pub fn exclude_reuse(&self) -> MutexGuard<'_, ()> {
        self.reusing.lock().unwrap_or_else(PoisonError::into_inner)
    }

    #[cfg(test)]
    pub fn fail_next_sync(&self) {
        self.health.fail_next_sync.store(true, SeqCst);
    }

    fn give_up(&self, path: &Path) -> io::Result<()> {
        let mut inventory = (self.inventory.lock()).unwrap_or_else(PoisonError::into_inner);
        // The engine carries on after an error from here, so the next write must fail.
        if let Err(error) = self.check().and_then(|()| inventory.give_up(path)) {
            self.fail(format!("cannot record a purge: {error}"));
        }
        self.check()
    }

    fn watch(&self, path: &Path, real: RealHandle) -> File {
        File {
            name: seal::identify(path),
            written: AtomicU64::default(),
            real: Arc::new(real),
            health: self.health.clone(),
        }
    }
}

impl FileSystem for Files {
    type Handle = File;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = FileWriter;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<File> {
        self.check()?;
        Ok(self.watch(path.as_ref(), DefaultFileSystem.create(&path)?))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File> {
        Ok(self.watch(path.as_ref(), DefaultFileSystem.open(&path, permission)?))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.give_up(path.as_ref())?;
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.give_up(from.as_ref())?;
        let _no_reads = self.exclude_reuse();
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(file.real.clone())
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Self::Writer> {
        Ok(FileWriter {
            real: DefaultFileSystem.new_writer(file.real.clone())?,
            file,
        })
    }
}

pub struct File {
    name: Option<(Series, u64)>,
    /// Where the last write since the opening ended.
    written: AtomicU64,
    real: Arc<RealHandle>,
    health: Arc<Health>,
}

impl File {
    fn try_sync(&self) -> io::Result<()> {
        #[cfg(test)]
        if (self.health.fail_next_sync).swap(false, SeqCst) {
            return Err(io::Error::other("Input/output error"));
        }
        self.real.sync()
    }
}

impl Handle for File {
    /// The engine calls this only at opening, to cut off what it takes for a torn tail.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if let Some((series, number)) = self.name
            && self.health.synced().covers(series, (number, offset as u64))
        {
            let damage =
                format!("file {number} is damaged at byte {offset}, which had been synced");
            return Err(io::Error::other(damage));
        }
        Handle::truncate(&*self.real, offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.real.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        let written = self.written.load(SeqCst);
        if let Err(error) = self.try_sync() {
            (self.health.failure).get_or_init(|| format!("fsync failed: {error}"));
            tail::note_failed_sync(&self.health.folder);
        } else if let Some((series, number)) = self.name {
            self.health.synced().raise(series, (number, written));
        }
        Ok(())
    }
}

/// Makes room ahead of the log by writing zeros. Room that was only reserved takes twice as long to
/// sync, since the file system must record each time that more of it is written. A file that is
/// reused needs neither.
pub struct FileWriter {
    real: RealWriter,
    file: Arc<File>,
}

impl WriteExt for FileWriter {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        // A write that ran out of room is taken back, and the next sync must not count it.
        self.file.written.fetch_min(offset as u64, SeqCst);
        self.real.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.file.health.check()?;
        let position = self.stream_position()?;
        self.seek(SeekFrom::Start(offset as u64))?;
        let mut pieces = (0..size).step_by(ZEROS.len());
        let filled =
            pieces.try_for_each(|at| self.real.write_all(&ZEROS[..ZEROS.len().min(size - at)]));
        // The engine carries on after a failure here.
        self.seek(SeekFrom::Start(position))?;
        filled
    }
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.health.check()?;
        let count = self.real.write(bytes)?;
        self.file
            .written
            .store(self.real.stream_position()?, SeqCst);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.real.flush()
    }
}

impl Seek for FileWriter {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.real.seek(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This is how the engine closes a file whose last batch has found room for only its start.
    #[test]
    fn a_write_that_is_taken_back_is_not_counted_as_synced() {
        let folder = tempfile::tempdir().unwrap();
        let files = Files::open(folder.path(), Synced::default()).unwrap();
        let file = Arc::new(files.create(folder.path().join("1.raftlog")).unwrap());
        let mut writer = files.new_writer(file.clone()).unwrap();
        writer.write_all(&[1; 100]).unwrap();
        writer.write_all(&[2; 50]).unwrap();
        writer.seek(SeekFrom::Start(100)).unwrap();
        writer.truncate(100).unwrap();
        file.sync().unwrap();
        let is_synced = |offset| files.synced().covers(Series::Append, (1, offset));
        assert_eq!([99, 100].map(is_synced), [true, false]);
    }
}
