//! A plan whose permit has been judged. Only this module makes one, and nothing else can be run.

use std::ops::Deref;
use std::rc::Rc;

use catalog_store::Admission;
use coordinator::Txn;
use planner::{Plan, Root};
use types::SqlError;

use super::{Executor, Parameters};
use crate::authorization::Planned;
use crate::session::definition_fence::Subject;
use crate::{Failure, SessionState};

/// A plan that its session may now run.
pub struct Permitted(Rc<Plan>);

impl Deref for Permitted {
    type Target = Plan;

    fn deref(&self) -> &Plan {
        &self.0
    }
}

impl Permitted {
    /// For a plan that has been judged. A routine above it or beneath it may go on to write.
    fn noted(plan: Rc<Plan>, session_state: &SessionState) -> Self {
        session_state.draft.borrow_mut().note_permit(&plan.permit);
        Self(plan)
    }

    /// For a statement that follows its template.
    pub fn blind(plan: Rc<Plan>, session_state: &SessionState) -> Result<Self, SqlError> {
        if session_state.draft.borrow().has_temporary() && catalog_store::uses_temporary(&plan) {
            return Err(SqlError::unsupported("a temporary object in a template"));
        }
        session_state.authorize_blind(&plan.permit)?;
        Ok(Self(plan))
    }

    /// For a statement of a routine that an index or a generated column calls. Its role is the
    /// routine's owner, who need not be able to log in. Whoever stands for its invoker must be allowed it too.
    pub(super) fn confined(plan: Rc<Plan>, session_state: &SessionState) -> Result<Self, SqlError> {
        let owner = session_state.variables.actor().current;
        let invoker = session_state
            .calls
            .confined_invoker()
            .filter(|it| *it != owner);
        for role in invoker.into_iter().chain([owner]) {
            plan.permit.needs().check(role, plan.permit.catalog())?;
        }
        Ok(Self(plan))
    }

    /// What suits its data and its parameters better, if anything. That uses the same tables in the
    /// same catalog, and so needs no admission of its own.
    pub async fn tailored(
        &self,
        executor: &Executor,
        parameters: &Parameters,
        session_state: &SessionState,
    ) -> Result<Option<Self>, SqlError> {
        let plan = executor.tailored(self, parameters, session_state).await?;
        Ok(plan.map(Self))
    }

    pub fn plan(&self) -> &Rc<Plan> {
        &self.0
    }
}

impl Executor {
    /// For a routine's query that is bound in its caller's catalog, which `txn` no longer sees. It must be
    /// allowed both then and now, and it cannot be planned again.
    pub(super) async fn admit_lent(
        &self,
        plan: Rc<Plan>,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<Permitted, Failure> {
        let (catalogs, draft) = (&self.catalogs, &session_state.draft);
        let admission = session_state.authorize(&plan.permit, Planned::Earlier, catalogs, txn);
        if admission.await? == Admission::PlanAgain {
            return Err(Failure::concurrent_definition(None));
        }
        plan.permit.check(plan.permit.catalog())?;
        if draft.borrow().has_temporary() {
            (self.admit_beside_temporary(&plan, session_state, txn)).await?;
        }
        if let Some(txn) = txn.as_live() {
            let path = session_state.variables.search_path().into();
            (catalogs.admit_lent(session_state.database_oid, (&plan, path), draft, txn)).await?;
        }
        Ok(Permitted::noted(plan, session_state))
    }

    /// Sees to it that `session_state` may run `plan`, and that `txn` may write what that writes, waiting
    /// for the tables if need be. `None` if the statement must be planned again.
    pub async fn admit(
        &self,
        plan: Rc<Plan>,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<Option<Permitted>, Failure> {
        self.admit_in_routine(plan, true, session_state, txn).await
    }

    /// The further checks for a session that has temporary objects.
    async fn admit_beside_temporary(
        &self,
        plan: &Plan,
        session_state: &SessionState,
        txn: &dyn Txn,
    ) -> Result<(), Failure> {
        session_state.refuse_permanent_writes_if_read_only(plan)?;
        if catalog_store::uses_temporary(plan) {
            session_state.check_temporary_owners(plan.permit.catalog())?;
        }
        (self
            .catalogs
            .confirm_temporary(plan, &session_state.draft, txn))
        .await
    }

    /// Has the commit rest on the rights by which a statement writes or defines, and on those of its callers.
    fn admit_writes(&self, plan: &Plan, session_state: &SessionState) -> Result<(), Failure> {
        let (catalogs, draft) = (&self.catalogs, &session_state.draft);
        if !plan.written.is_empty() {
            (session_state.calls.definitions).refuse_writes(&plan.plan_context)?;
            let weights = (plan.written.iter()).map(|it| plan.permit.catalog().weight_of(it.oid));
            if session_state.is_in_block && weights.sum::<usize>() > crate::Memory::FREE_BYTES {
                catalogs.check_room_to_keep(session_state.login.oid, draft)?;
            }
            draft.borrow_mut().rely_on(&plan.permit);
            draft.borrow_mut().note_write();
        }
        if !plan.written.is_empty() || matches!(plan.root, Root::Utility) {
            for permit in session_state.calls.permits(plan.permit.catalog()) {
                draft.borrow_mut().note_permit(&permit);
            }
        }
        Ok(())
    }

    /// As [`admit`](Self::admit). `may_replan` is false if the routine must keep to its caller's catalog.
    pub(super) async fn admit_in_routine(
        &self,
        plan: Rc<Plan>,
        may_replan: bool,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<Option<Permitted>, Failure> {
        let (catalogs, draft) = (&self.catalogs, &session_state.draft);
        let subject = Subject::Plan(&plan);
        if let Some(txn) = txn.as_live_mut()
            && session_state.must_hold_to_fence(&plan, txn)
            && Box::pin(session_state.hold_to_fence(subject, may_replan, catalogs, txn)).await?
                == Admission::PlanAgain
        {
            return Ok(None);
        }
        if let Some(txn) = txn.as_live_mut()
            && may_replan
            && !plan.plan_context.listed_tables.is_empty()
            && self.coordinator.likely_catalog() > txn.catalog_epoch()
            && Box::pin(session_state.follow_added_columns(&plan, catalogs, txn)).await?
                == Admission::PlanAgain
        {
            return Ok(None);
        }
        if (session_state.authorize(&plan.permit, Planned::JustNow, catalogs, txn)).await?
            == Admission::PlanAgain
        {
            return Ok(None);
        }
        if draft.borrow().has_temporary() {
            Box::pin(self.admit_beside_temporary(&plan, session_state, txn)).await?;
        }
        let path = session_state.variables.search_path().into();
        self.admit_writes(&plan, session_state)?;
        // A speculation commits only in its own epoch, or is run again unseen. No change need wait for it.
        if let Some(txn) = txn.as_live() {
            let intent = session_state.intent(session_state.is_in_block, txn);
            catalogs.note_holder(draft, txn, intent);
        }
        if self.renewals.hold_up(&plan) {
            let txn = txn.live_mut()?;
            let admission =
                Box::pin(self.admit_after_renewal((&plan, path), session_state, txn)).await?;
            return Ok(
                (admission == Admission::Granted).then(|| Permitted::noted(plan, session_state))
            );
        }
        if matches!(plan.root, Root::Utility)
            || catalogs.admit_at_once((&plan, &path), &mut draft.borrow_mut(), txn)
        {
            return Ok(Some(Permitted::noted(plan, session_state)));
        }
        let admission = Box::pin(catalogs.admit(
            session_state.database_oid,
            (&plan, path),
            draft,
            txn.live_mut()?,
        ))
        .await?;
        Ok((admission == Admission::Granted).then(|| Permitted::noted(plan, session_state)))
    }
}
