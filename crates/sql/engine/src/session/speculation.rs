//! Runs a transaction blind when it can, on the bet that it arrives whole and succeeds.
//!
//! While its statements only write rows that they name, they run in a speculative transaction, which
//! answers each write as if it had found its row. COMMIT then sends them all. Until that succeeds the
//! answers are *provisional*: the connection must show the client none of them, and if anything
//! else comes first, or goes wrong, it must rewind and run the same statements again.

use std::collections::VecDeque;
use std::mem;
use std::rc::Rc;

use base::Timestamp;
use bytes::Bytes;
use coordinator::{Blind, BlindError, CatalogEpoch, Timeouts, Transaction, TxnError};
use parser::ast::IsolationLevel;
use planner::Plan;

use crate::track_record::TrackRecord;
use crate::{CommandTag, Engine, Failure, Invocation, Prepared, RowSink, SessionState};

/// How often a transaction that has timed out is tried blind again. Run in the ordinary way
/// it needs its rows to itself, which holds up all additions to them, so that more time
/// out. But only in that way does it keep its place in a queue for as long as it takes.
const MAX_BLIND_RETRIES: u32 = 3;

/// How the present transaction is being run.
#[derive(Default)]
pub enum SpeculationState {
    /// No statement has touched data yet.
    #[default]
    Open,
    /// The same, but it has timed out this many times.
    Reopened(u32),
    Speculating(Box<Speculation>),
    /// The bet is lost, and this is what to do after rewinding.
    Lost(Box<SpeculationState>),
    /// Run blind, it failed. These are the true answers to its statements.
    Replaying(VecDeque<Result<CommandTag, Failure>>),
    Ordinary,
}

pub struct Speculation {
    transaction: Transaction,
    answers: Vec<Answer>,
    /// How many times it has timed out before.
    times_timed_out: u32,
    /// That of its first statement.
    track_record: Rc<TrackRecord>,
}

/// A statement that has been answered provisionally.
struct Answer {
    plan: Rc<Plan>,
    tag: CommandTag,
    /// How many rounds of changes had been gathered by its end.
    rounds: usize,
}

impl SpeculationState {
    pub fn is_provisional(&self) -> bool {
        matches!(self, Self::Speculating(_) | Self::Lost(_))
    }

    /// The epoch that the gathered changes were planned for, which their commit will confirm.
    pub fn catalog_epoch(&self) -> Option<CatalogEpoch> {
        match self {
            Self::Speculating(it) => it.transaction.gathered().map(Blind::catalog_epoch),
            _ => None,
        }
    }

    pub fn rewind(&mut self) {
        *self = match mem::take(self) {
            Self::Speculating(_) => Self::Ordinary,
            Self::Lost(next) => *next,
            other => other,
        };
    }

    /// Makes the bet, if this is the transaction's first statement and it can be run blind.
    pub fn consider(&mut self, engine: &Engine, prepared: &Prepared, session_state: &SessionState) {
        let times_timed_out = match *self {
            Self::Open => 0,
            Self::Reopened(times_timed_out) => times_timed_out,
            _ => return,
        };
        let coordinator = engine.coordinator();
        let plan = engine.ready_plan(prepared, session_state, coordinator.likely_catalog());
        if plan.is_some_and(|it| it.is_blind) && prepared.track_record.is_worth_a_try() {
            session_state
                .clearance
                .borrow_mut()
                .start(engine.host().now());
            *self = Self::Speculating(Box::new(Speculation {
                transaction: coordinator.speculate(prepared.track_record.upserts()),
                answers: Vec::with_capacity(4),
                times_timed_out,
                track_record: prepared.track_record.clone(),
            }));
        }
    }

    /// The answer to a statement, or `None` if it must be run in an ordinary transaction.
    pub async fn answer(
        &mut self,
        engine: &Engine,
        invocation: Invocation<'_>,
        sink: &mut impl RowSink,
    ) -> Result<Option<CommandTag>, Failure> {
        let speculation = match self {
            Self::Speculating(speculation) => speculation,
            Self::Replaying(answers) => return answers.pop_front().transpose(),
            _ => return self.turn_ordinary().map(|()| None),
        };
        let transaction = &mut speculation.transaction;
        let epoch = transaction.catalog_epoch();
        let plan = engine.ready_plan(invocation.prepared, invocation.session_state, epoch);
        let plan = (plan.filter(|it| it.is_blind)).ok_or_else(Failure::needs_snapshot)?;
        sink.withhold();
        invocation.session_state.has_read_clock.set(false);
        let tag = engine.execute(invocation, transaction, sink).await?;
        if invocation.session_state.has_read_clock.get() {
            // That time may be meant to follow a lock, and none is taken until the commit.
            return Err(Failure::needs_snapshot());
        }
        let (level, draws) = (
            invocation.session_state.variables.named_isolation(),
            &invocation.session_state.draws,
        );
        if level == Some(IsolationLevel::RepeatableRead)
            && !draws.borrow().is_empty()
            && transaction.gathered().is_some_and(Blind::takes_a_turn)
        {
            // It could update a row after a writer that has drawn a later number.
            return Err(Failure::needs_snapshot());
        }
        let rounds = transaction.gathered().map_or(0, Blind::rounds);
        speculation.answers.push(Answer { plan, tag, rounds });
        Ok(Some(tag))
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
        let Self::Speculating(speculation) = mem::take(self) else {
            return Ok(None);
        };
        session_state.draft.take();
        let (answers, times_timed_out) = (&speculation.answers, speculation.times_timed_out);
        let has_timeout = timeouts.at_most.is_some();
        let outcome = match speculation.transaction.into_gathered() {
            Some(blind) => engine.coordinator().commit_blind(blind, timeouts).await,
            // Only a commit would confirm the schema.
            None => Err(BlindError::Mispredicted),
        };
        let next = match outcome {
            Ok(commit) => {
                *echoes = Some(commit.echoes);
                return Ok(Some(commit.timestamp));
            }
            Err(BlindError::OutcomeUnknown(known)) => {
                *echoes = Some(known);
                return Err(TxnError::OutcomeUnknown.into());
            }
            Err(BlindError::TimedOut) if !has_timeout && times_timed_out < MAX_BLIND_RETRIES => {
                base::rare!("sql: a blind transaction is tried blind again");
                Self::Reopened(times_timed_out + 1)
            }
            Err(BlindError::Mispredicted) => {
                speculation.track_record.note_miss();
                Self::Ordinary
            }
            Err(BlindError::Round(round, error)) if session_state.draws.borrow().is_empty() => {
                Self::replaying(answers, round, error)
            }
            Err(_) => Self::Ordinary,
        };
        *self = Self::Lost(next.into());
        Err(Failure::needs_snapshot())
    }

    /// How to tell the client that one round has failed. Rows are not kept, so a statement that
    /// came before it and returned some must be run again.
    fn replaying(answers: &[Answer], round: usize, error: TxnError) -> Self {
        let (earlier, later) = answers.split_at(answers.partition_point(|it| it.rounds <= round));
        if (earlier.iter()).any(|it| it.plan.description.columns.is_some()) {
            return Self::Ordinary;
        }
        let plan = &later[0].plan;
        let failure = Failure::naming_key(&plan.plan_context.catalog, &plan.written, error);
        let tags = earlier.iter().map(|it| Ok(it.tag));
        Self::Replaying(tags.chain([Err(failure)]).collect())
    }
}
