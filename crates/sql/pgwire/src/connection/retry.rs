//! Runs a transaction again when it has lost a race, provided that its client cannot tell.
//!
//! Before each step that might take a snapshot, the connection notes where it stands. If the
//! transaction then aborts before any later reply has been sent, all is put back as noted, and the
//! same messages make a new transaction. The statements are run again; no write is replayed.
//!
//! The note is taken anew after each commit, so what has committed is never run again. COPY FROM
//! sends a reply before it reads any data, so neither is a COPY whose data is gone.

use std::collections::BTreeMap;
use std::time::Duration;

use base::Instant;
use engine::{Cause, Failure};
use types::{SqlError, SqlState};

use super::statement::{interruptible, interruption};
use super::{Connection, Progress};
use crate::error::Error;
use crate::socket::Mark;

/// About how long to wait for a shard or the oracle to come back. A conflict needs no wait.
const OUTAGE_PAUSE: Duration = Duration::from_millis(50);

/// The running transaction's way back.
#[derive(Default)]
pub struct Attempt {
    /// `None` if the transaction began in an earlier batch.
    start: Option<Start>,
    /// Set on going back, for the next start to inherit.
    deadline: Option<Instant>,
    /// The running step, and when it began, if it can time out.
    step: Option<(Place, Instant)>,
    /// The steps that have failed a run, and how long each has taken over those.
    failed_steps: BTreeMap<Place, Duration>,
}

/// Where a step is in its batch: the bytes that follow, and its number in a simple query.
pub type Place = (usize, Option<usize>);

/// How long the running transaction has waited in vain to commit blind.
///
/// All of its statements were sent then, and the first that has to wait when they are run in turn is the
/// one that held it up. So this counts against each one's timeout, less whatever time has passed since.
#[derive(Clone, Copy)]
pub struct BlindWait {
    length: Duration,
    ended: Instant,
}

impl BlindWait {
    fn charge_at(self, now: Instant) -> Duration {
        self.length.saturating_sub(now - self.ended)
    }
}

struct Start {
    session: engine::Checkpoint,
    progress: Progress,
    output: Mark,
    /// When to give up. `None` until the first failure.
    deadline: Option<Instant>,
}

impl Connection<'_> {
    pub(super) fn note_start(&self, attempt: &mut Attempt) {
        // A retry prepares its statement again, since the schema may be why it failed.
        let is_unseen = |start: &Start| self.output.is_unseen_since(start.output);
        if self.progress.is_preparing && attempt.start.as_ref().is_some_and(is_unseen) {
            return;
        }
        if let Some(session) = self.session.checkpoint() {
            attempt.start = Some(Start {
                session,
                progress: self.progress.clone(),
                output: self.output.mark(),
                deadline: attempt.deadline.take(),
            });
        }
    }

    pub(super) fn note_step(&mut self, attempt: &mut Attempt) {
        let timeout = self.session.statement_timeout();
        attempt.step = timeout.map(|_| (self.progress.place(), self.service.host.now()));
        let spent = (attempt.step).and_then(|(place, _)| attempt.failed_steps.get(&place));
        self.time_spent = spent.copied().unwrap_or_default() + self.time_spent_blind();
    }

    pub(super) fn time_spent_blind(&self) -> Duration {
        (self.blind_wait).map_or(Duration::ZERO, |it| it.charge_at(self.service.host.now()))
    }

    /// For a try at a blind commit that has left no trace.
    pub(super) fn note_blind_wait(&mut self, began: Instant) {
        let ended = self.service.host.now();
        let earlier = (self.blind_wait).map_or(Duration::ZERO, |it| it.charge_at(began));
        let length = earlier + (ended - began);
        self.blind_wait = Some(BlindWait { length, ended });
    }

    /// The running statement's timeout. To its client, all of its runs are one.
    pub(super) fn time_left(&self) -> Option<Duration> {
        let timeout = self.session.statement_timeout()?;
        Some(timeout.saturating_sub(self.time_spent))
    }

    /// `failure`, or the loss of a lock that may have caused it. A commit would find that loss, but an
    /// error ends the transaction without one.
    pub(super) async fn confirmed(&mut self, failure: Failure) -> Result<Failure, Error> {
        if !failure.is_of_data() {
            return Ok(failure);
        }
        let host = &self.service.host;
        let stop = interruption(host, &self.seat, self.time_left());
        // A cancel that is already due must not displace an error which needs no wait.
        let stop = async {
            futures_lite::future::yield_now().await;
            stop.await
        };
        match interruptible(host, self.session.confirm_an_error(), stop, self.input).await {
            Ok(()) => Ok(failure),
            Err(Error::Statement(instead)) => Ok(instead),
            Err(ending) => Err(ending),
        }
    }

    /// Goes back to the start of the transaction that has just failed, if that is safe and may help.
    pub(super) async fn retry(&mut self, attempt: &mut Attempt, cause: Cause) -> bool {
        let Some(start) = attempt.start.take() else {
            return false;
        };
        let may_help = is_worth_a_retry(cause, &start) && self.session.may_retry(cause);
        if !may_help || !self.output.is_unseen_since(start.output) {
            return false;
        }
        let host = &self.service.host;
        let deadline = start
            .deadline
            .unwrap_or_else(|| host.now() + self.retry_timeout());
        if host.now() >= deadline {
            return false;
        }
        base::rare!("postgres: a transaction was run again");
        attempt.deadline = Some(deadline);
        self.go_back(start, cause);
        if cause == Cause::Interrupted {
            base::rare!("postgres: a transaction waited out an outage");
            host.sleep(host.jitter(OUTAGE_PAUSE)).await;
        }
        if let Some((place, began)) = attempt.step {
            if base::planted!("time-only-the-last-failure") {
                attempt.failed_steps.clear();
            }
            (attempt.failed_steps).insert(place, self.time_spent + (host.now() - began));
        }
        true
    }

    /// Takes back the session's provisional answers, so that their statements are run in earnest.
    /// The `error` that showed them to be in doubt will come again, unless it was a cancel or a timeout.
    pub(super) fn retrace(
        &mut self,
        attempt: &mut Attempt,
        error: Option<Error>,
    ) -> Result<(), Error> {
        if let Some(Error::Statement(Failure { error, .. })) = error
            && error.state == SqlState::QUERY_CANCELED
            && !base::planted!("take-back-a-cancel")
        {
            self.seat.stop_again(error);
        }
        let start = self.start_of_provisional_answers(attempt)?;
        attempt.deadline = start.deadline;
        if let Some(began) = self.session.start_of_failed_blind_commit() {
            self.note_blind_wait(began);
        }
        self.go_back(start, Cause::Interrupted);
        if self.seat.is_cancelled() {
            self.session.forgo_blindness();
        }
        Ok(())
    }

    /// Takes back the answers of a blind transaction that will not be run again.
    pub(super) fn take_back_answers(&mut self, attempt: &mut Attempt) -> Result<(), Error> {
        let start = self.start_of_provisional_answers(attempt)?;
        self.output.rewind(start.output);
        Ok(())
    }

    /// Only a bug lets a client see a provisional answer. That ends its connection, and no other.
    fn start_of_provisional_answers(&self, attempt: &mut Attempt) -> Result<Start, Error> {
        let unseen = (attempt.start.take()).filter(|it| self.output.is_unseen_since(it.output));
        unseen.ok_or_else(|| Error::Fatal(SqlError::internal("a provisional answer has been sent")))
    }

    fn go_back(&mut self, start: Start, cause: Cause) {
        self.session.rewind(start.session, cause);
        self.progress = start.progress;
        self.progress.portals.recall_cursors();
        self.output.rewind(start.output);
    }

    fn retry_timeout(&self) -> Duration {
        let time_limit = self.service.settings.retry_timeout;
        self.session
            .statement_timeout()
            .map_or(time_limit, |timeout| timeout.min(time_limit))
    }
}

fn is_worth_a_retry(cause: Cause, start: &Start) -> bool {
    match cause {
        Cause::Conflict | Cause::Deadlock | Cause::Interrupted => true,
        Cause::Redefined => !start.session.follows_a_preparation(),
        Cause::OutcomeUnknown => base::planted!("retry-unknown-outcome"),
        Cause::Refused | Cause::Unavailable | Cause::NumbersUnconfirmed => false,
    }
}
