use crate::Expr;
use serde::{Deserialize, Serialize};
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AggregateFunction {
    Count,
    SumAsBigInt,
    SumAsNumeric,
    Average,
    Min,
    Max,
    BoolAnd,
    BoolOr,
}
/// Whether an aggregate was called with `DISTINCT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duplicates {
    Keep,
    Drop,
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aggregate {
    pub function: AggregateFunction,
    /// `None` for `count(*)`.
    pub argument: Option<Expr>,
    pub duplicates: Duplicates,
    pub filter: Option<Expr>,
}
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Groups {}
