//! NaN and the infinities. They behave as a float's do, so a float stands in for each operand.

use super::{INFINITE_SCALE, NAN_SCALE, Numeric};
use crate::{SqlError, Value};

impl Numeric {
    pub(crate) fn nan() -> Self {
        Self {
            coefficient: 1.into(),
            scale: NAN_SCALE,
        }
    }

    pub(crate) fn infinity() -> Self {
        Self {
            coefficient: 1.into(),
            scale: INFINITE_SCALE,
        }
    }

    pub fn is_nan(&self) -> bool {
        self.scale == NAN_SCALE
    }

    pub(crate) fn is_finite(&self) -> bool {
        self.scale >= 0
    }

    /// The result of `operate`, unless both are finite. Only a finite operand's sign can then matter.
    #[inline]
    pub(super) fn unless_finite(&self, other: &Self, operate: fn(f64, f64) -> f64) -> Option<Self> {
        if self.is_finite() && other.is_finite() {
            return None;
        }
        let [left, right] = [self, other].map(|it| match it.scale {
            NAN_SCALE => f64::NAN,
            INFINITE_SCALE => f64::from(it.sign() as i8) * f64::INFINITY,
            _ => f64::from(it.sign() as i8),
        });
        Some(match operate(left, right) {
            f64::INFINITY => Self::infinity(),
            f64::NEG_INFINITY => Self::infinity().negate(),
            0.0 => 0.into(),
            _ => Self::nan(),
        })
    }

    /// What the function called `name` gives, when one of its operands is not finite.
    pub(crate) fn of_special(name: &str, operands: &[Value]) -> Result<Self, SqlError> {
        let is = |value: &Value, number: i128| *value == Value::Numeric(number.into());
        Ok(match (name, operands) {
            // As in POSIX, one to any power is one, and so is anything to the power of zero.
            ("^" | "pow" | "power", [base, exponent]) if is(base, 1) || is(exponent, 0) => 1.into(),
            _ if operands.contains(&Self::nan().into()) => Self::nan(),
            (
                "+" | "round" | "trunc" | "ceil" | "ceiling" | "floor" | "trim_scale",
                [Value::Numeric(it), ..],
            ) => it.clone(),
            ("-", [Value::Numeric(it)]) => it.negate(),
            ("@" | "abs", _) => Self::infinity(),
            ("sign", [Value::Numeric(it)]) => (it.sign() as i128).into(),
            _ => {
                return Err(SqlError::unsupported(format!(
                    "{name} of an infinite numeric"
                )));
            }
        })
    }
}
