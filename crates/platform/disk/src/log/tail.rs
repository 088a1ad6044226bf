//! Makes the end of the log durable before anything is recovered from it.
//!
//! A killed process leaves writes that only the kernel's cache holds. A sync is not enough to save
//! them: after a failed one Linux marks their pages clean, and goes on serving them from its cache.
//! So all that no seal covers is written again first. Only the newest file of a series can hold
//! any, since each is synced before the next is begun.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::files::WRITE_BYTES;
use super::seal::{self, Series, Synced};

/// Its presence tells the next start to warn of the disk. Safety does not depend on it.
const FAILURE_FILE: &str = "SYNC_FAILED";

pub fn note_failed_sync(folder: &Path) {
    let _the_disk_is_failing = File::create(folder.join(FAILURE_FILE));
}

pub fn write_again(folder: &Path, synced: Synced) -> io::Result<()> {
    for series in Series::ALL {
        let Some((number, path)) = seal::files(folder, series)?.pop() else {
            continue;
        };
        let (bytes, file) = (fs::read(&path)?, File::options().write(true).open(&path)?);
        let offsets = (0..).step_by(WRITE_BYTES);
        for (offset, piece) in offsets.zip(bytes.chunks(WRITE_BYTES)) {
            if !synced.covers(series, (number, offset + piece.len() as u64 - 1)) {
                file.write_all_at(piece, offset)?;
            }
        }
        file.sync_data()?;
    }
    match fs::remove_file(folder.join(FAILURE_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.inspect(|()| {
            tracing::warn!(
                "this node last stopped because an fsync failed in {}. What that left unsaved has \
                 been written again, but check the disk",
                folder.display()
            );
        }),
    }
}
