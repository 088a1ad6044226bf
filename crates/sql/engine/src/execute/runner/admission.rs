//! The runner's steps 1 to 3: a statement gets its snapshot, its plan, and leave to execute that.
//!
//! Planning and admission are a loop, because admission can wait. A write waits for a migration of its
//! table, and the snapshot then moves past that migration, so the plan is out of date. Each wait ends
//! with a lock that keeps the tables as they then are, so the loop soon settles.

use std::rc::Rc;

use planner::Plan;

use super::Runner;
use super::statement::{Admitted, Runnable};
use crate::Failure;
use crate::execute::routine::confined;
use crate::execute::{Context, Parameters, Permitted, Run};

impl<S: Runnable> Runner<'_, S> {
    /// Whether the statement can go by a later snapshot than its transaction now has. A speculative
    /// transaction has none at all.
    pub fn may_move_snapshot(&mut self) -> bool {
        self.statement.issuer().rules().has_own_snapshot
            && self.statement.transaction().as_live().is_some()
    }

    /// Step 1. At READ COMMITTED this takes a new snapshot. At the default level it keeps the
    /// statement's reads from being older than the transaction's locks.
    pub async fn advance_snapshot(&mut self) -> Result<(), Failure> {
        if !self.may_move_snapshot() {
            return Ok(());
        }
        let txn = self.statement.transaction().live_mut()?;
        (self.session_state.advance_snapshot(self.executor, txn)).await
    }

    /// Step 2. A statement that cannot be bound may name something that the last holder of one of its
    /// transaction's locks has made. It is then bound again, in the later catalog.
    pub async fn plan(&mut self) -> Result<(Rc<Plan>, Parameters), Failure> {
        loop {
            let excusing = match self.statement.plan().await {
                Err(failure) if self.may_move_snapshot() => {
                    let (catalogs, txn) = (
                        &self.executor.catalogs,
                        self.statement.transaction().live_mut()?,
                    );
                    Box::pin(self.session_state.excuse_by_fence(failure, catalogs, txn))
                }
                outcome => return outcome,
            };
            excusing.await?;
        }
    }

    /// Steps 2 and 3. Call this by itself only for a statement that is not executed now, or not by
    /// the runner, as a COPY FROM is not.
    pub async fn admit(&mut self) -> Result<Admitted, Failure> {
        let (executor, session_state) = (self.executor, self.session_state);
        let rules = self.statement.issuer().rules();
        (self.statement.transaction()).set_lock_timeout(session_state.variables.timeouts().lock);
        let mut admitted = loop {
            let (plan, parameters) = self.plan().await?;
            if rules.is_confined {
                confined::check_plan(&plan)?;
                let plan = Permitted::confined(plan, session_state)?;
                return Ok(Admitted { plan, parameters });
            }
            let txn = self.statement.transaction();
            if !rules.has_own_snapshot
                && !Rc::ptr_eq(
                    &plan.plan_context.catalog,
                    &executor.names(session_state, txn).await?.catalog,
                )
            {
                // It reads as a cursor does, from a snapshot that its transaction has left behind.
                let plan = Box::pin(executor.admit_lent(plan, session_state, txn)).await?;
                break Admitted { plan, parameters };
            }
            let admission =
                executor.admit_in_routine(plan, rules.has_own_snapshot, session_state, txn);
            match admission.await? {
                Some(plan) => break Admitted { plan, parameters },
                None if rules.has_own_snapshot => {}
                None => return Err(Failure::concurrent_definition(None)),
            }
        };
        if !admitted.plan.input_checks.is_empty() {
            Box::pin(self.check_inputs(&admitted)).await?;
        }
        if admitted.plan.tailor.is_some() && self.statement.transaction().as_live().is_some() {
            let Admitted { plan, parameters } = &mut admitted;
            let tailored = Box::pin(plan.tailored(executor, parameters, session_state)).await?;
            if let Some(tailored) = tailored {
                *plan = tailored;
            }
            self.statement.note_tailored(plan.plan());
        }
        Ok(admitted)
    }

    /// Fails if a parameter or a literal breaks its domain, even one that no row will reach.
    async fn check_inputs(&mut self, admitted: &Admitted) -> Result<(), Failure> {
        let Admitted { plan, parameters } = admitted;
        let txn = self.statement.transaction();
        let run = Run::new(plan, parameters, txn);
        let cx = Context::new(self.executor, self.session_state, &run, txn);
        cx.evaluate_alone(&plan.input_checks, parameters).await?;
        Ok(())
    }
}
