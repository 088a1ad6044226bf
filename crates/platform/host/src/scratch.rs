//! Real [scratch files](base::scratch).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use base::scratch::ScratchFile;

/// So much of the disk is left to a data node that may share it.
const RESERVED_BYTES: u64 = 8 << 30;

/// Has them made in `folder`, and not in the system's folder for temporary files. The first call stands.
pub fn keep_in(folder: &Path) {
    _ = tempfile::env::override_temp_dir(folder);
}

pub(crate) fn create() -> io::Result<Arc<dyn ScratchFile>> {
    Ok(Arc::new(Unnamed(tempfile::tempfile()?)))
}

struct Unnamed(File);

impl ScratchFile for Unnamed {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let disk = rustix::fs::fstatvfs(&self.0)?;
        if disk.f_bavail < (RESERVED_BYTES / disk.f_frsize).min(disk.f_blocks / 10) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.write_all_at(bytes, offset)
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(bytes, offset)
    }
}
