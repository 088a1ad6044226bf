//! Frees the log's old files, on a thread of its own.
//!
//! To free a file the engine copies forward what is still wanted from it. That is usually a few
//! records, but it is seconds of work when a group keeps its log for a member that is down.
//!
//! A purge must act only on what is durable: it would otherwise free a record's old copy before the
//! new one is safe. So the writer syncs before one begins, and syncs every write until it ends.
//! The engine also panics if entries are replaced while it copies them, so such a write waits.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use storage::DiskError;

use super::Shared;
use crate::worker::{Work, Worker};

/// The engine copies a long log forward only once ten passes have found it in the way. It counts those in
/// memory, so a boot's first purge makes them all, if the disk has room for the copy. A node that kept restarting
/// would otherwise free nothing.
const PASSES_TO_COPY: usize = 11;

pub struct Purger {
    worker: Worker<()>,
    shared: Arc<Shared>,
}

impl Purger {
    pub fn start(shared: Arc<Shared>) -> io::Result<Self> {
        let worker = Worker::start(
            "purge",
            Purge {
                shared: shared.clone(),
                passes: PASSES_TO_COPY,
            },
        )?;
        Ok(Self { worker, shared })
    }

    pub fn is_busy(&self) -> bool {
        self.shared.is_purge_pending.load(SeqCst)
    }

    /// If the purge fails, so does the next write.
    pub fn begin(&self) {
        self.shared.is_purge_pending.store(true, SeqCst);
        drop(self.worker.submit(()));
    }
}

struct Purge {
    shared: Arc<Shared>,
    /// The most that the next purge makes.
    passes: usize,
}

impl Work for Purge {
    type Request = ();

    fn perform(&mut self, requests: &mut dyn Iterator<Item = ()>) -> Result<(), DiskError> {
        let Self { shared, passes } = self;
        requests.for_each(drop);
        let _only_this = shared.exclude_purge();
        let log_bytes = shared.engine.get_used_size() as u64;
        let has_room = || super::free_bytes(&shared.path).is_ok_and(|it| it > log_bytes);
        let count = match *passes > 1 && has_room() {
            true => std::mem::replace(passes, 1),
            false => 1,
        };
        let mut passes = (0..count).map(|_| shared.engine.purge_expired_files());
        let last = passes.find(|it| !it.as_ref().is_ok_and(|in_the_way| !in_the_way.is_empty()));
        match last.transpose() {
            Ok(_) => shared.is_purge_pending.store(false, SeqCst),
            Err(error) => shared.files.fail(format!("a purge failed: {error}")),
        }
        Ok(())
    }
}
