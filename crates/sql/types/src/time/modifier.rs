//! What narrows a time, a timestamp or an interval: the `(3)` of `time(3)`, and the fields of
//! `interval day to minute`.

use super::unit::Unit;
use super::{Interval, input, out_of_range, round_micros};
use crate::{Array, Modifier, SqlError, Type, Value};

/// Places of a second. More may be asked for, but there are none.
const MAX_DIGITS: i32 = 6;
/// An interval's modifier has its fields in the high half, and its digits or this in the low.
const ALL_DIGITS: i32 = 0xffff;

/// The fields that an interval type names, as the mask that PostgreSQL's parser makes of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct IntervalFields(i32);

const FIELDS: [(i32, Unit, &str); 6] = [
    (1 << 2, Unit::Year, "year"),
    (1 << 1, Unit::Month, "month"),
    (1 << 3, Unit::Day, "day"),
    (1 << 10, Unit::Hour, "hour"),
    (1 << 11, Unit::Minute, "minute"),
    (1 << 12, Unit::Second, "second"),
];

impl IntervalFields {
    pub const ALL: Self = Self(0x7fff);
    pub const MINUTE_TO_SECOND: Self = Self(1 << 11 | 1 << 12);

    fn each(self) -> impl Iterator<Item = (Unit, &'static str)> {
        let named = FIELDS.into_iter().filter(move |it| self.0 & it.0 != 0);
        named.map(|(_, unit, name)| (unit, name))
    }

    pub fn last(self) -> Unit {
        self.each().last().map_or(Unit::Second, |(unit, _)| unit)
    }
}

impl Modifier {
    pub(crate) fn of_time(ty: Type, numbers: &[i32]) -> Result<Option<Self>, SqlError> {
        let number = match (ty, numbers) {
            (Type::Interval, &[fields @ 1..=0x7fff]) => fields << 16 | ALL_DIGITS,
            (Type::Interval, &[fields @ 1..=0x7fff, digits @ (0..)]) => {
                fields << 16 | digits.min(MAX_DIGITS)
            }
            (Type::Time | Type::Timestamp | Type::TimestampTz, &[digits @ (0..)]) => {
                digits.min(MAX_DIGITS)
            }
            _ => {
                return Err(SqlError::invalid_parameter(format!(
                    "invalid modifier for type {ty}"
                )));
            }
        };
        Ok(Self::from_number(number))
    }

    /// The places of a second that a time, a timestamp or an interval keeps.
    pub fn second_digits(self) -> u32 {
        (self.number() & ALL_DIGITS).min(MAX_DIGITS) as u32
    }

    fn fields(self) -> IntervalFields {
        IntervalFields(self.number() >> 16)
    }

    /// Reads an interval whose fields say what a bare number counts: `INTERVAL '3' DAY`.
    pub fn parse_interval(self, text: &str) -> Result<Interval, SqlError> {
        input::parse_interval(text, self.fields())
    }

    /// Likewise, where `ty` is that of an interval or of an array of them.
    pub(crate) fn parse_intervals(self, ty: Type, text: &str) -> Result<Value, SqlError> {
        let one = |text: &str| self.parse_interval(text).map(Value::from);
        match ty {
            Type::Interval => one(text),
            _ => Array::parse(ty, text, &one).map(Value::from),
        }
    }

    pub(crate) fn fit_time(self, value: &Value) -> Result<Value, SqlError> {
        let digits = self.second_digits();
        Ok(match *value {
            Value::Time(time) => time.round(digits).into(),
            Value::Timestamp(local) => Value::Timestamp(local.round(digits)),
            Value::TimestampTz(instant) => Value::TimestampTz(instant.round(digits)),
            Value::Interval(interval) => {
                let fitted = match self.fields().last() {
                    Unit::Second => round_micros(interval.micros, digits)
                        .map(|micros| Interval { micros, ..interval }),
                    unit => interval.down_to(unit),
                };
                fitted.ok_or_else(|| out_of_range("interval"))?.into()
            }
            _ => return Err(SqlError::ill_typed()),
        })
    }

    /// Such as `timestamp(3) with time zone`.
    pub(crate) fn display_time(self, ty: Type) -> String {
        let digits = match self.number() & ALL_DIGITS {
            _ if ty != Type::Interval => format!("({})", self.number()),
            ALL_DIGITS => String::new(),
            digits => format!("({digits})"),
        };
        let names: Vec<_> = self.fields().each().map(|(_, name)| name).collect();
        match names[..] {
            _ if ty != Type::Interval => ty.to_string().replacen(' ', &format!("{digits} "), 1),
            [only] => format!("{ty} {only}{digits}"),
            [first, .., last] if self.fields() != IntervalFields::ALL => {
                format!("{ty} {first} to {last}{digits}")
            }
            _ => format!("{ty}{digits}"),
        }
    }
}
