//! Holds a busy coordinator's requests to its shards to a budget of 10,000 frames a second.
//!
//! A turn's parcels for one peer share a frame, but a coordinator with many peers has little for
//! each in any one turn. It would send a packet for almost every message, and its network would
//! give out long before its processor. So above the budget a link waits for its slot, and gathers
//! meanwhile.
//!
//! The budget applies only while many calls are unanswered. With few, a wait would gather almost
//! nothing, and they cannot flood a network. If the network slows, calls pile up and pacing begins.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Instant};

/// What one frame takes of the budget.
const FRAME_COST: Duration = Duration::from_micros(100);
/// How far ahead of the budget a burst may run.
const BURST: Duration = Duration::from_millis(1);
/// With fewer calls than this unanswered, no frame waits.
const BUSY_CALLS: usize = 192;

#[derive(Default)]
pub struct Pacer {
    /// When the frames sent so far will have been paid for.
    paid_at: Cell<Instant>,
    open_calls: Cell<usize>,
}

/// Counts one call as unanswered until it is dropped.
pub struct OpenCall(Rc<Pacer>);

impl Pacer {
    pub fn open_call(self: &Rc<Self>) -> OpenCall {
        self.open_calls.update(|count| count + 1);
        OpenCall(self.clone())
    }

    pub async fn await_slot(&self, host: &Host) {
        if self.open_calls.get() < BUSY_CALLS {
            return;
        }
        let now = host.now();
        let slot = self.paid_at.get().max(now);
        self.paid_at.set(slot + FRAME_COST);
        if slot > now + BURST {
            host.sleep(slot - now - BURST).await;
        }
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.0.open_calls.update(|count| count - 1);
    }
}
