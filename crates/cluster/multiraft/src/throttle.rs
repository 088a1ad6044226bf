//! Holds all of a node's copying, in and out, to one rate, so that it leaves room for transactions.

use std::sync::Mutex;
use std::time::Duration;

use base::{Host, Instant, LocalFuture};

use crate::commons::lock;

pub struct Throttle {
    bytes_per_second: usize,
    /// When the bytes admitted so far will have been paid for.
    paid_at: Mutex<Instant>,
}

impl Throttle {
    pub fn new(bytes_per_second: usize) -> Self {
        Self {
            bytes_per_second,
            paid_at: Mutex::default(),
        }
    }

    /// Takes a place in the queue now, and resolves once all before it have been paid for.
    pub fn admit(&self, host: &Host, bytes: usize) -> LocalFuture<'static, ()> {
        let mut paid_at = lock(&self.paid_at);
        let turn = host.now().max(*paid_at);
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        *paid_at = turn + cost;
        host.sleep_until(turn)
    }
}
