//! The ways in which a numeric is written down: for clients, for rows and messages, and for keys.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use bytes::BufMut;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use super::{Coefficient, GROUP_DIGITS, MAX_SCALE, MAX_WHOLE_DIGITS, Numeric, Rounding, overflow};
use crate::effort::BYTE;
use crate::wire::{split_digits, take, trim};
use crate::{SqlError, SqlState, Type};

/// No numeric has more digits, so longer input is refused before any slow conversion.
const MAX_DIGITS: usize = (MAX_WHOLE_DIGITS + MAX_SCALE) as usize;
const MAX_EXPONENT: u32 = i32::MAX as u32 / 2 - 1;

const POSITIVE: u16 = 0x0000;
const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xc000;
const INFINITY: u16 = 0xd000;
const MINUS_INFINITY: u16 = 0xf000;
const NOT_FINITE_WORDS: [&str; 6] = ["inf", "+inf", "-inf", "infinity", "+infinity", "-infinity"];

impl FromStr for Numeric {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Self, SqlError> {
        let invalid = || Type::Numeric.invalid_syntax(text);
        let signed = trim(text);
        if signed.eq_ignore_ascii_case("nan") {
            return Ok(Self::nan());
        }
        if NOT_FINITE_WORDS
            .iter()
            .any(|word| word.eq_ignore_ascii_case(signed))
        {
            return Ok(if signed.starts_with('-') {
                Self::infinity().negate()
            } else {
                Self::infinity()
            });
        }
        let (whole, rest) = split_digits(signed.strip_prefix(['+', '-']).unwrap_or(signed));
        let (fraction, rest) = rest.strip_prefix('.').map_or(("", rest), split_digits);
        if whole.is_empty() && fraction.is_empty() {
            return Err(invalid());
        }
        let exponent = match rest.strip_prefix(['e', 'E']).map(trim) {
            None if rest.is_empty() => 0,
            None => return Err(invalid()),
            Some(exponent) => {
                let unsigned = exponent.strip_prefix(['+', '-']).unwrap_or(exponent);
                if unsigned.is_empty() || !split_digits(unsigned).1.is_empty() {
                    return Err(invalid());
                }
                let exponent = exponent.parse::<i32>().ok();
                exponent
                    .filter(|it| it.unsigned_abs() <= MAX_EXPONENT)
                    .ok_or_else(overflow)?
            }
        };
        let scale = fraction.len() as i64 - i64::from(exponent);
        let magnitude = Self::from_digits(&[whole, fraction].concat(), scale)?;
        Ok(if signed.starts_with('-') {
            magnitude.negate()
        } else {
            magnitude
        })
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_nan() {
            return f.write_str("NaN");
        } else if !self.is_finite() {
            return f.write_str(if self.sign().is_lt() {
                "-Infinity"
            } else {
                "Infinity"
            });
        }
        let scale = self.scale as usize;
        if scale == 0 {
            return self.coefficient.fmt(f);
        }
        base::effort::spend(BYTE * scale);
        // A width in a format string may not exceed 65,535, and a scale in mid-calculation can.
        let mut digits = self.coefficient.abs().to_string();
        digits.insert_str(0, &"0".repeat((scale + 1).saturating_sub(digits.len())));
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        let sign = if self.sign().is_lt() { "-" } else { "" };
        write!(f, "{sign}{whole}.{fraction}")
    }
}

/// The number `0.digits * 10^exponent`. The digits neither start nor end with a zero, so equal
/// numbers have the same form.
pub(crate) struct Scientific {
    pub sign: Ordering,
    pub exponent: i32,
    pub digits: String,
}

impl Numeric {
    fn from_digits(digits: &str, scale: i64) -> Result<Self, SqlError> {
        let coefficient = match digits.trim_start_matches('0') {
            "" => Some(Coefficient::from(0)),
            digits if digits.len() <= MAX_DIGITS => Coefficient::from_digits(digits),
            _ => None,
        };
        let parts = coefficient.zip(scale.try_into().ok());
        parts.map_or_else(
            || Err(overflow()),
            |(coefficient, scale)| Self::new(coefficient, scale),
        )
    }

    pub(crate) fn to_scientific(&self) -> Scientific {
        let digits = self.coefficient.abs().to_string();
        Scientific {
            sign: self.sign(),
            exponent: digits.len() as i32 - self.scale,
            digits: digits.trim_end_matches('0').to_owned(),
        }
    }

    pub(crate) fn from_scientific(scientific: &Scientific) -> Option<Self> {
        let scale = scientific.digits.len() as i64 - i64::from(scientific.exponent);
        let magnitude = Self::from_digits(&scientific.digits, scale).ok()?;
        Some(if scientific.sign.is_lt() {
            magnitude.negate()
        } else {
            magnitude
        })
    }

    /// Our own format: the coefficient, then two bytes of scale, both little-endian.
    pub(crate) fn to_bytes(&self) -> SmallVec<[u8; 24]> {
        let mut bytes = self.coefficient.to_bytes();
        bytes.extend_from_slice(&(self.scale as u16).to_le_bytes());
        bytes
    }

    /// The coefficient and the scale that [`Self::from_bytes`] would read, if it is finite and that short.
    #[inline]
    pub(crate) fn short_from_bytes(bytes: &[u8]) -> Option<(i64, u16)> {
        let (coefficient, scale) = bytes.split_last_chunk()?;
        let ((top, rest), scale) = (coefficient.split_last()?, u16::from_le_bytes(*scale));
        let join = |high: i64, low: &u8| high << 8 | i64::from(*low);
        (rest.len() < size_of::<i64>() && i32::from(scale) <= MAX_SCALE)
            .then(|| (rest.iter().rfold(top.cast_signed().into(), join), scale))
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (coefficient, scale) = bytes.split_last_chunk()?;
        if coefficient.len() > MAX_DIGITS {
            return None;
        }
        let coefficient = Coefficient::from_bytes(coefficient);
        let scale = i32::from(u16::from_le_bytes(*scale));
        // It was checked exactly when it was made, which is slow at the very limit.
        let fits = coefficient.small().is_some()
            || coefficient.most_digits() <= MAX_WHOLE_DIGITS + scale + 1;
        match fits && scale <= MAX_SCALE {
            true => Some(Self { coefficient, scale }),
            false => [Self::nan(), Self::infinity(), Self::infinity().negate()]
                .into_iter()
                .find(|it| *it.to_bytes() == *bytes),
        }
    }

    /// PostgreSQL's binary format: the number of groups, the weight of the first, the sign, the
    /// scale, and the groups, each in 16 bits.
    pub(crate) fn write_binary(&self, out: &mut impl BufMut) {
        if !self.is_finite() {
            let sign = match self.sign() {
                _ if self.is_nan() => NAN,
                Ordering::Less => MINUS_INFINITY,
                _ => INFINITY,
            };
            return [0, 0, sign, 0].into_iter().for_each(|it| out.put_u16(it));
        }
        let Scientific {
            sign,
            exponent,
            digits,
        } = self.to_scientific();
        let (weight, padded) = if sign.is_eq() {
            (0, String::new())
        } else {
            let padding = "0".repeat((-exponent).rem_euclid(GROUP_DIGITS) as usize);
            ((exponent - 1).div_euclid(GROUP_DIGITS), padding + &digits)
        };
        let groups = padded.as_bytes().chunks(GROUP_DIGITS as usize);
        out.put_u16(groups.len() as u16);
        out.put_i16(weight as i16);
        out.put_u16(if sign.is_lt() { NEGATIVE } else { POSITIVE });
        out.put_u16(self.scale as u16);
        for group in groups {
            let places = group.iter().zip([1000, 100, 10, 1]);
            out.put_u16(
                places
                    .map(|(digit, worth)| u16::from(digit - b'0') * worth)
                    .sum(),
            );
        }
    }

    pub(crate) fn read_binary(bytes: &mut &[u8]) -> Result<Self, SqlError> {
        let invalid = |what| {
            let message = format!("invalid {what} in external \"numeric\" value");
            Err(SqlError::new(
                SqlState::INVALID_BINARY_REPRESENTATION,
                message,
            ))
        };
        let mut word = || take(bytes).map(u16::from_be_bytes);
        let (group_count, weight, sign, scale) = (word()?, word()?, word()?, word()?);
        match sign {
            POSITIVE | NEGATIVE if i32::from(scale) > MAX_SCALE => return invalid("scale"),
            POSITIVE | NEGATIVE => {}
            NAN => return Ok(Self::nan()),
            INFINITY => return Ok(Self::infinity()),
            MINUS_INFINITY => return Ok(Self::infinity().negate()),
            _ => return invalid("sign"),
        }
        let mut digits = String::new();
        for _ in 0..group_count {
            match word()? {
                group @ 0..10_000 => digits += &format!("{group:04}"),
                _ => return invalid("digit"),
            }
        }
        // Digits beyond the scale are dropped, not rounded.
        let whole_digits = (i32::from(weight.cast_signed()) + 1) * GROUP_DIGITS;
        digits.truncate((whole_digits + i32::from(scale)).max(0) as usize);
        let places = digits.len() as i64 - i64::from(whole_digits);
        let magnitude = Self::from_digits(&digits, places.min(scale.into()))?;
        let magnitude = magnitude.round(scale.into(), Rounding::TowardZero)?;
        Ok(if sign == NEGATIVE {
            magnitude.negate()
        } else {
            magnitude
        })
    }
}

impl Serialize for Numeric {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_str(self);
        }
        serializer.serialize_bytes(&self.to_bytes())
    }
}

impl<'de> Deserialize<'de> for Numeric {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?
                .parse()
                .map_err(de::Error::custom);
        }
        Self::from_bytes(<&[u8]>::deserialize(deserializer)?)
            .ok_or_else(|| de::Error::custom("not a numeric"))
    }
}
