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

use base::{Host, Instant, knobs};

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
    round_trip: Cell<Duration>,
    /// What the oracle's clock is ahead by.
    lead: Cell<Duration>,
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

    /// Moves towards the median by small steps.
    pub fn note_round_trip(&self, sample: Duration) {
        let step = self.round_trip.get() / 256 + Duration::from_micros(2);
        self.round_trip.update(|it| {
            if sample > it {
                it + step
            } else {
                it.saturating_sub(step)
            }
        });
    }

    pub fn note_time(&self, now: Instant, time: Duration) {
        let lead = time.saturating_sub(now.since_start);
        self.lead
            .update(|it| lead.max(it.saturating_sub(Duration::from_micros(5))));
    }

    pub fn period(&self) -> Duration {
        match knobs::span("period") {
            Duration::ZERO => (self.round_trip.get() * knobs::get("alpha") as u32 / 100)
                .min(Duration::from_millis(25)),
            fixed => fixed,
        }
    }

    pub async fn await_slot(&self, host: &Host, last_sent: Instant, is_urgent: bool) {
        if knobs::get("mode") > 0 && self.peers.get() >= MANY_PEERS {
            let period = if is_urgent && knobs::get("draw") > 0 {
                knobs::span("draw")
            } else {
                self.period()
            };
            let now = host.now();
            if now - last_sent >= period || self.open_calls.get() < 32 {
                return;
            }
            let lead = if knobs::get("mode") == 3 {
                self.lead.get()
            } else {
                Duration::ZERO
            };
            let past = Duration::from_nanos(
                ((last_sent.since_start + lead + period / 8).as_nanos() % period.as_nanos()) as u64,
            );
            return match knobs::get("mode") {
                1 => host.sleep_until(last_sent + period).await,
                _ => {
                    host.sleep_until(last_sent + (period + period / 8 - past))
                        .await
                }
            };
        }
        let cost = match self.peers.get() {
            MANY_PEERS.. => WIDE_FRAME_COST,
            _ if self.open_calls.get() >= BUSY_CALLS => FRAME_COST,
            _ => return,
        };
        let now = host.now();
        let slot = self.paid_at.get().max(now);
        self.paid_at.set(slot + cost);
        if slot > now + cost * BURST_FRAMES {
            host.sleep(slot - now - cost * BURST_FRAMES).await;
        }
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.0.open_calls.update(|count| count - 1);
    }
}
