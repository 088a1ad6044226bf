//! Tells how far timestamps have leapt, so that a leap does not pass for time gone by.
//!
//! An oracle that takes over unbidden starts above all that its predecessor had reserved, or at its
//! own wall clock. Every snapshot then looks seconds older than it is. A safe-point service that
//! started after the leap can still tell it, by how far the timestamps are ahead of its own wall clock.
//! If that was set forward too, only a data node that kept running can, and tells the service ([`Witness`]).

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Timestamp};

use super::ROUNDS_IN_RETENTION;

/// Beyond this many the oldest is forgotten, and its snapshots may be given up early.
const MAX_LEAPS: usize = 64;
/// More than timestamps leap when an oracle merely takes over.
const LEAST_WITNESSED_LEAP: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Leaps {
    /// The highest timestamp that has been heard of, and when.
    latest: Option<(Timestamp, Instant)>,
    /// The timestamp from which leaps are counted.
    first: Timestamp,
    /// When each leap was heard of, and its length.
    leaps: VecDeque<(Instant, Duration)>,
}

impl Leaps {
    /// Notes a fresh timestamp. A gain on the clock within `jitter` is put down to the network.
    pub fn note(&mut self, timestamp: Timestamp, now: Instant, wall: Timestamp, jitter: Duration) {
        if timestamp <= self.latest.map_or(Timestamp::ZERO, |(latest, _)| latest) {
            return;
        }
        let (before, heard_at) = match self.latest.replace((timestamp, now)) {
            Some(earlier) => earlier,
            None if base::planted!("miss-a-leap-before-the-start") => return,
            None => {
                self.first = wall.min(timestamp);
                (self.first, now)
            }
        };
        let gain = Duration::from_nanos(timestamp.0 - before.0).saturating_sub(now - heard_at);
        if gain > jitter {
            self.push(now, gain);
        }
    }

    /// Takes a data node's word that timestamps would be at `unleapt` by now, had they not leapt.
    pub fn note_witnessed(&mut self, unleapt: Timestamp, now: Instant) {
        if unleapt + LEAST_WITNESSED_LEAP < self.first {
            self.push(now, Duration::from_nanos(self.first.0 - unleapt.0));
            self.first = unleapt;
        }
    }

    fn push(&mut self, now: Instant, gain: Duration) {
        if !base::planted!("take-a-leap-for-time-gone-by") {
            base::rare!("shard: a safe-point service sees timestamps leap");
            if self.leaps.len() == MAX_LEAPS {
                self.leaps.pop_front();
            }
            self.leaps.push_back((now, gain));
        }
    }

    /// How far timestamps have moved in the last `span` of real time.
    pub fn stretch(&self, span: Duration, now: Instant) -> Duration {
        let within = self.leaps.iter().filter(|(at, _)| now - *at <= span);
        within.fold(span, |sum, (_, gain)| sum.saturating_add(*gain))
    }
}

/// Compares the timestamps that a data node hears of with its own monotonic clock.
#[derive(Default)]
pub struct Witness {
    latest: Option<(Timestamp, Instant)>,
    /// The last before a leap, and for how many more rounds that matters.
    before_leap: Option<((Timestamp, Instant), u32)>,
}

impl Witness {
    /// Notes one round's timestamp, which may be a `round` old. If timestamps have leapt lately, returns
    /// where they would otherwise be.
    pub fn note(
        &mut self,
        timestamp: Timestamp,
        now: Instant,
        round: Duration,
    ) -> Option<Timestamp> {
        let by_now = |(then, heard_at): (Timestamp, Instant)| then + (now - heard_at);
        self.before_leap =
            (self.before_leap).and_then(|(it, rounds)| Some((it, rounds.checked_sub(1)?)));
        if timestamp > self.latest.map_or(Timestamp::ZERO, |it| it.0)
            && let Some(last) = self.latest.replace((timestamp, now))
            && timestamp > by_now(last) + round + LEAST_WITNESSED_LEAP
        {
            let earliest = self.before_leap.map_or(last, |it| it.0);
            self.before_leap = Some((earliest, ROUNDS_IN_RETENTION));
        }
        let unleapt = by_now(self.before_leap?.0);
        (unleapt < timestamp && !base::planted!("witness-no-leap")).then_some(unleapt)
    }
}
