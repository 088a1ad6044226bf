//! Holds all of a node's copying, in and out, to the rate that its transactions can bear.
//!
//! As in TCP's congestion control, the rate grows by a step in each period of copying. It shrinks a little
//! after one in which a sync of the log or a round trip was slow, and by half if that was very slow. A sync is
//! timed until its thread sees it end, so a want of processors shows too. See journal/refills.md.
//!
//! Some disks and networks are slow with no copying at all, and yielding gains nothing there. So the delays
//! from before a copy began, or those that remain at the least rate, are taken to be *usual*. Only what exceeds
//! those counts as slow.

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
/// While nothing is copied, the calm delay rises to a longer one within about this many periods,
const PERIODS_TO_RISE: u32 = 4;
/// and falls within this many. So it stays near the longest of the delays that recur, as a p99 does.
const PERIODS_TO_FALL: u32 = 64;
/// The delay at the least rate is learned within about this many periods.
const PERIODS_TO_LEARN: u32 = 16;
/// At any other rate it fades over this many, so that it is measured again in a long copy.
const PERIODS_TO_FORGET: u32 = 1024;
/// A shard that lacks a copy is at risk, so copying never yields altogether.
const MIN_BYTES_PER_SECOND: usize = 32 << 20;
const PERIOD: Duration = Duration::from_millis(100);
/// After so long with no copying, all that was copied has been flushed, and causes no more delays.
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
    /// The delays with no copying. A node that is refilled as soon as it starts has had no time to measure them,
    /// so they start at the most. That node leads no shard until it is full, so few transactions wait for it.
    calm_delay: Duration,
    delay_at_least_rate: Duration,
    last_booked_at: Option<Instant>,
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
                bytes_per_second: MIN_BYTES_PER_SECOND.min(max_bytes_per_second),
                calm_delay: MAX_USUAL_DELAY,
                delay_at_least_rate: Duration::ZERO,
                last_booked_at: None,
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

    /// Learns the calm delay, if nothing is being copied. Any thread may call this, about once a period.
    pub fn tick(&self, now: Instant) {
        let mut state = lock(&self.state);
        let is_idle = (state.last_booked_at).is_none_or(|it| now >= it + IDLE_AFTER);
        if is_idle && now >= state.period_ends_at {
            let (worst, calm) = (self.take_worst().min(MAX_USUAL_DELAY), state.calm_delay);
            let periods = match worst > calm {
                true => PERIODS_TO_RISE,
                false => PERIODS_TO_FALL,
            };
            state.calm_delay = (calm * (periods - 1) + worst) / periods;
            (state.delay_at_least_rate, state.period_ends_at) = (Duration::ZERO, now + PERIOD);
        }
    }

    /// Takes a place in the queue, and says when all before it will have been paid for.
    pub fn book(&self, now: Instant, bytes: usize) -> Instant {
        let mut state = lock(&self.state);
        state.last_booked_at = Some(now);
        if now >= state.period_ends_at {
            self.end_period(&mut state, now);
        }
        let turn = now.max(state.paid_at);
        state.paid_at =
            turn + Duration::from_secs_f64(bytes as f64 / state.bytes_per_second as f64);
        turn
    }

    fn take_worst(&self) -> Duration {
        Duration::from_micros(self.worst_micros.swap(0, Relaxed))
    }

    fn end_period(&self, state: &mut State, now: Instant) {
        let (worst, rate, slowest) = (
            self.take_worst(),
            state.bytes_per_second,
            state.delay_at_least_rate,
        );
        state.delay_at_least_rate = match rate <= MIN_BYTES_PER_SECOND {
            true => {
                (slowest * (PERIODS_TO_LEARN - 1) + worst.min(MAX_USUAL_DELAY)) / PERIODS_TO_LEARN
            }
            false => slowest - slowest / PERIODS_TO_FORGET,
        };
        let usual = slowest.max(state.calm_delay);
        let rate = if worst > HARMFUL_DELAY.max(2 * usual) {
            rate / 2
        } else if worst > TOLERABLE_DELAY.max(usual * 3 / 2) {
            rate / 8 * 7
        } else {
            rate + self.max_bytes_per_second / STEPS_TO_THE_MOST
        };
        if rate < state.bytes_per_second {
            tracing::debug!(
                ?worst,
                ?usual,
                mib_per_second = rate >> 20,
                "copying slows down"
            );
        }
        state.bytes_per_second = (rate.max(MIN_BYTES_PER_SECOND)).min(self.max_bytes_per_second);
        state.period_ends_at = now + PERIOD;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean MiB a second after the first ten seconds, if a sync takes so many milliseconds at each rate.
    fn rate_beside(sync_ms: impl Fn(usize) -> u64) -> usize {
        rate_after(60, |rate, _| sync_ms(rate))
    }

    /// The same for a copy that begins so long after the node. A sync's time may also depend on the period.
    fn rate_after(calm_seconds: u64, sync_ms: impl Fn(usize, u128) -> u64) -> usize {
        let (throttle, mut now, mut mib) = (Throttle::new(400 << 20), Instant::default(), 0);
        let sync = |rate, now: Instant| {
            let period = now.since_start.as_millis() / PERIOD.as_millis();
            throttle.note_delay(Duration::from_millis(sync_ms(rate, period)));
            throttle.tick(now);
        };
        while now.since_start.as_secs() < calm_seconds {
            sync(0, now);
            now = now + PERIOD;
        }
        while now.since_start.as_secs() < calm_seconds + 130 {
            mib += usize::from(now.since_start.as_secs() >= calm_seconds + 10);
            let rate = lock(&throttle.state).bytes_per_second >> 20;
            sync(rate, now);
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
    fn slow_syncs_that_came_before_the_copy_do_not_slow_it() {
        let now_and_then = |_, period: u128| if period.is_multiple_of(5) { 22 } else { 2 };
        assert_eq!([60, 0].map(|it| rate_after(it, now_and_then)), [400, 400]);
        let caused = rate_after(60, |rate, period| {
            if rate > 0 {
                now_and_then(rate, period)
            } else {
                2
            }
        });
        assert!(caused < 120, "{caused}");
    }

    #[test]
    fn a_node_that_has_just_started_still_yields_to_a_saturated_disk() {
        let saturating = rate_after(0, |rate, _| if rate > 150 { 60 } else { 2 });
        assert!((80..=160).contains(&saturating), "{saturating}");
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
