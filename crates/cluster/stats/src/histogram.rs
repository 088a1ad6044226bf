//! Latencies, in buckets that threads and nodes can add up.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Where each bucket ends, in microseconds. One more has no end.
const BOUNDS: [u64; 23] = [
    100, 250, 500, 1_000, 1_500, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 20_000, 30_000,
    50_000, 75_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000, 5_000_000, 10_000_000,
    60_000_000,
];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    counts: [u64; BOUNDS.len() + 1],
    total: Duration,
}

impl Histogram {
    pub(crate) fn record(&mut self, span: Duration) {
        let microseconds = span.as_micros() as u64;
        self.counts[BOUNDS.iter().take_while(|end| **end < microseconds).count()] += 1;
        self.total += span;
    }

    pub(crate) fn add(&mut self, other: &Self) {
        for (count, more) in self.counts.iter_mut().zip(other.counts) {
            *count += more;
        }
        self.total += other.total;
    }

    /// The end of each bucket in seconds, which for the last is infinite, and how many fell in it.
    pub fn buckets(&self) -> impl Iterator<Item = (f64, u64)> {
        let ends = BOUNDS.into_iter().map(|end| end as f64 / 1e6);
        ends.chain([f64::INFINITY]).zip(self.counts)
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn total(&self) -> Duration {
        self.total
    }
}
