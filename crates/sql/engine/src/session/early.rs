//! Starts a statement whose [route](crate::route) is the early one, so that it runs beside its trip to the oracle.
//! `coordinator`'s `early` has the rule.

use std::rc::Rc;
use std::sync::Arc;

use futures_lite::future::zip;
use planner::{Early, Plan};
use types::Value;

use super::Session;
use crate::engine::parameters_for;
use crate::execute::Snapshot;
use crate::{Failure, Invocation, Origin, Prepared};

impl Session {
    /// Begins the transaction, if there is none, and says where the statement is to get its snapshot.
    /// It runs early if it has an `early_plan`, and the coordinator has a recent timestamp at hand.
    pub(super) async fn snapshot_for(
        &mut self,
        (prepared, origin): (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        early_plan: Option<Rc<Plan>>,
    ) -> Result<Snapshot, Failure> {
        let Some(plan) = early_plan else {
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
                    transaction.use_early_row(row);
                    return Ok(Snapshot::Present);
                }
            }
            Early::Locks => {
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
            Early::No => {}
        }
        self.ready_transaction().await
    }
}
