//! Runs whole transactions by their statements' templates, without entering them.
//!
//! The session stays between transactions, and nothing in it changes until a commit has succeeded. So
//! a transaction can be given up at any point, and several can be gathered before any is committed.
//! If the commit of a lone one fails, the session is left as a failed speculation would leave it.

mod numbers;

use std::rc::Rc;
use std::sync::Arc;

use base::ClusterVersion;
use bytes::Bytes;
use coordinator::{CatalogEpoch, CommitBatch, WriteSet, WriteSetError};
use parser::ast::{Access, IsolationLevel, Sequel, SessionStatement, Statement, TransactionMode};
use planner::Plan;
use smallvec::SmallVec;
use stats::Ending;
use types::Value;
use types::time::Style;

pub use self::numbers::WantedNumbers;
use self::numbers::{Earlier, FirstDraw};
use super::speculation::{Answer, SpeculationState, must_backdate_all};
use super::{Block, Described, Session};
use crate::execute::{Follower, Services, Tally, Unexpected};
use crate::route::{self, Circumstances, Route, Standing};
use crate::track_record::TrackRecord;
use crate::{CommandTag, Failure, Invocation, LateRows, Origin, Prepared, SessionState, Templates};

/// A transaction that is being gathered by templates.
pub struct Templated {
    pub block: Block,
    /// How its parameters are read.
    pub style: Style,
    pub(super) epoch: CatalogEpoch,
    earlier_echoes: usize,
    /// Whether every feed in the cluster can tell the members of a batch apart.
    may_share_a_log: bool,
    /// From its first write on, with that statement's track record.
    gathered: Option<(WriteSet, Rc<TrackRecord>)>,
    answers: SmallVec<[Answer; 4]>,
    calls: SmallVec<[Call; 6]>,
    /// The text of its last statement, if that had literals.
    original: String,
    /// Its level, if its client has asked for one.
    level: Option<IsolationLevel>,
    /// Its numbers, and those of the earlier transactions.
    tally: Tally,
    first_draw: Option<FirstDraw>,
    /// What the audit log must be told before it commits.
    audited: Vec<crate::audit::Entry>,
}

/// A statement, as the statistics count it.
struct Call {
    statement: Rc<stats::Statement>,
    rows: u64,
    is_first: bool,
}

/// Whole transactions that have been gathered, in order, and will commit together.
pub struct Pipeline {
    batch: CommitBatch,
    calls: SmallVec<[Call; 6]>,
    tally: Tally,
    audited: Vec<crate::audit::Entry>,
    // These are the first transaction's.
    answers: SmallVec<[Answer; 4]>,
    original: String,
    track_record: Rc<TrackRecord>,
    first_draw: Option<FirstDraw>,
}

/// What came of committing a [`Pipeline`]. The rows are for the [`LateRows`] of its statements.
pub enum PipelineOutcome {
    Committed(Vec<Bytes>),
    Unknown(Vec<Bytes>, Failure),
    /// It has left no trace. Its first transaction may be tried again, with fewer others.
    Refused,
    /// It has waited too long, and has left no trace. Its first transaction may be tried again, alone.
    TimedOut,
    /// It has left no trace, and its first transaction must be run in the plain way.
    Failed,
}

impl Pipeline {
    pub fn new(first: Templated) -> Result<Self, Unexpected> {
        let (write_set, track_record) = first.gathered.ok_or(Unexpected)?;
        Ok(Self {
            batch: CommitBatch::new(write_set),
            calls: first.calls,
            tally: first.tally,
            audited: first.audited,
            answers: first.answers,
            original: first.original,
            track_record,
            first_draw: first.first_draw,
        })
    }

    pub fn push(&mut self, next: Templated) -> Result<(), Unexpected> {
        let (write_set, _) = next.gathered.ok_or(Unexpected)?;
        let boundary = next.may_share_a_log.then_some(change_log::boundary as _);
        Unexpected::unless(self.batch.push(write_set, boundary))?;
        self.calls.extend(next.calls);
        self.tally = next.tally;
        self.audited.extend(next.audited);
        Ok(())
    }

    pub fn catalog_epoch(&self) -> CatalogEpoch {
        self.batch.catalog_epoch()
    }
}

impl Templated {
    /// Whether it is worth reading the parameters of such a statement.
    pub fn may_have(prepared: &Prepared) -> bool {
        matches!(prepared.statement(), Statement::Session(_)) || may_have_a_template(prepared)
    }

    /// Fails unless the route of its next statement is that of a template.
    fn check_route(
        &self,
        prepared: &Prepared,
        plan: &Plan,
        session_state: &SessionState,
    ) -> Result<(), Unexpected> {
        let circumstances = Circumstances {
            prepared: Some(prepared),
            standing: match self.gathered {
                Some(_) => Standing::Gathering,
                None => Standing::Undecided,
            },
            // The connection takes it back if its end has not arrived.
            may_arrive_whole: true,
            is_read_ahead: true,
            has_advisory_locks: session_state.locks.guard_commits(),
            ..Circumstances::default()
        };
        let choice = route::choose(Some(&plan.fitness), &circumstances);
        // A routine's statements are audited as they run, and a template may be given up.
        Unexpected::unless(!session_state.is_audited() || plan.templated_call().is_none())?;
        Unexpected::unless(choice.route == Route::Template)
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
        if let Begin(modes) | StartTransaction(modes) = statement {
            for mode in modes {
                if let TransactionMode::Isolation(level) = mode {
                    self.level = Some(*level);
                }
            }
        }
        self.block = block;
        Ok(CommandTag::Plain(tag))
    }
}

fn may_have_a_template(prepared: &Prepared) -> bool {
    let statement = prepared.statement();
    statement.writes().is_some() && !matches!(statement, Statement::CopyOut(_))
        || matches!(statement, Statement::Select(_))
            && prepared.track_record.may_call_by_templates()
}

impl Session {
    /// Whether it is between transactions, with nothing left over that the next must heed.
    pub fn may_follow_templates(&self) -> bool {
        self.state.block == Block::Idle
            && self.speculation_state.standing() == Standing::Undecided
            && !self.speculation_state.has_left_draws(&self.session_state)
            && !self.guess.is_provisional()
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
        let tally = earlier.map(|it| it.tally.clone()).unwrap_or_default();
        let earlier = earlier.filter(|_| !base::planted!("forget-earlier-echoes"));
        Templated {
            block: Block::Idle,
            style: self.session_state.input_style(),
            epoch: self.engine.coordinator().likely_catalog(),
            earlier_echoes: earlier.map_or(0, |it| it.batch.echoes()),
            gathered: None,
            may_share_a_log: self.session_state.cluster_version() >= ClusterVersion::V8,
            answers: SmallVec::new(),
            calls: SmallVec::new(),
            original: String::new(),
            level: self.session_state.variables.named_default_isolation(),
            tally,
            first_draw: None,
            audited: Vec::new(),
        }
    }

    /// Adds a statement to `txn`, and returns the answer that holds if that commits.
    pub fn follow_template(
        &self,
        txn: &mut Templated,
        (prepared, origin): (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
    ) -> Result<(CommandTag, LateRows, Option<Rc<crate::Description>>), Unexpected> {
        (txn.audited).extend(self.session_state.audit_entry(prepared, origin, parameters));
        if let Statement::Session(statement) = prepared.statement() {
            txn.note_call(prepared, origin, 0);
            return Ok((txn.control(statement)?, LateRows::default(), None));
        }
        Unexpected::unless(may_have_a_template(prepared))?;
        let (engine, session_state) = (&self.engine, &self.session_state);
        let plan = (self.plan_for_fast_path(prepared, txn.epoch)).ok_or(Unexpected)?;
        txn.check_route(prepared, &plan, session_state)?;
        let invocation = Invocation {
            prepared,
            origin,
            parameters,
            session_state,
        };
        let parameters =
            &crate::engine::parameters_if_suited(&plan, invocation).ok_or(Unexpected)?;
        let permitted = crate::execute::Permitted::blind(plan.clone(), session_state)?;
        let track_record = &prepared.track_record;
        let empty = || WriteSet::new(txn.epoch, track_record.upserts(), engine.host().limits());
        let (write_set, first) =
            (txn.gathered).get_or_insert_with(|| (empty(), track_record.clone()));
        let is_checked = engine.executor().settings.templates == Templates::Check;
        let before = is_checked.then(|| (write_set.clone(), txn.tally.clone()));
        let earlier = Earlier::of(&txn.tally, write_set);
        let follower = Follower {
            services: Services {
                executor: engine.executor(),
                session_state,
                catalog: &plan.plan_context.catalog,
                definer: None,
                reader: None,
                is_speculative: false,
                catalog_reads: None,
            },
            parameters,
            write_set,
            earlier_echoes: txn.earlier_echoes,
        };
        let draws = &session_state.blind_draws;
        let (tag, rows) = txn.tally.lend(draws, || match plan.templated_call() {
            Some(call) => track_record.note_templated_call(follower.call(call)),
            None => follower.follow(&permitted),
        })?;
        earlier.note_first_draw(&txn.tally, track_record, &mut txn.first_draw);
        earlier.check_worth_drawing(&txn.tally, write_set, first)?;
        if let Some((before, numbers)) = before.filter(|_| !txn.tally.has_stand_ins()) {
            engine.check_template(invocation, (tag, &rows), (&before, write_set), &numbers);
        }
        if txn.tally.has_ordered_numbers() && must_backdate_all(write_set, txn.level) {
            write_set.backdate(draws.borrow().since().unwrap_or_default());
        }
        if txn.block == Block::Idle {
            txn.block = Block::Implicit;
        }
        let (description, rounds) = (plan.description.clone(), write_set.rounds());
        txn.note_call(prepared, origin, tag.rows());
        txn.answers.push(Answer { plan, tag, rounds });
        Ok((tag, rows, Some(description)))
    }

    /// Drop this, and the outcome is unknown. `unnamed` is the statement that the pipeline leaves.
    pub async fn commit_pipeline(
        &mut self,
        pipeline: Box<Pipeline>,
        unnamed: Option<Rc<Described>>,
    ) -> PipelineOutcome {
        if self.before_commit().await.is_err() {
            // The plain path meets the error again, and tells the client.
            return PipelineOutcome::Failed;
        }
        (pipeline.audited.iter()).for_each(|entry| self.session_state.audit(entry));
        let (write_set, timeouts) = (pipeline.batch.into_write_set(), self.blind_timeouts());
        let (is_batch, may_try_again) = (write_set.is_batch(), timeouts.may_try_again);
        let mut transactions = pipeline.calls.chunk_by(|_, next| !next.is_first);
        self.count(transactions.next().unwrap_or_default(), &pipeline.original);
        let has_drawn = !self.session_state.blind_draws.borrow().is_empty();
        let numbers = (&pipeline.tally, pipeline.first_draw.as_ref());
        let forecast = &pipeline.track_record.forecast;
        let committing = self.commit_with_numbers((write_set, timeouts), numbers, forecast);
        let Some(outcome) = committing.await else {
            self.activity().retry();
            return PipelineOutcome::Refused;
        };
        let outcome = match outcome {
            Ok(commit) => {
                // Another thread has received them.
                (commit.echoes.iter()).for_each(|it| base::prefetch::prefetch(&it[..]));
                self.activity().end_transaction(Ending::Commit);
                for calls in transactions {
                    self.count(calls, "");
                    self.activity().end_transaction(Ending::Commit);
                }
                self.after_commit(Some(commit.timestamp)).await;
                PipelineOutcome::Committed(commit.echoes)
            }
            Err(WriteSetError::OutcomeUnknown(echoes))
                if !base::planted!("retry-unknown-outcome") =>
            {
                PipelineOutcome::Unknown(echoes, Failure::of_unknown_blind_commit(has_drawn))
            }
            Err(WriteSetError::OtherEpoch) if self.session_state.replanning.try_again() => {
                self.activity().retry();
                Box::pin(self.give_back_numbers()).await;
                return PipelineOutcome::Refused;
            }
            Err(error) => {
                (self.activity()).leave_fast_path(super::routing::of_commit(&error));
                self.activity().retry();
                if is_batch && !matches!(error, WriteSetError::TimedOut) {
                    return PipelineOutcome::Refused;
                }
                pipeline.track_record.note_try();
                let retries = may_try_again.then_some(self.speculation_state.retries());
                let (answers, record) = (&pipeline.answers, &pipeline.track_record);
                let has_numbers = has_drawn || !pipeline.tally.is_empty();
                let next = SpeculationState::after(error, answers, record, retries, has_numbers);
                return Box::pin(self.go_on_as(next)).await;
            }
        };
        self.speculation_state = SpeculationState::Open;
        pipeline.track_record.note_try();
        self.state.statements.unnamed = unnamed;
        outcome
    }

    /// For a pipeline that has left no trace, and whose first transaction is to be run as `next` says.
    async fn go_on_as(&mut self, next: SpeculationState) -> PipelineOutcome {
        self.speculation_state = next;
        if self.speculation_state.standing() == Standing::Ordinary {
            return PipelineOutcome::Failed;
        }
        // It follows templates again, since only so can it join a wave.
        self.give_back_numbers().await;
        PipelineOutcome::TimedOut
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
