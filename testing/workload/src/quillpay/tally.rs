//! A run's raw measurements. They are kept by the wall clock and nothing in them is averaged, so
//! those of several load machines merge into what one machine would have measured.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Event, Operation, Outcome, WrongAnswers};
use crate::histogram::Histogram;

/// How postings ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    pub commits: u64,
    pub declines: u64,
    pub abandoned: u64,
    pub unknown: u64,
    /// Attempts beyond each posting's first.
    pub retries: u64,
}

impl Counts {
    pub(super) fn add(&mut self, other: Self) {
        self.commits += other.commits;
        self.declines += other.declines;
        self.abandoned += other.abandoned;
        self.unknown += other.unknown;
        self.retries += other.retries;
    }
}

/// The operations that ended within one second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Second {
    pub counts: Counts,
    pub latency: Histogram,
    pub reads: Histogram,
    /// One bit for each millisecond, set if anything committed in it.
    busy_millis: [u32; 32],
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// When the load was offered, in milliseconds since 1970.
    pub window_ms: Range<u64>,
    /// Leaves out the commits of a backlog that was worked off afterwards.
    pub commits_in_window: u64,
    /// By seconds since 1970.
    pub seconds: BTreeMap<u64, Second>,
    /// Audits that were completed, right or wrong.
    pub audits: Histogram,
    pub wrong_audits: u64,
    pub wrong_answers: WrongAnswers,
}

impl Tally {
    /// Counts an operation that ended `ended` after the window began.
    pub fn add(&mut self, event: &Event, ended: Duration) {
        let latency = event.ended - event.due;
        let ended_ms = self.window_ms.start + ended.as_millis() as u64;
        match (event.operation, event.outcome) {
            (Operation::Read { .. }, _) => {
                let second = self.seconds.entry(ended_ms / 1000).or_default();
                second.reads.record(latency);
            }
            (Operation::Audit, Outcome::Acknowledged | Outcome::Wrong) => {
                self.audits.record(latency);
                self.wrong_audits += u64::from(event.outcome == Outcome::Wrong);
            }
            (Operation::Audit, _) => {}
            (Operation::Post(_), _) => self.add_posting(event, ended_ms),
        }
    }

    fn add_posting(&mut self, event: &Event, ended_ms: u64) {
        let second = self.seconds.entry(ended_ms / 1000).or_default();
        second.latency.record(event.ended - event.due);
        second.counts.retries += u64::from(event.attempts.saturating_sub(1));
        match event.outcome {
            Outcome::Acknowledged => {
                second.counts.commits += 1;
                let milli = (ended_ms % 1000) as usize;
                second.busy_millis[milli / 32] |= 1 << (milli % 32);
                self.commits_in_window += u64::from(self.window_ms.contains(&ended_ms));
            }
            Outcome::Declined => second.counts.declines += 1,
            Outcome::Abandoned => second.counts.abandoned += 1,
            Outcome::Unknown | Outcome::Wrong => second.counts.unknown += 1,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.window_ms.start = self.window_ms.start.min(other.window_ms.start);
        self.window_ms.end = self.window_ms.end.max(other.window_ms.end);
        self.commits_in_window += other.commits_in_window;
        for (&time, theirs) in &other.seconds {
            let ours = self.seconds.entry(time).or_default();
            ours.counts.add(theirs.counts);
            ours.latency.merge(&theirs.latency);
            ours.reads.merge(&theirs.reads);
            for (word, theirs) in ours.busy_millis.iter_mut().zip(theirs.busy_millis) {
                *word |= theirs;
            }
        }
        self.audits.merge(&other.audits);
        self.wrong_audits += other.wrong_audits;
        self.wrong_answers.merge(&other.wrong_answers);
    }

    /// Keeps only the postings and reads that ended in `seconds`, which count from the window's first.
    /// Audits and wrong answers stay, so no part of a wrong run looks right.
    pub fn narrow(&mut self, seconds: Range<u32>) {
        let first = self.window_ms.start / 1000;
        let kept = first + u64::from(seconds.start)..first + u64::from(seconds.end);
        let commits_in = |seconds: Range<u64>| -> u64 {
            let inside = self.seconds.iter().filter(|it| seconds.contains(it.0));
            inside.map(|it| it.1.counts.commits).sum()
        };
        let until_the_end = self.commits_in_window.min(commits_in(0..kept.end));
        self.commits_in_window = until_the_end.saturating_sub(commits_in(0..kept.start));
        self.seconds.retain(|time, _| kept.contains(time));
        let Range { start, end } = self.window_ms;
        self.window_ms = start.max(kept.start * 1000)..end.min(kept.end * 1000);
    }

    pub fn counts(&self) -> Counts {
        let mut total = Counts::default();
        for second in self.seconds.values() {
            total.add(second.counts);
        }
        total
    }

    /// The longest time without a commit, counting from the window's start and up to its end.
    pub fn longest_gap_ms(&self) -> u64 {
        let busy = self.seconds.iter().flat_map(|(time, second)| {
            let is_busy = |milli: &usize| second.busy_millis[milli / 32] >> (milli % 32) & 1 == 1;
            let millis = (0..1000).filter(is_busy);
            millis.map(move |milli| time * 1000 + milli as u64)
        });
        let (mut previous, mut longest) = (self.window_ms.start, 0);
        for time in busy.chain([self.window_ms.end]) {
            longest = longest.max(time.saturating_sub(previous));
            previous = time;
        }
        longest
    }
}
