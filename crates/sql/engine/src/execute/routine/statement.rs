//! How a routine's statement gets to the [statement runner](crate::execute::Runner).
//!
//! [`Nest::run`] first does what only a routine can. It plans the statement before taking a snapshot,
//! because most turn out to be [mere expressions](super::expression) that need none. It refuses what
//! may not be done inside a function. It has the calling statement send the changes that it has made so
//! far, which this one must see. From there on the runner treats the statement as it does a client's.

use std::rc::Rc;

use coordinator::{CatalogEpoch, Txn};
use parser::ast::Statement;
use planner::{Plan, Root};
use types::{SqlError, SqlState};

use super::cache::Planned;
use super::outcome::Outcome;
use super::source::{Needed, Source};
use super::{Nest, create_as, expression, procedure};
use crate::execute::{Admitted, Context, Holdback, Issuer, Parameters, Runnable, Runner, Snapshot};
use crate::interface::Nowhere;
use crate::{Cause, Failure};

/// A statement of a routine, in the call that is to run it.
struct RoutineStatement<'s, 'a> {
    nest: &'s mut Nest<'a>,
    source: &'s Source<'s>,
    /// The plan that it had before its snapshot was taken. That still holds if the epoch is the same.
    first_plan: Option<(Rc<Planned>, CatalogEpoch)>,
}

impl Runnable for RoutineStatement<'_, '_> {
    fn issuer(&self) -> Issuer {
        match self.nest.sight {
            _ if self.nest.session_state.calls.are_confined() => Issuer::StoredExpression,
            Some(_) => Issuer::StableRoutine,
            None => Issuer::VolatileRoutine,
        }
    }

    fn syntax(&self) -> Option<&Statement> {
        self.source.statement
    }

    fn transaction(&mut self) -> &mut dyn Txn {
        self.nest.txn
    }

    async fn plan(&mut self) -> Result<(Rc<Plan>, Parameters), Failure> {
        let planned = match self.first_plan.take() {
            Some((planned, epoch)) if epoch == self.nest.txn.catalog_epoch() => planned,
            _ => self.nest.plan(*self.source).await?,
        };
        Ok((planned.plan.clone(), self.source.parameters_for(&planned)?))
    }
}

impl<'a> Nest<'a> {
    /// Runs one statement. Of a CALL it only evaluates the arguments.
    pub(super) async fn run(&mut self, mut source: Source<'_>) -> Result<Outcome, Failure> {
        let planned = match self.plan(source).await {
            Ok(planned) => planned,
            Err(failure) => Box::pin(self.plan_at_next_snapshot(failure, source)).await?,
        };
        if let Some(outcome) = expression::evaluate(&planned, source)? {
            return Ok(outcome);
        }
        if self.session_state.is_audited()
            && let Some(statement) = source.statement
        {
            self.session_state.audit_nested(statement, &planned.plan);
        }
        if let Some(templating) = self.templating {
            let outcome = self.follow_template(templating, &planned, source).await;
            return outcome.map_err(|_unexpected| Failure::needs_snapshot());
        }
        let mut outcome = Box::pin(self.run_in_full(planned, &mut source)).await;
        if let Err(failure) = &mut outcome {
            self.session_state.hide_unreadable(&mut failure.error);
        }
        outcome
    }

    fn runner<'s>(
        &'s mut self,
        source: &'s Source<'s>,
        first_plan: Option<(Rc<Planned>, CatalogEpoch)>,
    ) -> Runner<'a, RoutineStatement<'s, 'a>> {
        let (executor, session_state) = (self.executor, self.session_state);
        let statement = RoutineStatement {
            nest: self,
            source,
            first_plan,
        };
        Runner::new(executor, session_state, statement)
    }

    /// For a statement that could not be bound at the snapshot of the one before it.
    async fn plan_at_next_snapshot(
        &mut self,
        failure: Failure,
        source: Source<'_>,
    ) -> Result<Rc<Planned>, Failure> {
        if failure.cause != Cause::Refused {
            return Err(failure);
        }
        if !self.runner(&source, None).may_move_snapshot() {
            if let Some(txn) = self.txn.as_live() {
                (self.session_state.note_failure_to_bind(
                    &failure.error,
                    &self.executor.catalogs,
                    txn,
                ))
                .await;
            }
            return Err(failure);
        }
        self.catch_up().await?;
        let mut runner = self.runner(&source, None);
        runner.advance_snapshot().await?;
        runner.plan().await?;
        self.plan(source).await
    }

    async fn run_in_full(
        &mut self,
        planned: Rc<Planned>,
        source: &mut Source<'_>,
    ) -> Result<Outcome, Failure> {
        self.just_opened = None;
        if !planned.is_at_hand {
            self.make_postponed().await?;
        }
        self.refuse_if_out_of_place(&planned, source.statement)?;
        let (epoch, mut snapshot) = (self.txn.catalog_epoch(), Snapshot::Present);
        // A routine of an index has no transaction to speak of, and leaves no cursor for later.
        let is_confined = self.session_state.calls.are_confined();
        if !is_confined {
            if self.session_state.calls.set_transaction_new(false)
                && self.txn.savepoints() == 0
                && let Some(level) = source.statement.and_then(procedure::level_set_by)
            {
                Box::pin(self.begin_at(level)).await?;
                return Ok(Outcome::nothing());
            }
            source.wanted = (source.needed.bound_for(&planned.plan)).unwrap_or(source.wanted);
            source.needed = source.needed.for_plan(&planned.plan);
            self.check_blind(&planned.plan, source.needed)?;
            if planned.touches_data || !planned.plan.plan_context.labels.enums.is_empty() {
                if !self
                    .caller
                    .is_some_and(|it| it.parks_out_of_sight_of(&planned.plan))
                {
                    self.catch_up().await?;
                }
                if !base::planted!("keep-the-callers-snapshot-in-a-routine") {
                    snapshot = Snapshot::Next;
                }
            }
        }
        let first_plan = Some((planned, epoch));
        if source.needed == Needed::AfterStart && !is_confined {
            return Box::pin(self.admit_only(source, first_plan, snapshot)).await;
        }
        if let Some(definition) = source.statement.and_then(create_as::definition_in) {
            Box::pin(self.runner(source, None).advance_snapshot()).await?;
            snapshot = Snapshot::Present;
            if let Some(outcome) = Box::pin(self.create_table_as(definition, *source)).await? {
                return Ok(outcome);
            }
        }
        let execute = async |it: &mut RoutineStatement<'_, '_>,
                             admitted: &Admitted,
                             _: &mut Holdback<'_, Nowhere>| {
            it.nest.execute(admitted, it.source).await
        };
        let mut runner = self.runner(source, first_plan);
        runner.run(snapshot, &mut Nowhere, execute).await
    }

    /// Runs the statement of `source` with each of these parameters for `planned`. Returns false, with nothing
    /// done, if they must be run one by one.
    pub(super) async fn run_batch(
        &mut self,
        source: Source<'_>,
        planned: &Planned,
        parameters: &[Parameters],
    ) -> Result<bool, Failure> {
        let mut runner = self.runner(&source, None);
        runner.advance_snapshot().await?;
        let plan = runner.admit().await?.plan;
        if !Rc::ptr_eq(plan.plan(), &planned.plan) {
            return Ok(false);
        }
        let txn = self.txn.live_mut()?;
        let batch = (self.executor).run_batch(&plan, parameters, None, self.session_state, txn);
        Ok(Box::pin(batch).await?.is_some())
    }

    /// For the OPEN of a cursor whose statement [runs at its first fetch](super::Unstarted).
    async fn admit_only(
        &mut self,
        source: &Source<'_>,
        first_plan: Option<(Rc<Planned>, CatalogEpoch)>,
        snapshot: Snapshot,
    ) -> Result<Outcome, Failure> {
        let mut runner = self.runner(source, first_plan);
        if snapshot == Snapshot::Next {
            runner.advance_snapshot().await?;
        }
        Ok(Outcome::described_by(
            &runner.admit().await?.plan.description,
        ))
    }

    pub(super) fn refuse_if_out_of_place(
        &self,
        planned: &Planned,
        statement: Option<&Statement>,
    ) -> Result<(), SqlError> {
        let stands_alone = match statement {
            Some(Statement::Definition(it)) => it.stands_alone(),
            Some(Statement::Vacuum(_)) => Some("VACUUM"),
            _ => None,
        };
        if let Some(name) = stands_alone {
            return Err(SqlError::new(
                SqlState::ACTIVE_SQL_TRANSACTION,
                format!("{name} cannot be executed from a function"),
            ));
        }
        let writes = statement.and_then(Statement::writes);
        let locks = (!planned.plan.plan_context.locked.is_empty()).then_some("SELECT FOR UPDATE");
        let is_utility = matches!(planned.plan.root, Root::Utility)
            || matches!(statement, Some(Statement::Call(_)));
        match writes.or(locks).or(is_utility.then_some("this statement")) {
            Some(name) if self.sight.is_some() => Err(SqlError::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                format!("{name} is not allowed in a non-volatile function"),
            )),
            _ => statement.map_or(Ok(()), |it| self.session_state.check_access_for(it)),
        }
    }

    /// Makes the writes that it has put off, and has the caller send the changes that it has made so far.
    pub(super) async fn catch_up(&mut self) -> Result<(), Failure> {
        self.make_postponed().await?;
        let Some(run) = self.caller else {
            return Ok(());
        };
        let cx = Context::new(self.executor, self.session_state, run, self.txn);
        cx.send_parked().await.map_err(|mut failure| {
            let role = run.calling_role.get().expect("it has called this routine");
            self.session_state.hide_from(role, &mut failure.error);
            failure
        })
    }
}
