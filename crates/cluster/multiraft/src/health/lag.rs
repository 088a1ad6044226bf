//! Finds a *straggler*: a node that is only some milliseconds slower than its neighbours, or only now and then.
//!
//! Among many nodes there is always one, and whatever it leads sets the whole cluster's p99. Its median
//! delay may be ordinary, so this goes by the mean, over many samples.

use std::time::Duration;

/// A sample moves a mean by one part in this many.
const WEIGHT: u32 = 32;
/// The most that a sample counts for, so that a few stalls prove nothing.
const LONGEST: Duration = Duration::from_millis(50);
const MARGIN: Duration = Duration::from_millis(2);

/// The moving means of this node's delay, and of its neighbours'.
#[derive(Default)]
pub struct Lag {
    own: Duration,
    usual: Duration,
}

impl Lag {
    pub fn observe(&mut self, own: Duration, usual: Duration) {
        for (mean, sample) in [(&mut self.own, own), (&mut self.usual, usual)] {
            *mean = (*mean * (WEIGHT - 1) + sample.min(LONGEST)) / WEIGHT;
        }
    }

    /// This node's mean, and its neighbours'.
    pub fn means(&self) -> (Duration, Duration) {
        (self.own, self.usual)
    }

    /// Whether this node's mean is clearly over `ratio` times the usual one.
    pub fn exceeds(&self, ratio: f64) -> bool {
        self.own > self.usual.mul_f64(ratio) + MARGIN
    }
}
