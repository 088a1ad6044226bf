//! Taking expressions apart, and putting them together.

use std::collections::BTreeSet;

use base::effort::progress;
use types::{Arithmetic, Comparison, Expr, Operation, Service, Type, Value, Volatility};

/// Names a column of a statement, wherever in a row it ends up. While a query is being planned, an
/// `Expr::Column` holds one of these.
pub type Id = usize;
pub type Ids = BTreeSet<Id>;

/// Substitution may add this much to an expression. Unchecked, it can double one at every level.
const MAX_GROWTH: usize = 512;
/// The price of passing one part of an expression, which may have millions.
const EFFORT_FOR_A_PART: usize = 16;

/// The conditions that must all hold for this one to.
pub fn conjuncts(condition: &Expr) -> Vec<&Expr> {
    flattened(Operation::And, condition)
}

/// The conditions of which one must hold for this one to.
pub fn disjuncts(condition: &Expr) -> Vec<&Expr> {
    flattened(Operation::Or, condition)
}

fn flattened(connective: Operation, condition: &Expr) -> Vec<&Expr> {
    match condition {
        Expr::Apply(operation, operands) if *operation == connective => {
            let each = operands.iter().map(|it| flattened(connective, it));
            each.flatten().collect()
        }
        _ => vec![condition],
    }
}

pub fn all_of(mut conditions: Vec<Expr>) -> Option<Expr> {
    match conditions.len() {
        0 | 1 => conditions.pop(),
        _ => Some(Expr::Apply(Operation::And, conditions)),
    }
}

pub fn compare(left: Expr, comparison: Comparison, right: Expr) -> Expr {
    Expr::Apply(Operation::Compare(comparison), vec![left, right])
}

pub fn is_not_null(expr: Expr) -> Expr {
    Expr::Apply(
        Operation::Not,
        vec![Expr::Apply(Operation::IsNull, vec![expr])],
    )
}

/// What an `IS NOT NULL` is said of.
pub fn not_null_subject(condition: &Expr) -> Option<&Expr> {
    match condition {
        Expr::Apply(Operation::Not, operands) => match &operands[..] {
            [Expr::Apply(Operation::IsNull, subject)] => subject.first(),
            _ => None,
        },
        _ => None,
    }
}

pub fn equal_sides(condition: &Expr) -> Option<[&Expr; 2]> {
    match condition {
        Expr::Apply(Operation::Compare(Comparison::Equal), sides) => {
            Some([sides.first()?, sides.get(1)?])
        }
        _ => None,
    }
}

/// Reads a condition as `subject <comparison> value`, where the value is the same for every row. A
/// boolean that stands alone is compared with true.
pub fn comparison(condition: &Expr) -> Option<(&Expr, Comparison, &Expr)> {
    static TRUE: Expr = Expr::Constant(Value::Boolean(true));
    static FALSE: Expr = Expr::Constant(Value::Boolean(false));
    let Expr::Apply(operation, operands) = condition else {
        return (condition.reads_columns()).then_some((condition, Comparison::Equal, &TRUE));
    };
    match (*operation, &operands[..]) {
        (Operation::Compare(how), [left, right]) if !right.reads_columns() => {
            Some((left, how, right))
        }
        (Operation::Compare(how), [left, right]) if !left.reads_columns() => {
            Some((right, mirrored(how), left))
        }
        (Operation::IsTrue, [subject]) => Some((subject, Comparison::Equal, &TRUE)),
        (Operation::Not | Operation::IsFalse, [subject @ Expr::Column(_)]) => {
            Some((subject, Comparison::Equal, &FALSE))
        }
        _ => None,
    }
}

pub fn mirrored(comparison: Comparison) -> Comparison {
    match comparison {
        Comparison::Less => Comparison::Greater,
        Comparison::LessOrEqual => Comparison::GreaterOrEqual,
        Comparison::Greater => Comparison::Less,
        Comparison::GreaterOrEqual => Comparison::LessOrEqual,
        Comparison::Equal | Comparison::NotEqual => comparison,
    }
}

/// The column that a condition holds to one value, and that value.
pub fn fixed_column(condition: &Expr) -> Option<(Id, &Expr)> {
    match comparison(condition)? {
        (&Expr::Column(column), Comparison::Equal, value) => Some((column, value)),
        _ => None,
    }
}

pub fn columns_of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Ids {
    let (mut columns, mut unseen) = (Ids::new(), Vec::from_iter(exprs));
    while let Some(expr) = unseen.pop() {
        progress(EFFORT_FOR_A_PART);
        if let Expr::Column(column) = expr {
            columns.insert(*column);
        }
        unseen.extend(expr.operands());
    }
    columns
}

pub fn reads_only(expr: &Expr, is_allowed: &impl Fn(Id) -> bool) -> bool {
    match expr {
        Expr::Column(column) => is_allowed(*column),
        _ => expr.operands().iter().all(|it| reads_only(it, is_allowed)),
    }
}

/// A copy, in which each part for which `replace` has something is replaced with that.
pub fn rewrite(expr: &Expr, replace: &mut impl FnMut(&Expr) -> Option<Expr>) -> Expr {
    progress(EFFORT_FOR_A_PART);
    replace(expr).unwrap_or_else(|| match expr {
        Expr::Apply(operation, operands) => Expr::Apply(
            *operation,
            operands.iter().map(|it| rewrite(it, replace)).collect(),
        ),
        _ => expr.clone(),
    })
}

pub fn renumber(expr: &Expr, number: impl Fn(usize) -> usize) -> Expr {
    rewrite(expr, &mut |part| match part {
        Expr::Column(column) => Some(Expr::Column(number(*column))),
        _ => None,
    })
}

/// Has an expression read a row whose columns are `layout`.
pub fn place(expr: &Expr, layout: &[Id]) -> Expr {
    renumber(expr, |column| place_of(column, layout))
}

pub fn place_of(column: Id, layout: &[Id]) -> usize {
    let place = layout.iter().position(|&it| it == column);
    place.expect("a node has the columns that were demanded of it")
}

/// Puts the definitions of columns in their places, unless the result would be too large, or would
/// copy a call that has effects.
pub fn substitute<'a>(expr: &Expr, definition: impl Fn(Id) -> Option<&'a Expr>) -> Option<Expr> {
    let (mut growth, mut copies_a_call) = (0, false);
    let result = rewrite(expr, &mut |part| {
        let &Expr::Column(column) = part else {
            return None;
        };
        let definition = definition(column).filter(|_| growth <= MAX_GROWTH)?;
        growth += size(definition) - 1;
        copies_a_call |= definition.contains(&has_effects);
        Some(definition.clone())
    });
    let is_small = || growth <= MAX_GROWTH && result.depth() < Expr::MAX_DEPTH;
    (!copies_a_call && (growth == 0 || is_small())).then_some(result)
}

/// Whether it is a volatile call, other than one that only reads a setting.
pub fn has_effects(operation: Operation) -> bool {
    match operation {
        Operation::Service(Service::ChangingVariable) => false,
        Operation::Service(service) => service.volatility() == Volatility::Volatile,
        _ => false,
    }
}

/// Puts the values of slots in their places.
pub fn fill_slots(expr: &Expr, bindings: &[(usize, Expr)]) -> Expr {
    rewrite(expr, &mut |part| {
        let binding = bindings
            .iter()
            .find(|(it, _)| *part == Expr::Parameter(*it));
        binding.map(|(_, value)| value.clone())
    })
}

fn size(expr: &Expr) -> usize {
    1 + expr.operands().iter().map(size).sum::<usize>()
}

/// Whether a condition cannot be true while those columns are null.
pub fn rejects_nulls(condition: &Expr, is_null: &impl Fn(Id) -> bool) -> bool {
    let rejects = |it| rejects_nulls(it, is_null);
    match condition {
        Expr::Apply(Operation::And | Operation::IsTrue, parts) => parts.iter().any(rejects),
        Expr::Apply(Operation::Or, parts) => parts.iter().all(rejects),
        Expr::Apply(Operation::In | Operation::Any(types::Test::Compare(_)), parts) => {
            is_null_if(&parts[0], is_null)
        }
        _ => is_null_if(not_null_subject(condition).unwrap_or(condition), is_null),
    }
}

pub fn is_null_if(expr: &Expr, is_null: &impl Fn(Id) -> bool) -> bool {
    match expr {
        Expr::Column(column) => is_null(*column),
        Expr::Apply(operation, operands) if operation.is_strict() => {
            operands.iter().any(|it| is_null_if(it, is_null))
        }
        Expr::Apply(Operation::Case, arms) => {
            matches!(&arms[..], [when, _, Expr::Constant(Value::Null)] if is_null_if(when, is_null))
        }
        _ => false,
    }
}

/// Whether it may be evaluated for rows that the statement would have dropped first.
pub fn never_fails(expr: &Expr) -> bool {
    use Arithmetic::{Add, Multiply, Subtract};
    use Operation::{And, Case, Coalesce, Compare, In, IsFalse, IsNull, IsTrue, Not, Or};
    !expr.contains(&|operation| match operation {
        And | Or | Not | IsNull | IsTrue | IsFalse | In | Compare(_) | Case | Coalesce => false,
        Operation::RowIsNull | Operation::RowIsNotNull | Operation::Once(_) => false,
        Operation::Arithmetic(Add | Subtract | Multiply, Type::Numeric) => false,
        Operation::Service(service) => service != Service::TimeZone,
        Operation::Function(function, _) => function.name() != "date_trunc",
        _ => true,
    })
}

/// Whether it fails for all rows or for none, leaving aside what its subqueries do within.
pub fn suits_any_row(expr: &Expr) -> bool {
    match expr {
        Expr::Apply(operation, operands) if expr.reads_columns() => {
            let alone = Expr::Apply(*operation, Vec::new());
            (matches!(operation, Operation::Subquery(_)) || never_fails(&alone))
                && operands.iter().all(suits_any_row)
        }
        _ => true,
    }
}

/// A column, or this number if it is null.
pub fn or_else(column: Id, number: i64) -> Expr {
    Expr::Apply(
        Operation::Coalesce,
        vec![Expr::Column(column), Expr::Constant(number.into())],
    )
}

pub fn any_part(expr: &Expr, test: &impl Fn(&Expr) -> bool) -> bool {
    test(expr) || expr.operands().iter().any(|it| any_part(it, test))
}

#[cfg(test)]
mod tests {
    use base::effort::{SLICE, within};

    use super::*;

    #[test]
    fn a_pass_over_a_large_expression_is_paid_for() {
        let large = Expr::Apply(Operation::And, vec![Expr::Column(0); 100_000]);
        assert!(within(SLICE, || rewrite(&large, &mut |_| None)).is_err());
        assert!(within(SLICE, || columns_of([&large])).is_err());
    }
}
