//! When each operation is meant to start, and when the run ends.
//!
//! Operations are numbered tickets, taken in order by whichever client is free. In an open loop a
//! ticket's time follows from its number alone. If the database stalls, tickets fall overdue and
//! their waiting counts as latency; none that was due before the end is skipped.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// How long after the end clients go on working off a backlog and settling what is in doubt.
const DRAIN: Duration = Duration::from_secs(30);
/// A sleeping client notices within this long that the run has been stopped.
const MAX_NAP: Duration = Duration::from_millis(100);

/// A time, as the span since the run's start.
pub type Elapsed = Duration;

pub struct Ticket {
    pub number: u64,
    pub due: Elapsed,
}

pub struct Schedule {
    start: Instant,
    end_micros: AtomicU64,
    /// `None` in a closed loop, where a ticket is due when it is taken.
    tickets_per_second: Option<u64>,
    next_ticket: AtomicU64,
}

impl Schedule {
    pub fn new(start: Instant, length: Option<Duration>, tickets_per_second: Option<u64>) -> Self {
        let end_micros = length.and_then(|length| length.as_micros().try_into().ok());
        Self {
            start,
            end_micros: AtomicU64::new(end_micros.unwrap_or(u64::MAX)),
            tickets_per_second,
            next_ticket: AtomicU64::new(0),
        }
    }

    pub fn now(&self) -> Elapsed {
        self.start.elapsed()
    }

    pub fn instant(&self, time: Elapsed) -> Instant {
        self.start + time
    }

    pub fn end(&self) -> Elapsed {
        Duration::from_micros(self.end_micros.load(Ordering::Relaxed))
    }

    pub fn stop(&self) {
        let now = self.now().as_micros() as u64;
        self.end_micros.fetch_min(now, Ordering::Relaxed);
    }

    pub fn is_time_to_give_up(&self) -> bool {
        self.now() > self.end() + DRAIN
    }

    /// Takes the next ticket and waits until it is due, unless the run ends first.
    pub async fn next_ticket(&self) -> Option<Ticket> {
        let number = self.next_ticket.fetch_add(1, Ordering::Relaxed);
        let due = match self.tickets_per_second {
            Some(rate) => Duration::from_secs_f64(number as f64 / rate as f64),
            None => self.now(),
        };
        self.reaches(due).await.then_some(Ticket { number, due })
    }

    /// Waits until `time`. Returns false, perhaps sooner, if the run does not last that long.
    pub async fn reaches(&self, time: Elapsed) -> bool {
        while time < self.end() {
            match self.instant(time).checked_duration_since(Instant::now()) {
                Some(wait) => tokio::time::sleep(wait.min(MAX_NAP)).await,
                None => return true,
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_backlog_is_handed_out_in_full_with_its_intended_times() {
        let started = Instant::now() - Duration::from_secs(5);
        let schedule = Schedule::new(started, Some(Duration::from_secs(1)), Some(4));
        let mut due_ms = Vec::new();
        while let Some(ticket) = schedule.next_ticket().await {
            due_ms.push(ticket.due.as_millis());
        }
        assert_eq!(due_ms, [0, 250, 500, 750]);
    }

    #[tokio::test]
    async fn stopping_releases_a_client_that_waits_for_a_far_ticket() {
        let schedule = Schedule::new(Instant::now(), None, None);
        let waiting = schedule.reaches(Duration::from_secs(3600));
        let (reached, ()) = tokio::join!(waiting, async { schedule.stop() });
        assert!(!reached);
    }
}
