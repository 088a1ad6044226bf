//! Tells how far timestamps have leapt, so that a leap does not pass for time gone by.
//!
//! An oracle that takes over unbidden starts above all that its predecessor had reserved, or at its
//! own wall clock. Every snapshot then looks seconds older than it is. A safe-point service that
//! started after the leap can still tell it, by how far the timestamps are ahead of its own wall clock.

use std::collections::VecDeque;
use std::time::Duration;

use base::{Instant, Timestamp};

/// Beyond this many the oldest is forgotten, and its snapshots may be given up early.
const MAX_LEAPS: usize = 64;

#[derive(Default)]
pub struct Leaps {
    /// The highest timestamp that has been heard of, and when.
    latest: Option<(Timestamp, Instant)>,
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
            None => (wall.min(timestamp), now),
        };
        let gain = Duration::from_nanos(timestamp.0 - before.0).saturating_sub(now - heard_at);
        if gain > jitter && !base::planted!("take-a-leap-for-time-gone-by") {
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
