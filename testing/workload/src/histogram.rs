//! A sparse histogram of durations. Two of them merge exactly, even after a trip through JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Durations are rounded up to this many binary digits: by less than 1%.
const SIGNIFICANT_BITS: u32 = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    counts_by_micros: BTreeMap<u64, u64>,
    max_micros: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Histogram {
    pub fn record(&mut self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        let bits = u64::BITS - micros.leading_zeros();
        let bucket = micros | ((1 << bits.saturating_sub(SIGNIFICANT_BITS)) - 1);
        *self.counts_by_micros.entry(bucket).or_default() += 1;
        self.max_micros = self.max_micros.max(micros);
    }

    pub fn merge(&mut self, other: &Self) {
        for (&bucket, count) in &other.counts_by_micros {
            *self.counts_by_micros.entry(bucket).or_default() += count;
        }
        self.max_micros = self.max_micros.max(other.max_micros);
    }

    pub fn percentiles(&self) -> Percentiles {
        let count = self.counts_by_micros.values().sum();
        let at = |per_mille: u64| self.nth_shortest_ms(u64::div_ceil(count * per_mille, 1000));
        Percentiles {
            count,
            p50_ms: at(500),
            p99_ms: at(990),
            p999_ms: at(999),
            max_ms: at(1000),
        }
    }

    fn nth_shortest_ms(&self, rank: u64) -> f64 {
        let mut seen = 0;
        let bucket = self.counts_by_micros.iter().find(|(_, count)| {
            seen += **count;
            seen >= rank
        });
        bucket.map_or(0, |(&micros, _)| micros.min(self.max_micros)) as f64 / 1000.0
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "p50 {:.1} ms, p99 {:.1} ms, p99.9 {:.1} ms, longest {:.1} ms",
            self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_never_low_and_at_most_one_percent_high() {
        let mut histogram = Histogram::default();
        (1..=1000).for_each(|millis| histogram.record(Duration::from_millis(millis)));
        let percentiles = histogram.percentiles();
        assert!((500.0..505.0).contains(&percentiles.p50_ms));
        assert!((990.0..999.9).contains(&percentiles.p99_ms));
        assert_eq!(percentiles.max_ms, 1000.0);
    }

    #[test]
    fn an_empty_histogram_reports_zeroes() {
        assert_eq!(Histogram::default().percentiles(), Percentiles::default());
    }
}
