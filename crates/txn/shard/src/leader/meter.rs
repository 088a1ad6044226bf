//! Counts a shard's requests, so that the map can even out the load.

use std::cell::Cell;
use std::time::Duration;

use base::Instant;

/// A rate is taken over at least this long.
const WINDOW: Duration = Duration::from_secs(1);

pub struct Meter {
    since: Cell<Instant>,
    requests: Cell<u64>,
    last_rate: Cell<Option<u32>>,
}

impl Meter {
    pub fn starting(now: Instant) -> Self {
        Self {
            since: now.into(),
            requests: Cell::default(),
            last_rate: Cell::default(),
        }
    }

    pub fn count(&self) {
        self.requests.update(|requests| requests + 1);
    }

    /// The rate over the last whole window, or `None` during the first.
    pub fn per_second(&self, now: Instant) -> Option<u32> {
        let window = now - self.since.get();
        if window >= WINDOW {
            let rate = self.requests.take() as f64 / window.as_secs_f64();
            self.last_rate.set(Some(rate as u32));
            self.since.set(now);
        }
        self.last_rate.get()
    }
}
