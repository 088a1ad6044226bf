//! Readies an expression for many rows: what is the same for all of them is worked out once, and long
//! lists are sorted, so that a row costs a binary search.
//!
//! A part that fails, or is costly, is left as it was. It may be in a branch that no row takes.

use base::effort::{self, Effort, SLICE};

use crate::{Comparison, Expr, Operation, Test, Value};

/// A shorter list is searched as quickly from its start.
const MIN_SORTED: usize = 8;

impl Expr {
    /// Folding pays once an expression is to be evaluated for this many rows.
    pub const ROWS_WORTH_FOLDING: usize = 32;

    /// One that gives the same answers and errors, so long as the parameters are these.
    #[must_use]
    pub fn folded(&self, parameters: &[Value]) -> Self {
        let budget = SLICE + 1024 * self.node_count() as u64;
        Folder {
            parameters,
            effort: Effort::from_now(),
            budget,
        }
        .fold(self)
    }
}

struct Folder<'a> {
    parameters: &'a [Value],
    effort: Effort,
    /// For all of its evaluating. It also bounds the size of the constants.
    budget: u64,
}

impl Folder<'_> {
    fn fold(&self, expr: &Expr) -> Expr {
        effort::progress(size_of::<Expr>());
        let (operation, operands) = match expr {
            Expr::Parameter(index) if let Some(value) = self.parameters.get(*index) => {
                return Expr::Constant(value.clone());
            }
            // Its copies must stay equal, and the budget might run out between two of them.
            Expr::Apply(Operation::Once(_), _) => return expr.clone(),
            Expr::Apply(operation, operands) => (*operation, operands),
            _ => return expr.clone(),
        };
        let folded = Expr::Apply(operation, operands.iter().map(|it| self.fold(it)).collect());
        if folded
            .operands()
            .iter()
            .all(|it| matches!(it, Expr::Constant(_)))
            && folded.is_pure()
            && !operation.returns_set()
            && let Some(left) = self.budget.checked_sub(self.effort.spent())
            && let Ok(Ok(value)) = effort::within(left.min(SLICE), || folded.evaluate_alone(&[]))
        {
            return Expr::Constant(value);
        }
        sorted(operation, folded.operands()).unwrap_or(folded)
    }
}

fn sorted(operation: Operation, operands: &[Expr]) -> Option<Expr> {
    use Comparison::{Equal, NotEqual};
    match (operation, operands) {
        (Operation::In, [needle, list @ ..]) => sorted_in(needle, list.iter().map(constant)),
        (Operation::Any(Test::Compare(Equal)), [needle, Expr::Constant(Value::Array(array))]) => {
            sorted_in(needle, array.elements().iter().map(Some))
        }
        (Operation::All(Test::Compare(NotEqual)), _) => {
            let among = sorted(Operation::Any(Test::Compare(Equal)), operands)?;
            Some(Expr::Apply(Operation::Not, vec![among]))
        }
        (Operation::Or, [first, ..]) => {
            let needle = first.operands().first().filter(|it| it.is_pure())?;
            sorted_in(needle, operands.iter().map(|it| equated(needle, it)))
        }
        (Operation::Switch, [subject, arms @ .., otherwise]) => {
            sorted_switch(subject, arms, otherwise, constant)
        }
        (Operation::Case, [arms @ .., otherwise]) => {
            let subject = arms.first()?.operands().first().filter(|it| it.is_pure())?;
            sorted_switch(subject, arms, otherwise, |it| equated(subject, it))
        }
        _ => None,
    }
}

fn constant(expr: &Expr) -> Option<&Value> {
    match expr {
        Expr::Constant(value) => Some(value),
        _ => None,
    }
}

/// The constant that `condition` says `subject` equals.
fn equated<'e>(subject: &Expr, condition: &'e Expr) -> Option<&'e Value> {
    match (condition, condition.operands()) {
        (Expr::Apply(Operation::Compare(Comparison::Equal), _), [left, right])
            if left == subject =>
        {
            constant(right)
        }
        _ => None,
    }
}

fn sorted_in<'e>(needle: &Expr, list: impl Iterator<Item = Option<&'e Value>>) -> Option<Expr> {
    let list = in_order(list.map(|it| Some((it?, ()))))?;
    let list = list.into_iter().map(|(it, ())| Expr::Constant(it.clone()));
    Some(Expr::Apply(
        Operation::SortedIn,
        [needle.clone()].into_iter().chain(list).collect(),
    ))
}

fn sorted_switch<'e>(
    subject: &Expr,
    arms: &'e [Expr],
    otherwise: &Expr,
    value_of: impl Fn(&'e Expr) -> Option<&'e Value>,
) -> Option<Expr> {
    let arms =
        in_order((arms.as_chunks().0.iter()).map(|[when, then]| Some((value_of(when)?, then))))?;
    let arms =
        (arms.into_iter()).flat_map(|(when, then)| [Expr::Constant(when.clone()), then.clone()]);
    let operands = [subject.clone()]
        .into_iter()
        .chain(arms)
        .chain([otherwise.clone()]);
    Some(Expr::Apply(Operation::SortedSwitch, operands.collect()))
}

/// The first entry for each value, sorted. Records are left alone, since to compare two may fail.
fn in_order<'e, T>(
    entries: impl Iterator<Item = Option<(&'e Value, T)>>,
) -> Option<Vec<(&'e Value, T)>> {
    let plain = entries.map(|it| it.filter(|(value, _)| !matches!(value, Value::Record(_))));
    let mut entries = plain
        .collect::<Option<Vec<_>>>()
        .filter(|it| it.len() >= MIN_SORTED)?;
    entries.sort_by(|(a, _), (b, _)| {
        effort::progress(a.size_bytes().min(b.size_bytes()) / 4);
        a.cmp(b)
    });
    entries.dedup_by_key(|it| it.0);
    Some(entries)
}

/// The one of `entries` that starts with `value`. They start with constants, in order.
pub(super) fn find<'e, const N: usize>(
    entries: &'e [[Expr; N]],
    value: &Value,
) -> Option<&'e [Expr; N]> {
    effort::spend(value.size_bytes() * (1 + entries.len()).ilog2() as usize / 4);
    let place = entries.binary_search_by_key(&Some(value), |it| constant(&it[0]));
    place
        .ok()
        .filter(|_| !value.is_null())
        .map(|it| &entries[it])
}
