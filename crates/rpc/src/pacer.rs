//! Holds a coordinator's requests to its shards to a budget of 10,000 frames a second.
//!
//! A turn's parcels for one peer share a frame, but a coordinator with many peers has little for
//! each in any one turn. It would send a packet for almost every message, and its network would
//! give out long before its processor. So above the budget a link waits for its slot, and gathers
//! meanwhile. Below it, nothing ever waits.

use std::cell::Cell;
use std::time::Duration;

use base::{Host, Instant};

/// What one frame takes of the budget.
const FRAME_COST: Duration = Duration::from_micros(100);
/// How far ahead of the budget a burst may run.
const BURST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Pacer {
    /// When the frames sent so far will have been paid for.
    paid_at: Cell<Instant>,
}

impl Pacer {
    pub async fn await_slot(&self, host: &Host) {
        let now = host.now();
        let slot = self.paid_at.get().max(now);
        self.paid_at.set(slot + FRAME_COST);
        if slot > now + BURST {
            host.sleep(slot - now - BURST).await;
        }
    }
}
