//! Functions that see the rows around their own.

use types::{Aggregate, Expr, SortKey};

use super::{FrameExclusion, FrameUnit, Relation};

/// Extends each input row with one column for each call. The input comes in any order.
#[derive(Clone, Debug)]
pub struct Window {
    pub input: Relation,
    pub partition: Vec<usize>,
    /// Rows of a partition that tie in this order are *peers*.
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub frame: Frame,
}

#[derive(Clone, Debug, PartialEq)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumulativeDistribution,
    /// `ntile(buckets)`.
    Tile(Expr),
    /// `[value, distance, default]`. The last two read the current row.
    Lag([Expr; 3]),
    Lead([Expr; 3]),
    FirstValue(Expr),
    LastValue(Expr),
    /// `[value, n]`. The second reads the current row.
    NthValue([Expr; 2]),
    /// It has neither DISTINCT nor an order of its own.
    Aggregate(Aggregate),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub unit: FrameUnit,
    pub start: FrameEdge,
    pub end: FrameEdge,
    pub exclusion: FrameExclusion,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FrameEdge {
    Unbounded,
    Preceding(FrameOffset),
    CurrentRow,
    Following(FrameOffset),
}

#[derive(Clone, Debug, PartialEq)]
pub struct FrameOffset {
    /// Reads no columns. Null is 22004, and a negative is 22013. For ROWS and GROUPS, a bigint.
    pub amount: Expr,
    /// For RANGE: the value of the one sort key at which the edge lies, which reads the current
    /// row. It is the key plus or minus the amount, as the side and the sort's direction demand.
    /// If it is null, the edge is that of the row's peers.
    pub key_at_edge: Option<Expr>,
}
