//! A node's disk as two traits: the [`Log`] that makes writes durable, and the [`Store`] that
//! holds what the log's entries add up to.
//!
//! The log is the only write-ahead log. The store may forget whatever it has not flushed, but only
//! whole batches, newest first. Neither ever returns damaged bytes. This crate knows nothing of
//! what the bytes mean, nor of any real file.

mod account;
mod compaction_filter;
mod format_mark;
mod keys;
mod log;
mod medium;
mod store;

use std::rc::Rc;
use std::sync::Arc;

pub use account::{Account, Claim, Floor};
pub use compaction_filter::CompactionFilter;
pub use format_mark::FormatMark;
pub use keys::{compare, split_stamp};
pub use log::{Durability, Entry, Log, LogChange, LogSize, Recovered};
pub use medium::{Compactions, Damage, DiskSpace, Medium};
pub use store::{
    ArePast, Batch, Change, ReadJob, SharedStore, Space, Store, Stretch, View, Visitor,
};

/// One node's log and store.
#[derive(Clone)]
pub struct Disk {
    pub log: Rc<dyn Log>,
    pub store: Rc<dyn Store>,
    pub format: Arc<dyn FormatMark>,
}

impl Disk {
    /// Makes a handle on the same disk, on the thread that is to use it.
    pub fn share(&self) -> impl FnOnce() -> Self + Send + use<> {
        let (log, store) = (self.log.share(), self.store.share());
        let format = self.format.clone();
        || Self {
            log: log(),
            store: store(),
            format,
        }
    }
}

/// The disk is full, failing or damaged. A node that meets this halts.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the disk failed: {0}")]
pub struct DiskError(pub String);

impl From<base::codec::Malformed> for DiskError {
    fn from(malformed: base::codec::Malformed) -> Self {
        Self(format!("it holds {malformed}"))
    }
}
