//! Runs the routines that an index or a generated column calls.
//!
//! PostgreSQL takes IMMUTABLE on trust. Here an entry that came out otherwise the second time would
//! never be removed. So these run in a session of their own, which can see no table and no clock. It has
//! the time zone that the index or the column has recorded, and otherwise the default settings.
//!
//! Each routine has its own owner's rights, whatever calls it. The role that writes the row needs
//! only `EXECUTE` on those that the expression names, which is part of its statement's permit. So that a
//! `SECURITY INVOKER` routine lends nobody its owner's rights, the table's owner must have them too.

use std::rc::{Rc, Weak};

use catalog::{Catalog, Computed, Database, Interpreter, Oid, Routine};
use coordinator::{Speculation, WriteSet};
use planner::{Plan, PlanContext};
use types::{Columns, Operation, Service, SqlError, SqlState, Type, Value};

use super::Invocation;
use crate::SessionState;
use crate::execute::{Context, Executor, Run};
use crate::variables::Variables;

/// A row, for an expression that calls routines.
struct Confined<'a> {
    executor: &'a Executor,
    catalog: &'a Rc<Catalog>,
    row: &'a [Value],
    /// Its session answers for the expression's other services, which a domain's check may have brought.
    outermost: &'a Rc<Routine>,

    computed: Computed<'a>,
}

impl Executor {
    pub(crate) fn interpreter(executor: Weak<Self>) -> Interpreter {
        Interpreter(Rc::new(move |catalog, expr, row, computed| {
            let routines = catalog.routines_in(expr);
            let row = Confined {
                executor: &executor.upgrade().expect("it is running the statement"),
                catalog,
                row,
                outermost: routines.first().ok_or_else(gone)?,
                computed,
            };
            expr.evaluate(&row, &[])
        }))
    }
}

impl Columns for Confined<'_> {
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        self.row.column(index)
    }

    fn ask(&self, operation: Operation, operands: &[Value]) -> Result<Value, SqlError> {
        let (executor, catalog) = (self.executor, self.catalog);
        let called = operation.routine().map(|it| Oid(it.oid));
        let session_state = self.session_for(match called {
            Some(oid) => catalog.routine(oid).ok_or_else(gone)?,
            None => self.outermost,
        })?;
        // It must read nothing, which a speculation cannot.
        let epoch = executor.coordinator.likely_catalog();
        let mut txn = Speculation::from(WriteSet::new(
            epoch,
            Default::default(),
            executor.host.limits(),
        ));
        let run = Run::for_upkeep(PlanContext::new(catalog), &txn);
        let cx = Context::new(executor, &session_state, &run, &mut txn);
        let answer = match (called, operation) {
            (Some(oid), _) => {
                let collation = operation.routine().and_then(|it| it.collation);
                let call = cx.enter(
                    Invocation::new((oid, collation), operands.to_vec(), catalog)?,
                    None,
                );
                let rows = base::effort::block_on(Box::pin(call)).transpose();
                rows.map_err(|it| it.error)?.map(super::Rows::into_value)
            }
            (None, Operation::Service(service)) => cx.services().answer(service, operands)?,
            (None, _) => None,
        };
        answer.ok_or_else(not_immutable)
    }
}

impl Confined<'_> {
    fn session_for(&self, routine: &Rc<Routine>) -> Result<SessionState, SqlError> {
        let (catalog, cluster) = (self.catalog, self.catalog.cluster());
        let owner = cluster.role(routine.owner).ok_or_else(gone)?;
        let database = Database::clone(cluster.database(catalog.database()).ok_or_else(gone)?);
        let path = catalog.path_for(routine);
        let path = Vec::from_iter(path.into_iter().map(types::identifier::quote));
        let mut settings = vec![("search_path".to_owned(), path.join(", "))];
        settings.extend((self.computed.zone).map(|it| ("TimeZone".to_owned(), it.to_owned())));
        let variables = Variables::log_in(owner, &settings, &[], catalog)?;
        let session_state = SessionState::new(self.executor, owner.clone(), database, variables);
        session_state.calls.confine(self.computed);
        Ok(session_state)
    }
}

fn gone() -> SqlError {
    SqlError::internal("a stored expression calls a routine that is gone")
}

pub(in crate::execute) fn not_immutable() -> SqlError {
    SqlError::unsupported(
        "a function that is not truly immutable, in an index or a generated column,",
    )
    .with_hint("It must read no table, catalog, sequence, clock, setting or random number.")
}

/// Whether no handler may catch `error`. The result would then depend on what is granted, or differ
/// from that of a plain call.
pub(super) fn is_breach(error: &SqlError) -> bool {
    error.state == SqlState::INSUFFICIENT_PRIVILEGE || error.message == not_immutable().message
}

impl Executor {
    /// Fails if an index's routine has `found` something whose change would not rebuild that index.
    pub(in crate::execute) fn check_reach(
        &self,
        found: impl IntoIterator<Item = Oid>,
        catalog: &Rc<Catalog>,
        session_state: &SessionState,
    ) -> Result<(), SqlError> {
        // Every session must compute the same entry, whatever temporary objects it has.
        let found = Vec::from_iter(found);
        if session_state.calls.are_confined() && found.iter().any(|it| it.is_temporary()) {
            return Err(not_immutable().with_hint("It must use no temporary object."));
        }
        let index = session_state
            .calls
            .index()
            .and_then(|it| catalog.relation(it));
        let Some(catalog::Relation::Index(table, index)) = index else {
            return Ok(());
        };
        // Nobody can change what an extension's functions give.
        for oid in found
            .into_iter()
            .filter(|it| catalog.extension(*it).is_none())
        {
            if let Some(schema) = catalog
                .object(oid)
                .and_then(|it| catalog.schema(it.schema()?))
                && self.routines.reach(table, index, catalog).leaves_out(oid)
            {
                return Err(not_immutable().with_hint(format!(
                    "Its body must mention the schema \"{}\", if only in a comment, for the index to follow changes there.",
                    schema.name
                )));
            }
        }
        Ok(())
    }
}

pub(in crate::execute) fn check_plan(plan: &Plan) -> Result<(), SqlError> {
    let it = &plan.plan_context;

    let names_a_relation = plan
        .permit
        .needs()
        .objects()
        .any(|oid| it.catalog.relation(oid).is_some());
    (plan.is_without_tables() && !names_a_relation)
        .then_some(())
        .ok_or_else(not_immutable)
}

pub(in crate::execute) fn check_service(service: Service) -> Result<(), SqlError> {
    use Service::{Catalog, Reference, Routine, TimeZone};
    match service {
        // The names of types are the only ones whose change rebuilds an index.
        Reference(ty) if ty.scalar() != Type::RegType => Err(not_immutable()),
        Routine(_) | TimeZone | Reference(_) | Catalog(types::Inquiry::TypeOf) => Ok(()),
        _ => Err(not_immutable()),
    }
}
