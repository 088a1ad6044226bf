//! The note that a store has failed a checksum. It is kept among the store's files, for the next boot.

use std::fmt::Display;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

const FILE: &str = "DAMAGED";

static IS_NEW: AtomicBool = AtomicBool::new(false);

/// Whether this process has noted damage that no boot has yet tried to repair.
pub fn has_found_damage() -> bool {
    IS_NEW.load(Ordering::Relaxed)
}

/// Errors reach the store as text, since RocksDB keeps those of its compactions so.
pub fn is_corruption(error: &impl Display) -> bool {
    error.to_string().contains("Corruption: ")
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
        let mut text = self.text.lock();
        if text.is_none() && is_corruption(error) {
            tracing::warn!(%error, "the store is damaged");
            // If this is lost, the damage is found again.
            let written = fs::write(&self.path, text.insert(error.to_string()));
            IS_NEW.store(written.is_ok(), Ordering::Relaxed);
        }
    }

    pub fn clear(&self) -> io::Result<()> {
        self.text.lock().take();
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}
