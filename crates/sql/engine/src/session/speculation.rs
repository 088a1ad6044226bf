//! Runs a transaction blind when it can, on the bet that it arrives whole and succeeds.
//!
//! While its statements only write rows that they name, they run in a [`Speculation`], which
//! answers each write as if it had found its row. COMMIT then sends them all. Until that succeeds the
//! answers are *provisional*: the connection must show the client none of them, and if anything
//! else comes first, or goes wrong, it must rewind and run the same statements again.

use std::collections::VecDeque;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use base::{Instant, Timestamp};
use bytes::Bytes;
use coordinator::{CatalogEpoch, Speculation, Timeouts, TxnError, WriteSet, WriteSetError};
use futures_lite::future::zip;
use parser::ast::IsolationLevel;
use planner::Plan;

use super::routing;
use crate::route::Standing;
use crate::track_record::TrackRecord;
use crate::{CommandTag, Engine, Failure, Invocation, RowSink, SessionState};

/// How often a transaction that has timed out is tried blind again. Run in the ordinary way
/// it needs its rows to itself, which holds up all additions to them, so that more time
/// out. But only in that way does it keep its place in a queue for as long as it takes.
pub(super) const MAX_BLIND_RETRIES: u32 = 3;
/// A session with a shorter timeout than this has only one blind try.
pub(super) const TIME_FOR_BLIND_RETRIES: Duration = Duration::from_secs(16);
/// How often one is tried blind again whose locks could not be backdated.
pub(super) const MAX_BACKDATING_RETRIES: u32 = 2;
/// The longest that it waits before such a try.
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// Across regions it may wait for this many crossings more. The wait itself takes three.
const PAUSE_CROSSINGS: u32 = 4;

/// How the present transaction is being run.
#[derive(Default)]
pub enum SpeculationState {
    /// No statement has touched data yet.
    #[default]
    Open,
    /// The same, but it has been tried blind this many times.
    Reopened(u32),
    Speculating(Box<Bet>),
    /// The bet is lost.
    Lost {
        /// What to do after rewinding.
        next: Box<SpeculationState>,
        /// When its commit began, if the session has a timeout.
        began: Option<Instant>,
    },
    /// Run blind, it failed. These are the true answers to its statements.
    Replaying(VecDeque<Result<CommandTag, Failure>>),
    Ordinary,
}

/// A transaction that is being run on the bet that it arrives whole and succeeds.
pub struct Bet {
    speculation: Speculation,
    answers: Vec<Answer>,
    /// How many times it has been tried blind before.
    retries: u32,
    /// That of its first statement.
    track_record: Rc<TrackRecord>,
    /// How often the session had used a sequence before it.
    sequence_uses: u64,
}

/// A statement that has been answered provisionally.
pub struct Answer {
    pub plan: Rc<Plan>,
    pub tag: CommandTag,
    /// How many rounds of changes had been gathered by its end.
    pub rounds: usize,
}

impl SpeculationState {
    /// Whether no statement of the transaction has touched data, in this run or an earlier one.
    pub fn is_untried(&self) -> bool {
        matches!(self, Self::Open)
    }

    /// How many times a transaction that is about to begin has been tried blind before.
    pub fn retries(&self) -> u32 {
        match self {
            Self::Reopened(times) => *times,
            _ => 0,
        }
    }

    pub fn is_provisional(&self) -> bool {
        matches!(self, Self::Speculating(_) | Self::Lost { .. })
    }

    pub fn standing(&self) -> Standing {
        match self {
            Self::Open | Self::Reopened(_) => Standing::Undecided,
            Self::Speculating(_) => Standing::Gathering,
            Self::Lost { .. } | Self::Replaying(_) | Self::Ordinary => Standing::Ordinary,
        }
    }

    /// The epoch that the gathered changes were planned for, which their commit will confirm.
    pub fn catalog_epoch(&self) -> Option<CatalogEpoch> {
        match self {
            Self::Speculating(it) => Some(it.speculation.write_set.catalog_epoch()),
            _ => None,
        }
    }

    pub fn rewind(&mut self) {
        *self = match mem::take(self) {
            Self::Speculating(_) => Self::Ordinary,
            Self::Lost { next, .. } => *next,
            other => other,
        };
    }

    /// Whether a bet that was lost has left numbers, which must be [given back](abandon_draws).
    pub fn has_left_draws(&self, session_state: &SessionState) -> bool {
        self.standing() != Standing::Gathering && !session_state.blind_draws.borrow().is_empty()
    }

    /// The true answer to the next statement, if a blind run has failed and has shown what that is.
    pub fn replay(&mut self) -> Option<Result<CommandTag, Failure>> {
        match self {
            Self::Replaying(answers) => answers.pop_front(),
            _ => None,
        }
    }

    /// Makes the bet, unless an earlier statement has.
    fn begin(&mut self, engine: &Engine, invocation: Invocation<'_>) -> &mut Bet {
        if let Self::Open | Self::Reopened(_) = self {
            let retries = self.retries();
            let track_record = &invocation.prepared.track_record;
            (invocation.session_state.clearance.borrow_mut()).start(engine.host().now());
            let epoch = engine.coordinator().likely_catalog();
            let write_set = WriteSet::new(epoch, track_record.upserts(), engine.host().limits());
            *self = Self::Speculating(Box::new(Bet {
                speculation: write_set.into(),
                answers: Vec::with_capacity(4),
                retries,
                track_record: track_record.clone(),
                sequence_uses: invocation.session_state.sequences.borrow().uses(),
            }));
        }
        match self {
            Self::Speculating(bet) => bet,
            _ => unreachable!("a transaction that has left the fast path never returns to it"),
        }
    }

    /// The provisional answer to a statement whose [route](crate::route) is speculation.
    pub async fn answer(
        &mut self,
        engine: &Engine,
        (invocation, plan): (Invocation<'_>, Rc<Plan>),
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let bet = self.begin(engine, invocation);
        let activity = &invocation.session_state.activity;
        sink.withhold();
        invocation.session_state.has_read_clock.set(false);
        (invocation.session_state.blind_draws.borrow_mut())
            .expect(&invocation.prepared.track_record.forecast);
        let outcome = Box::pin(engine.speculate(invocation, &mut bet.speculation, sink)).await;
        let rounds = bet.speculation.write_set.rounds();
        if plan.fitness.calls_routines {
            invocation.prepared.track_record.note_routine(
                outcome.is_ok() && rounds > 0 && !invocation.session_state.has_read_clock.get(),
            );
        }
        let tag = outcome.inspect_err(|failure| {
            if failure.error == Failure::needs_snapshot().error {
                activity.leave_fast_path(routing::NEEDS_AN_ANSWER);
            }
        })?;
        if invocation.session_state.has_read_clock.get() {
            // That time may be meant to follow a lock, and none is taken until the commit.
            activity.leave_fast_path(planner::READS_THE_CLOCK);
            return Err(Failure::needs_snapshot());
        }
        bet.answers.push(Answer { plan, tag, rounds });
        Ok(tag)
    }

    /// Fails if that would break a provisional answer.
    pub fn turn_ordinary(&mut self) -> Result<(), Failure> {
        if self.is_provisional() {
            return Err(Failure::needs_snapshot());
        }
        *self = Self::Ordinary;
        Ok(())
    }

    /// Commits what has been gathered, if anything has, and ends the speculation unless the bet is lost.
    /// The rows that the shards send back are left in `echoes`.
    pub async fn commit(
        &mut self,
        engine: &Engine,
        session_state: &SessionState,
        timeouts: Timeouts,
        echoes: &mut Option<Vec<Bytes>>,
    ) -> Result<Option<Timestamp>, Failure> {
        let Self::Speculating(bet) = mem::take(self) else {
            return Ok(None);
        };
        let mut write_set = bet.speculation.write_set;
        backdate_as_a_snapshot_would(&mut write_set, session_state);
        session_state.draft.borrow_mut().end();
        let (answers, retries) = (&bet.answers, bet.retries);
        let may_try_again = timeouts.may_try_again;
        let began = timeouts.at_most.map(|_| engine.host().now());
        let outcome = match write_set.rounds() {
            // Only a commit would confirm the schema.
            0 => Err(WriteSetError::Mispredicted),
            _ => (engine.coordinator().commit_write_set(write_set, timeouts)).await,
        };
        let has_drawn = !session_state.blind_draws.borrow().is_empty();
        if has_drawn && matches!(outcome, Ok(_) | Err(WriteSetError::OutcomeUnknown(_))) {
            let draws = session_state.blind_draws.take();
            Box::pin(draws.keep_used(engine.host(), engine.coordinator())).await;
        }
        if matches!(outcome, Err(WriteSetError::OtherEpoch)) && session_state.replanning.try_again()
        {
            let draws = session_state.blind_draws.take();
            Box::pin(draws.keep_none(engine.host(), engine.coordinator())).await;
            return Err(self.lose(Self::Reopened(retries), began));
        }
        if let Err(error) = &outcome {
            (session_state.activity).leave_fast_path(routing::of_commit(error));
        }
        let next = match outcome {
            Ok(commit) => {
                *echoes = Some(commit.echoes);
                return Ok(Some(commit.timestamp));
            }
            Err(WriteSetError::OutcomeUnknown(known)) => {
                *echoes = Some(known);
                return Err(Failure::of_unknown_blind_commit(has_drawn));
            }
            Err(WriteSetError::Overtaken)
                if retries < MAX_BACKDATING_RETRIES
                    && !session_state.blind_draws.borrow().is_bleak() =>
            {
                match Box::pin(make_ready_to_draw_again(engine, session_state)).await {
                    true => Self::Reopened(retries + 1),
                    false => Self::Ordinary,
                }
            }
            Err(error) => {
                let retries = may_try_again.then_some(retries);
                let uses = session_state.sequences.borrow().uses();
                let has_numbers = has_drawn || uses != bet.sequence_uses;
                Self::after(error, answers, &bet.track_record, retries, has_numbers)
            }
        };
        Err(self.lose(next, began))
    }

    /// Returns the failure that has the connection rewind, and go on as `next` says.
    fn lose(&mut self, next: Self, began: Option<Instant>) -> Failure {
        let next = next.into();
        *self = Self::Lost { next, began };
        Failure::needs_snapshot()
    }

    /// How to run a transaction again whose blind commit has left no trace. `retries` is
    /// `None` if it may not be tried blind again.
    pub fn after(
        error: WriteSetError,
        answers: &[Answer],
        track_record: &TrackRecord,
        retries: Option<u32>,
        has_numbers: bool,
    ) -> Self {
        match (error, retries) {
            (WriteSetError::TimedOut, Some(times @ ..MAX_BLIND_RETRIES)) => {
                base::rare!("sql: a blind transaction is tried blind again");
                Self::Reopened(times + 1)
            }
            (WriteSetError::Mispredicted, _) => {
                track_record.note_miss();
                Self::Ordinary
            }
            // Its numbers go back to their sequence or to the session's cache, so no client may see an
            // error that could show them.
            (WriteSetError::Round(..), _) if has_numbers => Self::Ordinary,
            (WriteSetError::Round(round, error), _) => Self::replaying(answers, round, error),
            _ => Self::Ordinary,
        }
    }

    /// How to tell the client that one round has failed. Rows are not kept, so a statement that
    /// came before it and returned some must be run again.
    fn replaying(answers: &[Answer], round: usize, error: TxnError) -> Self {
        let (earlier, later) = answers.split_at(answers.partition_point(|it| it.rounds <= round));
        // A routine may catch the error, and says where it arose.
        let is_a_routines = later[0].plan.plan_context.reentry.happens
            && !base::planted!("fail-a-routine-from-outside");
        if is_a_routines || (earlier.iter()).any(|it| it.plan.description.columns.is_some()) {
            return Self::Ordinary;
        }
        let plan = &later[0].plan;
        let failure = Failure::naming_key(&plan.plan_context.catalog, &plan.written, error);
        let tags = earlier.iter().map(|it| Ok(it.tag));
        Self::Replaying(tags.chain([Err(failure)]).collect())
    }
}

/// Above READ COMMITTED, PostgreSQL fails a transaction that draws a number and then updates a row
/// behind a writer with a later one. So there the locks that follow a draw are backdated too.
pub(super) fn must_backdate_all(write_set: &WriteSet, level: Option<IsolationLevel>) -> bool {
    level == Some(IsolationLevel::Serializable)
        || level == Some(IsolationLevel::RepeatableRead) && write_set.takes_a_turn()
}

fn backdate_as_a_snapshot_would(write_set: &mut WriteSet, session_state: &SessionState) {
    let variables = &session_state.variables;
    let serializable = Some(variables.isolation()).filter(|it| *it == IsolationLevel::Serializable);
    let level = variables.named_isolation().or(serializable);
    if let Some(since) = session_state.blind_draws.borrow().since()
        && must_backdate_all(write_set, level)
    {
        write_set.backdate(since);
    }
}

/// Gives back what a lost bet has drawn, before the statements are run again.
pub(super) async fn abandon_draws(engine: &Engine, session_state: &SessionState) {
    let draws = session_state.blind_draws.take();
    draws.forecast().inspect(|it| it.note_waste());
    draws.keep_none(engine.host(), engine.coordinator()).await;
}

/// Waits about as long as the rival needs to commit, and then takes a timestamp that is above that
/// commit. Returns false if the oracle is too slow for that.
pub(super) async fn make_ready_to_draw_again(
    engine: &Engine,
    session_state: &SessionState,
) -> bool {
    let (own, host, coordinator) = (
        &session_state.blind_draws,
        engine.host(),
        engine.coordinator(),
    );
    base::rare!("sql: a blind transaction draws again");
    let now = async {
        let began = host.now();
        coordinator.now().await?;
        host.sleep(host.now() - began).await;
        coordinator.now().await
    };
    let (now, giving_back) = (
        host.timeout(
            MAX_PAUSE + PAUSE_CROSSINGS * coordinator.crossing_time(),
            now,
        ),
        own.take().keep_none(host, coordinator),
    );
    let (Ok(Ok(now)), ()) = zip(now, giving_back).await else {
        return false;
    };
    own.borrow_mut().note_issued(now);
    true
}
