//! Keeps large transactions from filling the logs ahead of small ones.
//!
//! A log is first come, first served. If every large writer proposed its rows as soon as it had
//! them, a transfer would wait behind all of them. So a node has only a few megabytes of spills and
//! undo steps on their way at once, or else one larger step, and the rest wait here, in order.
//!
//! A transfer goes through the log several times, and would meet another wide command each time. So
//! a wide command has the lane to itself, and the lane then rests for twice as long as that one took:
//! twice, because each node also follows the wide commands of two other leaders.
//!
//! A coordinator's links are first come, first served too, so its large scans have such a lane.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base::{Host, Instant};
use storage::Store;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A command that calls for a longer rest was held up by something other than its width.
const MAX_REST: Duration = Duration::from_millis(750);
const STORE_POLL: Duration = Duration::from_millis(10);

pub struct BulkLane {
    host: Host,
    free_bytes: Arc<Semaphore>,
    capacity_bytes: usize,
    rests_until: Rc<Cell<Instant>>,
}

/// Room for one command, which is to be kept until that is applied.
pub struct Room {
    _bytes: OwnedSemaphorePermit,
    rest: Option<Rest>,
}

impl Room {
    pub fn is_whole_lane(&self) -> bool {
        self.rest.is_some()
    }
}

/// Closes the lane, when it is dropped, for twice as long as it has lived.
struct Rest {
    host: Host,
    since: Instant,
    until: Rc<Cell<Instant>>,
}

impl BulkLane {
    pub fn new(host: &Host) -> Self {
        let capacity_bytes = host.limits().row_bytes() / 2;
        Self {
            host: host.clone(),
            free_bytes: Semaphore::new(capacity_bytes).into(),
            capacity_bytes,
            rests_until: Cell::new(host.now()).into(),
        }
    }

    /// A full store applies nobody's commands, so a large one also waits until it cannot fill `store`.
    pub async fn enter_for(&self, store: &dyn Store, bytes: usize) -> Room {
        let room = self.enter(bytes).await;
        while !store.has_room_to_spare() {
            self.host.sleep(STORE_POLL).await;
        }
        room
    }

    pub async fn enter(&self, bytes: usize) -> Room {
        let is_wide = bytes > self.capacity_bytes / 4;
        let bytes = if is_wide { self.capacity_bytes } else { bytes };
        if self.free_bytes.available_permits() < bytes {
            base::rare!("shard: a large command waits for others to leave the log");
        }
        let permit = self.free_bytes.clone().acquire_many_owned(bytes as u32);
        let permit = permit.await.expect("the lane is never closed");
        if self.host.now() < self.rests_until.get() && !base::planted!("never-rest-the-lane") {
            self.host.sleep_until(self.rests_until.get()).await;
        }
        Room {
            _bytes: permit,
            rest: is_wide.then(|| Rest {
                host: self.host.clone(),
                since: self.host.now(),
                until: self.rests_until.clone(),
            }),
        }
    }
}

impl Drop for Rest {
    fn drop(&mut self) {
        let now = self.host.now();
        self.until.set(now + (2 * (now - self.since)).min(MAX_REST));
    }
}
