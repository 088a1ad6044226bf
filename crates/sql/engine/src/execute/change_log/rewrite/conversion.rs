//! Tells feeds what a rewrite makes of a copy's rows, for the sake of its transaction's earlier writes.

use std::collections::BTreeMap;

use binder::definition::Plain;
use catalog::{Source, Table};
use changefeed::{Conversion, ConvertedColumn, Formula};
use types::{Expr, Operation, Value};

/// The `values` make a new row of an old one.
pub fn conversion(from: &Table, values: &[Expr], plain: &BTreeMap<usize, Plain>) -> Conversion {
    let column = |(at, value): (usize, &Expr)| {
        let (is_only_cast, cast) = match plain.get(&at) {
            Some(Plain::Cast(cast)) => (is_cast_of(value, at), Some(formula(cast))),
            Some(Plain::Uncastable) => (is_cast_of(value, at), None),
            // A copy draws nothing.
            Some(Plain::Drawn) => return null(),
            None if *value == Expr::Constant(Value::Null) => return null(),
            // Nor does anything say what it has for a default such as `now()`.
            None if !value.is_pure() && formula(value).reads.is_empty() => return null(),
            None => (
                at < from.columns.len() && formula(value).reads.iter().all(|it| *it == at),
                None,
            ),
        };
        ConvertedColumn {
            value: formula(value),
            cast,
            is_only_cast,
        }
    };
    Conversion {
        table: from.oid,
        missing: (from.columns.iter().map(|it| it.missing.clone().into())).collect(),
        columns: values.iter().enumerate().map(column).collect(),
    }
}

/// A rewrite computes generated columns from its new row. This has them read the old one, like the rest.
pub fn with_generated(
    to: &Table,
    values: &[Expr],
    plain: &BTreeMap<usize, Plain>,
) -> (Vec<Expr>, BTreeMap<usize, Plain>) {
    let plain_value = |at: usize| match plain.get(&at) {
        Some(Plain::Cast(cast)) => cast.clone(),
        _ => values[at].clone(),
    };
    let (mut all, mut all_plain) = (values.to_vec(), plain.clone());
    for (at, column) in to.visible_columns() {
        if let Source::Generated(value) = &column.source {
            all[at] = substituted(value, &|at| values[at].clone());
            let cast = Some(substituted(value, &plain_value)).filter(|it| *it != all[at]);
            all_plain.extend(cast.map(|it| (at, Plain::Cast(it))));
        }
    }
    (all, all_plain)
}

fn substituted(expr: &Expr, value_of: &impl Fn(usize) -> Expr) -> Expr {
    match expr {
        Expr::Column(at) => value_of(*at),
        Expr::Apply(operation, operands) => {
            let operands = operands.iter().map(|it| substituted(it, value_of));
            Expr::Apply(*operation, operands.collect())
        }
        _ => expr.clone(),
    }
}

fn null() -> ConvertedColumn {
    ConvertedColumn {
        value: formula(&Expr::Constant(Value::Null)),
        cast: None,
        is_only_cast: true,
    }
}

fn formula(value: &Expr) -> Formula {
    let mut reads = Vec::new();
    value.each_column(&mut |at| reads.push(at));
    Formula {
        expr: value.is_pure().then(|| value.unmarked()),
        reads,
    }
}

/// Whether it does no more than a copy does as it reads the column's text.
fn is_cast_of(value: &Expr, column: usize) -> bool {
    use Operation::{Cast, Collate, EachGuarded, Fit, Guarded, Written};
    match value {
        Expr::Column(at) => *at == column,
        Expr::Apply(
            Cast(_) | Fit(..) | Written(_) | Collate(_) | Guarded(..) | EachGuarded,
            operands,
        ) => is_cast_of(&operands[0], column),
        _ => false,
    }
}
