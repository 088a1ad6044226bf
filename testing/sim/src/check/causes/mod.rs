//! Requires a cause for every error that the data alone does not explain.
//!
//! A cause is something that a client did or that was done to a machine: a rival on the same rows, a
//! cycle of waits, a timeout that had elapsed, a fault. This module reads only the clients'
//! transcript and the record of faults, and must know nothing of how transactions are carried out.

mod attempt;
mod footprint;
mod names;
mod rivals;
#[cfg(test)]
mod tests;

use std::time::Duration;

use node::Settings;
use simhost::{Ailment, Disturbance};

use self::attempt::{Attempt, Span, overlap};
use self::names::Presence;
use super::Violation;
use crate::client::{Conversation, Exchange, Failure};

const SERIALIZATION_FAILURE: &str = "40001";
const OUTCOME_UNKNOWN: &str = "40003";
const DEADLOCK: &str = "40P01";
const SESSION_LOCK_LOST: &str = "08006";
const OVERLOADED: &str = "53000";
const TOO_MUCH: &str = "54000";
const LOCK_NOT_AVAILABLE: &str = "55P03";
const CANCELLED: &str = "57014";
const STOPPING: &str = "57P01";
pub const TOO_OLD: &str = "72000";
/// A column, a constraint, a relation or a primary key is there already.
const ALREADY_THERE: [&str; 4] = ["42701", "42710", "42P07", "42P16"];
/// A column or a constraint is not there.
const NOT_THERE: [&str; 2] = ["42703", "42704"];

/// The failures that any statement may meet, given a cause.
pub const TRANSIENT: [&str; 7] = [
    SERIALIZATION_FAILURE,
    OUTCOME_UNKNOWN,
    DEADLOCK,
    OVERLOADED,
    CANCELLED,
    STOPPING,
    TOO_OLD,
];

/// How long the end of a fault may go on failing transactions, through the elections that follow.
const AFTERMATH: Duration = Duration::from_secs(2);
/// How long a transaction may keep its locks after its client has heard how it ended.
const RELEASE: Duration = Duration::from_millis(100);
/// How long a commit may go on after its client has hung up, waiting behind others.
const UNATTENDED: Duration = Duration::from_secs(3);

/// All that is known of a run, apart from what its clients said.
pub struct Circumstances {
    pub disturbances: Vec<Disturbance>,
    /// Each coordinator's name, and its lives in which it was told to stop.
    pub coordinators: Vec<(String, Vec<u64>)>,
    pub settings: Settings,
    pub limits: base::Limits,
    /// Whether the clients are enough to reach a bound on crowds or on turns.
    pub may_overload: bool,
}

pub fn check_causes(conversations: &[Conversation], run: &Circumstances) -> Result<(), Violation> {
    let attempts = &attempt::attempts(conversations);
    for victim in attempts {
        for (failed, failure) in (victim.exchanges.iter()).flat_map(|it| Some((it, it.failure()?)))
        {
            let case = Case {
                run,
                attempts,
                victim,
                failed,
            };
            if let Some(lack) = case.lack_of_cause(failure) {
                return Err(Violation(format!("{failure}, though {lack}\n{victim}")));
            }
        }
    }
    Ok(())
}

impl Circumstances {
    /// The moment after which `attempt` neither holds a lock nor can still commit.
    fn settled(&self, attempt: &Attempt<'_>) -> Duration {
        let lag = match attempt.was_left_running() && attempt.commit().is_some() {
            true => UNATTENDED,
            false => RELEASE,
        };
        let mut settled = attempt.ended().saturating_add(lag);
        // They are in the order in which they began.
        for fault in self.disturbances.iter().filter(|it| can_delay(it)) {
            if overlap(&reach(fault), &(attempt.began()..=settled)) {
                settled = settled.max(reach(fault).end().saturating_add(lag));
            }
        }
        settled
    }
}

fn reach(fault: &Disturbance) -> Span {
    fault.began..=fault.ended.saturating_add(AFTERMATH)
}

/// Nothing may wait or fail because a wall clock was set, except by the age of a snapshot.
fn can_delay(fault: &Disturbance) -> bool {
    fault.ailment != Ailment::ClockStep
}

/// One failure, with all that might explain it.
struct Case<'a> {
    run: &'a Circumstances,
    attempts: &'a [Attempt<'a>],
    victim: &'a Attempt<'a>,
    failed: &'a Exchange,
}

impl Case<'_> {
    /// What would have had to happen, and did not. Errors about the data are for the workloads to judge.
    fn lack_of_cause(&self, failure: &Failure) -> Option<&'static str> {
        const NO_FAULT: &str = "no fault had touched it";
        let Failure::Sql { state, message } = failure else {
            return (!self.lost_its_coordinator()).then_some("its coordinator was up");
        };
        let (has_cause, lack) = match state.as_str() {
            SERIALIZATION_FAILURE if blames_a_rival(message) => {
                (self.has_lost_a_race(), "it had no rival for its rows")
            }
            SERIALIZATION_FAILURE | SESSION_LOCK_LOST => (self.met_a_fault(), NO_FAULT),
            OUTCOME_UNKNOWN => (
                self.met_a_fault() && self.victim.commit().is_some(),
                "no fault had touched a commit",
            ),
            DEADLOCK => (self.is_in_a_cycle(), "it was in no cycle of waits"),
            CANCELLED => (
                self.has_outlasted("statement_timeout") || self.was_cancelled(),
                "no timeout had elapsed, and no cancel was sent",
            ),
            LOCK_NOT_AVAILABLE => (
                self.contenders() > 0
                    && (self.failed.sql.contains("NOWAIT") || self.has_outlasted("lock_timeout")),
                "nobody held the row, or it had yet to wait as long as it would",
            ),
            OVERLOADED => (self.met_a_crowd(), "too few others were in its way"),
            STOPPING => (self.met_a_stop(), "nobody told its coordinator to stop"),
            TOO_OLD => (self.may_be_too_old(), "its snapshot was young and in use"),
            TOO_MUCH => (
                self.makes_too_wide_a_row(),
                "there was room for all that it did",
            ),
            state if ALREADY_THERE.contains(&state) => (
                self.may_have_been(Presence::There, message),
                "nobody had made it since it was last removed",
            ),
            state if NOT_THERE.contains(&state) => (
                self.may_have_been(Presence::Gone, message),
                "nobody had removed it since it was last made",
            ),
            _ => return None,
        };
        (!has_cause).then_some(lack)
    }

    /// Whether the statement repeats a character more often than a row has room for.
    fn makes_too_wide_a_row(&self) -> bool {
        let count = |call: &str| call.split_once(", ")?.1.split_once(')')?.0.parse().ok();
        let mut counts = self.failed.sql.split("repeat(").skip(1).filter_map(count);
        counts.any(|bytes: usize| bytes >= self.run.limits.row_bytes())
    }

    fn coordinator(&self) -> &(String, Vec<u64>) {
        &self.run.coordinators[self.victim.conversation.coordinator]
    }

    /// The faults that reached into the transaction's life. Those of other coordinators do not count.
    fn faults(&self) -> impl Iterator<Item = &Disturbance> {
        let is_another_coordinator = |name: &str| {
            name != self.coordinator().0 && self.run.coordinators.iter().any(|it| it.0 == name)
        };
        let life = self.victim.began()..=self.failed.ended;
        self.run.disturbances.iter().filter(move |fault| {
            overlap(&reach(fault), &life)
                && !fault.machines.iter().any(|it| is_another_coordinator(it))
        })
    }

    fn met_a_fault(&self) -> bool {
        self.faults().any(can_delay)
    }

    fn met_a_stop(&self) -> bool {
        let life = self.victim.conversation.life;
        self.coordinator().1.contains(&life)
    }

    fn lost_its_coordinator(&self) -> bool {
        let opened = self.victim.conversation.exchanges[0].sent;
        let ended_it = |fault: &Disturbance| {
            fault.ailment == Ailment::Down
                && *fault.machines[0] == self.coordinator().0
                && overlap(&reach(fault), &(opened..=self.failed.ended))
        };
        // A session that has lost an advisory lock is ended, perhaps before it can read why.
        let has_session_lock = self
            .victim
            .steps
            .iter()
            .any(|it| it.words.has_advisory_lock());
        self.met_a_stop()
            || self.run.disturbances.iter().any(ended_it)
            || has_session_lock && self.met_a_fault()
    }

    fn was_cancelled(&self) -> bool {
        (self.victim.conversation.cancelled).is_some_and(|at| at < self.failed.ended)
    }

    fn has_outlasted(&self, setting: &str) -> bool {
        let timeout = self.victim.timeout(setting, self.failed);
        timeout.is_some_and(|timeout| self.has_waited(timeout))
    }

    /// Whether `span` may have passed, by some node's clock, while the client awaited its answer.
    fn has_waited(&self, span: Duration) -> bool {
        self.failed.ended - self.failed.sent >= span
            || self.faults().any(|it| it.ailment == Ailment::ClockDrift)
    }

    fn met_a_crowd(&self) -> bool {
        let Settings {
            shard, postgres, ..
        } = &self.run.settings;
        let rivals = self.contenders().max(self.others_at_a_gate());
        let is_row_crowded = rivals >= shard.max_crowd.max(1);
        self.run.may_overload && (is_row_crowded || self.neighbours() >= postgres.max_running)
    }

    fn may_be_too_old(&self) -> bool {
        let age = self.failed.ended - self.victim.began();
        self.victim.imports_its_snapshot()
            || age >= self.run.settings.history.longest_snapshot
            || self.faults().next().is_some()
    }
}

/// Any other 40001 says that part of the cluster was away.
fn blames_a_rival(message: &str) -> bool {
    message.starts_with("could not serialize") || message.contains("index was removed")
}
