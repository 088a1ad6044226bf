//! Holds all of a node's copying, in and out, to the rate that its transactions can bear.
//!
//! As in TCP's congestion control, the rate grows by a step in each period of copying. It shrinks a little
//! after one in which a sync of the log or a round trip was slow, and by half if that was very slow. A sync is
//! timed until its thread sees it end, so a want of processors shows too. See journal/refills.md.

use std::sync::Mutex;
use std::time::Duration;

use base::Instant;

use crate::commons::{Flag, lock};

/// A transfer waits for several syncs and round trips, and should end within 50 ms.
const TOLERABLE_DELAY: Duration = Duration::from_millis(10);
const HARMFUL_DELAY: Duration = Duration::from_millis(20);
/// A shard that lacks a copy is at risk, so copying never yields altogether.
const MIN_BYTES_PER_SECOND: usize = 32 << 20;
const PERIOD: Duration = Duration::from_millis(100);
const STEPS_TO_THE_MOST: usize = 32;

pub struct Throttle {
    max_bytes_per_second: usize,
    was_delayed: Flag,
    was_harmed: Flag,
    state: Mutex<State>,
}

struct State {
    bytes_per_second: usize,
    period_ends_at: Instant,
    /// When the bytes booked so far will have been paid for.
    paid_at: Instant,
}

impl Throttle {
    pub fn new(max_bytes_per_second: usize) -> Self {
        Self {
            max_bytes_per_second,
            was_delayed: Flag::default(),
            was_harmed: Flag::default(),
            state: Mutex::new(State {
                bytes_per_second: MIN_BYTES_PER_SECOND,
                period_ends_at: Instant::default(),
                paid_at: Instant::default(),
            }),
        }
    }

    /// Something that transactions wait for has taken this long.
    pub fn note_delay(&self, delay: Duration) {
        if delay > TOLERABLE_DELAY {
            self.was_delayed.raise();
        }
        if delay > HARMFUL_DELAY {
            self.was_harmed.raise();
        }
    }

    /// Takes a place in the queue, and says when all before it will have been paid for.
    pub fn book(&self, now: Instant, bytes: usize) -> Instant {
        let mut state = lock(&self.state);
        if now >= state.period_ends_at {
            let rate = match (self.was_harmed.take(), self.was_delayed.take()) {
                (true, _) => state.bytes_per_second / 2,
                (false, true) => state.bytes_per_second / 8 * 7,
                (false, false) => {
                    state.bytes_per_second + self.max_bytes_per_second / STEPS_TO_THE_MOST
                }
            };
            state.bytes_per_second =
                (rate.max(MIN_BYTES_PER_SECOND)).min(self.max_bytes_per_second);
            state.period_ends_at = now + PERIOD;
        }
        let turn = now.max(state.paid_at);
        state.paid_at =
            turn + Duration::from_secs_f64(bytes as f64 / state.bytes_per_second as f64);
        turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many MiB are copied in the tenth second, if each sync takes `sync`.
    fn rate_beside(sync: Duration) -> usize {
        let (throttle, mut now, mut mib) = (Throttle::new(400 << 20), Instant::default(), 0);
        while now.since_start.as_secs() < 10 {
            mib += usize::from(now.since_start.as_secs() == 9);
            throttle.note_delay(sync);
            now = throttle.book(now, 1 << 20);
        }
        mib
    }

    #[test]
    fn copying_speeds_up_only_while_syncs_are_quick() {
        assert_eq!(rate_beside(Duration::from_millis(2)), 400);
        assert_eq!(rate_beside(Duration::from_millis(15)), 32);
        assert_eq!(rate_beside(Duration::from_millis(40)), 32);
    }
}
