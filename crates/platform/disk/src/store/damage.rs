//! The note that a store has failed a checksum or a read. It is kept among the store's files, for the next boot.

use std::fmt::Display;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

const FILE: &str = "DAMAGED";
/// What a disk, or a file system with checksums of its own, says of a rotten block: `EIO`, `EBADMSG` or `EUCLEAN`.
const UNREADABLE: [&str; 3] = [
    "Input/output error",
    "Bad message",
    "Structure needs cleaning",
];

static HAS_MET: AtomicBool = AtomicBool::new(false);

/// Whether this process has met damage, which the next boot will know of and try to repair.
pub fn has_found_damage() -> bool {
    HAS_MET.load(Ordering::Relaxed)
}

/// Errors reach the store as text, since RocksDB keeps those of its compactions so.
pub fn is_corruption(error: &impl Display) -> bool {
    let text = error.to_string();
    let is_of_a_read = text.contains("While pread") || text.contains("While reading");
    text.contains("Corruption: ") || is_of_a_read && UNREADABLE.iter().any(|it| text.contains(it))
}

pub struct DamageNote {
    path: PathBuf,
    /// The first error.
    text: Mutex<Option<String>>,
}

impl DamageNote {
    pub fn read(store: &Path) -> Self {
        let path = store.join(FILE);
        let text = fs::read_to_string(&path).ok().into();
        Self { path, text }
    }

    pub fn text(&self) -> Option<String> {
        self.text.lock().clone()
    }

    pub fn consider(&self, error: &impl Display) {
        if !is_corruption(error) {
            return;
        }
        let mut text = self.text.lock();
        if text.is_none() {
            tracing::warn!(%error, "the store is damaged");
            let _or_it_is_found_again = fs::write(&self.path, text.insert(error.to_string()));
        }
        HAS_MET.store(self.path.exists(), Ordering::Relaxed);
    }

    pub fn clear(&self) -> io::Result<()> {
        self.text.lock().take();
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_that_cannot_be_read_is_damage_and_a_shortage_is_not() {
        let says = |doing: &str, errno: rustix::io::Errno| {
            is_corruption(&format!(
                "IO error: While {doing}: 000009.sst: {}",
                io::Error::from(errno)
            ))
        };
        assert!(says("pread offset 0 len 9", rustix::io::Errno::IO));
        assert!(says("pread offset 0 len 9", rustix::io::Errno::BADMSG));
        assert!(!says("pread offset 0 len 9", rustix::io::Errno::NOMEM));
        assert!(!says(
            "open a file for random read",
            rustix::io::Errno::MFILE
        ));
        assert!(!says("appending to file", rustix::io::Errno::NOSPC));
        assert!(!says("fsync", rustix::io::Errno::IO));
    }
}
