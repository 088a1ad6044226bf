//! A node's real folder as a [`storage::Disk`]: the log on raft-engine, the store on RocksDB.
//!
//! One process uses a folder at a time. Every byte read has passed a checksum, and after a failed
//! write or sync the log acknowledges nothing more. No other crate names either engine, and this
//! one knows nothing of what the bytes mean.

mod failure;
mod folder;
mod log;
mod store;
mod worker;

use std::rc::Rc;

pub use folder::{CERTIFICATES, Folder, FolderError};
use storage::{Disk, DiskError};

/// Opens, or creates, the log and the store in `folder`. The store keeps its write buffers and its
/// cache within `memory_bytes`.
pub fn open(folder: &Folder, memory_bytes: usize) -> Result<Disk, DiskError> {
    let sizes = log::Sizes::beside_a_store_of(memory_bytes);
    let log = log::SharedLog::open(&folder.path().join("log"), sizes)?;
    let store = store::RocksStore::open(&folder.path().join("store"), memory_bytes, log.barrier())?;
    folder.sync()?;
    Ok(Disk {
        log: Rc::new(log),
        store: Rc::new(store),
    })
}
