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
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use storage::DiskError;

use super::Shared;
use crate::worker::{Work, Worker};

pub struct Purger {
    worker: Worker<()>,
    is_busy: Arc<AtomicBool>,
}

impl Purger {
    pub fn start(shared: Arc<Shared>) -> io::Result<Self> {
        let is_busy = Arc::<AtomicBool>::default();
        let worker = Worker::start("purge", Purge(shared, is_busy.clone()))?;
        Ok(Self { worker, is_busy })
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy.load(SeqCst)
    }

    /// If the purge fails, so does the next write.
    pub fn begin(&self) {
        self.is_busy.store(true, SeqCst);
        drop(self.worker.submit(()));
    }
}

struct Purge(Arc<Shared>, Arc<AtomicBool>);

impl Work for Purge {
    type Request = ();

    fn perform(&mut self, requests: &mut dyn Iterator<Item = ()>) -> Result<(), DiskError> {
        let Self(shared, is_busy) = self;
        requests.for_each(drop);
        let _only_this = shared.exclude_purge();
        match shared.engine.purge_expired_files() {
            Ok(_) => is_busy.store(false, SeqCst),
            Err(error) => shared.files.fail(format!("a purge failed: {error}")),
        }
        Ok(())
    }
}
