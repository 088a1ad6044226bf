//! The `(p, s)` of `numeric(p, s)`.

use super::{Numeric, Rounding};
use crate::{SqlError, SqlState};

const MAX_DIGITS: i32 = 1000;

#[derive(Clone, Copy)]
pub(crate) struct Precision {
    digits: i16,
    scale: i16,
}

impl Precision {
    pub fn new(digits: i32, scale: i32) -> Result<Self, SqlError> {
        let within = |what, value: i32, least| {
            if (least..=MAX_DIGITS).contains(&value) {
                return Ok(value as i16);
            }
            let message =
                format!("NUMERIC {what} {value} must be between {least} and {MAX_DIGITS}");
            Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
        };
        Ok(Self {
            digits: within("precision", digits, 1)?,
            scale: within("scale", scale, -MAX_DIGITS)?,
        })
    }

    /// The digits in the upper half, and the scale in the lowest eleven bits.
    pub fn packed(self) -> i32 {
        i32::from(self.digits) << 16 | i32::from(self.scale) & 0x7ff
    }

    pub fn unpack(packed: i32) -> Self {
        Self {
            digits: (packed >> 16) as i16,
            scale: (packed as i16) << 5 >> 5,
        }
    }

    pub fn parts(self) -> (i32, i32) {
        (self.digits.into(), self.scale.into())
    }

    /// Rounds to the scale, and refuses what then has too many digits.
    pub fn fit(self, numeric: &Numeric) -> Result<Numeric, SqlError> {
        let (digits, scale) = self.parts();
        let rounded = numeric.round(scale, Rounding::HalfAwayFromZero)?;
        if rounded.is_nan()
            || rounded.sign().is_eq()
            || (rounded.is_finite() && rounded.whole_digits() <= digits - scale)
        {
            return Ok(rounded);
        }
        let bound = match digits - scale {
            0 => "1".to_owned(),
            exponent => format!("10^{exponent}"),
        };
        let error = SqlError::new(
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            "numeric field overflow",
        );
        Err(error.with_detail(format!(
            "A field with precision {digits}, scale {scale} \
             must round to an absolute value less than {bound}."
        )))
    }
}
