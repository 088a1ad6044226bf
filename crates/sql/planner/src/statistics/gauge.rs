//! An estimate that may differ from one run of a statement to the next.

use std::rc::Rc;

use catalog::Table;
use types::{Expr, Value};

use super::Circumstances;
use super::selectivity::Sampled;

/// Two readings are alike if neither is more than this many times the other,
const TOLERANCE: f64 = 3.0;
/// where any smaller number of rows counts as this.
const FEW: f64 = 8.0;

#[derive(Clone)]
pub(super) enum Gauge {
    /// How many rows meet some conditions on one value, which read the table's row.
    Rows(Rc<Table>, Vec<Expr>),
    /// A number, or the length of an array.
    Count(Expr),
    /// Infinite if this holds, and otherwise zero.
    Truth(Expr),
}

impl Gauge {
    pub fn read(&self, circumstances: &Circumstances) -> Option<f64> {
        match self {
            Self::Rows(table, conditions) => {
                let sampled = Sampled::of(table, circumstances)?;
                Some(sampled.share(conditions) * sampled.rows())
            }
            Self::Count(expr) => match circumstances.value(expr)? {
                Value::Integer(count) => Some(count as f64),
                Value::Array(array) => Some(array.elements().len() as f64),
                _ => None,
            },
            Self::Truth(expr) => match circumstances.value(expr)? {
                Value::Boolean(true) => Some(f64::INFINITY),
                _ => Some(0.0),
            },
        }
    }

    pub fn exprs(&self) -> &[Expr] {
        match self {
            Self::Rows(_, conditions) => conditions,
            Self::Count(expr) | Self::Truth(expr) => std::slice::from_ref(expr),
        }
    }

    pub fn is(&self, other: &Self) -> bool {
        let table = |it: &Self| match it {
            Self::Rows(table, _) => Some(table.id),
            Self::Count(_) | Self::Truth(_) => None,
        };
        table(self) == table(other) && self.exprs() == other.exprs()
    }
}

pub(super) fn are_alike(one: Option<f64>, other: Option<f64>) -> bool {
    match (one, other) {
        (Some(one), Some(other)) => one.max(other) <= TOLERANCE * one.min(other).max(FEW),
        _ => one.is_none() == other.is_none(),
    }
}
