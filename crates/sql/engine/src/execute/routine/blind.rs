//! Routines in a blind transaction, where each write is answered as if it had found its row.
//!
//! The routine follows the path that those answers give it, and the commit fails if any was wrong.
//! So does anything that it does which could tell: reading a table, catching an error, or using a
//! value that only the commit will bring. The statement is then run again in the ordinary way.
//! Such a *late* value can be kept in a variable, and returned to the client.

use planner::Plan;
use types::{Direction, Expr, RoutineCall};

use super::outcome::Outcome;
use super::source::Needed;
use super::{Invocation, Nest, Rows};
use crate::execute::{Context, Parameters};
use crate::{CommandTag, Failure, RowSink};

impl Context<'_> {
    /// Runs a client's `SELECT f(..)`.
    pub(in crate::execute) async fn run_lone_call(
        self,
        (call, operands): &(RoutineCall, Vec<Expr>),
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let operands = operands
            .iter()
            .map(|it| it.evaluate_alone(&self.run.parameters));
        let invocation = self.invocation(*call, operands.collect::<Result<_, _>>()?)?;
        let mut result = self
            .enter(
                Invocation {
                    may_return_late: true,
                    ..invocation
                },
                None,
            )
            .await?;
        sink.restyle(self.session_state.variables.style());
        sink.define_by(&self.run.catalog);
        match result.late.take() {
            Some(late) => sink.rows_later(late)?,
            None => sink.rows(vec![vec![result.into_value()]]).await?,
        }
        Ok(CommandTag::Select(1))
    }
}

impl Nest<'_> {
    /// Fails unless a speculation can run `plan`, with its rows put to this use.
    pub(super) fn check_blind(&self, plan: &Plan, needed: Needed) -> Result<(), Failure> {
        if self.txn.as_live().is_some() {
            return Ok(());
        }
        let only_locks = needed == Needed::Never && plan.lone_lock().is_some();
        let needs_no_rows = plan.is_blind || plan.is_without_tables() || only_locks;
        match needs_no_rows && !matches!(needed, Needed::AtFetch | Needed::AfterStart) {
            true => Ok(()),
            false => Err(Failure::needs_snapshot()),
        }
    }

    /// `None` unless it is in a speculation, and `plan` only locks.
    pub(super) fn lock_unseen(
        &mut self,
        plan: &Plan,
        parameters: &Parameters,
    ) -> Result<Option<Outcome>, Failure> {
        let Some(write_set) = self.txn.write_set_mut() else {
            return Ok(None);
        };
        let Some((read, mode)) = plan.lone_lock() else {
            return Ok(None);
        };
        let mut keys = read.access.keys(parameters)?;
        if read.direction == Some(Direction::Descending) {
            keys.reverse();
        }
        let tag = CommandTag::Select(keys.len() as u64);
        if !base::planted!("leave-out-a-routines-lock") {
            write_set.lock_unseen(keys, mode)?;
        }
        Ok(Some(Outcome {
            description: plan.description.clone(),
            rows: Rows::default(),
            tag,
            unread: None,
        }))
    }
}
