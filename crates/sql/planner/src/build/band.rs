//! Finds the conditions of a join that hold a right row within a band around each left one.
//!
//! `at >= starts AND at < ends` does, whichever side has `at`. So do two periods that overlap.

use types::{Comparison, Expr, Operation};

use crate::Band;
use crate::expr::{Id, has_effects, mirrored, reads_only};

impl Band {
    /// The band that `conditions` set, if they bound the right rows both from below and from above.
    pub(super) fn among(conditions: &[Expr], is_right: &impl Fn(Id) -> bool) -> Option<Self> {
        // Each of these is then evaluated once more for every row.
        let is_cheap = |it: &Expr| {
            let runs_a_query =
                |it: Operation| matches!(it, Operation::Subquery(_)) || it.routine().is_some();
            it.reads_columns() && !it.contains(&|it| has_effects(it) || runs_a_query(it))
        };
        if conditions.iter().any(|it| it.contains(&has_effects)) {
            return None;
        }
        let (mut below, mut above) = (None, None);
        for condition in conditions {
            let Expr::Apply(Operation::Compare(how), sides) = condition else {
                continue;
            };
            let is_split = |left: &Expr, right: &Expr| {
                reads_only(left, &|id| !is_right(id)) && reads_only(right, is_right)
            };
            let (left, how, right) = match &sides[..] {
                _ if !sides.iter().all(is_cheap) => continue,
                [left, right] if is_split(left, right) => (left, *how, right),
                [right, left] if is_split(left, right) => (left, mirrored(*how), right),
                _ => continue,
            };
            match how {
                Comparison::Less | Comparison::LessOrEqual => below = below.or(Some((left, right))),
                Comparison::Greater | Comparison::GreaterOrEqual => {
                    above = above.or(Some((left, right)));
                }
                Comparison::Equal | Comparison::NotEqual => {}
            }
        }
        let ((left_start, right_end), (left_end, right_start)) = (below?, above?);
        Some(Self {
            left: [left_start.clone(), left_end.clone()],
            right: [right_start.clone(), right_end.clone()],
        })
    }
}
