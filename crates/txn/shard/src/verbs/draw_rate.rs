//! Counts a sequence's draws by the tenth of a second, which decides how many numbers it may reserve.

use std::time::Duration;

use base::Instant;

/// A new reserve is asked for when half of the last is left, and takes two durable rounds to come.
const SPAN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct DrawRate {
    /// When the present span ends. Each begins with a draw.
    ends: Instant,
    /// How many numbers have been drawn in the present span.
    count: u64,
    /// The same for the span before, if the present one began within a span of its end.
    previous: u64,
    /// The most that [`note`](Self::note) has returned since [`take_peak`](Self::take_peak).
    peak: u64,
}

impl DrawRate {
    /// Counts a draw of `count` numbers. Returns how many have been drawn in the busier of the last two spans.
    pub fn note(&mut self, count: u64, now: Instant) -> u64 {
        if now >= self.ends {
            let ended = std::mem::take(&mut self.count);
            self.previous = if now < self.ends + SPAN { ended } else { 0 };
            self.ends = now + SPAN;
        }
        self.count = self.count.saturating_add(count);
        let lately = self.count.max(self.previous);
        self.peak = self.peak.max(lately);
        lately
    }

    pub fn take_peak(&mut self) -> u64 {
        std::mem::take(&mut self.peak)
    }
}
