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
pub use store::damage::has_found_damage;

/// If it is damage that has kept the store from opening, moves it aside, and says so. A node can refill
/// from its peers, and until then it has more to offer with only its log than if it stayed down.
pub fn set_aside_if_damaged(folder: &Folder, error: &DiskError) -> bool {
    let path = folder.path().join("store");
    error.0.starts_with(&format!("{}: ", path.display()))
        && store::damage::is_corruption(error)
        && store::medium::set_aside(&path).is_ok()
}

/// Opens, or creates, the log and the store in `folder`. The store keeps its write buffers and its
/// cache within `memory_bytes`.
pub fn open(folder: &Folder, memory_bytes: usize) -> Result<Disk, DiskError> {
    storage::FormatMark::raise(&*folder.mark, base::ClusterVersion::FIRST)?;
    let log_path = folder.path().join("log");
    let room_bytes = log::room_bytes(folder.path(), &log_path).unwrap_or(u64::MAX);
    let sizes = log::Sizes::beside_a_store_of(memory_bytes, room_bytes);
    let log = log::SharedLog::open(&log_path, sizes)?;
    let store = store::RocksStore::open(&folder.path().join("store"), memory_bytes, log.barrier())?;
    folder.sync()?;
    Ok(Disk {
        log: Rc::new(log),
        store: Rc::new(store),
        format: folder.mark.clone(),
    })
}

#[path = "../../../../knob.rs"]
mod x;
