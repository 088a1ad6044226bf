//! Notices that the oracles' disks or links cannot keep up with the rows that commits carry.
//!
//! An entry's wait for its commit is a round trip and a sync, plus the time that it queues. The first two
//! are no reason to carry less: the slower they are, the more a commit gains from having only one. So, as in
//! TCP Vegas, the shortest recent wait is taken for those, and only what exceeds it counts.

use std::time::Duration;

use base::Instant;

/// A mean wait that is this far above the shortest is a queue. It is several times what carrying saves.
const MAX_QUEUEING: Duration = Duration::from_millis(10);
/// The shortest wait is remembered for one or two of these, since the nearer standby may be lost.
const MEMORY: Duration = Duration::from_secs(30);
/// What the fraction is multiplied by, after a period with a queue and after one without.
const DECREASE: f64 = 15.0 / 16.0;
const INCREASE: f64 = 129.0 / 128.0;
/// Entries may queue for other reasons than rows, and a light load should then still be carried.
const MIN_FRACTION: f64 = 1.0 / 8.0;

pub struct Congestion {
    /// How much of the configured rate the log can take.
    fraction: f64,
    /// The sum and the number of this period's waits.
    waited: Duration,
    waits: u32,
    /// The shortest wait since `shortest_since`, and the shortest in the span before.
    shortest: [Duration; 2],
    shortest_since: Instant,
}

impl Congestion {
    pub fn new(now: Instant) -> Self {
        Self {
            fraction: 1.0,
            waited: Duration::ZERO,
            waits: 0,
            shortest: [Duration::MAX; 2],
            shortest_since: now,
        }
    }

    pub fn note_wait(&mut self, wait: Duration) {
        (self.waited, self.waits) = (self.waited + wait, self.waits + 1);
        self.shortest[0] = self.shortest[0].min(wait);
    }

    /// Judges the waits since the last call, and returns the fraction of the configured rate to carry.
    pub fn end_period(&mut self, now: Instant) -> f64 {
        if let Some(mean) = self.waited.checked_div(self.waits) {
            let queueing = mean.saturating_sub(self.shortest[0].min(self.shortest[1]));
            let factor = match queueing > MAX_QUEUEING {
                true => DECREASE,
                false => INCREASE,
            };
            self.fraction = (self.fraction * factor).clamp(MIN_FRACTION, 1.0);
        }
        (self.waited, self.waits) = (Duration::ZERO, 0);
        if now - self.shortest_since >= MEMORY {
            (self.shortest, self.shortest_since) = ([Duration::MAX, self.shortest[0]], now);
        }
        self.fraction
    }
}
