//! Holds all of a node's copying, in and out, to the rate that its transactions can bear.
//!
//! As in TCP's congestion control, the rate grows by a step in each period of copying. It shrinks a little
//! after one in which a sync of the log or a round trip was slow, and by half if that was very slow. A sync is
//! timed until its thread sees it end, so a want of processors shows too. See journal/refills.md.
//!
//! Some disks and networks are slow with no copying at all, and yielding gains nothing there. So the delays
//! that remain at the least rate are taken to be *usual*, and only what exceeds those counts as slow.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use base::Instant;

use crate::commons::lock;

/// A transfer waits for several syncs and round trips, and should end within 50 ms.
const TOLERABLE_DELAY: Duration = Duration::from_millis(10);
const HARMFUL_DELAY: Duration = Duration::from_millis(20);
/// A node whose delays are longer is overloaded, whatever the cause.
const MAX_USUAL_DELAY: Duration = Duration::from_millis(25);
/// The usual delay follows those at the least rate within about this many periods.
const PERIODS_TO_LEARN: u32 = 16;
/// At any other rate it fades over this many, so that it is measured again in a long copy.
const PERIODS_TO_FORGET: u32 = 1024;
/// A shard that lacks a copy is at risk, so copying never yields altogether.
const MIN_BYTES_PER_SECOND: usize = 32 << 20;
const PERIOD: Duration = Duration::from_millis(100);
/// After so long with no copying, the delays that have been noted tell nothing of the present.
const IDLE_AFTER: Duration = Duration::from_secs(5);
const STEPS_TO_THE_MOST: usize = 32;

pub struct Throttle {
    max_bytes_per_second: usize,
    /// The longest delay of this period.
    worst_micros: AtomicU64,
    state: Mutex<State>,
}

struct State {
    bytes_per_second: usize,
    usual_delay: Duration,
    period_ends_at: Instant,
    /// When the bytes booked so far will have been paid for.
    paid_at: Instant,
}

impl Throttle {
    pub fn new(max_bytes_per_second: usize) -> Self {
        Self {
            max_bytes_per_second,
            worst_micros: AtomicU64::default(),
            state: Mutex::new(State {
                bytes_per_second: MIN_BYTES_PER_SECOND,
                usual_delay: Duration::ZERO,
                period_ends_at: Instant::default(),
                paid_at: Instant::default(),
            }),
        }
    }

    /// Something that transactions wait for has taken this long.
    pub fn note_delay(&self, delay: Duration) {
        let micros = delay.as_micros() as u64;
        if micros > self.worst_micros.load(Relaxed) {
            self.worst_micros.fetch_max(micros, Relaxed);
        }
    }

    /// Takes a place in the queue, and says when all before it will have been paid for.
    pub fn book(&self, now: Instant, bytes: usize) -> Instant {
        let mut state = lock(&self.state);
        if now >= state.period_ends_at {
            self.end_period(&mut state, now);
        }
        let turn = now.max(state.paid_at);
        state.paid_at =
            turn + Duration::from_secs_f64(bytes as f64 / state.bytes_per_second as f64);
        turn
    }

    fn end_period(&self, state: &mut State, now: Instant) {
        let worst = Duration::from_micros(self.worst_micros.swap(0, Relaxed));
        let (rate, usual) = (state.bytes_per_second, state.usual_delay);
        state.usual_delay = if now >= state.period_ends_at + IDLE_AFTER {
            Duration::ZERO
        } else if rate <= MIN_BYTES_PER_SECOND {
            (usual * (PERIODS_TO_LEARN - 1) + worst.min(MAX_USUAL_DELAY)) / PERIODS_TO_LEARN
        } else {
            usual - usual / PERIODS_TO_FORGET
        };
        let rate = if worst > HARMFUL_DELAY.max(2 * usual) {
            rate / 2
        } else if worst > TOLERABLE_DELAY.max(usual * 3 / 2) {
            rate / 8 * 7
        } else {
            rate + self.max_bytes_per_second / STEPS_TO_THE_MOST
        };
        state.bytes_per_second = (rate.max(MIN_BYTES_PER_SECOND)).min(self.max_bytes_per_second);
        state.period_ends_at = now + PERIOD;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean MiB a second after the first ten seconds, if a sync takes so many milliseconds at each rate.
    fn rate_beside(sync_ms: impl Fn(usize) -> u64) -> usize {
        let (throttle, mut now, mut mib) = (Throttle::new(400 << 20), Instant::default(), 0);
        while now.since_start.as_secs() < 130 {
            mib += usize::from(now.since_start.as_secs() >= 10);
            let rate = lock(&throttle.state).bytes_per_second >> 20;
            throttle.note_delay(Duration::from_millis(sync_ms(rate)));
            now = throttle.book(now, 1 << 20);
        }
        mib / 120
    }

    #[test]
    fn copying_speeds_up_until_it_slows_the_syncs() {
        assert_eq!(rate_beside(|_| 2), 400);
        let saturating = rate_beside(|rate| if rate > 150 { 15 } else { 2 });
        assert!((120..=160).contains(&saturating), "{saturating}");
        let fragile = rate_beside(|rate| if rate > 32 { 40 } else { 2 });
        assert!(fragile <= 40, "{fragile}");
    }

    #[test]
    fn a_disk_that_is_slow_anyway_is_copied_to_quickly_but_an_overloaded_node_is_not() {
        let steady = rate_beside(|_| 15);
        assert!(steady >= 200, "{steady}");
        let saturating = rate_beside(|rate| if rate > 150 { 40 } else { 15 });
        assert!((80..=160).contains(&saturating), "{saturating}");
        assert_eq!(rate_beside(|_| 60), 32);
    }
}
