//! Files for what a statement cannot hold in memory. Nothing in them outlives its process.

use std::io;
use std::sync::Arc;

pub trait Scratch {
    /// An empty file with no name, whose space is freed when it is dropped.
    fn scratch_file(&self) -> io::Result<Arc<dyn ScratchFile>>;
}

/// Its calls may wait for a disk, so they belong in an offloaded job.
pub trait ScratchFile: Send + Sync {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
}
