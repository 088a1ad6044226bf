//! Tells which plans can run before their transaction has a snapshot.
//!
//! Most statements of a payment name their rows by key. They need the oracle only to confirm what the
//! shards have already done, and that can come beside the shards' answers, or at the commit.

use schema::Table;
use value::{Echo, Expr, Operation, Output, Service, Type};

use crate::{Annex, CommonBody, Given, Keys, Method, Mutate, Node, Operator, Root, Write};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortcuts {
    pub keyed: Option<Keyed>,
    /// Whether it reads no table, and what it writes need not depend on any row that it writes.
    /// Then it can be part of a blind transaction.
    pub is_blind: bool,
}

/// How a statement comes by rows that it names. Running it twice does nothing else twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keyed {
    /// It writes or locks them, and reads no others.
    Writes,
    /// It reads at most one.
    OneRow,
}

impl Shortcuts {
    pub(crate) fn of(root: &Root, annex: &Annex) -> Self {
        let is_simple = annex.subqueries.is_empty() && annex.common_tables.is_empty();
        let keyed = match root {
            Root::Query(query) if is_simple => keyed_query(query),
            Root::Write(write) if is_simple => is_keyed(write).then_some(Keyed::Writes),
            _ => None,
        };
        let is_blind = is_blind_statement(root, annex);
        Self { keyed, is_blind }
    }
}

fn is_blind_statement(root: &Root, annex: &Annex) -> bool {
    let common = annex.common_tables.iter();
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
    let mut needed = (annex.read.iter()).chain(annex.locked.iter().map(|table| &table.id));
    !writes.is_empty()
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

fn is_keyed(write: &Write) -> bool {
    let is_keyed = match &write.method {
        Method::Insert(insert) => {
            let resolution = insert.upsert.iter().flat_map(|it| &it.resolution);
            let resolution = resolution.flat_map(|it| {
                let shown = it.view.iter().map(|(_, shown)| shown);
                it.values.iter().chain(&it.filter).chain(shown)
            });
            matches!(&insert.given, Given::Listed(rows) if are_plain(rows.iter().flatten()))
                && are_plain(insert.completion.iter().flatten().chain(resolution))
        }
        Method::Mutate(mutate) => {
            matches!(mutate.keys, Keys::Named(_))
                && are_plain(mutate.hoisted.iter().map(|(_, value)| value))
        }
        Method::Rewrite(rewrite) => keyed_query(&rewrite.rows) == Some(Keyed::Writes),
        Method::Merge(..) => false,
    };
    let may_give_parents =
        !matches!(&write.method, Method::Mutate(it) if it.mutation.echo != Echo::Before);
    is_keyed
        && !(may_give_parents && write.target.looks_up_parents())
        && are_plain(write.returning.iter().flat_map(|it| &**it))
}

fn keyed_query(node: &Node) -> Option<Keyed> {
    if !are_plain(node.operator.exprs()) {
        return None;
    }
    match &node.operator {
        Operator::Read(read) if read.index.is_none() && read.access.names_whole_keys() => {
            match (&read.selection.output, read.lock) {
                (Output::Groups { .. }, _) => None,
                (_, Some(_)) => Some(Keyed::Writes),
                (_, None) => read.access.names_one_key().then_some(Keyed::OneRow),
            }
        }
        Operator::Filter(_) | Operator::Project(_) | Operator::Sort(_) | Operator::Limit(_) => {
            keyed_query(node.operator.inputs()[0])
        }
        _ => None,
    }
}

/// Whether the expressions need no snapshot, and change nothing that a second run would not put back.
fn are_plain<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> bool {
    use Service::*;
    let is_plain = |service| {
        matches!(service, TimeZone | Now | StatementTime | ClockTime)
            || matches!(service, User | Database | Variable | Reference(_))
            || matches!(service, NextValue | CurrentValue | LastValue | RowKey)
            || matches!(service, Random | RandomUuid)
    };
    let is_odd = |operation| matches!(operation, Operation::Service(it) if !is_plain(it));
    !exprs.into_iter().any(|expr| expr.contains(&is_odd))
}
