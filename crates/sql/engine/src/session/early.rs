//! Decides whether a statement runs beside its trip to the oracle. It does if it only reads one row by its
//! key, or is at READ COMMITTED and only locks or changes rows that it names.
//! `coordinator`'s `early` has the rule.

use std::rc::Rc;
use std::sync::Arc;

use coordinator::Isolation;
use futures_lite::future::zip;
use parser::ast::Statement;
use planner::{Early, Plan};
use types::Value;

use super::{Block, Lookahead, Session};
use crate::engine::parameters_for;
use crate::execute::Snapshot;
use crate::{Failure, Invocation, Origin, Prepared};

impl Session {
    /// Begins the transaction, if there is none, and says where the statement is to get its snapshot.
    pub(super) async fn snapshot_for(
        &mut self,
        (prepared, origin): (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        lookahead: Lookahead,
    ) -> Result<Snapshot, Failure> {
        let has_own_snapshot = self.isolation() == Isolation::ReadCommitted;
        let is_alone = self.transaction.is_none()
            && (self.state.block == Block::Implicit && lookahead == Lookahead::Sync
                || base::planted!("take-a-proof-for-a-snapshot"));
        let plan = (has_own_snapshot || is_alone).then(|| self.plan_to_run_early(prepared));
        let Some(plan) = plan.flatten() else {
            return self.ready_transaction().await;
        };
        match &plan.early {
            Early::Reads(read) => {
                let invocation = Invocation {
                    prepared,
                    origin,
                    parameters,
                    session_state: &self.session_state,
                };
                let keys = parameters_for(&plan, invocation).map(|it| read.access.keys(&it));
                let coordinator = self.engine.coordinator();
                if let Some(key) = keys.and_then(|keys| keys.ok()?.pop())
                    && let Some(row) = coordinator.read_early(key, self.transaction.as_ref())
                {
                    let (row, taken) = zip(row, self.take_snapshot()).await;
                    let row = taken.and(row.map_err(Failure::from))?;
                    let transaction = self.transaction.as_mut().expect("it has a snapshot");
                    row.into_iter().for_each(|it| transaction.use_early_row(it));
                    return Ok(Snapshot::Present);
                }
            }
            Early::Locks if has_own_snapshot && prepared.early_record.is_worth_a_try() => {
                if self.transaction.is_none()
                    && let Some(transaction) = self.engine.coordinator().begin_early()
                {
                    (self.session_state.clearance.get_mut()).start(self.engine.host().now());
                    self.adopt(transaction);
                }
                if self.transaction.is_some() {
                    self.describe_statement();
                    return Ok(Snapshot::Early);
                }
            }
            Early::Locks | Early::No => {}
        }
        self.ready_transaction().await
    }

    /// The plan that the statement will most likely have at its snapshot, if nothing rules out an early run.
    fn plan_to_run_early(&self, prepared: &Prepared) -> Option<Rc<Plan>> {
        let epoch = self.engine.coordinator().likely_catalog();
        let is_plain = self.transaction.as_ref().is_none_or(|txn| {
            txn.check_settled().is_ok()
                && self.session_state.draft.borrow().shared_epoch(txn) == Some(epoch)
        });
        let is_retry = self.predecessor.is_some() || self.first_run.is_some();
        let is_copy = matches!(prepared.statement(), Statement::CopyOut(_));
        let plan = (self.engine).ready_plan(prepared, &self.session_state, epoch);
        plan.filter(|_| is_plain && !is_retry && !is_copy)
    }
}
