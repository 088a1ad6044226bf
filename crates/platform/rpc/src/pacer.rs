//! Holds a busy coordinator's requests to its shards to a budget of frames.
//!
//! A turn's parcels for one peer share a frame, but a coordinator with many peers has little for
//! each in any one turn. It would send a packet for almost every message, and its network would
//! give out long before its processor. So above the budget a link waits for its slot, and gathers
//! meanwhile.
//!
//! With few peers the budget applies only while many calls are unanswered, since until then a wait
//! would gather almost nothing. With many peers it always applies, and is tighter.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Instant};

/// What one frame takes of the budget.
const FRAME_COST: Duration = Duration::from_micros(100);
/// The same with at least [`MANY_PEERS`].
const WIDE_FRAME_COST: Duration = Duration::from_micros(200);
const MANY_PEERS: usize = 24;
/// How many frames ahead of the budget a burst may run.
const BURST_FRAMES: u32 = 10;
/// With few peers, and fewer calls than this unanswered, no frame waits.
const BUSY_CALLS: usize = 192;

#[derive(Default)]
pub struct Pacer {
    /// When the frames sent so far will have been paid for.
    paid_at: Cell<Instant>,
    open_calls: Cell<usize>,
    peers: Cell<usize>,
}

/// Counts one call as unanswered until it is dropped.
pub struct OpenCall(Rc<Pacer>);

impl Pacer {
    pub fn add_peer(&self) {
        self.peers.update(|count| count + 1);
    }

    pub fn open_call(self: &Rc<Self>) -> OpenCall {
        self.open_calls.update(|count| count + 1);
        OpenCall(self.clone())
    }

    pub async fn await_slot(&self, host: &Host) {
        let cost = match self.peers.get() {
            MANY_PEERS.. => WIDE_FRAME_COST,
            _ if self.open_calls.get() >= base::knob(1) as usize => Duration::from_micros(base::knob(0)),
            _ => return,
        };
        let now = host.now();
        let slot = self.paid_at.get().max(now);
        self.paid_at.set(slot + cost);
        if slot > now + cost * base::knob(2) as u32 {
            host.sleep(slot - now - cost * base::knob(2) as u32).await;
        }
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.0.open_calls.update(|count| count - 1);
    }
}
