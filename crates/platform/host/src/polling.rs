//! Keeps a busy thread awake between its turns, while it has a core to itself.

use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::x::knob;
use crate::{idle_cores, quota};

const MAX_POLL: Duration = Duration::from_micros(200);
const SHORT_PAUSE: Duration = Duration::from_millis(1);
const LULL: Duration = Duration::from_millis(15);
const SUSTAINED: Duration = Duration::from_millis(100);
const WINDOW: Duration = Duration::from_millis(50);

pub struct Poller {
    cores: usize,
    credit: u8,
    is_busy: bool,
    last_lull: Instant,
    may_poll: bool,
    window: (Instant, Times),
    polled: Duration,
    allowed: CpuSet,
    is_pinned: bool,
    claim: Option<std::os::unix::net::UnixDatagram>,
}

#[derive(Clone, Copy, Default)]
struct Times { ran: Duration, waited: Duration }

impl Times {
    fn read() -> Option<Self> {
        let text = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut numbers = text.split(' ').map(|it| it.parse().ok().map(Duration::from_nanos));
        Some(Self { ran: numbers.next()??, waited: numbers.next()?? })
    }
}

pub static ALLOWED: std::sync::LazyLock<CpuSet> = std::sync::LazyLock::new(|| sched_getaffinity(None).unwrap());

impl Poller {
    pub fn new() -> Self {
        sched_setaffinity(None, &ALLOWED).unwrap();
        Self {
            cores: thread::available_parallelism().map_or(1, usize::from),
            credit: 0,
            is_busy: false,
            last_lull: Instant::now(),
            may_poll: false,
            window: (Instant::now(), Times::default()),
            polled: Duration::ZERO,
            allowed: *ALLOWED,
            is_pinned: false,
            claim: None,
        }
    }

    pub async fn pause(&mut self, has_work: impl Fn() -> bool, sleep: impl Future<Output = ()>) {
        let began = Instant::now();
        let is_sustained = began - self.last_lull >= SUSTAINED;
        if is_sustained && began - self.window.0 >= WINDOW {
            self.review(began);
        } else if !is_sustained {
            self.unpin();
        }
        let most = if knob('U') > 0 { Duration::from_micros(knob('U')) } else { MAX_POLL };
        let is_busy = match knob('A') { 0 => self.is_busy, 1 => is_sustained, _ => is_sustained && self.credit > 0 };
        if is_busy && !has_work() && self.may_poll {
            while !has_work() && began.elapsed() < most {
                if knob('Y') == 0 { thread::yield_now(); }
                tokio::task::yield_now().await;
            }
            self.polled += began.elapsed();
        }
        sleep.await;
        let now = Instant::now();
        if now - began >= LULL {
            self.last_lull = now;
        }
        self.credit = if now - began < most { (self.credit + 1).min(8) } else { self.credit.saturating_sub(2) };
        self.is_busy = now - began < SHORT_PAUSE && now - self.last_lull >= SUSTAINED;
    }

    fn unpin(&mut self) {
        self.claim = None;
        if std::mem::take(&mut self.is_pinned) {
            sched_setaffinity(None, &self.allowed).unwrap();
        }
    }

    fn pin(&mut self, core: usize) {
        let mut set = CpuSet::new();
        set.set(core);
        sched_setaffinity(None, &set).unwrap();
        self.is_pinned = true;
    }

    fn review(&mut self, now: Instant) {
        let times = Times::read().unwrap_or_default();
        let (then, before) = std::mem::replace(&mut self.window, (now, times));
        let share = |time: Duration| time.div_duration_f64(now - then);
        let (ran, waited, polled) = (share(times.ran - before.ran), share(times.waited - before.waited), share(std::mem::take(&mut self.polled)).min(1.0));
        let mut is_crowded = waited > if knob('H') > 0 { knob('H') as f64 / 100.0 } else { 0.125 };
        match knob('C') {
            1 if self.claim.is_none() => {
                use std::os::linux::net::SocketAddrExt;
                for core in (0..64).filter(|it| self.allowed.is_set(*it)).collect::<Vec<_>>() {
                    let name = std::os::unix::net::SocketAddr::from_abstract_name(format!("ledgerline-core-{core}")).unwrap();
                    if let Ok(claim) = std::os::unix::net::UnixDatagram::bind_addr(&name) {
                        self.pin(core);
                        self.claim = Some(claim);
                        break;
                    }
                }
            }
            1 => {}
            mode => {
                if mode != 3 || self.claim.is_some() { self.unpin(); }
                if is_crowded {
                    match idle_cores::take(&self.allowed, now) {
                        Some(core) => {
                            is_crowded = false;
                            if mode > 0 { self.pin(core); }
                            if mode == 2 { self.unpin(); }
                        }
                        None => self.unpin(),
                    }
                }
            }
        }
        self.may_poll = match knob('P') {
            0 => self.cores >= 8 && has_spare_cores(&fs::read_to_string("/proc/loadavg").unwrap_or_default(), self.cores),
            1 => true,
            2 => false,
            _ => !is_crowded && quota::affords(polled, polled + (1.0 - ran).max(0.0)),
        };
    }
}

fn has_spare_cores(load: &str, cores: usize) -> bool {
    let runnable = || load.split([' ', '/']).nth(3)?.parse::<usize>().ok();
    runnable().is_some_and(|runnable| runnable <= cores - cores / 4)
}
