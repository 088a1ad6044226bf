//! How a statement's locks and changes reach its transaction.
//!
//! At READ COMMITTED a run either keeps to its snapshot or works on the newest versions of the rows
//! that it names. [`coordinator::Statement`] has the rule.

use std::rc::Rc;

use coordinator::{Found, Isolation, Search, Statement, Transaction, Txn, TxnError, WriteBasis};
use planner::{Basis, PlanContext};

use super::Context;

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

/// Whether a cursor of this query takes all of its locks as it is opened. At READ COMMITTED it cannot be
/// retried once it has given rows, and no row can be stale once it is locked.
pub(super) fn locks_when_opened(plan_context: &PlanContext, txn: &dyn Txn) -> bool {
    may_wait_for_several(plan_context) && txn.isolation() == Isolation::ReadCommitted
}

pub(super) fn may_wait_for_several(plan_context: &PlanContext) -> bool {
    plan_context.basis != Basis::OneKey && plan_context.waits_for_rows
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
