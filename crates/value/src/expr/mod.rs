//! Expressions, as the binder leaves them: names resolved, types agreed, casts spelled out.

mod arithmetic;
mod cast;
mod evaluate;
mod function;
mod like;
mod text;
mod transport;

use serde::{Deserialize, Serialize};

pub use self::arithmetic::Arithmetic;
pub use self::function::Function;
use crate::{Precision, SqlError, Type, Value};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Expr {
    /// A column of the input row, counted from 0.
    Column(usize),
    /// A parameter, counted from 0.
    Parameter(usize),
    Constant(Value),
    Apply(Operation, Vec<Expr>),
}

/// What to do with a list of operands. Negative forms, such as `NOT IN`, are wrapped in `Not`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Any number of operands, read from the left until one settles the answer.
    And,
    /// Likewise.
    Or,
    Not,
    IsNull,
    IsTrue,
    IsFalse,
    IsDistinctFrom,
    /// `[when, then, when, then, .., else]`
    Case,
    Coalesce,
    NullIf,
    Greatest,
    Least,
    /// `[needle, candidate, candidate, ..]`
    In,
    Compare(Comparison),
    /// On two operands, with a result of this type.
    Arithmetic(Arithmetic, Type),
    /// With a result of this type.
    Function(Function, Type),
    /// To this type. See [`Expr::cast`].
    Cast(Type),
    /// Rounds a numeric to fit `numeric(p, s)`.
    Fit(Precision),
    /// `concat(..)`, which takes values of any type and skips nulls.
    ConcatAll,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

/// A row that an expression can read: a `[Value]`, or the `[u8]` of an encoded row.
pub trait Columns {
    fn column(&self, index: usize) -> Result<Value, SqlError>;
}

impl Columns for [Value] {
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        self.get(index).cloned().ok_or_else(SqlError::ill_typed)
    }
}

impl Expr {
    /// Shards refuse anything deeper, so the binder must too. See [`Expr::depth`].
    pub const MAX_DEPTH: usize = 256;

    /// Converts from one type to another, which [`crate::signature::coercion`] must allow.
    pub fn cast(self, from: Type, to: Type) -> Self {
        let widens = from.is_integer() && to.is_integer() && from.size_bytes() < to.size_bytes();
        if from == to || widens {
            return self;
        }
        Self::Apply(Operation::Cast(to), vec![self])
    }

    pub fn operands(&self) -> &[Expr] {
        match self {
            Self::Apply(_, operands) => operands,
            _ => &[],
        }
    }

    pub fn depth(&self) -> usize {
        1 + self.operands().iter().map(Self::depth).max().unwrap_or(0)
    }

    /// Whether the answer can differ from row to row.
    pub fn reads_columns(&self) -> bool {
        matches!(self, Self::Column(_)) || self.operands().iter().any(Self::reads_columns)
    }
}
