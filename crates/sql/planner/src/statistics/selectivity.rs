//! What share of one table's rows meet a condition, going by its sample.
//!
//! A comparison is looked up among the sorted values of its subject, which may be any expression.
//! Anything else is simply tried on some of the sampled rows.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::rc::Rc;
use std::slice::from_ref;

use catalog::Table;
use types::statistics::{Distribution, Profile};
use types::{Comparison, Expr, Operation, Test, Value};

use super::Circumstances;
use crate::access::like_ends;
use crate::build::{FEW_ROWS, guessed_share};
use crate::expr::{comparison, rewrite};

/// So many of a list's values stand for them all.
const MAX_LISTED: usize = 32;
/// So many rows are tried with a condition that is no comparison.
const TRIED_ROWS: usize = 500;
/// What a bound lets through, if its value is not known.
const BOUNDED_SHARE: f64 = 1.0 / 3.0;
/// What a range lets through, if neither of its ends is known. This is PostgreSQL's guess.
const RANGE_SHARE: f64 = 0.005;

pub(super) struct Sampled<'a> {
    table: &'a Table,
    profile: &'a Profile,
    circumstances: &'a Circumstances,
}

impl<'a> Sampled<'a> {
    pub fn of(table: &'a Table, circumstances: &'a Circumstances) -> Option<Self> {
        Some(Self {
            table,
            profile: circumstances.profile(table.id)?,
            circumstances,
        })
    }

    pub fn rows(&self) -> f64 {
        self.profile.rows.max(1.0)
    }

    /// Of one condition, or of several [bounds](bounded) of one subject.
    pub fn share(&self, conditions: &[Expr]) -> f64 {
        let known = match conditions {
            [only] if bounded(only).is_none() => self.looked_up(only).or_else(|| self.tried(only)),
            bounds => self.between(bounds),
        };
        known
            .unwrap_or_else(|| conditions.iter().map(guessed_share).product())
            .clamp(0.0, 1.0)
    }

    pub fn distinct(&self, expr: &Expr) -> Option<f64> {
        Some(
            self.profile
                .distinct(&self.settled(expr)?, &self.table.padding)
                .max(1.0),
        )
    }

    fn looked_up(&self, condition: &Expr) -> Option<f64> {
        let share = |it| self.share(from_ref(it));
        if let Some(truth) = self.circumstances.value(condition) {
            return Some(f64::from(truth == true.into()));
        }
        if let Some((subject, how, value)) = comparison(condition) {
            let equal = self.among(subject, [self.circumstances.value(value)].into_iter())?;
            return Some(match how {
                Comparison::Equal => equal,
                _ => 1.0 - equal - self.distribution(subject)?.share_of(&Value::Null),
            });
        }
        let Expr::Apply(operation, operands) = condition else {
            return None;
        };
        match (*operation, &operands[..]) {
            (Operation::And, all) => Some(
                in_groups(all.to_vec())
                    .iter()
                    .map(|it| self.share(it))
                    .product(),
            ),
            (Operation::Or, any) => {
                Some(1.0 - any.iter().map(|it| 1.0 - share(it)).product::<f64>())
            }
            (Operation::Not, [only]) => Some(1.0 - share(only)),
            (Operation::IsNull, [subject]) => {
                Some(self.distribution(subject)?.share_of(&Value::Null))
            }
            (Operation::In, [subject, list @ ..]) => {
                self.listed(subject, list, |it| self.circumstances.value(it))
            }
            (Operation::Any(Test::Compare(Comparison::Equal)), [subject, array]) => {
                let Some(array) = self.circumstances.value(array) else {
                    return Some(FEW_ROWS * self.among(subject, [None].into_iter())?);
                };
                self.listed(subject, array.as_array()?.elements(), |it| Some(it.clone()))
            }
            (Operation::Function(function, _), [subject, pattern]) if function.name() == "~~" => {
                let ends = like_ends(self.circumstances.value(pattern)?);
                let [lower, upper] = Some(ends).filter(|[_, upper]| *upper != Unbounded)?;
                Some(
                    self.distribution(subject)?
                        .share_between(lower.as_ref(), upper.as_ref()),
                )
            }
            _ => None,
        }
    }

    fn listed<T>(
        &self,
        subject: &Expr,
        list: &[T],
        value: impl Fn(&T) -> Option<Value>,
    ) -> Option<f64> {
        let some = list.iter().step_by(list.len().div_ceil(MAX_LISTED).max(1));
        let weight = list.len() as f64 / some.len().max(1) as f64;
        Some(weight * self.among(subject, some.map(value))?)
    }

    /// A value that is not known is taken to be an average one.
    fn among(&self, subject: &Expr, values: impl Iterator<Item = Option<Value>>) -> Option<f64> {
        let all = self.distribution(subject)?;
        let share = |value| match value {
            Some(Value::Null) => 0.0,
            Some(value) => all.share_of(&value),
            None => (1.0 - all.share_of(&Value::Null)) / all.distinct.max(1.0),
        };
        Some(values.map(share).sum())
    }

    fn between(&self, bounds: &[Expr]) -> Option<f64> {
        let all = self.distribution(bounded(bounds.first()?)?)?;
        let (mut lower, mut upper, mut share) = (Unbounded, Unbounded, 1.0);
        let mut unknown_ends = [false; 2];
        for (_, how, value) in bounds.iter().filter_map(comparison) {
            match (how, self.circumstances.value(value)) {
                (Comparison::Less | Comparison::LessOrEqual, None) => unknown_ends[1] = true,
                (_, None) => unknown_ends[0] = true,
                (_, Some(Value::Null)) => share = 0.0,
                (Comparison::Less, Some(value)) => upper = Excluded(value),
                (Comparison::LessOrEqual, Some(value)) => upper = Included(value),
                (Comparison::Greater, Some(value)) => lower = Excluded(value),
                (_, Some(value)) => lower = Included(value),
            }
        }
        share *= match unknown_ends {
            [true, true] => RANGE_SHARE,
            [false, false] => 1.0,
            _ => BOUNDED_SHARE,
        };
        Some(share * all.share_between(lower.as_ref(), upper.as_ref()))
    }

    fn tried(&self, condition: &Expr) -> Option<f64> {
        let condition = self.settled(condition)?;
        let truths = self
            .profile
            .values(&condition, &self.table.padding)
            .take(TRIED_ROWS);
        let (met, all) = truths.fold((0.0_f64, 0.0), |(met, all), it| {
            (met + f64::from(it == true.into()), all + 1.0)
        });
        (all > 0.0).then(|| met.max(0.25) / all)
    }

    fn distribution(&self, subject: &Expr) -> Option<Rc<Distribution>> {
        let all = self
            .profile
            .distribution(&self.settled(subject)?, &self.table.padding);
        Some(all).filter(|it| !it.is_empty())
    }

    /// With a constant for each part that reads no column, if all of those are known.
    fn settled(&self, expr: &Expr) -> Option<Expr> {
        let mut is_known = true;
        let settled = rewrite(expr, &mut |part| {
            let value = (!part.reads_columns()).then(|| self.circumstances.value(part))?;
            is_known &= value.is_some();
            Some(Expr::Constant(value.into()))
        });
        (is_known && settled.is_pure()).then_some(settled)
    }
}

/// What a condition says is less or greater than something.
fn bounded(condition: &Expr) -> Option<&Expr> {
    let (subject, how, _) = comparison(condition)?;
    (!matches!(how, Comparison::Equal | Comparison::NotEqual)).then_some(subject)
}

/// Puts together the bounds of each subject. Each other condition is a group by itself.
pub(super) fn in_groups(conditions: Vec<Expr>) -> Vec<Vec<Expr>> {
    let mut groups = Vec::<Vec<Expr>>::new();
    for condition in conditions {
        let subject = bounded(&condition);
        match (groups.iter_mut().rev().take(MAX_LISTED))
            .find(|it| subject.is_some() && bounded(&it[0]) == subject)
        {
            Some(group) => group.push(condition),
            None => groups.push(vec![condition]),
        }
    }
    groups
}
