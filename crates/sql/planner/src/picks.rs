//! Recognises a query that only shows what the writes of its WITH return.
//!
//! A blind transaction does not have those rows until it commits. If each write returns one row, the
//! query's own row can be put together then, without running anything that might fail.

use binder::algebra::{CommonTableBody, JoinKind, Nested, Relation, SubqueryKind};
use types::{Expr, Operation};

pub struct Picks {
    /// The common tables that must have one row each, in the order in which they are read.
    pub tables: Vec<usize>,
    /// For each output, a common table and one of its columns.
    pub outputs: Vec<(usize, usize)>,
}

impl Picks {
    pub(crate) fn of(query: &Relation, nested: &Nested) -> Option<Self> {
        let is_write =
            |it: &binder::algebra::CommonTable| matches!(it.body, CommonTableBody::Write(_));
        if !nested.common_tables.iter().any(is_write) {
            return None;
        }
        let mut tables = Vec::new();
        let outputs = origins(query, nested, &mut tables)?;
        let are_writes = tables.iter().all(|&it| is_write(&nested.common_tables[it]));
        are_writes.then_some(Self { tables, outputs })
    }
}

/// Where each column of `relation` comes from. The tables that it reads are added to `tables`.
fn origins(
    relation: &Relation,
    nested: &Nested,
    tables: &mut Vec<usize>,
) -> Option<Vec<(usize, usize)>> {
    match relation {
        Relation::Values(rows) if rows.len() == 1 && rows[0].is_empty() => Some(Vec::new()),
        Relation::CommonTable {
            index,
            arguments,
            width,
        } if arguments.is_empty() => {
            tables.push(*index);
            Some((0..*width).map(|column| (*index, column)).collect())
        }
        Relation::Join(join)
            if join.kind == JoinKind::Inner
                && join.condition.is_none()
                && join.bindings.is_empty() =>
        {
            let left = origins(&join.left, nested, tables)?;
            Some([left, origins(&join.right, nested, tables)?].concat())
        }
        Relation::Project { input, outputs } => {
            let inputs = origins(input, nested, tables)?;
            let origin = |output: &Expr| match output {
                Expr::Column(column) => Some(inputs[*column]),
                Expr::Apply(Operation::Subquery(index), operands) if operands.is_empty() => {
                    let subquery = &nested.subqueries[*index];
                    (subquery.kind == SubqueryKind::Scalar).then_some(())?;
                    origins(&subquery.relation, nested, tables)?.pop()
                }
                _ => None,
            };
            outputs.iter().map(origin).collect()
        }
        _ => None,
    }
}
