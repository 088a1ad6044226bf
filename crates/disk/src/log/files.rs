//! The engine's files, with failed syncs turned from panics into errors.
//!
//! The engine panics if a sync fails. So it is told that the sync worked, and the failure is kept
//! for the writer, which checks before it acknowledges anything. From then on no file is freed.

use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};

type RealHandle = <DefaultFileSystem as FileSystem>::Handle;

#[derive(Default)]
pub struct Files {
    health: Arc<Health>,
}

#[derive(Default)]
struct Health {
    failed_sync: OnceLock<io::Error>,
    #[cfg(test)]
    fail_next_sync: std::sync::atomic::AtomicBool,
}

impl Files {
    /// Fails if any sync ever has.
    pub fn check(&self) -> io::Result<()> {
        match self.health.failed_sync.get() {
            Some(error) => Err(io::Error::other(format!("fsync failed: {error}"))),
            None => Ok(()),
        }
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
    type Writer = <DefaultFileSystem as FileSystem>::Writer;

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
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(file.real.clone())
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Self::Writer> {
        DefaultFileSystem.new_writer(file.real.clone())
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
            self.health.failed_sync.get_or_init(|| error);
        }
        Ok(())
    }
}
