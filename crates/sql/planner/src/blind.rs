//! Tells which plans can be part of a blind transaction, and so need no snapshot.
//!
//! Most statements of a payment only write rows that they name by key.

use base::HashSet;
use binder::algebra::Relation;
use catalog::Table;
use protocol::{IfHeld, Mode};
use types::{Echo, Expr, Operation, Output, RoutineCall, Type};

use crate::{
    CommonBody, Given, Keys, Method, Mutate, Operator, Plan, PlanContext, Read, Root, Target, Write,
};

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
    let spared = spared.flat_map(|it| plan_context.catalog.with_descendants(&it.target.table));
    let spared = HashSet::from_iter(spared.map(|table| table.id));
    let mut needed =
        (plan_context.read.iter()).chain(plan_context.locked.iter().map(|table| &table.id));
    // A routine's statements are judged as they come. One that ran between a write's rows could not see them.
    let may_write = match plan_context.reentry.happens {
        true => writes.is_empty() && plan_context.reentry.has_effects,
        false => !writes.is_empty(),
    };
    may_write
        && needed.all(|id| spared.contains(id))
        && writes.iter().all(|write| is_blind(write, writes.len()))
}

/// The call, if a query is only `SELECT f(..)`. Its result can then wait for a blind commit.
pub(crate) fn lone_call(query: &Relation) -> Option<(RoutineCall, Vec<Expr>)> {
    let Relation::Project { input, outputs } = query else {
        return None;
    };
    match (&**input, &outputs[..]) {
        (Relation::Values(rows), [Expr::Apply(operation, operands)])
            if *rows == [[]] && operands.iter().all(Expr::is_pure) =>
        {
            Some((
                operation.routine().filter(|it| !it.returns_set)?,
                operands.clone(),
            ))
        }
        _ => None,
    }
}

impl Plan {
    /// Whether it is a query that neither reads, locks nor writes any table, though its routines may.
    pub fn is_without_tables(&self) -> bool {
        let it = &self.plan_context;
        matches!(self.root, Root::Query(_))
            && it.read.is_empty()
            && it.locked.is_empty()
            && !it.has_writes()
    }

    /// Its read, if all that it does is wait for the locks of rows that it names, and give each of those.
    pub fn lone_lock(&self) -> Option<(&Read, Mode)> {
        let Root::Query(node) = &self.root else {
            return None;
        };
        let is_plain = |exprs: &[Expr]| exprs.iter().all(|it| !matches!(it, Expr::Apply(..)));
        let node = match &node.operator {
            Operator::Project(it)
                if node
                    .operator
                    .exprs()
                    .iter()
                    .all(|it| !matches!(it, Expr::Apply(..))) =>
            {
                &it.input
            }
            _ => node,
        };
        let Operator::Read(read) = &node.operator else {
            return None;
        };
        let gives_each = read.guard.is_none()
            && read.hoisted.is_empty()
            && read.selection.filter.is_none()
            && matches!(&read.selection.output, Output::Rows { columns, order, limit: None } if is_plain(columns) && (order.is_empty() || read.direction.is_some()));
        let lock = read
            .lock
            .filter(|it| it.mode > Mode::KeyShare && it.if_held == IfHeld::Wait)?;
        (gives_each && read.index.is_none() && !self.plan_context.has_writes())
            .then_some((read, lock.mode))
    }
}

pub(crate) fn is_blind(write: &Write, writes: usize) -> bool {
    let each = write.blind_method.as_ref();
    match &write.method {
        _ if !may_be_written_blind(&write.target.table) => false,
        // Alone, a query's rows are seldom few. Beside other writes, they are mostly those writes'.
        Method::Insert(insert) => {
            (matches!(insert.given, Given::Listed(_)) || writes > 1) && !write.looks_up_parents()
        }
        Method::Mutate(mutate) => write.may_mutate_blind(mutate),
        Method::Rewrite(_) => each.is_some(),
        Method::Merge(..) => false,
    }
}

/// Whether a template or a speculation may write such a table.
fn may_be_written_blind(table: &catalog::Table) -> bool {
    use catalog::TableKind;
    match table.kind() {
        // A view's rows go to its triggers.
        _ if table.is_facade() => false,
        TableKind::Permanent | TableKind::Unlogged | TableKind::Partitioned(_) => true,
        // Its session's lease must be checked against a snapshot.
        TableKind::Temporary | TableKind::Materialized => false,
    }
}

impl Write {
    pub(crate) fn looks_up_parents(&self) -> bool {
        self.stores().any(Target::looks_up_parents)
    }

    /// The mutation by which a blind transaction changes the rows that the statement itself names.
    pub fn blind_mutation(&self) -> Option<&Mutate> {
        match (&self.method, self.blind_method.as_deref()) {
            (Method::Mutate(mutate), _) => Some(mutate),
            (Method::Rewrite(_), Some(each)) if each.joined.is_none() => Some(&each.mutate),
            _ => None,
        }
    }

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
