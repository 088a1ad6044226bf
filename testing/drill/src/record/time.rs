//! Time in a record. It reads as the wall clock, so that faults from elsewhere line up, but is
//! measured by one monotonic clock, so that "before" is true whatever happens to the wall clock.

use std::ops::{Add, Sub};
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

/// Microseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub began: Moment,
    pub ended: Moment,
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started: Instant,
    since_1970: Duration,
}

impl Moment {
    pub fn until(self, ended: Self) -> Span {
        Span { began: self, ended }
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_micros() as u64))
    }
}

impl Sub<Duration> for Moment {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_micros() as u64))
    }
}

impl Span {
    pub fn length(self) -> Duration {
        Duration::from_micros(self.ended.0.saturating_sub(self.began.0))
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.began <= other.ended && other.began <= self.ended
    }

    pub fn covers(self, other: Self) -> bool {
        self.began <= other.began && other.ended <= self.ended
    }
}

impl Clock {
    pub fn start() -> Self {
        Self {
            started: Instant::now(),
            since_1970: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        }
    }

    pub fn now(&self) -> Moment {
        Moment((self.since_1970 + self.started.elapsed()).as_micros() as u64)
    }

    pub fn since(&self, began: Moment) -> Span {
        began.until(self.now())
    }
}
