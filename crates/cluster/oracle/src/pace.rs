//! Keeps timestamps near the wall clock without trusting it.

use std::time::Duration;

use base::{Instant, Timestamp};

/// Timestamps run at most one part in this many faster or slower than the monotonic clock.
pub const SLEW: u32 = 10;
/// A new primary follows its wall clock this far ahead at once, to make up for an outage.
const MAX_LEAP: Duration = Duration::from_secs(60 * 60);
/// Clocks agree if they are no further apart than this.
const MAX_SKEW: Duration = Duration::from_secs(60);

/// A time that advances with the monotonic clock, and leans towards the wall clock.
pub struct Pace {
    time: Timestamp,
    read_at: Instant,
    /// How much of its [leaps](Self::leap_to) it has yet to make up for by running slow.
    lead: Duration,
}

impl Pace {
    /// Carries on from `earlier`, which is zero in a new cluster.
    pub fn resume(earlier: Timestamp, now: Instant, wall_clock: Duration) -> Self {
        let wall = Timestamp::ZERO + wall_clock;
        let time = match earlier {
            Timestamp::ZERO => wall,
            _ => wall.clamp(earlier, earlier + MAX_LEAP),
        };
        Self {
            time,
            read_at: now,
            lead: Duration::ZERO,
        }
    }

    /// Whether the wall clock is further ahead than a new primary goes on its own word.
    pub fn is_far_behind(&self, wall_clock: Duration) -> bool {
        Timestamp::ZERO + wall_clock > self.time + MAX_SKEW
    }

    /// Goes all the way to the wall clock, if there are `others` and all of them agree with it.
    pub fn catch_up(&mut self, now: Instant, wall_clock: Duration, others: &[Duration]) {
        let agrees = |other: &Duration| other.abs_diff(wall_clock) <= MAX_SKEW;
        if !others.is_empty() && others.iter().all(agrees) {
            self.time = self.time.max(Timestamp::ZERO + wall_clock);
            self.read_at = now;
        }
    }

    pub fn read(&mut self, now: Instant, wall_clock: Duration) -> Timestamp {
        let elapsed = now - self.read_at;
        let steady = self.time + elapsed;
        let leeway = elapsed / SLEW;
        self.time = (Timestamp::ZERO + wall_clock).clamp(steady - leeway, steady + leeway);
        self.read_at = now;
        self.lead = self.lead.saturating_sub(leeway);
        self.time
    }

    /// How far it has to go to reach `target`.
    pub fn distance_to(&self, target: Timestamp) -> Duration {
        Duration::from_nanos(target.0.saturating_sub(self.time.0))
    }

    /// Goes straight to `target`, however far ahead that is. It counts against no later [leap](Self::leap_to).
    pub fn overtake(&mut self, target: Timestamp) {
        self.time = self.time.max(target);
    }

    /// Goes straight to `target`, unless its leaps would then have put it more than `max_lead` ahead.
    /// Returns whether it has reached that. It must just have been [read](Self::read).
    pub fn leap_to(&mut self, target: Timestamp, max_lead: Duration) -> bool {
        let length = self.distance_to(target);
        let is_allowed = self.lead + length <= max_lead;
        if is_allowed {
            (self.time, self.lead) = (self.time + length, self.lead + length);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);

    /// How far timestamps move in ten seconds, during which the wall clock comes to `wall_clock`.
    fn advance(wall_clock: Duration) -> Duration {
        let mut pace = Pace::resume(Timestamp::ZERO, Instant::default(), 50 * YEAR);
        let time = pace.read(Instant::default() + 10 * SECOND, wall_clock);
        Duration::from_nanos(time.0) - 50 * YEAR
    }

    #[test]
    fn a_sound_clock_is_followed_exactly() {
        assert_eq!(advance(50 * YEAR + 10 * SECOND), 10 * SECOND);
    }

    #[test]
    fn a_stepped_clock_neither_freezes_timestamps_nor_throws_them_ahead() {
        assert_eq!(advance(49 * YEAR), 9 * SECOND);
        assert_eq!(advance(51 * YEAR), 11 * SECOND);
    }

    #[test]
    fn leaps_add_up_to_no_more_than_the_limit_and_the_wall_clock_is_then_regained() {
        let (start, origin) = (Timestamp::ZERO + 50 * YEAR, Instant::default());
        let mut pace = Pace::resume(Timestamp::ZERO, origin, 50 * YEAR);
        assert!(!pace.leap_to(Timestamp(u64::MAX), 3 * SECOND));
        for seconds in [2, 1, 2, 3] {
            assert!(pace.leap_to(start + seconds * SECOND, 3 * SECOND));
        }
        assert!(!pace.leap_to(start + 4 * SECOND, 3 * SECOND));
        assert_eq!(pace.read(origin, 50 * YEAR), start + 3 * SECOND);

        let later = 30 * SECOND;
        assert_eq!(pace.read(origin + later, 50 * YEAR + later), start + later);
        assert!(pace.leap_to(start + later + 3 * SECOND, 3 * SECOND));
    }

    #[test]
    fn a_new_primary_never_starts_below_its_predecessor_nor_far_above() {
        let earlier = Timestamp::ZERO + 50 * YEAR;
        let start = |wall_clock| Pace::resume(earlier, Instant::default(), wall_clock).time;
        assert_eq!(start(49 * YEAR), earlier);
        assert_eq!(start(51 * YEAR), earlier + MAX_LEAP);
    }
}
