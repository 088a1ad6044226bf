//! Real [scratch files](base::scratch).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use base::scratch::ScratchFile;

/// How much of a disk is left to a data node that may share it. That is another process, so its
/// account is out of reach. On a small disk, a third is the most that it can have as its reserve.
fn reserved_bytes(total_bytes: u64) -> u64 {
    let on_a_small_disk = (total_bytes / 3).min(1 << 30);
    (total_bytes / 10).clamp(on_a_small_disk, 8 << 30)
}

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
        let [free_bytes, total_bytes] =
            [disk.f_bavail, disk.f_blocks].map(|blocks| blocks.saturating_mul(disk.f_frsize));
        if free_bytes < reserved_bytes(total_bytes) + bytes.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.write_all_at(bytes, offset)
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(bytes, offset)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn temporary_files_leave_a_small_disk_its_reserve() {
        let reserved_mib = |total_mib: u64| super::reserved_bytes(total_mib << 20) >> 20;
        assert_eq!(
            [1024, 4096, 20_480, 1 << 20].map(reserved_mib),
            [341, 1024, 2048, 8192]
        );
    }
}
