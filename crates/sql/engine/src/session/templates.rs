//! Runs whole transactions by their statements' templates, without entering them.
//!
//! The session stays between transactions, and nothing in it changes until a commit has succeeded. So
//! a transaction can be given up at any point, and several can be gathered before any is committed.
//! If the commit of a lone one fails, the session is left as a failed speculation would leave it.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use coordinator::{Blind, BlindError, CatalogEpoch, Group, TxnError};
use parser::ast::{Access, Sequel, SessionStatement, Statement, TransactionMode};
use smallvec::SmallVec;
use stats::Ending;
use types::time::Style;
use types::{SqlError, Value};

use super::speculation::{Answer, SpeculationState};
use super::{Block, Described, Guess, Session};
use crate::execute::{Follower, Services, Unexpected};
use crate::track_record::TrackRecord;
use crate::{CommandTag, Failure, Invocation, LateRows, Origin, Prepared, Templates};

/// A transaction that is being gathered by templates.
pub struct Templated {
    pub block: Block,
    /// How its parameters are read.
    pub style: Style,
    pub(super) epoch: CatalogEpoch,
    earlier_echoes: usize,
    /// From its first write on, with that statement's track record.
    gathered: Option<(Blind, Rc<TrackRecord>)>,
    answers: SmallVec<[Answer; 4]>,
    calls: SmallVec<[Call; 6]>,
    /// The text of its last statement, if that had literals.
    original: String,
}

/// A statement, as the statistics count it.
struct Call {
    statement: Rc<stats::Statement>,
    rows: u64,
    is_first: bool,
}

/// Whole transactions that have been gathered, in order, and will commit together.
pub struct Pipeline {
    group: Group,
    calls: SmallVec<[Call; 6]>,
    // These are the first transaction's.
    answers: SmallVec<[Answer; 4]>,
    original: String,
    track_record: Rc<TrackRecord>,
}

/// What came of committing a [`Pipeline`]. The rows are for the [`LateRows`] of its statements.
pub enum PipelineOutcome {
    Committed(Vec<Bytes>),
    Unknown(Vec<Bytes>, SqlError),
    /// It has left no trace. Its first transaction may be tried again, with fewer others.
    Refused,
    /// It has left no trace, and its first transaction must be run in the plain way.
    Failed,
}

impl Pipeline {
    pub fn new(first: Templated) -> Result<Self, Unexpected> {
        let (blind, track_record) = first.gathered.ok_or(Unexpected)?;
        Ok(Self {
            group: Group::new(blind),
            calls: first.calls,
            answers: first.answers,
            original: first.original,
            track_record,
        })
    }

    pub fn push(&mut self, next: Templated) -> Result<(), Unexpected> {
        let (blind, _) = next.gathered.ok_or(Unexpected)?;
        Unexpected::unless(self.group.push(blind))?;
        self.calls.extend(next.calls);
        Ok(())
    }
}

impl Templated {
    /// Whether it is worth reading the parameters of such a statement.
    pub fn may_have(prepared: &Prepared) -> bool {
        matches!(prepared.statement(), Statement::Session(_)) || may_have_a_template(prepared)
    }

    fn note_call(&mut self, prepared: &Prepared, origin: Origin<'_>, rows: u64) {
        self.calls.push(Call {
            statement: prepared.counted.clone(),
            rows,
            is_first: self.calls.is_empty(),
        });
        self.original.clear();
        if let Origin::Lifted(text) = origin {
            self.original += text;
        }
    }

    /// A blind transaction is the same at every level of isolation.
    fn control(&mut self, statement: &SessionStatement) -> Result<CommandTag, Unexpected> {
        use SessionStatement::{Begin, Commit, StartTransaction};
        let may_begin = |modes: &[TransactionMode]| {
            let is_read_only = |it: &_| matches!(it, TransactionMode::Access(Access::ReadOnly));
            self.gathered.is_none() && !modes.iter().any(is_read_only)
        };
        let (block, tag) = match (statement, self.block) {
            (Commit(Sequel::Chain), _) => return Err(Unexpected),
            (Commit(_), Block::Explicit) => (Block::Idle, "COMMIT"),
            (_, Block::Explicit) => return Err(Unexpected),
            (Begin(modes), _) if may_begin(modes) => (Block::Explicit, "BEGIN"),
            (StartTransaction(modes), _) if may_begin(modes) => {
                (Block::Explicit, "START TRANSACTION")
            }
            _ => return Err(Unexpected),
        };
        self.block = block;
        Ok(CommandTag::Plain(tag))
    }
}

fn may_have_a_template(prepared: &Prepared) -> bool {
    let statement = prepared.statement();
    statement.writes().is_some() && !matches!(statement, Statement::CopyOut(_))
}

impl Session {
    /// Whether it is between transactions, with nothing left over that the next must heed.
    pub fn may_follow_templates(&self) -> bool {
        self.state.block == Block::Idle
            && matches!(self.speculation_state, SpeculationState::Open)
            && self.guess == Guess::Allowed
            && self.holds_nothing()
            && self.first_run.is_none()
            && self.session_state.variables.default_access() == Access::ReadWrite
            && self.engine.executor().settings.templates != Templates::Ignore
    }

    /// Whether the client surely knows the value of each variable that it must.
    pub fn has_reported(&self, reported: &crate::Reported) -> bool {
        self.session_state.variables.has_reported(reported)
    }

    /// Starts the transaction that follows those of `earlier`.
    pub fn begin_templated(&self, earlier: Option<&Pipeline>) -> Templated {
        self.session_state.block_time.set(self.engine.wall_time());
        let earlier = earlier.filter(|_| !base::planted!("forget-earlier-echoes"));
        Templated {
            block: Block::Idle,
            style: self.session_state.input_style(),
            epoch: self.engine.coordinator().likely_catalog(),
            earlier_echoes: earlier.map_or(0, |it| it.group.echoes()),
            gathered: None,
            answers: SmallVec::new(),
            calls: SmallVec::new(),
            original: String::new(),
        }
    }

    /// Adds a statement to `txn`, and returns the answer that holds if that commits.
    pub fn follow_template(
        &self,
        txn: &mut Templated,
        (prepared, origin): (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
    ) -> Result<(CommandTag, LateRows, Option<Rc<crate::Description>>), Unexpected> {
        if let Statement::Session(statement) = prepared.statement() {
            txn.note_call(prepared, origin, 0);
            return Ok((txn.control(statement)?, LateRows::default(), None));
        }
        Unexpected::unless(may_have_a_template(prepared))?;
        let (engine, session_state) = (&self.engine, &self.session_state);
        let plan = (engine.ready_plan(prepared, session_state, txn.epoch)).ok_or(Unexpected)?;
        let template = plan.template.as_ref().ok_or(Unexpected)?;
        let invocation = Invocation {
            prepared,
            origin,
            parameters,
            session_state,
        };
        let parameters =
            &crate::engine::parameters_if_suited(&plan, invocation).ok_or(Unexpected)?;
        session_state.authorize_blind(&plan.permit)?;
        let track_record = &prepared.track_record;
        Unexpected::unless(txn.gathered.is_some() || track_record.is_trusted())?;
        let (blind, _) = txn.gathered.get_or_insert_with(|| {
            let blind = (engine.coordinator()).begin_blind(txn.epoch, track_record.upserts());
            (blind, track_record.clone())
        });
        let is_checked = engine.executor().settings.templates == Templates::Check;
        let before = is_checked.then(|| blind.clone());
        let follower = Follower {
            services: Services {
                executor: engine.executor(),
                session_state,
                catalog: &plan.plan_context.catalog,
                definer: None,
                reader: None,
            },
            parameters,
            blind,
            earlier_echoes: txn.earlier_echoes,
        };
        let (tag, rows) = follower.follow(&plan, template)?;
        if let Some(before) = before {
            engine.check_template(invocation, (tag, &rows), (&before, blind));
        }
        if txn.block == Block::Idle {
            txn.block = Block::Implicit;
        }
        let (description, rounds) = (plan.description.clone(), blind.rounds());
        txn.note_call(prepared, origin, tag.rows());
        txn.answers.push(Answer { plan, tag, rounds });
        Ok((tag, rows, Some(description)))
    }

    /// Drop this, and the outcome is unknown. `unnamed` is the statement that the pipeline leaves.
    pub async fn commit_pipeline(
        &mut self,
        pipeline: Pipeline,
        unnamed: Option<Rc<Described>>,
    ) -> PipelineOutcome {
        let (blind, timeouts) = (pipeline.group.into_blind(), self.blind_timeouts());
        let (is_group, has_timeout) = (blind.is_group(), timeouts.at_most.is_some());
        let mut transactions = pipeline.calls.chunk_by(|_, next| !next.is_first);
        self.count(transactions.next().unwrap_or_default(), &pipeline.original);
        let coordinator = self.engine.coordinator();
        let outcome = match coordinator.commit_blind(blind, timeouts).await {
            Ok(commit) => {
                self.activity().end_transaction(Ending::Commit);
                for calls in transactions {
                    self.count(calls, "");
                    self.activity().end_transaction(Ending::Commit);
                }
                self.session_state.last_commit.set(Some(commit.timestamp));
                PipelineOutcome::Committed(commit.echoes)
            }
            Err(BlindError::OutcomeUnknown(echoes)) if !base::planted!("retry-unknown-outcome") => {
                PipelineOutcome::Unknown(echoes, Failure::from(TxnError::OutcomeUnknown).error)
            }
            Err(error) => {
                self.activity().retry();
                if is_group && !matches!(error, BlindError::TimedOut) {
                    return PipelineOutcome::Refused;
                }
                pipeline.track_record.note_try();
                let (answers, retries) = (&pipeline.answers, (!has_timeout).then_some(0));
                self.speculation_state =
                    SpeculationState::after(error, answers, &pipeline.track_record, retries);
                return PipelineOutcome::Failed;
            }
        };
        pipeline.track_record.note_try();
        self.session_state.draft.take();
        self.state.statements.unnamed = unnamed;
        outcome
    }

    fn count(&self, calls: &[Call], original: &str) {
        let state = &self.session_state;
        let (scope, slow) = state.variables.scope(state.database_oid);
        for call in calls {
            state.activity.begin(&call.statement, scope, original, slow);
            state.activity.end(stats::Outcome {
                rows: call.rows,
                round_trips: 0,
                is_fast: true,
            });
        }
    }
}
