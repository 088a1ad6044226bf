//! Runs a driver's batch: many Executes of one prepared write, which have all arrived.
//!
//! At the first of them the connection [shows](Session::expect_repeats) the session the parameters of the rest.
//! The executor then tries to [run them together](crate::execute::Executor::run_batch), and each later Execute
//! is answered with the result that it has waiting. Nothing can commit between two of them, so if one fails for
//! another reason, such as a cancel, the rollback takes back those that have run ahead of it too.
//!
//! The batch runs on the clock of its first Execute. Under a `statement_timeout` it is given up after a small part
//! of that, and the statements are then run one by one, each with its own deadline.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use parser::ast::Statement;
use planner::Plan;
use types::Value;

use super::Session;
use crate::execute::{MIN_BATCH_RUNS, RunResult, Snapshot};
use crate::route::Route;
use crate::{CommandTag, Failure, Lookahead, Origin, Prepared, RowSink};

/// A transaction that starts with fewer runs than this may be one that is sent whole.
const MIN_OPENING_RUNS: usize = 16;
/// A batch may take one in this many parts of a `statement_timeout`. Its first statement keeps the rest.
const TIMEOUT_PARTS: u32 = 8;

/// What is known of the next few Executes.
pub(super) enum Batch {
    /// The parameters of those that follow the one which is about to run.
    Expected(Vec<Arc<[Value]>>),
    /// They have been run, with this plan.
    Done(Rc<Plan>, VecDeque<RunResult>),
    /// So many are to be run one by one.
    Declined(usize),
}

impl Session {
    /// The fewest runs of `prepared` that it could make a batch of, if any would do.
    pub fn fewest_for_a_batch(&self, prepared: &Prepared) -> Option<usize> {
        use Statement::{Delete, Insert, Update};
        let is_write = matches!(prepared.statement(), Insert(_) | Update(_) | Delete(_));
        (is_write && self.batch.is_none()).then_some(())?;
        match self.transaction {
            Some(_) => Some(MIN_BATCH_RUNS),
            None => self
                .speculation_state
                .is_untried()
                .then_some(MIN_OPENING_RUNS),
        }
    }

    /// Whether a transaction that starts with a batch of `prepared` should be run blind instead. If it
    /// draws numbers, that would take a round trip for each run.
    fn prefers_speculation(&self, prepared: &Prepared, lookahead: Lookahead) -> bool {
        self.transaction.is_none()
            && matches!(self.choose_route(prepared, lookahead), (Route::Speculation, Some(plan))
                if !plan.batchable.is_some_and(|it| it.draws_numbers))
    }

    /// Says that the next statement will be followed at once by runs of itself with these parameters.
    pub fn expect_repeats(&mut self, parameters: Vec<Arc<[Value]>>) {
        self.batch = Some(Batch::Expected(parameters).into());
    }

    /// Answers a statement that is part of a batch. `None` if it is to be run by itself.
    pub(super) async fn answer_in_batch(
        &mut self,
        statement: (&Prepared, Origin<'_>),
        (parameters, lookahead): (&Arc<[Value]>, Lookahead),
        sink: &mut impl RowSink,
    ) -> Result<Option<CommandTag>, Failure> {
        let batch = match *self.batch.take().expect("the caller has checked") {
            Batch::Expected(_) if self.prefers_speculation(statement.0, lookahead) => {
                return Ok(None);
            }
            Batch::Expected(mut all) => {
                all.insert(0, parameters.clone());
                Box::pin(self.run_batch(statement, &all)).await?
            }
            batch => batch,
        };
        let Batch::Done(plan, mut results) = batch else {
            if let Batch::Declined(count @ 2..) = batch {
                self.batch = Some(Batch::Declined(count - 1).into());
            }
            return Ok(None);
        };
        let RunResult { tag, rows } = results.pop_front().expect("an empty batch is dropped");
        if let Some(columns) = &plan.description.columns {
            sink.columns(columns);
            sink.restyle(self.output_style());
            sink.define_by(&plan.plan_context.catalog);
            sink.rows(rows.into_iter().collect()).await?;
        }
        self.batch = (!results.is_empty()).then(|| Batch::Done(plan, results).into());
        Ok(Some(tag))
    }

    async fn run_batch(
        &mut self,
        statement: (&Prepared, Origin<'_>),
        parameters: &[Arc<[Value]>],
    ) -> Result<Batch, Failure> {
        self.speculation_state.turn_ordinary()?;
        self.session_state.draws.get_mut().keep();
        let snapshot = self.ready_transaction().await?;
        let mut runner = self.runner(statement, &parameters[0]);
        if snapshot == Snapshot::Next {
            runner.advance_snapshot().await?;
        }
        // A bound statement's parameters go to its plan unchanged, so one admission serves them all.
        let plan = runner.admit().await?.plan;
        let time_limit = self.statement_timeout().map(|it| it / TIMEOUT_PARTS);
        let (executor, txn) = (self.engine.executor(), self.transaction.as_mut());
        let txn = txn.expect("it has begun");
        Ok(
            match executor
                .run_batch(&plan, parameters, time_limit, &self.session_state, txn)
                .await?
            {
                Some(results) => Batch::Done(plan.plan().clone(), results.into()),
                None => Batch::Declined(parameters.len()),
            },
        )
    }
}
