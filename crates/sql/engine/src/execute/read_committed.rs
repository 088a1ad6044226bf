//! How a statement's locks and changes reach its transaction.
//!
//! At READ COMMITTED a run either keeps to its snapshot or works on the newest versions of the rows
//! that it names. [`coordinator::Statement`] has the rule.

use std::rc::Rc;

use coordinator::{Found, Isolation, Search, Statement, Transaction, Txn, TxnError, WriteBasis};
use planner::{Basis, Node, Operator, Plan, PlanContext};

use super::{Context, Executor, Run, Stream};
use crate::{Failure, SessionState};

/// Which versions the writes of a run start from, if its transaction is at READ COMMITTED.
pub(super) fn write_basis_for(plan_context: &PlanContext, txn: Option<&Transaction>) -> WriteBasis {
    let keeps_to_snapshot = plan_context.basis == Basis::Snapshot
        || txn
            .and_then(Transaction::statement)
            .is_some_and(|it| it.keeps_to_snapshot());
    match keeps_to_snapshot && !base::planted!("show-part-of-a-commit") {
        true => WriteBasis::Snapshot,
        false => WriteBasis::Newest,
    }
}

/// Whether a cursor of this query takes all of its locks as it is opened.
pub(super) fn locks_when_opened(plan_context: &PlanContext, txn: &dyn Txn) -> bool {
    plan_context.basis != Basis::OneKey
        && plan_context.waits_for_rows
        && txn.isolation() == Isolation::ReadCommitted
}

impl Executor {
    /// At READ COMMITTED a cursor cannot be retried once it has given rows, so it locks all of them
    /// as it is opened. None can be stale after that. Returns the part of `query` that must be read
    /// whole instead, if there is one. Only projections lie above that.
    pub(super) async fn lock_when_opened<'q>(
        &self,
        (plan, mut query): (&Plan, &'q Node),
        new_run: &impl Fn(&dyn Txn) -> Run,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<Option<&'q Node>, Failure> {
        let plan_context = &plan.plan_context;
        if plan_context.has_writes() || !locks_when_opened(plan_context, txn) {
            return Ok(plan_context.has_writes().then_some(query));
        }
        txn.live()?.statement().inspect(|it| it.keep_to_snapshot());
        // What is computed from the rows is computed once, when they are fetched.
        while let Operator::Project(project) = &query.operator
            && plan_context
                .subqueries_in(query.operator.exprs())
                .iter()
                .all(|it| !it.node.has_effects)
        {
            query = &project.input;
        }
        // A second pass might stop at other rows, and would call volatile functions again.
        let is_limited = matches!(&query.operator, Operator::Limit(it) if it.count.is_some());
        if is_limited || plan_context.calls_volatile(query) {
            return Ok(Some(query));
        }
        let run = new_run(txn);
        let (cx, mut rows) = (
            Context::new(self, session_state, &run, txn),
            Stream::open(query, &run.parameters),
        );
        while !base::planted!("lock-a-cursors-rows-late") && rows.next(&cx).await?.is_some() {}
        Ok(None)
    }
}

impl Context<'_> {
    pub(super) fn found<'f>(&'f self, search: Option<&'f Search>) -> Result<Found<'f>, TxnError> {
        Ok(Found {
            by: self.run.reader()?,
            write_basis: self.run.write_basis,
            search,
        })
    }

    /// Present at READ COMMITTED, until a cursor has been opened.
    pub(super) fn statement(&self) -> Option<Rc<Statement>> {
        self.run.statement.upgrade()
    }
}
