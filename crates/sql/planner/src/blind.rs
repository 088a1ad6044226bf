//! Tells which plans can be part of a blind transaction, and so need no snapshot.
//!
//! Most statements of a payment only write rows that they name by key.

use catalog::Table;
use types::{Echo, Expr, Operation, Type};

use crate::{CommonBody, Given, Keys, Method, Mutate, PlanContext, Root, Write};

/// Whether it reads no table, and what it writes need not depend on any row that it writes.
pub(crate) fn is_blind_statement(root: &Root, plan_context: &PlanContext) -> bool {
    let common = plan_context.common_tables.iter();
    let mut writes = Vec::from_iter(common.filter_map(|table| match &table.body {
        CommonBody::Write(write) => Some(&**write),
        CommonBody::Query(_) => None,
    }));
    match root {
        Root::Write(write) => writes.push(write),
        Root::Query(_) => {}
        _ => return false,
    }
    // The usual method of such a write reads and locks its table, but will not be run.
    let spared = writes.iter().filter(|it| it.blind_method.is_some());
    let spared = Vec::from_iter(spared.map(|it| it.target.table.id));
    let mut needed =
        (plan_context.read.iter()).chain(plan_context.locked.iter().map(|table| &table.id));
    !writes.is_empty()
        && !plan_context.reentry.happens
        && needed.all(|id| spared.contains(id))
        && writes.iter().all(|write| is_blind(write, writes.len()))
}

fn is_blind(write: &Write, writes: usize) -> bool {
    let each = write.blind_method.as_ref();
    match &write.method {
        // Alone, a query's rows are seldom few. Beside other writes, they are mostly those writes'.
        Method::Insert(insert) => {
            (matches!(insert.given, Given::Listed(_)) || writes > 1)
                && !write.target.looks_up_parents()
        }
        Method::Mutate(mutate) => write.may_mutate_blind(mutate),
        Method::Rewrite(_) => each.is_some(),
        Method::Merge(..) => false,
    }
}

impl Write {
    /// Rows that come back are only shown after the commit, when nothing may fail any more.
    pub(crate) fn may_mutate_blind(&self, mutate: &Mutate) -> bool {
        let mut returning = self.returning.iter().flat_map(|it| &**it);
        matches!(mutate.keys, Keys::Named(_))
            && match mutate.mutation.echo {
                Echo::Nothing => true,
                Echo::Row => returning.all(|it| cannot_fail(it, &self.target.table)),
                Echo::Before => false,
            }
    }
}

/// Whether `expr` is sure to have a value for any row of `table`, and needs nothing else.
fn cannot_fail(expr: &Expr, table: &Table) -> bool {
    let is_scalar = |column: usize| {
        let ty = table.columns.get(column).map(|it| it.ty);
        matches!(
            ty,
            Some(Type::Integer | Type::BigInt | Type::Numeric | Type::Uuid)
        )
    };
    match expr {
        Expr::Column(column) => *column < table.columns.len(),
        Expr::Constant(_) => true,
        Expr::Apply(Operation::Cast(Type::Text), operands) => {
            matches!(operands[..], [Expr::Column(column)] if is_scalar(column))
        }
        Expr::Apply(Operation::IsNull | Operation::Not | Operation::Coalesce, operands) => {
            operands.iter().all(|it| cannot_fail(it, table))
        }
        Expr::Parameter(_) | Expr::Apply(..) => false,
    }
}
