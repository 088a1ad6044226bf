//! Runs the routines that an index or a generated column calls.
//!
//! PostgreSQL takes IMMUTABLE on trust. Here an entry that came out otherwise the second time would
//! never be removed. So these run in a session of their own, with the default settings, which can
//! see no table and no clock. Nothing there waits, so the caller need not be able to.

use std::rc::{Rc, Weak};
use std::task::{Poll, Waker};

use catalog::{Catalog, Database, Interpreter};
use planner::Plan;
use types::{Expr, Service, SqlError, Value};

use crate::SessionState;
use crate::execute::{Context, Executor, Parameters, Run};
use crate::variables::Variables;

impl Executor {
    pub(crate) fn interpreter(executor: Weak<Self>) -> Interpreter {
        Interpreter(Rc::new(move |catalog, expr, row| {
            let executor = executor.upgrade().expect("it is running the statement");
            executor.evaluate_confined(catalog, expr, row)
        }))
    }

    fn evaluate_confined(
        &self,
        catalog: &Rc<Catalog>,
        expr: &Expr,
        row: &[Value],
    ) -> Result<Value, SqlError> {
        let cluster = catalog.cluster();
        let owner = catalog
            .routines_in(expr)
            .first()
            .and_then(|it| cluster.role(it.owner));
        let (Some(owner), Some(database)) = (owner, cluster.database(catalog.database())) else {
            return Err(SqlError::internal(
                "a stored expression calls a routine that is gone",
            ));
        };
        let path = catalog.path_for(expr);
        let path = Vec::from_iter(path.iter().map(|it| types::identifier::quote(it))).join(", ");
        let variables =
            Variables::log_in(owner, &[("search_path".to_owned(), path)], &[], catalog)?;
        let session_state =
            SessionState::new(self, owner.clone(), Database::clone(database), variables);
        session_state.calls.confine();
        let mut txn = self.coordinator.speculate(Default::default());
        let run = Run::new(
            &planner::PlanContext::new(catalog).into(),
            &Parameters::default(),
            &txn,
        );
        let (cx, rows) = (
            Context::new(self, &session_state, &run, &mut txn),
            [row.to_vec()],
        );
        let mut values = Box::pin(cx.evaluate(std::slice::from_ref(expr), &rows, &[]));
        match values
            .as_mut()
            .poll(&mut std::task::Context::from_waker(Waker::noop()))
        {
            Poll::Ready(values) => Ok(values.map_err(|it| it.error)?.remove(0).remove(0)),
            Poll::Pending => Err(not_immutable()),
        }
    }
}

fn not_immutable() -> SqlError {
    SqlError::unsupported(
        "a function that is not truly immutable, in an index or a generated column,",
    )
    .with_hint("It must read no table, sequence, clock, setting or random number.")
}

pub(super) fn check_plan(plan: &Plan) -> Result<(), SqlError> {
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
        Routine(_) | TimeZone | Reference(_) | Catalog(types::Inquiry::TypeOf) => Ok(()),
        _ => Err(not_immutable()),
    }
}
