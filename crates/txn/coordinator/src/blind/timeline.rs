//! Times the steps of a sample of commits, for a node that logs at the `debug` level.
//!
//! `bench/fleet report` sums up those lines, to show which step and which machines make the slowest commits.

use std::fmt::Write;

use base::{Address, Instant};
use tracing::Level;

/// One commit in this many is timed.
const SAMPLE: u64 = 64;

/// When each step of one commit ended.
pub struct Timeline {
    began: Instant,
    /// `LEADER=MICROSECONDS` for each shard that has answered.
    promises: String,
    last_promise: Instant,
}

impl Timeline {
    /// Starts timing the commit with this `serial` number, if it is among the sample.
    pub fn sample(serial: u64, now: Instant) -> Option<Box<Self>> {
        (serial.is_multiple_of(SAMPLE) && tracing::enabled!(Level::DEBUG)).then(|| {
            Box::new(Self {
                began: now,
                promises: String::new(),
                last_promise: now,
            })
        })
    }

    pub fn note_promise(&mut self, leader: &Address, now: Instant) {
        let micros = (now - self.began).as_micros();
        write!(self.promises, "{leader}={micros} ").expect("a string has room");
        self.last_promise = now;
    }

    pub fn log(self, decided: Instant) {
        tracing::debug!(
            preparing_us = (self.last_promise - self.began).as_micros() as u64,
            deciding_us = (decided - self.last_promise).as_micros() as u64,
            promises = self.promises.trim_end(),
            "a sampled commit"
        );
    }
}
