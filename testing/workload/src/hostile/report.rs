//! What the attackers are doing, and what they and the bystanders have found.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::{self, Display};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use indicatif::HumanCount;

use super::Options;
use super::catalog::Catalog;
use crate::Histogram;

/// Findings of one kind beyond this many are only counted.
const MAX_KEPT: u64 = 200;
/// A quicker request is not suspected of a bystander's wait.
const SUSPECT_DURATION: Duration = Duration::from_millis(100);
/// A request can leave work behind, such as a rollback, so it stays a suspect for this long.
const AFTERMATH: Duration = Duration::from_millis(300);
const MAX_SUSPECTS: usize = 32;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    InternalError,
    WrongAnswer,
    Hang,
    LostConnection,
    BystanderFailed,
    LongWait,
}

impl Kind {
    /// Whether a fault of the machines or the network can cause this too.
    pub fn may_come_of_a_fault(self) -> bool {
        !matches!(self, Self::InternalError | Self::WrongAnswer)
    }
}

#[derive(Clone, Debug)]
pub struct Finding {
    pub kind: Kind,
    pub what: String,
}

#[derive(Clone, Default)]
pub struct Report {
    pub elapsed: Duration,
    pub episodes: u64,
    pub statements: u64,
    /// How many statements ended in each way: by SQLSTATE, or by a word.
    pub outcomes: BTreeMap<String, u64>,
    pub routines: usize,
    /// The routines that took part in no statement that succeeded.
    pub never_succeeded: Vec<String>,
    pub waits: Histogram,
    pub counts: BTreeMap<Kind, u64>,
    pub findings: Vec<Finding>,
}

/// The state that all clients share.
pub struct Board {
    began: Instant,
    options: Options,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    report: Report,
    has_succeeded: Vec<bool>,
    running: BTreeMap<usize, (Instant, String)>,
    /// The latest slow requests, with when each began and ended.
    suspects: VecDeque<(Instant, Instant, String)>,
    progress_shown: Duration,
    is_closed: bool,
}

impl Board {
    pub fn new(options: &Options, catalog: &Catalog) -> Self {
        let state = State {
            has_succeeded: vec![false; catalog.routines.len()],
            ..State::default()
        };
        Self {
            began: Instant::now(),
            options: options.clone(),
            state: state.into(),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no client panics at the board")
    }

    pub fn next_episode(&self) -> Option<u64> {
        let report = &mut self.state().report;
        let number = match &self.options.replay[..] {
            [] => (report.statements < self.options.statements).then_some(report.episodes),
            replayed => replayed.get(report.episodes as usize).copied(),
        }?;
        report.episodes += 1;
        Some(number)
    }

    pub fn begin(&self, attacker: usize, doing: String) {
        (self.state().running).insert(attacker, (Instant::now(), doing));
    }

    pub fn end(&self, attacker: usize) {
        let mut state = self.state();
        let ended = state.running.remove(&attacker);
        if let Some((began, doing)) = ended.filter(|it| it.0.elapsed() >= SUSPECT_DURATION) {
            state.suspects.push_front((began, Instant::now(), doing));
            state.suspects.truncate(MAX_SUSPECTS);
        }
    }

    pub fn count_statement(&self, outcome: &str) {
        let report = &mut self.state().report;
        report.statements += 1;
        *report.outcomes.entry(outcome.to_owned()).or_default() += 1;
    }

    pub fn count_successes(&self, routines: &[usize]) {
        let mut state = self.state();
        for &routine in routines {
            state.has_succeeded[routine] = true;
        }
    }

    pub fn count_wait(&self, wait: Duration) {
        self.state().report.waits.record(wait);
    }

    pub fn find(&self, kind: Kind, what: String) {
        let report = &mut self.state().report;
        let count = report.counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_KEPT {
            eprintln!(
                "{:>7.1} s  {kind:?}: {what}",
                self.began.elapsed().as_secs_f64()
            );
            report.findings.push(Finding { kind, what });
        }
    }

    /// Records a bystander's finding, with the slow requests that were running since it `began`.
    pub fn blame(&self, kind: Kind, began: Instant, mut what: String) {
        let (state, now) = (self.state(), Instant::now());
        let running = state.running.values().map(|it| (it.0, now, &it.1));
        let ended = state.suspects.iter().map(|it| (it.0, it.1, &it.2));
        let offset =
            |at: Instant| (at - self.began).as_secs_f64() - (began - self.began).as_secs_f64();
        for (from, to, doing) in running.chain(ended) {
            if to - from >= SUSPECT_DURATION && to + AFTERMATH >= began {
                what += &format!(
                    "\n    {:+.2} to {:+.2} s: {doing}",
                    offset(from),
                    offset(to)
                );
            }
        }
        drop(state);
        self.find(kind, what);
    }

    pub fn show_progress(&self) {
        let (mut state, elapsed) = (self.state(), self.began.elapsed());
        if elapsed >= state.progress_shown + PROGRESS_INTERVAL {
            state.progress_shown = elapsed;
            let statements = HumanCount(state.report.statements);
            eprintln!("{:>7.1} s  {statements} statements", elapsed.as_secs_f64());
        }
    }

    pub fn close(&self) {
        self.state().is_closed = true;
    }

    pub fn is_closed(&self) -> bool {
        self.state().is_closed
    }

    pub fn report(&self, catalog: &Catalog) -> Report {
        let state = self.state();
        let routines = catalog.routines.iter().zip(&state.has_succeeded);
        let failing = routines.filter(|(_, has_succeeded)| !**has_succeeded);
        Report {
            elapsed: self.began.elapsed(),
            routines: catalog.routines.len(),
            never_succeeded: failing.map(|(it, _)| it.signature.clone()).collect(),
            ..state.report.clone()
        }
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_NAMED: usize = 40;
        let (statements, episodes) = (HumanCount(self.statements), HumanCount(self.episodes));
        let elapsed = self.elapsed;
        writeln!(
            f,
            "Sent {statements} statements in {episodes} episodes, in {elapsed:.0?}"
        )?;
        let mut outcomes = Vec::from_iter(&self.outcomes);
        outcomes.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        let outcomes = outcomes
            .iter()
            .map(|(name, count)| format!("{name} {count}"));
        writeln!(f, "Outcomes: {}", Vec::from_iter(outcomes).join(", "))?;
        let (all, failing) = (self.routines, &self.never_succeeded);
        let good = all - failing.len();
        writeln!(
            f,
            "Of {all} routines, {good} were in a statement that succeeded"
        )?;
        if (1..=MAX_NAMED).contains(&failing.len()) {
            writeln!(f, "The others: {}", failing.join("; "))?;
        }
        write!(f, "Bystanders: {}", self.waits.percentiles())
    }
}
