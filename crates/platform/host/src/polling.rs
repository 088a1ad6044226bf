//! Keeps a busy thread awake between its turns, while that takes no core from anybody else.
//!
//! Waking a thread whose core has gone idle delays the message, and costs its sender an interrupt
//! between cores, which is dear in a virtual machine. A statement does that at every hop. So a thread
//! polls its sockets for a moment before it sleeps, if all of these hold:
//!
//! | condition | judged by |
//! |---|---|
//! | it is busy | most of its recent pauses were short, and it has had no lull for a while |
//! | a core can be spared | it has hardly waited to run, or [some core is idle](crate::idle_cores) |
//! | its container can afford it | the control group's [quota](crate::quota) |
//!
//! See journal/wake-ups.md.

use std::time::{Duration, Instant};
use std::{fs, mem, thread};

use crate::{idle_cores, quota};

/// The longest that a thread polls after a turn. A pause is *short* if polling would have bridged it.
const MAX_POLL: Duration = Duration::from_millis(1);
/// A short pause earns one credit, up to this many.
const MAX_CREDITS: u8 = 8;
/// A long one costs this many. So polling goes on only while two in three end with work.
const COST_OF_A_LONG_PAUSE: u8 = 2;
/// An idle node's heartbeats come in bursts, with a lull at least this long between them.
const LULL: Duration = Duration::from_millis(15);
/// So a thread is busy only once it has gone this long without one.
const SUSTAINED: Duration = Duration::from_millis(100);
/// How often a busy thread judges whether a core can be spared.
const REVIEW_EVERY: Duration = Duration::from_millis(50);
/// A thread that waits to run for more than this fraction of the time that it runs is sharing its core.
const MAX_WAITING_RATIO: f64 = 0.125;

pub struct Poller {
    pace: Pace,
    /// The verdict of the last review.
    may_poll: bool,
    /// When that was, and the thread's times then.
    last_review: (Instant, Option<ThreadTimes>),
    /// How long it has polled since.
    polled: Duration,
}

/// Tells a busy thread from the lengths of its pauses.
struct Pace {
    credits: u8,
    last_lull: Instant,
}

/// As the kernel's scheduler counts them, since the thread began.
#[derive(Clone, Copy)]
struct ThreadTimes {
    running: Duration,
    waiting_to_run: Duration,
}

impl Poller {
    pub fn new() -> Self {
        Self {
            pace: Pace::new(Instant::now()),
            may_poll: false,
            last_review: (Instant::now(), None),
            polled: Duration::ZERO,
        }
    }

    /// Pauses until there is work. `sleep` must resolve once `has_work` is true.
    pub async fn pause(&mut self, has_work: impl Fn() -> bool, sleep: impl Future<Output = ()>) {
        let began = Instant::now();
        let knob = base::knobs::get(base::knobs::POLL);
        let is_sql = knob.is_some()
            && thread::current()
                .name()
                .is_some_and(|it| it.starts_with("clients") || it.starts_with("commits"));
        let (polls, most) = match knob {
            Some(1) => (false, MAX_POLL),
            Some(2)
                if thread::current()
                    .name()
                    .is_some_and(|it| it.starts_with("commits")) =>
            {
                (true, MAX_POLL * 20)
            }
            Some(us @ 3..) if is_sql => (true, Duration::from_micros(us)),
            _ => (
                self.pace.is_busy(began) && !has_work() && self.may_poll(began),
                MAX_POLL,
            ),
        };
        if polls {
            while !has_work() && began.elapsed() < most {
                // The kernel often queues a thread that this one has woken behind it, on the same core.
                thread::yield_now();
                // The runtime looks at the sockets, and runs whatever they wake.
                tokio::task::yield_now().await;
            }
            self.polled += began.elapsed();
        }
        sleep.await;
        self.pace.note_pause(began, Instant::now());
    }

    fn may_poll(&mut self, now: Instant) -> bool {
        if now - self.last_review.0 >= REVIEW_EVERY {
            self.may_poll = self.review(now);
        }
        self.may_poll
    }

    fn review(&mut self, now: Instant) -> bool {
        let times = ThreadTimes::read();
        let (then, earlier) = mem::replace(&mut self.last_review, (now, times));
        let share = |time: Duration| time.div_duration_f64(now - then).min(1.0);
        let polled = share(mem::take(&mut self.polled));
        let (has_own_core, running) = earlier.zip(times).map_or((false, 0.0), |(from, to)| {
            let waiting = share(to.waiting_to_run.saturating_sub(from.waiting_to_run));
            let running = share(to.running.saturating_sub(from.running));
            (waiting <= running * MAX_WAITING_RATIO, running)
        });
        // Some kernels pack threads that sleep on a few cores, and spread them only once they poll.
        (has_own_core || idle_cores::claim_one()) && quota::affords(polled, polled + 1.0 - running)
    }
}

impl Pace {
    fn new(now: Instant) -> Self {
        Self {
            credits: 0,
            last_lull: now,
        }
    }

    fn is_busy(&self, now: Instant) -> bool {
        self.credits > 0 && now - self.last_lull >= SUSTAINED
    }

    fn note_pause(&mut self, began: Instant, ended: Instant) {
        if ended - began >= LULL {
            self.last_lull = ended;
        }
        self.credits = match ended - began < MAX_POLL {
            true => MAX_CREDITS.min(self.credits + 1),
            false => self.credits.saturating_sub(COST_OF_A_LONG_PAUSE),
        };
    }
}

impl ThreadTimes {
    /// `None` if the kernel keeps no such counts.
    fn read() -> Option<Self> {
        Self::parse(&fs::read_to_string("/proc/thread-self/schedstat").ok()?)
    }

    fn parse(text: &str) -> Option<Self> {
        let mut times = (text.split(' ')).map(|it| it.parse().ok().map(Duration::from_nanos));
        Some(Self {
            running: times.next()?.filter(|it| !it.is_zero())?,
            waiting_to_run: times.next()??,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a second that a thread would poll for, if its pauses went round these microseconds.
    fn polling_share(pauses: &[u64]) -> f64 {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let (mut pace, mut now, mut polled) = (Pace::new(start), start, Duration::ZERO);
        for pause in pauses.iter().cycle().map(|it| Duration::from_micros(*it)) {
            if now - start >= second {
                break;
            } else if pace.is_busy(now) {
                polled += pause.min(MAX_POLL);
            }
            pace.note_pause(now, now + pause);
            now += pause;
        }
        polled.div_duration_f64(second)
    }

    #[test]
    fn a_thread_that_has_only_heartbeats_or_a_trickle_of_requests_never_polls() {
        assert_eq!(polling_share(&[50, 50, 50, 50, 50, 20_000]), 0.0);
        assert_eq!(polling_share(&[3000]), 0.0);
    }

    #[test]
    fn a_busy_thread_polls_through_an_occasional_wait_for_the_disk() {
        assert!(polling_share(&[300, 300, 300, 300, 1200]) > 0.8);
    }

    #[test]
    fn a_kernel_that_counts_nothing_does_not_pass_for_one_where_no_thread_waits() {
        assert!(ThreadTimes::parse("0 0 0\n").is_none() && ThreadTimes::parse("").is_none());
        let times = ThreadTimes::parse("1500 200 7\n").unwrap();
        assert_eq!(times.waiting_to_run, Duration::from_nanos(200));
    }
}
