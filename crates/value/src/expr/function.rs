//! The functions and operators that give null whenever an argument is null.

use serde::{Deserialize, Serialize};

use super::{cast, like, text};
use crate::numeric::Rounding;
use crate::{Numeric, SqlError, Type, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Function {
    /// Prefix `+`.
    Identity,
    Negate,
    BitNot,
    Abs,
    Sign,
    Round,
    Truncate,
    Ceiling,
    Floor,
    /// `div`, the whole part of a quotient.
    Quotient,
    Scale,
    /// `||`
    Concatenate,
    Like,
    NotLike,
    LikeIgnoringCase,
    NotLikeIgnoringCase,
    /// Rewrites a pattern that has an `ESCAPE` clause.
    LikeEscape,
    Length,
    OctetLength,
    Lower,
    Upper,
    Reverse,
    Substring,
    Trim,
    TrimStart,
    TrimEnd,
    Replace,
    Position,
    StartsWith,
    Left,
    Right,
    Repeat,
}

impl Function {
    pub(super) fn call(self, returns: Type, arguments: &[Value]) -> Result<Value, SqlError> {
        match (self, arguments) {
            _ if arguments.iter().any(Value::is_null) => Ok(Value::Null),
            (Self::Identity, [value]) => Ok(value.clone()),
            (Self::Concatenate, _) => text::join(arguments.iter().map(cast::to_text).map(Ok)),
            (_, [Value::Integer(integer)]) => self.on_integer(returns, (*integer).into()),
            (_, [Value::Numeric(numeric), rest @ ..]) => self.on_numeric(numeric, rest),
            (_, [Value::Text(text), rest @ ..]) => self.on_text(text, rest),
            _ => Err(SqlError::ill_typed()),
        }
    }

    fn on_integer(self, returns: Type, integer: i128) -> Result<Value, SqlError> {
        match self {
            Self::Negate => returns.narrow(-integer),
            Self::BitNot => returns.narrow(!integer),
            Self::Abs => returns.narrow(integer.abs()),
            _ => Err(SqlError::ill_typed()),
        }
    }

    fn on_numeric(self, numeric: &Numeric, rest: &[Value]) -> Result<Value, SqlError> {
        let round = |rounding| match rest {
            [] => numeric.round(0, rounding),
            [Value::Integer(scale)] => numeric.round(
                i32::try_from(*scale).map_err(|_| SqlError::ill_typed())?,
                rounding,
            ),
            _ => Err(SqlError::ill_typed()),
        };
        Ok(match (self, rest) {
            (Self::Negate, []) => numeric.negate().into(),
            (Self::Abs, []) => numeric.abs().into(),
            (Self::Sign, []) => Numeric::from(numeric.sign() as i128).into(),
            (Self::Round, _) => round(Rounding::HalfAwayFromZero)?.into(),
            (Self::Truncate, _) => round(Rounding::TowardZero)?.into(),
            (Self::Ceiling, []) => round(Rounding::Ceiling)?.into(),
            (Self::Floor, []) => round(Rounding::Floor)?.into(),
            (Self::Quotient, [Value::Numeric(divisor)]) => {
                numeric.divide_to(divisor, 0, Rounding::TowardZero)?.into()
            }
            (Self::Scale, []) => i64::from(numeric.scale()).into(),
            _ => return Err(SqlError::ill_typed()),
        })
    }

    fn on_text(self, text: &str, rest: &[Value]) -> Result<Value, SqlError> {
        use Value::{Integer, Text};
        let is_trimmed = || match rest {
            [Text(characters)] => text::is_one_of(characters),
            _ => text::is_one_of(" "),
        };
        Ok(match (self, rest) {
            (Self::Like, [Text(pattern)]) => like::matches(text, pattern)?.into(),
            (Self::NotLike, [Text(pattern)]) => (!like::matches(text, pattern)?).into(),
            (Self::LikeIgnoringCase, [Text(pattern)]) => {
                like::matches_ignoring_case(text, pattern)?.into()
            }
            (Self::NotLikeIgnoringCase, [Text(pattern)]) => {
                (!like::matches_ignoring_case(text, pattern)?).into()
            }
            (Self::LikeEscape, [Text(escape)]) => like::escape_with_backslash(text, escape)?.into(),
            (Self::Length, []) => text::length(text).into(),
            (Self::OctetLength, []) => (text.len() as i64).into(),
            (Self::Lower, []) => text.to_ascii_lowercase().into(),
            (Self::Upper, []) => text.to_ascii_uppercase().into(),
            (Self::Reverse, []) => text.chars().rev().collect::<String>().into(),
            (Self::Substring, [Integer(start)]) => text::substring(text, *start, None)?.into(),
            (Self::Substring, [Integer(start), Integer(count)]) => {
                text::substring(text, *start, Some(*count))?.into()
            }
            (Self::Trim, [] | [Text(_)]) => text.trim_matches(is_trimmed()).into(),
            (Self::TrimStart, [] | [Text(_)]) => text.trim_start_matches(is_trimmed()).into(),
            (Self::TrimEnd, [] | [Text(_)]) => text.trim_end_matches(is_trimmed()).into(),
            (Self::Replace, [Text(from), Text(to)]) => text::replace(text, from, to)?.into(),
            (Self::Position, [Text(needle)]) => text::position(text, needle).into(),
            (Self::StartsWith, [Text(prefix)]) => text.starts_with(&**prefix).into(),
            (Self::Left, [Integer(count)]) => text::left(text, *count).into(),
            (Self::Right, [Integer(count)]) => text::right(text, *count).into(),
            (Self::Repeat, [Integer(count)]) => text::repeat(text, *count)?.into(),
            _ => return Err(SqlError::ill_typed()),
        })
    }
}
