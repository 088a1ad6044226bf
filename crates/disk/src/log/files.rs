//! The engine's files, with failed syncs turned from panics into errors, and quicker syncs.
//!
//! The engine panics if a sync fails. So it is told that the sync worked, and the failure is kept
//! for the writer, which checks before it acknowledges anything. From then on no file is changed.

use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};

type RealHandle = <DefaultFileSystem as FileSystem>::Handle;
type RealWriter = <DefaultFileSystem as FileSystem>::Writer;

/// Larger writes would be cached in larger pieces, which makes each small write to them dearer.
const ZEROS: &[u8] = &[0; 16 << 10];

#[derive(Default)]
pub struct Files {
    health: Arc<Health>,
    reusing: Mutex<()>,
}

#[derive(Default)]
struct Health {
    failure: OnceLock<String>,
    #[cfg(test)]
    fail_next_sync: std::sync::atomic::AtomicBool,
}

impl Health {
    fn check(&self) -> io::Result<()> {
        let failure = self.failure.get();
        failure.map_or(Ok(()), |failure| Err(io::Error::other(failure.clone())))
    }
}

impl Files {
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
        let order = std::sync::atomic::Ordering::SeqCst;
        self.health.fail_next_sync.store(true, order);
    }

    fn watch(&self, real: RealHandle) -> File {
        File {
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
        Ok(self.watch(DefaultFileSystem.create(path)?))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File> {
        Ok(self.watch(DefaultFileSystem.open(path, permission)?))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.check()?;
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.check()?;
        let _no_reads = self.exclude_reuse();
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(file.real.clone())
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Self::Writer> {
        Ok(FileWriter {
            real: DefaultFileSystem.new_writer(file.real.clone())?,
            health: self.health.clone(),
        })
    }
}

pub struct File {
    real: Arc<RealHandle>,
    health: Arc<Health>,
}

impl File {
    fn try_sync(&self) -> io::Result<()> {
        #[cfg(test)]
        if (self.health.fail_next_sync).swap(false, std::sync::atomic::Ordering::SeqCst) {
            return Err(io::Error::other("Input/output error"));
        }
        self.real.sync()
    }
}

impl Handle for File {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        Handle::truncate(&*self.real, offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.real.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        if let Err(error) = self.try_sync() {
            (self.health.failure).get_or_init(|| format!("fsync failed: {error}"));
        }
        Ok(())
    }
}

/// Makes room ahead of the log by writing zeros. Room that was only reserved takes twice as long to
/// sync, since the file system must record each time that more of it is written. A file that is
/// reused needs neither.
pub struct FileWriter {
    real: RealWriter,
    health: Arc<Health>,
}

impl WriteExt for FileWriter {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.real.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        let position = self.stream_position()?;
        self.seek(SeekFrom::Start(offset as u64))?;
        let mut pieces = (0..size).step_by(ZEROS.len());
        let filled = pieces.try_for_each(|at| self.write_all(&ZEROS[..ZEROS.len().min(size - at)]));
        // The engine carries on after a failure here.
        self.seek(SeekFrom::Start(position))?;
        filled
    }
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.health.check()?;
        self.real.write(bytes)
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
