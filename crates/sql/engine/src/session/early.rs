//! Runs a statement beside its trip to the oracle, if it only reads one row by its key, or is at
//! READ COMMITTED and only locks or changes rows that it names. `coordinator`'s `early` has the rule.

use std::sync::Arc;

use coordinator::Isolation;
use futures_lite::future::zip;
use parser::ast::Statement;
use planner::Early;
use types::Value;

use super::{Block, Lookahead, Session};
use crate::engine::parameters_for;
use crate::{CommandTag, Failure, Invocation, Origin, Prepared, RowSink};

impl Session {
    /// Does what [`take_snapshot`](Self::take_snapshot) does. Returns a tag if it has run the
    /// statement meanwhile.
    pub(super) async fn take_snapshot_for(
        &mut self,
        (prepared, origin): (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        lookahead: Lookahead,
        sink: &mut impl RowSink,
    ) -> Result<Option<CommandTag>, Failure> {
        let coordinator = self.engine.coordinator().clone();
        let epoch = coordinator.likely_catalog();
        let is_plain = self.transaction.as_ref().is_none_or(|txn| {
            txn.check_settled().is_ok()
                && self.session_state.draft.borrow().shared_epoch(txn) == Some(epoch)
        });
        let plan = (self.engine).ready_plan(prepared, &self.session_state, epoch);
        let is_retry = self.predecessor.is_some() || self.first_run.is_some();
        let is_copy = matches!(prepared.statement(), Statement::CopyOut(_));
        let Some(plan) = plan.filter(|_| is_plain && !is_retry && !is_copy) else {
            return self.take_snapshot().await.map(|()| None);
        };
        let has_own_snapshot = self.isolation() == Isolation::ReadCommitted;
        let is_alone = self.transaction.is_none()
            && (self.state.block == Block::Implicit && lookahead == Lookahead::Sync
                || base::planted!("take-a-proof-for-a-snapshot"));
        match &plan.early {
            Early::Reads(read) if has_own_snapshot || is_alone => {
                let invocation = Invocation {
                    prepared,
                    origin,
                    parameters,
                    session_state: &self.session_state,
                };
                let keys = parameters_for(&plan, invocation).map(|it| read.access.keys(&it));
                if let Some(key) = keys.and_then(|keys| keys.ok()?.pop())
                    && let Some(row) = coordinator.read_early(key, self.transaction.as_ref())
                {
                    let (row, taken) = zip(row, self.take_snapshot()).await;
                    let row = taken.and(row.map_err(Failure::from))?;
                    row.into_iter()
                        .for_each(|it| self.running().use_early_row(it));
                    return Ok(None);
                }
            }
            Early::Locks if has_own_snapshot && prepared.early_record.is_worth_a_try() => {
                if self.transaction.is_none()
                    && let Some(transaction) = coordinator.begin_early()
                {
                    (self.session_state.clearance.get_mut()).start(self.engine.host().now());
                    self.adopt(transaction);
                }
                if self.transaction.is_some() {
                    self.describe_statement();
                    let tag =
                        Box::pin(self.run_early((prepared, origin), parameters, sink)).await?;
                    if tag.is_none() {
                        base::rare!("sql: a statement that ran early is run again");
                        prepared.early_record.note_miss();
                    }
                    return Ok(tag);
                }
            }
            Early::Reads(_) | Early::Locks | Early::No => {}
        }
        self.take_snapshot().await.map(|()| None)
    }
}
