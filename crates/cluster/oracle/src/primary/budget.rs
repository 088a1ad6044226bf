//! How many rows the primary lets commits carry.
//!
//! Carrying saves a commit one durable round, which matters while clients wait on latency. But every
//! carried byte passes through the one primary, so under heavy load rows are better left to the shards.
//! The primary therefore advertises a [`Share`] of transactions that should be carried:
//!
//! ```text
//! share  all |---------.
//!            |          \
//!       none |           '----------   what carrying every commit would take, in bytes a second
//!            0       limit  twice that
//! ```
//!
//! What is carried then never exceeds the limit. Coordinators keep to the share, so the hard bounds in
//! [`Budget::admit`] are met only in the moment after a sudden change.

use std::time::Duration;

use base::Instant;

use crate::Settings;
use crate::protocol::Share;

/// How often the share is worked out again.
const PERIOD: Duration = Duration::from_millis(100);
/// What a commit is taken to carry, for want of recent ones: about a transfer's three rows.
const TYPICAL_COMMIT_BYTES: f64 = 300.0;

pub struct Budget {
    bytes_per_second: u64,
    max_held_bytes: u64,
    period: Period,
    /// A running mean over the commits that were offered with rows.
    commit_bytes: f64,
    share: Share,
    is_disk_filling: bool,
    /// Rows that have been admitted, and are not yet held since their entry is not committed.
    uncommitted_bytes: u64,
}

/// What has been asked for since the share was last worked out.
#[derive(Default)]
struct Period {
    start: Instant,
    decisions: u64,
    offered_commits: u64,
    offered_bytes: u64,
    admitted_bytes: u64,
}

impl Budget {
    pub fn new(settings: &Settings, now: Instant, is_disk_filling: bool) -> Self {
        Self {
            bytes_per_second: settings.carried_bytes_per_second,
            max_held_bytes: settings.max_held_bytes,
            period: Period::starting(now),
            commit_bytes: TYPICAL_COMMIT_BYTES,
            share: Share::ALL,
            is_disk_filling,
            uncommitted_bytes: 0,
        }
    }

    /// Counts a batch of decisions, with rows or without.
    pub fn note_decisions(
        &mut self,
        count: usize,
        now: Instant,
        is_disk_filling: impl Fn() -> bool,
    ) {
        let elapsed = now - self.period.start;
        if elapsed >= PERIOD {
            self.bytes_per_second =
                base::knobs::get(base::knobs::CARRY_BYTES).unwrap_or(self.bytes_per_second);
            let ended = std::mem::replace(&mut self.period, Period::starting(now));
            let sample = match ended.offered_commits {
                0 => TYPICAL_COMMIT_BYTES,
                commits => ended.offered_bytes as f64 / commits as f64,
            };
            self.commit_bytes += (sample - self.commit_bytes) / 4.0;
            let demand = ended.decisions as f64 * self.commit_bytes / elapsed.as_secs_f64();
            self.share = Share::of(2.0 - demand / self.bytes_per_second as f64);
            self.is_disk_filling = is_disk_filling();
        }
        self.period.decisions += count as u64;
    }

    /// It is none from half of the bound on rows held, so that commits under way still fit.
    pub fn share(&self, held_bytes: u64) -> Share {
        let is_off = self.is_disk_filling || self.bytes_per_second == 0;
        match is_off || held_bytes + self.uncommitted_bytes >= self.max_held_bytes / 2 {
            true => Share::NONE,
            false => self.share,
        }
    }

    /// Whether a commit may carry this much more. If so, it counts until it is [committed](Self::note_committed).
    pub fn admit(&mut self, bytes: u64, held_bytes: u64) -> bool {
        let period = &mut self.period;
        period.offered_commits += 1;
        period.offered_bytes += bytes;
        let burst_bytes = 2.0 * self.bytes_per_second as f64 * PERIOD.as_secs_f64();
        let fits = !self.is_disk_filling
            && (period.admitted_bytes as f64) < burst_bytes
            && held_bytes + self.uncommitted_bytes + bytes <= self.max_held_bytes;
        if fits {
            period.admitted_bytes += bytes;
            self.uncommitted_bytes += bytes;
        }
        fits
    }

    pub fn note_committed(&mut self, bytes: u64) {
        self.uncommitted_bytes -= bytes;
    }
}

impl Period {
    fn starting(start: Instant) -> Self {
        Self {
            start,
            ..Self::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settings() -> Settings {
        Settings {
            carried_bytes_per_second: crate::CARRIED_BYTES_PER_SECOND,
            ..Settings::default()
        }
    }

    /// Offers `rate` commits a second for three seconds, keeping to the share. Returns the share at
    /// the end, and how many commits of the last second were declined.
    fn offer(budget: &mut Budget, now: &mut Instant, rate: u64, bytes: u64) -> (Share, u64) {
        let (mut declined, mut turn) = (0, 0_u64);
        for millisecond in 0..3000 {
            *now = *now + Duration::from_millis(1);
            budget.note_decisions(rate as usize / 1000, *now, || false);
            for _ in 0..rate / 1000 {
                turn += 1;
                if !budget.share(0).includes(|| turn) {
                    continue;
                }
                match budget.admit(bytes, 0) {
                    true => budget.note_committed(bytes),
                    false => declined += u64::from(millisecond >= 2000),
                }
            }
        }
        (budget.share(0), declined)
    }

    #[test]
    fn the_share_follows_the_load_so_that_no_commit_is_declined() {
        let now = &mut Instant::default();
        let budget = &mut Budget::new(&settings(), *now, false);
        assert_eq!(offer(budget, now, 40_000, 300), (Share::ALL, 0));
        let (share, declined) = offer(budget, now, 80_000, 300);
        assert!(Share::NONE < share && share < Share::ALL && declined == 0);
        assert_eq!(offer(budget, now, 150_000, 300), (Share::NONE, 0));
        let (share, declined) = offer(budget, now, 3_000, 30_000);
        assert!(share < Share::ALL, "{share:?}, and {declined} declined");
        assert_eq!(offer(budget, now, 3_000, 300), (Share::ALL, 0));
    }

    #[test]
    fn rows_are_declined_past_the_bound_on_those_held_and_while_the_disk_fills() {
        let (settings, now) = (settings(), Instant::default());
        let (budget, most) = (
            &mut Budget::new(&settings, now, false),
            settings.max_held_bytes,
        );
        assert_eq!(budget.share(most / 2), Share::NONE);
        assert!(budget.admit(60, most - 100) && !budget.admit(60, most - 100));
        budget.note_decisions(1, now + PERIOD, || true);
        assert!(budget.share(0) == Share::NONE && !budget.admit(1, 0));
        budget.note_decisions(1, now + 2 * PERIOD, || false);
        assert!(budget.share(0) == Share::ALL && budget.admit(1, 0));
    }
}
