//! Keeps large transactions from filling the logs ahead of small ones.
//!
//! A log is first come, first served. If every large writer proposed its rows as soon as it had
//! them, a transfer would wait behind all of them. So a node has only a few megabytes of spills and
//! undo steps on their way at once, or else one larger step, and the rest wait here, in order.

use std::sync::Arc;

use base::Limits;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Room for one command, which is to be kept until that is applied.
pub type Room = OwnedSemaphorePermit;

pub struct BulkLane {
    free_bytes: Arc<Semaphore>,
    capacity_bytes: usize,
}

impl BulkLane {
    pub fn new(limits: Limits) -> Self {
        let capacity_bytes = limits.row_bytes() / 2;
        Self {
            free_bytes: Semaphore::new(capacity_bytes).into(),
            capacity_bytes,
        }
    }

    pub async fn enter(&self, bytes: usize) -> Room {
        let bytes = bytes.min(self.capacity_bytes);
        if self.free_bytes.available_permits() < bytes {
            base::rare!("shard: a large command waits for others to leave the log");
        }
        let room = self.free_bytes.clone().acquire_many_owned(bytes as u32);
        room.await.expect("the lane is never closed")
    }
}
