//! Calls that cannot be computed from one row of FROM.
//!
//! Until the operator that computes one is in place, it stands in expressions as a column far
//! beyond the end of any row.

use types::{Aggregate, Expr};

use super::budget::too_complex;
use super::order::Ordering;
use super::rewrite::contains;
use crate::Bound;
use crate::algebra::{WindowCall, aggregate_exprs};
use crate::scope::Scope;

const FIRST_COLUMN: usize = 1 << 30;
const MAX_CALLS: usize = 4_000;

#[derive(Clone, PartialEq)]
pub enum Deferred {
    Aggregate(Aggregate),
    /// `GROUPING(..)` of these.
    Grouping(Vec<Expr>),
    Window(Box<Windowed>),
}

#[derive(Clone, PartialEq)]
pub struct Windowed {
    pub partition: Vec<Expr>,
    pub order: Vec<Ordering>,
    pub call: WindowCall,
}

impl Deferred {
    /// Which of a level's calls `expr` stands for, if any.
    pub fn index(expr: &Expr) -> Option<usize> {
        match expr {
            Expr::Column(position) => position.checked_sub(FIRST_COLUMN),
            _ => None,
        }
    }

    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Self::Aggregate(aggregate) => aggregate_exprs(aggregate).collect(),
            Self::Grouping(keys) => keys.iter_mut().collect(),
            Self::Window(window) => (window.call.exprs_mut().into_iter())
                .chain(&mut window.partition)
                .chain(window.order.iter_mut().map(|by| &mut by.value))
                .collect(),
        }
    }
}

impl Scope<'_> {
    pub(super) fn holds_window(&self, expr: &Expr) -> bool {
        let is_window = |index: usize| matches!(self.level().deferred[index], Deferred::Window(_));
        contains(expr, &|part| Deferred::index(part).is_some_and(is_window))
    }

    /// The column that stands for `call` in this level.
    pub(super) fn defer(&mut self, mut call: Deferred) -> Bound<Expr> {
        let is_volatile = call.exprs_mut().iter().any(|it| self.has_effects(it));
        let calls = &mut self.level_mut().deferred;
        let known = calls.iter().position(|it| !is_volatile && *it == call);
        let index = known.unwrap_or_else(|| {
            calls.push(call);
            calls.len() - 1
        });
        if index == MAX_CALLS {
            return Err(too_complex(&format!(
                "query has more than {MAX_CALLS} aggregates and window functions"
            )));
        }
        Ok(Expr::Column(FIRST_COLUMN + index))
    }
}
