//! Reads dates, times and intervals in the many spellings that PostgreSQL accepts.

mod fields;
mod interval;
mod iso_interval;
mod tokens;

use self::fields::{Fields, Special, Wanted};
use super::zone::Offset;
use super::{Date, DateOrder, Interval, IntervalFields, Style, Time, Zone};
use crate::{Category, SqlError, SqlState, Type, Value};

/// Why some text is no date, time or interval.
#[derive(Debug)]
enum Flaw {
    Syntax,
    FieldOverflow,
    OffsetOverflow,
    Other(SqlError),
}

impl Flaw {
    fn report(self, ty: Type, text: &str) -> SqlError {
        let (state, message) = match self {
            Self::Syntax => (
                SqlState::INVALID_DATETIME_FORMAT,
                format!("invalid input syntax for type {}", short_name(ty)),
            ),
            Self::FieldOverflow if ty == Type::Interval => (
                SqlState::INTERVAL_FIELD_OVERFLOW,
                "interval field value out of range".into(),
            ),
            Self::FieldOverflow => (
                SqlState::DATETIME_FIELD_OVERFLOW,
                "date/time field value out of range".into(),
            ),
            Self::OffsetOverflow => (
                SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                "time zone displacement out of range".into(),
            ),
            Self::Other(error) => return error,
        };
        SqlError::new(state, format!("{message}: \"{text}\""))
    }
}

fn short_name(ty: Type) -> String {
    ty.to_string().replace(" without time zone", "")
}

fn require(holds: bool, flaw: Flaw) -> Result<(), Flaw> {
    if holds { Ok(()) } else { Err(flaw) }
}

/// Reads the text of a value of `ty`, which is one of the five types of this module.
pub(crate) fn parse(ty: Type, text: &str, style: &Style) -> Result<Value, SqlError> {
    if ty == Type::Interval {
        return parse_interval(text, IntervalFields::ALL).map(Value::Interval);
    }
    let fields = read_fields(ty, text, style.dates).map_err(|flaw| flaw.report(ty, text))?;
    let now = || {
        let message = format!("\"{text}\" has no meaning outside a transaction");
        (style.now).ok_or_else(|| SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message))
    };
    let here = &style.zone;
    let (zone, micros) = (fields.zone.as_ref().unwrap_or(here), fields.micros);
    let days = match fields.special {
        None => fields.days,
        Some(Special::DaysFromToday(days)) => i64::from(here.local(now()?).date().0) + days,
        Some(Special::Now) if ty == Type::TimestampTz => return Ok(Value::TimestampTz(now()?)),
        Some(Special::Now) => return Ok(here.local(now()?).typed(ty)),
        Some(Special::Exactly(timestamp)) => return Ok(timestamp.typed(ty)),
    };
    let value = match ty {
        Type::Date => Date::new(days).map(Value::Date),
        Type::Time => Time::new(micros).map(Value::Time),
        Type::Timestamp => Zone::UTC.instant(days, micros).map(Value::Timestamp),
        _ => zone.instant(days, micros).map(Value::TimestampTz),
    };
    value.map_err(|error| SqlError::new(error.state, format!("{}: \"{text}\"", error.message)))
}

/// What looking one word up among the keywords costs.
const EFFORT_FOR_A_WORD: usize = 64;

/// Whether `text` is a `ty`, or an array of it, that has `now`, `today` or the like in it.
pub fn needs_clock(ty: Type, text: &str) -> bool {
    let mut words = text.split(|it: char| !it.is_ascii_alphabetic());
    ty.scalar().category() == Category::DateTime
        && words.any(|word| {
            base::effort::progress(EFFORT_FOR_A_WORD);
            fields::is_relative(&word.to_ascii_lowercase())
        })
}

/// Whether `text`, as a `ty` or an array of it, may mean another day in each [`DateOrder`].
pub fn needs_order(ty: Type, text: &str) -> bool {
    let starts_short = |part: &str| {
        let number = part.trim_start_matches(|it: char| !it.is_ascii_digit());
        matches!(crate::wire::split_digits(number).0.len(), 1 | 2)
    };
    matches!(
        ty.scalar(),
        Type::Date | Type::Timestamp | Type::TimestampTz
    ) && text.split([',', '{']).any(starts_short)
}

pub(super) fn parse_interval(text: &str, fields: IntervalFields) -> Result<Interval, SqlError> {
    let sum = match tokens::split(text, |tokens| interval::read(tokens, fields)) {
        Err(Flaw::Syntax) => iso_interval::read(text),
        other => other,
    };
    sum.map_err(|flaw| flaw.report(Type::Interval, text))?
        .finish()
}

/// Reads `+02`, `-0330` and their like.
pub(super) fn parse_offset(text: &str) -> Option<Offset> {
    fields::offset(text.strip_prefix(['+', '-'])?, text.starts_with('-')).ok()
}

fn read_fields(ty: Type, text: &str, order: DateOrder) -> Result<Fields, Flaw> {
    let wanted = match ty {
        Type::Time => Wanted::Time,
        _ => Wanted::Day,
    };
    tokens::split(text, |tokens| fields::read(tokens, wanted, order))
}
