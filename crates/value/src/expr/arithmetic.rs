//! The infix operators on numbers.

use serde::{Deserialize, Serialize};

use crate::{Numeric, SqlError, Type, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    BitAnd,
    BitOr,
    BitXor,
    ShiftLeft,
    ShiftRight,
}

impl Arithmetic {
    pub(crate) fn apply(self, ty: Type, left: &Value, right: &Value) -> Result<Value, SqlError> {
        match (left, right) {
            (Value::Integer(left), Value::Integer(right)) => {
                ty.narrow(self.on_integers(ty, (*left).into(), (*right).into())?)
            }
            (Value::Numeric(left), Value::Numeric(right)) => {
                self.on_numerics(left, right).map(Value::Numeric)
            }
            (Value::Null, _) | (_, Value::Null) => Ok(Value::Null),
            _ => Err(SqlError::ill_typed()),
        }
    }

    /// The operands fit in 64 bits, so every result fits in 128.
    fn on_integers(self, ty: Type, left: i128, right: i128) -> Result<i128, SqlError> {
        // PostgreSQL shifts as the processor does: the distance wraps, and bits fall off the end.
        let distance = || right & if ty == Type::BigInt { 63 } else { 31 };
        Ok(match self {
            Self::Add => left + right,
            Self::Subtract => left - right,
            Self::Multiply => left * right,
            Self::Divide => left
                .checked_div(right)
                .ok_or_else(SqlError::division_by_zero)?,
            Self::Remainder => left
                .checked_rem(right)
                .ok_or_else(SqlError::division_by_zero)?,
            Self::BitAnd => left & right,
            Self::BitOr => left | right,
            Self::BitXor => left ^ right,
            Self::ShiftLeft => match ty {
                Type::SmallInt => ((left << distance()) as i16).into(),
                Type::Integer => ((left << distance()) as i32).into(),
                _ => ((left << distance()) as i64).into(),
            },
            Self::ShiftRight => left >> distance(),
        })
    }

    fn on_numerics(self, left: &Numeric, right: &Numeric) -> Result<Numeric, SqlError> {
        match self {
            Self::Add => left.add(right),
            Self::Subtract => left.add(&right.negate()),
            Self::Multiply => left.multiply(right),
            Self::Divide => left.divide(right),
            Self::Remainder => left.remainder(right),
            _ => Err(SqlError::ill_typed()),
        }
    }
}
