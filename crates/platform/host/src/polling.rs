//! Keeps a busy thread awake between its turns, while the machine has cores to spare.
//!
//! Waking a thread whose core has gone idle delays the message, and costs its sender an interrupt
//! between cores, which is dear in a virtual machine. A commit does that at every hop. So a thread
//! whose last pause was short polls its sockets for a moment before it sleeps.

use std::time::{Duration, Instant};
use std::{fs, thread};

/// The longest that a thread polls after a turn.
const MAX_POLL: Duration = Duration::from_micros(200);
/// A thread whose last pause was longer than this is not busy, and sleeps at once.
const SHORT_PAUSE: Duration = Duration::from_millis(1);
/// An idle node's heartbeats come in bursts, with a lull at least this long between them.
const LULL: Duration = Duration::from_millis(15);
/// So a thread is busy only once it has gone this long without one.
const SUSTAINED: Duration = Duration::from_millis(100);
/// How long a look at the machine's load stands.
const LOAD_LIFE: Duration = Duration::from_millis(50);
/// With fewer cores than this, none can be spared.
const MIN_CORES: usize = 8;

pub struct Poller {
    cores: usize,
    is_busy: bool,
    last_lull: Instant,
    has_spare_cores: bool,
    next_look: Instant,
}

impl Poller {
    pub fn new() -> Self {
        Self {
            cores: thread::available_parallelism().map_or(1, usize::from),
            is_busy: false,
            last_lull: Instant::now(),
            has_spare_cores: false,
            next_look: Instant::now(),
        }
    }

    /// Pauses until there is work. `sleep` must resolve once `has_work` is true.
    pub async fn pause(&mut self, has_work: impl Fn() -> bool, sleep: impl Future<Output = ()>) {
        let began = Instant::now();
        if self.is_busy && !has_work() && self.may_poll(began) {
            while !has_work() && began.elapsed() < Duration::from_micros(u64::from({ static K: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("SPIN").map_or(200, |it| it.parse().unwrap())); *K })) {
                // The kernel often queues a thread that this one has woken behind it, on the same core.
                if 1 == ({ static K: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("YIELD").map_or(1, |it| it.parse().unwrap())); *K }) { thread::yield_now(); }
                // The runtime looks at the sockets, and runs whatever they wake.
                tokio::task::yield_now().await;
            }
        }
        sleep.await;
        let now = Instant::now();
        if now - began >= LULL {
            self.last_lull = now;
        }
        self.is_busy = now - began < SHORT_PAUSE && now - self.last_lull >= SUSTAINED;
    }

    fn may_poll(&mut self, now: Instant) -> bool {
        if self.cores >= MIN_CORES && now >= self.next_look {
            let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
            self.has_spare_cores = std::env::var("POLL").map_or(has_spare_cores(&load, self.cores), |it| it == "1");
            self.next_look = now + LOAD_LIFE;
        }
        self.has_spare_cores
    }
}

/// Whether a quarter of the cores are idle, by the count of runnable threads in `/proc/loadavg`.
fn has_spare_cores(load: &str, cores: usize) -> bool {
    let runnable = || load.split([' ', '/']).nth(3)?.parse::<usize>().ok();
    runnable().is_some_and(|runnable| runnable <= cores - cores / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_is_crowded_or_says_nothing_has_no_cores_to_spare() {
        assert!(has_spare_cores("40.10 9.52 3.00 24/1206 7254\n", 32));
        assert!(!has_spare_cores("0.10 0.52 3.00 25/1206 7254\n", 32));
        assert!(!has_spare_cores("", 32));
    }
}
