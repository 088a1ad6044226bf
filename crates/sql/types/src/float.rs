//! `real` and `double precision`.

use std::fmt::{self, LowerExp};
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::value::ordered_by;
use crate::wire::trim;
use crate::{SqlError, SqlState, Type, Value};

/// With this many places after its first digit, any float reads back the same.
const MAX_PLACES: usize = 16;

/// In PostgreSQL's order: the two zeros are equal, and NaN equals itself and exceeds all else.
/// A `real` is held as the double that equals it.
#[derive(Clone, Copy, Debug)]
pub struct Float(pub f64);

/// As its bits, since not every format has NaN and the infinities.
impl Serialize for Float {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.to_le_bytes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Float {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(f64::from_le_bytes(Deserialize::deserialize(
            deserializer,
        )?)))
    }
}

ordered_by!(Float, |left, right| left.rank().cmp(&right.rank()));

impl Float {
    /// An integer that sorts as this does.
    pub(crate) fn rank(self) -> u64 {
        let canonical = if self.0.is_nan() {
            f64::NAN.abs()
        } else {
            self.0 + 0.0
        };
        let bits = canonical.to_bits();
        if canonical < 0.0 {
            !bits
        } else {
            bits | 1 << 63
        }
    }

    pub(crate) fn from_rank(rank: u64) -> Self {
        Self(f64::from_bits(if rank >> 63 == 0 {
            !rank
        } else {
            rank ^ 1 << 63
        }))
    }
}

/// `number` as a value of the float type `ty`, which must not turn it into zero or an infinity.
pub(crate) fn narrow(ty: Type, number: f64) -> Result<Value, SqlError> {
    if ty != Type::Real {
        return Ok(number.into());
    }
    let narrowed = check_range((number as f32).into(), &[number])?;
    Ok(Value::Real(Float(narrowed)))
}

/// Refuses an infinite `result` unless one of `operands` was infinite.
pub(crate) fn check_overflow(result: f64, operands: &[f64]) -> Result<f64, SqlError> {
    match result.is_infinite() && !operands.iter().any(|it| it.is_infinite()) {
        true => Err(out_of_range("overflow")),
        false => Ok(result),
    }
}

/// Refuses that too, and a zero unless one of `operands` was zero or infinite.
pub(crate) fn check_range(result: f64, operands: &[f64]) -> Result<f64, SqlError> {
    match result == 0.0 && !operands.iter().any(|it| *it == 0.0 || it.is_infinite()) {
        true => Err(out_of_range("underflow")),
        false => check_overflow(result, operands),
    }
}

fn out_of_range(problem: &str) -> SqlError {
    let message = format!("value out of range: {problem}");
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
}

pub(crate) fn parse(ty: Type, text: &str) -> Result<Value, SqlError> {
    let written = trim(text);
    let number = match ty {
        Type::Real => written.parse::<f32>().map(f64::from),
        _ => written.parse(),
    };
    let number = number.map_err(|_| ty.invalid_syntax(text))?;
    let mantissa = written.split(['e', 'E']).next().unwrap_or_default();
    let is_significant = mantissa.contains(|digit| matches!(digit, '1'..='9'));
    if is_significant && (number == 0.0 || number.is_infinite()) {
        let message = format!("\"{written}\" is out of range for type {ty}");
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    narrow(ty, number)
}

/// Writes the fewest digits that read back the same, with an exponent from `10^sure_digits` on.
pub(crate) fn write<F>(number: F, sure_digits: i32, out: &mut impl fmt::Write) -> fmt::Result
where
    F: LowerExp + fmt::Display + FromStr + PartialEq + Copy,
{
    let Some(shortest) = Decimal::read(&format!("{number:e}")) else {
        return out.write_str(&number.to_string().replace("inf", "Infinity"));
    };
    if (-4..sure_digits).contains(&shortest.exponent) {
        // Of two that are as short and as near, PostgreSQL takes the even one.
        if shortest.places() as i32 >= sure_digits {
            let places = (shortest.places() as i32 - shortest.exponent) as usize;
            let even = format!("{number:.places$}");
            if even.parse().is_ok_and(|it: F| it == number) {
                return out.write_str(&even);
            }
        }
        return write!(out, "{number}");
    }
    let mut candidates = (shortest.places()..=MAX_PLACES)
        .filter_map(|places| Decimal::read(&format!("{number:.places$e}")));
    let Decimal { mantissa, exponent } = candidates
        .find(|it| it.is_surely(number))
        .unwrap_or(shortest);
    write!(out, "{mantissa}e{exponent:+03}")
}

struct Decimal {
    mantissa: String,
    exponent: i32,
}

impl Decimal {
    fn read(scientific: &str) -> Option<Self> {
        let (mantissa, exponent) = scientific.split_once('e')?;
        Some(Self {
            mantissa: mantissa.to_owned(),
            exponent: exponent.parse().ok()?,
        })
    }

    fn places(&self) -> usize {
        self.mantissa
            .split_once('.')
            .map_or(0, |(_, fraction)| fraction.len())
    }

    /// Whether it reads as `number` without a tie being broken. PostgreSQL relies on none.
    fn is_surely<F: FromStr + PartialEq>(&self, number: F) -> bool {
        let (sign, exponent) = (
            if self.mantissa.starts_with('-') {
                "-"
            } else {
                ""
            },
            self.exponent - self.places() as i32,
        );
        let digits: u64 = self.mantissa.replace(['-', '.'], "").parse().unwrap_or(1);
        let nudged = [
            (digits, format!("{:0>40}", 1)),
            (digits.saturating_sub(1), "9".repeat(40)),
        ];
        let read = |(whole, fraction)| format!("{sign}{whole}.{fraction}e{exponent}").parse::<F>();
        nudged
            .into_iter()
            .all(|it| read(it).is_ok_and(|it| it == number))
    }
}
