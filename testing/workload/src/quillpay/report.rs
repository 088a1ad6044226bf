//! A run's results, for people and as JSON.

use std::fmt;
use std::ops::Range;

use anyhow::ensure;
use indicatif::HumanCount;
use serde::{Deserialize, Serialize};

use super::tally::{Second, Tally};
use super::{Counts, WrongAnswers};
use crate::Percentiles;
use crate::histogram::Histogram;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// Whether [`check`](Self::check) passes.
    pub right: bool,
    pub seconds: f64,
    pub commits_per_second: f64,
    #[serde(flatten)]
    pub counts: Counts,
    /// Of every posting, however it ended: from its intended start, retries included.
    pub latency: Percentiles,
    pub longest_gap_ms: u64,
    pub longest_read_ms: f64,
    pub reads: Percentiles,
    pub audits: Percentiles,
    pub wrong_audits: u64,
    pub wrong_answers: WrongAnswers,
    pub timeline: Vec<SecondReport>,
    /// What all the rest is computed from.
    tally: Tally,
}

/// The postings that ended within one second of the wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct SecondReport {
    pub unix_time: u64,
    #[serde(flatten)]
    pub counts: Counts,
    pub latency: Percentiles,
}

impl SecondReport {
    pub(super) fn of(tally: &Tally, unix_time: u64) -> Self {
        let idle = Second::default();
        let second = tally.seconds.get(&unix_time).unwrap_or(&idle);
        Self {
            unix_time,
            counts: second.counts,
            latency: second.latency.percentiles(),
        }
    }
}

impl Report {
    pub(super) fn new(tally: Tally) -> Self {
        let (mut latency, mut reads) = (Histogram::default(), Histogram::default());
        for second in tally.seconds.values() {
            latency.merge(&second.latency);
            reads.merge(&second.reads);
        }
        let window = &tally.window_ms;
        let seconds = window.end.saturating_sub(window.start).max(1) as f64 / 1000.0;
        let drained = tally.seconds.keys().next_back().map_or(0, |last| last + 1);
        let timeline = window.start / 1000..drained.max(window.end.div_ceil(1000));
        let reads = reads.percentiles();
        let mut report = Self {
            right: false,
            seconds,
            commits_per_second: tally.commits_in_window as f64 / seconds,
            counts: tally.counts(),
            latency: latency.percentiles(),
            longest_gap_ms: tally.longest_gap_ms(),
            longest_read_ms: reads.max_ms,
            reads,
            audits: tally.audits.percentiles(),
            wrong_audits: tally.wrong_audits,
            wrong_answers: tally.wrong_answers.clone(),
            timeline: timeline.map(|it| SecondReport::of(&tally, it)).collect(),
            tally,
        };
        report.right = report.check().is_ok();
        report
    }

    pub fn from_json(json: &str) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Saved {
            tally: Tally,
        }
        serde_json::from_str(json).map(|saved: Saved| Self::new(saved.tally))
    }

    /// Combines the reports of two load machines that ran at the same time.
    pub fn merge(mut self, other: Self) -> Self {
        self.tally.merge(&other.tally);
        Self::new(self.tally)
    }

    /// The report of what ended in these seconds of the run. Its audits and wrong answers are the whole run's.
    pub fn during(mut self, seconds: Range<u32>) -> Self {
        self.tally.narrow(seconds);
        Self::new(self.tally)
    }

    /// Fails on any wrong answer, and on a run that did too little to have found one.
    pub fn check(&self) -> anyhow::Result<()> {
        self.wrong_answers.expect_none()?;
        ensure!(self.counts.commits > 0, "nothing was committed");
        ensure!(self.audits.count > 0, "no audit was completed");
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { counts, .. } = self;
        let rate = HumanCount(self.commits_per_second.round() as u64);
        let commits = HumanCount(counts.commits);
        let (reads, audits) = (HumanCount(self.reads.count), self.audits.count);
        let exact = audits.saturating_sub(self.wrong_audits);
        writeln!(f, "commits/s      {rate} for {:.1} s", self.seconds)?;
        writeln!(f, "latency        {}", self.latency)?;
        writeln!(f, "committed      {commits}")?;
        writeln!(f, "declined       {}", HumanCount(counts.declines))?;
        writeln!(f, "retries        {}", HumanCount(counts.retries))?;
        if counts.abandoned + counts.unknown > 0 {
            writeln!(f, "abandoned      {}", HumanCount(counts.abandoned))?;
            writeln!(f, "left unknown   {}", HumanCount(counts.unknown))?;
        }
        writeln!(f, "longest gap    {} ms", self.longest_gap_ms)?;
        writeln!(f, "reads          {reads}: {}", self.reads)?;
        writeln!(
            f,
            "audits         {exact} of {audits} exact: {}",
            self.audits
        )?;
        write!(f, "wrong answers  {}", self.wrong_answers)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::quillpay::{Event, Operation, Outcome, Posting};

    const DEPOSIT: Operation = Operation::Post(Posting::Cash {
        id: 1,
        account: 1,
        amount: 1,
    });

    /// A three-second run of operations that were all due at its start and ended at these times.
    fn report(operations: &[(Operation, u64)]) -> Report {
        let start = Instant::now();
        let mut tally = Tally {
            window_ms: 10_000..13_000,
            ..Tally::default()
        };
        for &(operation, ended_ms) in operations {
            let ended = Duration::from_millis(ended_ms);
            let event = Event {
                operation,
                outcome: Outcome::Acknowledged,
                due: start,
                ended: start + ended,
                attempts: 2,
                coordinator: 0,
            };
            tally.add(&event, ended);
        }
        Report::new(tally)
    }

    #[test]
    fn merged_json_reports_equal_the_report_of_one_machine_doing_it_all() {
        let first = [(DEPOSIT, 5), (DEPOSIT, 2900), (Operation::Audit, 40)];
        let second = [(DEPOSIT, 7), (DEPOSIT, 1500)];
        let by_json = |report| Report::from_json(&serde_json::to_string(&report).unwrap()).unwrap();
        let merged = by_json(report(&first)).merge(by_json(report(&second)));
        assert_eq!(merged, report(&[&first[..], &second[..]].concat()));
        assert_eq!(merged.longest_gap_ms, 1493);
    }

    #[test]
    fn a_stall_that_lasts_to_the_end_is_a_gap_and_shows_in_the_timeline() {
        let report = report(&[(DEPOSIT, 100)]);
        assert_eq!(report.longest_gap_ms, 2900);
        let commits = report.timeline.iter().map(|it| it.counts.commits);
        assert_eq!(commits.collect::<Vec<_>>(), [1, 0, 0]);
    }

    #[test]
    fn a_backlog_counts_towards_latency_but_not_towards_the_rate() {
        let report = report(&[(DEPOSIT, 100), (DEPOSIT, 8000)]);
        assert_eq!(report.commits_per_second, 1.0 / 3.0);
        assert_eq!(report.latency.max_ms, 8000.0);
    }

    #[test]
    fn a_part_of_a_run_has_its_own_rate_gap_and_longest_read() {
        let read = Operation::Read { account: 1 };
        let mut operations = [5, 1100, 1300, 2900, 8000].map(|it| (DEPOSIT, it)).to_vec();
        operations.extend([(read, 1200), (read, 2500)]);
        let figures = |seconds| {
            let it = report(&operations).during(seconds);
            let longest = (it.longest_gap_ms, it.longest_read_ms, it.latency.max_ms);
            (it.commits_per_second, longest)
        };
        assert_eq!(figures(1..2), (2.0, (700, 1200.0, 1300.0)));
        assert_eq!(figures(2..u32::MAX), (1.0, (5100, 2500.0, 8000.0)));
        assert_eq!(report(&operations).during(0..u32::MAX), report(&operations));
    }

    #[test]
    fn a_run_without_a_commit_or_without_an_audit_is_not_right() {
        assert!(!report(&[(DEPOSIT, 1)]).right);
        assert!(!report(&[(Operation::Audit, 1)]).right);
        assert!(report(&[(DEPOSIT, 1), (Operation::Audit, 1)]).right);
    }
}
