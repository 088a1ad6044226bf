//! From a prepared statement to its plan.
//!
//! A prepared statement keeps one *shared* plan for each catalog epoch and each outlook: the database,
//! roles, search path and date style that decide what its words mean. Most runs find that plan. A
//! transaction that has changed the catalog shares none, and plans every statement afresh. A session that has
//! temporary objects keeps plans of its own.
//!
//! A run for which the shared plan will not do gets a plan *apart*, which is not kept. That happens if
//! a lifted literal does not suit its place, or if the statement's types have changed since its client
//! was told of them.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use base::effort::memory::growth_of;
use catalog::Namespace;
use catalog_store::{Admission, Draft};
use coordinator::{CatalogEpoch, Speculation, Transaction, Txn, WriteSet};
use futures_util::FutureExt;
use parser::ast::Statement;
use planner::{Plan, plan};
use types::time::Style;
use types::{SqlError, SqlState, Type, Value};

use super::Engine;
use super::parameters::{have_one_shape, misreads_parameters, parameters_for, suits_its_client};
use crate::{Cause, Description, Failure, Invocation, Origin, Prepared, SessionState};

impl Engine {
    /// The plan that suits the invocation, and the parameters as it takes them.
    pub(crate) async fn plan_for(
        &self,
        invocation: Invocation<'_>,
        txn: &dyn Txn,
    ) -> Result<(Rc<Plan>, Arc<[Value]>), Failure> {
        let plan = self
            .plan(invocation.prepared, invocation.session_state, txn)
            .await;
        if let (Ok(plan), Origin::Bound(described)) = (&plan, invocation.origin)
            && !suits_its_client(&plan.description, described)
        {
            Box::pin(self.check_preparation(described, invocation.session_state, txn)).await?;
        }
        let shared = match plan {
            Ok(plan) if misreads_parameters(invocation, &plan) => {
                let detail = "A migration has changed the types of the statement's parameters.";
                let error = SqlError::result_type_changed().with_detail(detail);
                return Err(error.with_hint("Prepare it again.").into());
            }
            Ok(plan) => parameters_for(&plan, invocation).map(|parameters| (plan, parameters)),
            Err(failure) => match (failure.cause, invocation.origin) {
                (Cause::Refused, Origin::Lifted(_)) => None,
                _ => return Err(failure),
            },
        };
        match shared {
            Some(shared) => Ok(shared),
            None => Box::pin(self.plan_apart(invocation, txn)).await,
        }
    }

    /// The plan that the statement has had in this epoch, unless it would wait at a table's gate, or
    /// uses anything temporary.
    pub(crate) fn ready_plan(
        &self,
        prepared: &Prepared,
        session_state: &SessionState,
        epoch: CatalogEpoch,
    ) -> Option<Rc<Plan>> {
        let own = session_state.draft.borrow().own_plans(&prepared.plans);
        let plans = own.as_ref().unwrap_or(&prepared.plans).borrow();
        let plan = plans.get(epoch, &session_state.outlook())?;
        let is_held_up = plan.meets_a_gate || own.is_some() && catalog_store::uses_temporary(plan);
        (!is_held_up).then(|| plan.clone())
    }

    /// Makes the statement's shared plan for `epoch`, whose catalog is at hand, with no snapshot. Errors are
    /// left for the plain route to report.
    pub(crate) fn plan_ahead(
        &self,
        prepared: &Prepared,
        session_state: &SessionState,
        epoch: CatalogEpoch,
    ) {
        // If no plan is kept, it is not tried again until some other run has made one.
        prepared.track_record.has_blind_plans.set(Some(false));
        let txn = Speculation::from(WriteSet::placeholder(epoch));
        let _kept_or_not = self.plan(prepared, session_state, &txn).now_or_never();
    }

    /// Whether the statement has a plan for `epoch`, even one that is not [ready](Self::ready_plan).
    pub(crate) fn has_plan(
        &self,
        prepared: &Prepared,
        session_state: &SessionState,
        epoch: CatalogEpoch,
    ) -> bool {
        let own = session_state.draft.borrow().own_plans(&prepared.plans);
        let plans = own.as_ref().unwrap_or(&prepared.plans).borrow();
        plans.get(epoch, &session_state.outlook()).is_some()
    }

    /// Binds the statement to the schema that `txn` sees, whose draft is `draft`. A write waits for
    /// any migration of its tables, as it would to run, and takes the types that that leaves.
    pub(crate) async fn plan_to_describe(
        &self,
        prepared: &Prepared,
        session_state: &SessionState,
        (txn, draft): (&mut Transaction, &RefCell<Draft>),
    ) -> Result<Rc<Plan>, Failure> {
        let catalogs = &self.executor.catalogs;
        loop {
            let plan = match self.plan(prepared, session_state, txn).await {
                Err(failure) if failure.cause == crate::Cause::Refused && txn.has_fences() => {
                    let epoch = txn.catalog_epoch();
                    Box::pin(session_state.advance_snapshot(&self.executor, txn)).await?;
                    if txn.catalog_epoch() == epoch {
                        Box::pin(session_state.excuse_by_fence(failure, catalogs, txn)).await?;
                    }
                    continue;
                }
                outcome => outcome?,
            };
            if plan.written.is_empty()
                || !(plan.meets_a_gate || catalogs.must_look_ahead(&plan, &draft.borrow(), txn))
            {
                return Ok(plan);
            }
            let bound = (&*plan, session_state.variables.search_path().into());
            let admitted =
                catalogs.admit_description(session_state.database_oid, bound, draft, txn);
            if Box::pin(admitted).await? == Admission::Granted {
                return Ok(plan);
            }
        }
    }

    /// The statement's shared plan in the catalog that `txn` sees.
    async fn plan(
        &self,
        prepared: &Prepared,
        session_state: &SessionState,
        txn: &dyn Txn,
    ) -> Result<Rc<Plan>, Failure> {
        let epoch = session_state.draft.borrow().shared_epoch(txn);
        let own = session_state.draft.borrow().own_plans(&prepared.plans);
        let plans = own.as_ref().unwrap_or(&prepared.plans);
        if let Some(plan) =
            epoch.and_then(|epoch| plans.borrow().get(epoch, &session_state.outlook()).cloned())
        {
            return Ok(plan);
        }
        let names = self.executor.names(session_state, txn).await?;
        let (plan, bytes) =
            growth_of(|| plan_afresh(prepared, &prepared.declared, &names, (session_state, txn)));
        let (plan, mut charge) = (plan?, self.memory().room_for_plans().charge());
        let scope = session_state.variables.scope(session_state.database_oid).0;
        self.recorder()
            .note_plan(&prepared.counted, scope, plan.footprint());
        // A short text can have a huge plan. If there is no room for that, each run makes it anew.
        let unforeseen_bytes = bytes.saturating_sub(prepared.size_bytes());
        if let (Some(epoch), Ok(())) = (epoch, charge.try_set(unforeseen_bytes)) {
            if plans.borrow().is_empty() {
                self.executor.catalogs.look_after(plans);
            }
            (plans.borrow_mut()).insert(epoch, &session_state.outlook(), &plan, charge);
            let is_blind = plan.fitness.against_write_set.is_none();
            prepared.track_record.has_blind_plans.set(Some(is_blind));
        }
        Ok(plan)
    }

    /// Fails if it is another's definition that has changed a statement's types, since its transaction
    /// prepared it. Otherwise it keeps the types that it was `described` with, as in PostgreSQL.
    async fn check_preparation(
        &self,
        described: &Rc<Description>,
        session_state: &SessionState,
        txn: &dyn Txn,
    ) -> Result<(), Failure> {
        let (catalogs, draft) = (
            &self.executor.catalogs,
            session_state.draft.borrow().clone(),
        );
        let committed =
            (catalogs.visible_of_others(session_state.database_oid, &draft, txn)).await?;
        match draft.is_overtaken(described, &committed) {
            true => Err(Failure::overtaken()),
            false => Ok(()),
        }
    }

    /// A plan, and its parameters, for an invocation that the statement's shared plan does not suit.
    async fn plan_apart(
        &self,
        invocation: Invocation<'_>,
        txn: &dyn Txn,
    ) -> Result<(Rc<Plan>, Arc<[Value]>), Failure> {
        match invocation.origin {
            Origin::Nowhere => {
                let message = "there is no parameter $1";
                Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, message).into())
            }
            Origin::Bound(described) => {
                let plan = self.plan_as_described(invocation, described, txn);
                Ok((plan.await?, invocation.parameters.clone()))
            }
            Origin::Lifted(original) => match &*self.prepare(original, &[]).await? {
                [plain] => Ok((
                    self.plan(plain, invocation.session_state, txn).await?,
                    Arc::default(),
                )),
                _ => Err(SqlError::internal("a query was split in the wrong place").into()),
            },
        }
    }

    /// The schema, the zone or the time has changed, but the client still sends and expects the types
    /// it was told, and its literals mean what they did.
    async fn plan_as_described(
        &self,
        invocation: Invocation<'_>,
        described: &Description,
        txn: &dyn Txn,
    ) -> Result<Rc<Plan>, Failure> {
        let declared: Vec<_> = described.parameters.iter().copied().map(Some).collect();
        let mut names = self.executor.names(invocation.session_state, txn).await?;
        if let Some(preparation) = &described.preparation {
            let Style { zone, dates, .. } = Style::named(&preparation.style)?;
            (names.zone, names.dates, names.now) = (zone, dates, Some(preparation.now));
        }
        let plan = plan_afresh(
            invocation.prepared,
            &declared,
            &names,
            (invocation.session_state, txn),
        )?;
        // A COPY tells its client of its columns each time that it runs.
        let is_copy = matches!(invocation.prepared.statement(), Statement::CopyOut(_));
        if !is_copy && !have_one_shape(&plan.description, described) {
            return Err(SqlError::result_type_changed().into());
        }
        Ok(plan)
    }
}

fn plan_afresh(
    prepared: &Prepared,
    declared: &[Option<Type>],
    names: &Namespace,
    (session_state, txn): (&SessionState, &dyn Txn),
) -> Result<Rc<Plan>, Failure> {
    let bound = binder::bind(prepared.statement(), names, declared, prepared.inference)?;
    // Each query that a function runs has its own line in the audit log.
    let bound = binder::inline_calls(bound, names, !session_state.is_audited());
    let mut plan = plan(bound, &names.catalog)?;
    // A keeper's plans are shared with nobody.
    if plan
        .gates()
        .any(|it| !txn.is_named(it.keeper) || !txn.has_changed_catalog())
    {
        Rc::make_mut(&mut plan.description).is_beside_a_migration = true;
    }
    Ok(Rc::new(plan))
}
