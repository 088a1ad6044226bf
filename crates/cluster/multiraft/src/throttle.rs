//! Holds all of a node's copying, in and out, to one rate, so that it leaves room for transactions.

use std::cell::Cell;
use std::time::Duration;

use base::{Host, Instant, LocalFuture};

pub struct Throttle {
    host: Host,
    bytes_per_second: usize,
    /// When the bytes admitted so far will have been paid for.
    paid_at: Cell<Instant>,
}

impl Throttle {
    pub fn new(host: &Host, bytes_per_second: usize) -> Self {
        Self {
            host: host.clone(),
            bytes_per_second,
            paid_at: Cell::default(),
        }
    }

    /// Takes a place in the queue now, and resolves once all before it have been paid for.
    pub fn admit(&self, bytes: usize) -> LocalFuture<'static, ()> {
        let turn = self.paid_at.get().max(self.host.now());
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        self.paid_at.set(turn + cost);
        self.host.sleep_until(turn)
    }
}
