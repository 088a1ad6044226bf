//! How batches are paced on a way that crosses between regions, such as those of timestamps and of log entries.
//!
//! Within a region, a few batches in flight are enough, and the next gathers until one lands. Across regions
//! that wait would be much of a long round trip. So many may be in flight, and they leave evenly spaced. The
//! spacing grows with their number, so it suits any distance, and none need be configured or measured: about
//! seven are in flight across 10 ms, and sixteen across 60. See journal/regions.md.

use std::time::Duration;

pub const MAX_IN_FLIGHT: usize = 16;
const SPACING_FOR_EACH: Duration = Duration::from_micros(200);
const MIN_SPACING: Duration = Duration::from_millis(1);

/// How long after the last batch another may leave, while so many are `in_flight`.
pub fn spacing(in_flight: usize) -> Duration {
    MIN_SPACING.max(SPACING_FOR_EACH * in_flight as u32)
}
