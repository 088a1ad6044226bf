//! Converts between timestamps and times of day.
//!
//! A timestamp usually reads as the time at which it was issued. But timestamps leap ahead when a primary takes
//! over, when a shard's new leader skips a lease, and after a forced recovery or a restore. They then run
//! [slow](crate::pace) until the wall clock has caught up, so leaps that come close together add up.
//!
//! ```text
//! lead    |\  |\
//!         | \ | \
//!     |\  |  \|  \
//! ____| \_|       \______ time
//! ```
//!
//! The primary logs a [`Lead`] at each leap, before it issues any later timestamp. The rate at which a lead
//! shrinks is known, so those records give the time of every timestamp. A cluster logs them from version 9 on.
//!
//! Where they leave doubt, both conversions err towards the past. So "nothing before this time is lost" holds,
//! and "as of this time" has nothing that came later.

use std::time::Duration;

use base::Timestamp;
use serde::{Deserialize, Serialize};

use crate::Succession;
use crate::machine::FORCED_RECOVERY_MARGIN;
use crate::pace::SLEW;

/// The oracles forget the oldest beyond this many. Earlier timestamps are then taken as they read.
const MAX_LOGGED_LEADS: usize = 1024;

/// A reading of the primary oracle's wall clock, in nanoseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimeOfDay(pub u64);

impl TimeOfDay {
    /// The nearest to a count that may be out of range.
    pub fn nearest(nanoseconds: i128) -> Self {
        Self(nanoseconds.clamp(0, u64::MAX.into()) as u64)
    }
}

/// When timestamps had reached `from`, they were `ahead` of the wall clock by so much.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lead {
    pub from: Timestamp,
    pub ahead: Duration,
}

impl Lead {
    /// What is left of it at a later timestamp, if there has been no other leap.
    pub fn left_at(self, later: Timestamp) -> Duration {
        let advance = Duration::from_nanos(later.0.saturating_sub(self.from.0));
        self.ahead.saturating_sub(advance / (SLEW - 1))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar {
    /// Oldest first.
    leads: Vec<Lead>,
    /// Timestamps may at any time have been this much further ahead.
    #[serde(skip)]
    doubt: Duration,
}

impl Calendar {
    /// The time of day at which timestamps reached `moment`. Whatever was acknowledged before that time
    /// committed at or before `moment`. A later moment never has an earlier time.
    pub fn time_of(&self, moment: Timestamp) -> TimeOfDay {
        // A timestamp that a leap has skipped was passed at the time of that leap.
        let later_leaps = self.leads[self.count_up_to(moment)..].iter();
        let times = later_leaps.map(|lead| lead.from - lead.ahead);
        let own = moment - self.lead_before(moment).left_at(moment);
        TimeOfDay((times.fold(own, Ord::min) - self.doubt).0)
    }

    /// The last timestamp that had been reached by `time`.
    pub fn moment_at(&self, time: TimeOfDay) -> Timestamp {
        let (mut reached, mut last_possible) = (0, u64::MAX);
        while reached < last_possible {
            let middle = reached + (last_possible - reached).div_ceil(2);
            match self.time_of(Timestamp(middle)) <= time {
                true => reached = middle,
                false => last_possible = middle - 1,
            }
        }
        Timestamp(reached)
    }

    pub fn is_empty(&self) -> bool {
        self.leads.is_empty()
    }

    /// Takes in the leads that `other` knows.
    pub fn merge(&mut self, other: Self) {
        self.leads.extend(other.leads);
        self.leads.sort();
        self.leads.dedup();
    }

    /// Assumes the longest possible leap at each of these `successions`, oldest first, whose lead is not known.
    /// That keeps [`Self::time_of`] safe, and makes [`Self::moment_at`] unsafe.
    pub(crate) fn allowing_for(
        logged: Option<Self>,
        successions: &[Succession],
        window: Duration,
    ) -> Self {
        let known = logged.as_ref().map(|logged| logged.leads.len());
        let mut calendar = logged.unwrap_or_default();
        for (place, succession) in successions.iter().enumerate() {
            let (from, earlier) = (succession.resumed, calendar.lead_before(succession.resumed));
            if earlier.from == from || succession.ceiling == Timestamp::ZERO {
                continue;
            }
            // The oracles forget their successions at a forced recovery, so the first may follow one.
            let leap = match place {
                0 => window + FORCED_RECOVERY_MARGIN,
                _ => window,
            };
            let ahead = earlier.left_at(from - leap) + leap;
            (calendar.leads).insert(calendar.count_up_to(from), Lead { from, ahead });
        }
        if known != Some(calendar.leads.len()) {
            // Shards' new leaders may have had timestamps leap too, but never further ahead than this.
            calendar.doubt = window / 2;
        }
        calendar
    }

    /// The part that bears on the timestamps from `first` on.
    pub(crate) fn since(&self, first: Timestamp) -> Self {
        let leads = self.leads[self.count_up_to(first).saturating_sub(1)..].to_vec();
        Self { leads, ..*self }
    }

    /// Adds a lead from the oracles' log. A primary that logged one and issued nothing binds no successor.
    pub(crate) fn push(&mut self, lead: Lead) {
        self.leads.retain(|earlier| earlier.from < lead.from);
        if self.leads.len() >= MAX_LOGGED_LEADS {
            self.leads.remove(0);
        }
        self.leads.push(lead);
    }

    /// The last that began at or before `moment`.
    pub(crate) fn lead_before(&self, moment: Timestamp) -> Lead {
        let earlier = &self.leads[..self.count_up_to(moment)];
        earlier.last().copied().unwrap_or_default()
    }

    fn count_up_to(&self, moment: Timestamp) -> usize {
        self.leads.partition_point(|lead| lead.from <= moment)
    }
}

#[cfg(test)]
mod tests {
    use base::Term;

    use super::*;

    const SECOND: u64 = 1_000_000_000;

    fn calendar_of(leads: &[(u64, u64)]) -> Calendar {
        let lead = |&(from, ahead)| Lead {
            from: Timestamp(from * SECOND),
            ahead: Duration::from_secs(ahead),
        };
        let leads = leads.iter().map(lead).collect();
        let doubt = Duration::ZERO;
        Calendar { leads, doubt }
    }

    #[test]
    fn a_lead_is_taken_off_until_the_wall_clock_has_caught_up() {
        let calendar = calendar_of(&[(102, 2)]);
        for (moment, time) in [(99, 99), (102, 100), (111, 110), (120, 120), (500, 500)] {
            let (moment, time) = (Timestamp(moment * SECOND), TimeOfDay(time * SECOND));
            assert_eq!(calendar.time_of(moment), time);
            assert_eq!(calendar.moment_at(time), moment);
        }
        let skipped = Timestamp(101 * SECOND);
        assert_eq!(calendar.time_of(skipped), TimeOfDay(100 * SECOND));
    }

    #[test]
    fn a_time_that_is_shown_gives_back_the_same_timestamp() {
        let calendar = calendar_of(&[(102, 2), (110, 3)]);
        for moment in (0..30).map(|it| Timestamp(111 * SECOND + it)) {
            assert_eq!(calendar.moment_at(calendar.time_of(moment)), moment);
        }
    }

    #[test]
    fn a_succession_whose_lead_was_not_logged_is_taken_to_have_leapt_as_far_as_it_could() {
        let succession = |ceiling, resumed| Succession {
            term: Term(1),
            inherited: 0,
            ceiling: Timestamp(ceiling * SECOND),
            resumed: Timestamp(resumed * SECOND),
        };
        let successions = [(0, 50), (102, 102), (113, 113)].map(|it| succession(it.0, it.1));
        let logged = Some(calendar_of(&[(102, 2)]));
        let calendar = Calendar::allowing_for(logged, &successions, Duration::from_secs(2));
        assert_eq!(calendar.leads, calendar_of(&[(102, 2), (113, 3)]).leads);
        let time = calendar.time_of(Timestamp(113 * SECOND));
        assert_eq!(time, TimeOfDay(109 * SECOND));
    }
}
