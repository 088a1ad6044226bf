//! A length of time in months, days and microseconds, which only a calendar can add together.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::date::{write_clock, write_fraction};
use super::{DAY, DAYS_IN_MONTH, HOUR, MINUTE, SECOND, out_of_range};
use crate::SqlError;

/// It compares by [`Interval::span`], so a day equals 24 hours.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IntervalStyle {
    #[default]
    Postgres,
    Iso8601,
}

impl Interval {
    pub(super) fn new(months: i64, days: i64, micros: i128) -> Result<Self, SqlError> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self {
                months,
                days,
                micros,
            }),
            _ => Err(out_of_range("interval")),
        }
    }

    pub(crate) fn from_micros(micros: i64) -> Self {
        Self {
            micros,
            ..Self::default()
        }
    }

    /// The months, days and microseconds, with room for arithmetic.
    fn widen(self) -> (i64, i64, i128) {
        (self.months.into(), self.days.into(), self.micros.into())
    }

    /// The length in microseconds, if every month has 30 days of 24 hours.
    pub fn span(self) -> i128 {
        let (months, days, micros) = self.widen();
        i128::from(months * DAYS_IN_MONTH + days) * i128::from(DAY) + micros
    }

    /// One of the intervals that have this span.
    pub fn from_span(span: i128) -> Option<Self> {
        let narrow = |wide: i128| wide.clamp(i32::MIN.into(), i32::MAX.into());
        let months = narrow(span / i128::from(DAYS_IN_MONTH * DAY));
        let rest = span - months * i128::from(DAYS_IN_MONTH * DAY);
        let days = narrow(rest / i128::from(DAY));
        Self::new(months as i64, days as i64, rest - days * i128::from(DAY)).ok()
    }

    pub(crate) fn add(self, other: Self) -> Result<Self, SqlError> {
        let (left, right) = (self.widen(), other.widen());
        Self::new(left.0 + right.0, left.1 + right.1, left.2 + right.2)
    }

    pub(crate) fn subtract(self, other: Self) -> Result<Self, SqlError> {
        let (left, right) = (self.widen(), other.widen());
        Self::new(left.0 - right.0, left.1 - right.1, left.2 - right.2)
    }

    pub(crate) fn negate(self) -> Result<Self, SqlError> {
        Self::default().subtract(self)
    }

    pub(crate) fn multiply(self, factor: f64) -> Result<Self, SqlError> {
        self.scale(|part| part * factor)
    }

    pub(crate) fn divide(self, divisor: f64) -> Result<Self, SqlError> {
        if divisor == 0.0 {
            return Err(SqlError::division_by_zero());
        }
        self.scale(|part| part / divisor)
    }

    /// Scales each part. What is left of a month becomes days, and of a day microseconds.
    fn scale(self, scale: impl Fn(f64) -> f64) -> Result<Self, SqlError> {
        let to_six_places = |number: f64| (number * 1e6).round_ties_even() / 1e6;
        let day_seconds = (DAY / SECOND) as f64;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilt_days = to_six_places(months.fract() * DAYS_IN_MONTH as f64);
        let seconds = to_six_places((days.fract() + spilt_days - spilt_days.trunc()) * day_seconds);
        let micros = scale(self.micros as f64) + seconds % day_seconds * SECOND as f64;
        if !micros.is_finite() {
            return Err(out_of_range("interval"));
        }
        let days = days.trunc() + spilt_days.trunc() + (seconds / day_seconds).trunc();
        Self::new(months as i64, days as i64, micros.round_ties_even() as i128)
    }

    /// Turns each 24 hours into a day.
    pub(crate) fn justify_hours(self) -> Result<Self, SqlError> {
        let (months, days, micros) = self.widen();
        let total = i128::from(days) * i128::from(DAY) + micros;
        let days = (total / i128::from(DAY)) as i64;
        Self::new(months, days, total % i128::from(DAY))
    }

    /// Turns each 30 days into a month.
    pub(crate) fn justify_days(self) -> Result<Self, SqlError> {
        let (months, days, micros) = self.widen();
        let total = months * DAYS_IN_MONTH + days;
        Self::new(total / DAYS_IN_MONTH, total % DAYS_IN_MONTH, micros)
    }

    /// Does both, so that all parts have one sign.
    pub(crate) fn justify(self) -> Result<Self, SqlError> {
        let days = (self.span() / i128::from(DAY)) as i64;
        let micros = self.span() % i128::from(DAY);
        Self::new(days / DAYS_IN_MONTH, days % DAYS_IN_MONTH, micros)
    }

    pub fn styled(self, style: IntervalStyle) -> impl fmt::Display {
        fmt::from_fn(move |f| match style {
            IntervalStyle::Postgres => fmt::Display::fmt(&self, f),
            IntervalStyle::Iso8601 => self.write_iso_8601(f),
        })
    }

    fn write_iso_8601(self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (months, days, micros) = (self.months.into(), self.days.into(), self.micros);
        if (months, days, micros) == (0, 0, 0) {
            return f.write_str("PT0S");
        }
        let write_parts = |f: &mut fmt::Formatter<'_>, start, parts: &[(i64, char)]| {
            f.write_str(start)?;
            let mut parts = parts.iter().filter(|(count, _)| *count != 0);
            parts.try_for_each(|(count, unit)| write!(f, "{count}{unit}"))
        };
        let calendar = [(months / 12, 'Y'), (months % 12, 'M'), (days, 'D')];
        write_parts(f, "P", &calendar)?;
        if micros != 0 {
            let clock = [(micros / HOUR, 'H'), (micros % HOUR / MINUTE, 'M')];
            write_parts(f, "T", &clock)?;
        }
        if micros % MINUTE != 0 {
            let sign = if micros < 0 { "-" } else { "" };
            write!(f, "{sign}{}", (micros % MINUTE / SECOND).abs())?;
            write_fraction(f, micros)?;
            f.write_str("S")?;
        }
        Ok(())
    }
}

/// The style `postgres`. A positive part that follows a negative one shows its sign.
impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [
            (self.months / 12, "year"),
            (self.months % 12, "mon"),
            (self.days, "day"),
        ];
        let (mut gap, mut plus) = ("", "");
        for (count, unit) in parts.into_iter().filter(|(count, _)| *count != 0) {
            let sign = if count > 0 { plus } else { "" };
            let plural = if count == 1 { "" } else { "s" };
            write!(f, "{gap}{sign}{count} {unit}{plural}")?;
            (gap, plus) = (" ", if count < 0 { "+" } else { "" });
        }
        if self.micros != 0 || gap.is_empty() {
            write!(f, "{gap}{}", if self.micros < 0 { "-" } else { plus })?;
            write_clock(f, self.micros)?;
        }
        Ok(())
    }
}

impl Ord for Interval {
    fn cmp(&self, other: &Self) -> Ordering {
        self.span().cmp(&other.span())
    }
}

impl PartialOrd for Interval {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Interval {
    fn eq(&self, other: &Self) -> bool {
        self.span() == other.span()
    }
}

impl Eq for Interval {}
