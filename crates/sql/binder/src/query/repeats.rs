//! Finds a choice among rows that a statement makes in two places, as two uses of one view do.
//!
//! ```text
//! CREATE VIEW any_quote AS SELECT * FROM quotes LIMIT 1;
//! UPDATE orders SET quote = (SELECT id FROM any_quote), rate = (SELECT rate FROM any_quote);
//! ```
//!
//! PostgreSQL reads `quotes` in one order both times, so both uses choose the same row. Here the planner
//! has to break ties for that. It costs a sort, so it is done only where a choice really is repeated:
//! where two operators of one kind choose from the same tables, under the same conditions.

use std::mem::{Discriminant, discriminant};

use catalog::Oid;
use types::{AggregateFunction, Expr, Operation, Value};

use super::rewrite::{each_operator, replace};
use crate::algebra::{CommonTableBody, Nested, Relation, SubqueryKind};

/// What an operator chooses from, as far as two copies of one text agree on that.
#[derive(PartialEq)]
struct Choice {
    kind: Discriminant<Relation>,
    sources: Vec<Source>,
    conditions: Vec<Expr>,
}

#[derive(PartialEq)]
enum Source {
    Table(Oid),
    CommonTable(String),
}

/// Sets [`Nested::repeats_a_choice`], and marks the limits and the common tables that take part in one.
pub fn mark_repeated_choices(roots: &mut [&mut Relation], nested: &mut Nested) {
    let names = Vec::from_iter(nested.common_tables.iter().map(|it| it.name.clone()));
    let mut choices = Vec::new();
    each_choice(roots, nested, &mut |operator| {
        choices.push(Choice::of(operator, &names))
    });
    let is_repeated = |choice: &Choice| {
        base::effort::progress(size_of_val(&choices[..]));
        !choice.sources.is_empty() && choices.iter().filter(|it| *it == choice).count() > 1
    };
    let repeated = Vec::from_iter(choices.iter().map(is_repeated));
    if !repeated.contains(&true) {
        return;
    }
    let (mut repeated, mut read) = (repeated.into_iter(), Vec::new());
    each_choice(roots, nested, &mut |operator| {
        if repeated.next() != Some(true) {
            return;
        }
        if let Relation::Limit(limit) = operator {
            limit.is_repeated = true;
        }
        each_operator(operator, &mut |below| {
            if let Relation::CommonTable { index, .. } = below {
                read.push(*index);
            }
        });
    });
    nested.repeats_a_choice = true;
    nested.chosen_from = read;
}

/// Visits each operator whose result may show the order of its input. Correlated queries are left
/// out, because their ties are broken anyway, and so is `EXISTS`, which shows no rows.
fn each_choice(
    roots: &mut [&mut Relation],
    nested: &mut Nested,
    visit: &mut impl FnMut(&mut Relation),
) {
    let subqueries = (nested.subqueries.iter_mut()).filter(|it| it.slots.is_empty());
    let subqueries = subqueries.flat_map(|it| match (&it.kind, &mut it.relation) {
        (SubqueryKind::Exists, limit @ Relation::Limit(_)) => limit.inputs_mut(),
        (_, relation) => vec![relation],
    });
    let tables = (nested.common_tables.iter_mut()).filter(|it| it.slots.is_empty());
    let tables = tables.map(|it| match &mut it.body {
        CommonTableBody::Query(query) => query,
        CommonTableBody::Write(write) => write.source_mut(),
    });
    for relation in (roots.iter_mut().map(|it| &mut **it))
        .chain(subqueries)
        .chain(tables)
    {
        each_operator(relation, &mut |operator| {
            if chooses(operator) {
                visit(operator);
            }
        });
    }
}

fn chooses(operator: &Relation) -> bool {
    match operator {
        Relation::Limit(_) | Relation::Window(_) => true,
        Relation::Distinct { input, on } => on.len() < input.width(),
        Relation::Aggregate { aggregates, .. } => {
            (aggregates.iter()).any(|it| matches!(it.function, AggregateFunction::Collect(..)))
        }
        _ => false,
    }
}

impl Choice {
    /// `names` are those of the statement's common tables.
    fn of(operator: &mut Relation, names: &[String]) -> Self {
        let (kind, mut sources, mut conditions) = (discriminant(operator), Vec::new(), Vec::new());
        each_operator(operator, &mut |below| {
            base::effort::progress(size_of::<Relation>());
            match below {
                Relation::Scan(table) => sources.push(Source::Table(table.oid)),
                Relation::CommonTable { index, .. } => {
                    sources.push(Source::CommonTable(names[*index].clone()))
                }
                Relation::Filter { condition, .. } => conditions.push(without_numbers(condition)),
                _ => {}
            }
        });
        Self {
            kind,
            sources,
            conditions,
        }
    }
}

/// Each copy of a text has subqueries and slots of its own, so their numbers must not count.
fn without_numbers(condition: &Expr) -> Expr {
    let mut copy = condition.clone();
    replace(&mut copy, &mut |part| {
        matches!(
            part,
            Expr::Parameter(_) | Expr::Apply(Operation::Subquery(_), _)
        )
        .then_some(Expr::Constant(Value::Null))
    });
    copy
}
