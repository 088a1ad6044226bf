//! Holds a busy coordinator's requests to its shards to a budget of frames.
//!
//! A turn's parcels for one peer share a frame, but a coordinator with many peers has little for
//! each in any one turn. It would send a packet for almost every message, and its network would
//! give out long before its processor. So above the budget a link waits for its slot, and gathers
//! meanwhile.
//!
//! With few peers the budget applies only while many calls are unanswered, since until then a wait
//! would gather almost nothing. In a *wide* cluster, busy links send in [rounds](crate::rounds) instead.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Instant};

use crate::rounds::Rounds;

/// What one frame takes of the budget.
const FRAME_COST: Duration = Duration::from_micros(100);
/// How many frames ahead of the budget a burst may run.
const BURST_FRAMES: u32 = 10;
/// With few peers, and fewer calls than this unanswered, no frame waits.
const BUSY_CALLS: usize = 192;

#[derive(Default)]
pub struct Pacer {
    /// When the frames sent so far will have been paid for.
    paid_at: Cell<Instant>,
    open_calls: Cell<usize>,
    data_nodes: Cell<usize>,
    rounds: Cell<Rounds>,
}

/// Counts one call as unanswered until it is dropped.
pub struct OpenCall(Rc<Pacer>);

impl Pacer {
    pub fn set_data_nodes(&self, count: usize) {
        self.data_nodes.set(count);
    }

    pub fn open_call(self: &Rc<Self>) -> OpenCall {
        self.open_calls.update(|count| count + 1);
        OpenCall(self.clone())
    }

    pub fn note_reply_time(&self, sample: Duration) {
        self.rounds.update(|it| it.with_reply_time(sample));
    }

    pub fn note_oracle_time(&self, now: Instant, time: Duration) {
        self.rounds.update(|it| it.with_reading(now, time));
    }

    /// The length of a round, if the cluster is wide.
    pub fn round(&self, host: &Host) -> Option<Duration> {
        let peers = self.data_nodes.get();
        (peers >= host.limits().wide_from).then(|| self.rounds.get().length(peers))
    }

    /// Waits until a link may send. One that `is_urgent` has four turns in a round.
    pub async fn await_slot(&self, host: &Host, last_sent: Instant, is_urgent: bool) {
        let slot = match (self.round(host), self.open_calls.get()) {
            (Some(round), calls) if calls >= host.limits().wide_from => {
                let length = if is_urgent { round / 4 } else { round };
                self.rounds.get().next_after(last_sent, length)
            }
            (None, BUSY_CALLS..) => self.book_frame(host.now()),
            _ => return,
        };
        if host.now() < slot {
            host.sleep_until(slot).await;
        }
    }

    fn book_frame(&self, now: Instant) -> Instant {
        let slot = self.paid_at.get().max(now);
        self.paid_at.set(slot + FRAME_COST);
        now + (slot - now).saturating_sub(FRAME_COST * BURST_FRAMES)
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.0.open_calls.update(|count| count - 1);
    }
}
