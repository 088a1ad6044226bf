//! The infix operators on numbers.

use serde::{Deserialize, Serialize};

use crate::{Float, Numeric, SqlError, Type, Value, float};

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
    pub fn symbol(self) -> &'static str {
        match self {
            Self::Add => "+",
            Self::Subtract => "-",
            Self::Multiply => "*",
            Self::Divide => "/",
            Self::Remainder => "%",
            Self::BitAnd => "&",
            Self::BitOr => "|",
            Self::BitXor => "#",
            Self::ShiftLeft => "<<",
            Self::ShiftRight => ">>",
        }
    }

    pub(crate) fn apply(self, ty: Type, left: &Value, right: &Value) -> Result<Value, SqlError> {
        match (left, right) {
            (Value::Integer(left), Value::Integer(right)) => {
                ty.narrow(self.on_integers(ty, (*left).into(), (*right).into())?)
            }
            (Value::Numeric(left), Value::Numeric(right)) => {
                self.on_numerics(left, right).map(Value::Numeric)
            }
            (Value::Real(Float(left)), Value::Real(Float(right)))
            | (Value::Double(Float(left)), Value::Double(Float(right))) => {
                // A double is wide enough that rounding twice gives what rounding once would.
                float::narrow(ty, self.on_floats(*left, *right)?)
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

    fn on_floats(self, left: f64, right: f64) -> Result<f64, SqlError> {
        match self {
            Self::Add => float::check_overflow(left + right, &[left, right]),
            Self::Subtract => float::check_overflow(left - right, &[left, right]),
            Self::Multiply => float::check_range(left * right, &[left, right]),
            Self::Divide if right == 0.0 && !left.is_nan() => Err(SqlError::division_by_zero()),
            Self::Divide => float::check_range(left / right, &[left, right]),
            _ => Err(SqlError::ill_typed()),
        }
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
