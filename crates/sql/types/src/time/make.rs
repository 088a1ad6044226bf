//! Dates, times and intervals from numbers: `make_date` and its like.

use super::calendar::Civil;
use super::{Date, HOUR, Interval, MINUTE, SECOND, Time, Timestamp, Zone};
use crate::{SqlError, SqlState};

fn overflow(message: String) -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
}

/// Too many seconds for any type come out as too many microseconds for any type.
fn to_micros(seconds: f64) -> i128 {
    let micros = (seconds * SECOND as f64).round_ties_even();
    if micros.abs() < 1e30 {
        micros as i128
    } else {
        1 << 100
    }
}

impl Date {
    /// A negative year is one before Christ.
    pub(crate) fn make(year: i64, month: i64, day: i64) -> Result<Self, SqlError> {
        let civil = Civil::new(year + i64::from(year < 0), month, day);
        if year == 0 || !civil.exists() {
            let message = format!("date field value out of range: {year}-{month:02}-{day:02}");
            return Err(overflow(message));
        }
        Self::new(civil.days())
    }
}

impl Time {
    pub(crate) fn make(hour: i64, minute: i64, seconds: f64) -> Result<Self, SqlError> {
        let micros = i64::try_from(to_micros(seconds)).ok();
        let micros = micros.filter(|micros| *micros <= MINUTE);
        let time = micros.and_then(|micros| Self::from_clock(hour, minute, micros));
        time.ok_or_else(|| {
            overflow(format!(
                "time field value out of range: {hour}:{minute:02}:{seconds:02}"
            ))
        })
    }
}

impl Timestamp {
    /// `to_timestamp` of seconds since 1970.
    pub(crate) fn from_seconds(seconds: f64) -> Result<Self, SqlError> {
        match seconds {
            f64::INFINITY => Ok(Self::INFINITY),
            f64::NEG_INFINITY => Ok(Self::MINUS_INFINITY),
            _ => Self::new(to_micros(seconds + (Self::UNIX_EPOCH.0 / SECOND) as f64)),
        }
    }
}

impl Interval {
    pub(crate) fn make(
        [years, months, weeks, days, hours, minutes]: [i64; 6],
        seconds: f64,
    ) -> Result<Self, SqlError> {
        let clock = i128::from(hours) * i128::from(HOUR) + i128::from(minutes) * i128::from(MINUTE);
        Self::new(
            years * 12 + months,
            weeks * 7 + days,
            clock + to_micros(seconds),
        )
    }
}

impl Zone {
    /// A zone as `make_timestamptz` names it, where a bare `+03` is east of Greenwich.
    pub(crate) fn spelled_or_east(name: &str) -> Result<Self, SqlError> {
        if !name.starts_with(|it: char| it.is_ascii_digit() || it == '+' || it == '-') {
            return Self::spelled(name);
        }
        let east = super::input::parse_offset(name).ok_or_else(|| {
            SqlError::invalid_parameter(format!("numeric time zone \"{name}\" is not valid"))
        })?;
        Ok(Self::fixed(east))
    }
}
