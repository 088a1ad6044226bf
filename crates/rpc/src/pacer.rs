//! Holds the requests of a busy node to a budget of frames.
//!
//! A turn's parcels for one peer share a frame, but a coordinator with many peers has little for
//! each in any one turn. It would send a packet for almost every message, and its network would
//! give out long before its processor. So above the budget a link waits for its slot, and gathers
//! meanwhile. Below it, nothing ever waits.

use std::cell::Cell;
use std::time::Duration;

use base::{Host, Instant};

/// What one frame takes of the budget.
const FRAME_COST: Duration = Duration::from_micros(50);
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
        self.paid_at
            .set(slot + crate::knob("FRAME_US").map_or(FRAME_COST, Duration::from_micros));
        if slot > now + BURST {
            host.sleep(slot - now - BURST).await;
        }
    }
}
