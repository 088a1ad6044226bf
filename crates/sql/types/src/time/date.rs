//! A day, and a time of day.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::calendar::{Civil, JULIAN_2000, without_year_zero};
use super::{DAY, HOUR, MINUTE, SECOND, Timestamp, out_of_range, round_micros};
use crate::{SqlError, SqlState};

/// Days since 1 January 2000.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Date(pub i32);

impl Date {
    pub const INFINITY: Self = Self(i32::MAX);
    pub const MINUS_INFINITY: Self = Self(i32::MIN);
    /// 31 December 5874897.
    const LAST_DAY: i64 = 2_145_031_948;

    pub(crate) fn new(days: i64) -> Result<Self, SqlError> {
        if (-JULIAN_2000..=Self::LAST_DAY).contains(&days) {
            return Ok(Self(days as i32));
        }
        Err(out_of_range("date"))
    }

    pub(crate) fn is_finite(self) -> bool {
        self != Self::INFINITY && self != Self::MINUS_INFINITY
    }

    pub(super) fn civil(self) -> Civil {
        Civil::from_days(self.0.into())
    }

    pub(crate) fn add_days(self, days: i64) -> Result<Self, SqlError> {
        if !self.is_finite() {
            return Ok(self);
        }
        Self::new(days.saturating_add(self.0.into()))
    }

    pub(crate) fn days_since(self, other: Self) -> Result<i64, SqlError> {
        if !self.is_finite() || !other.is_finite() {
            let message = "cannot subtract infinite dates";
            return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message));
        }
        Ok(i64::from(self.0) - i64::from(other.0))
    }

    pub(crate) fn midnight(self) -> Result<Timestamp, SqlError> {
        match self {
            Self::INFINITY => Ok(Timestamp::INFINITY),
            Self::MINUS_INFINITY => Ok(Timestamp::MINUS_INFINITY),
            Self(days) => Timestamp::on(days.into(), 0).map_err(|_| {
                let message = "date out of range for timestamp";
                SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
            }),
        }
    }
}

impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::INFINITY => f.write_str("infinity"),
            Self::MINUS_INFINITY => f.write_str("-infinity"),
            _ => write_day(f, self.civil(), ""),
        }
    }
}

/// Writes a day, then `time`, and then the era.
pub(super) fn write_day(
    f: &mut fmt::Formatter<'_>,
    Civil { year, month, day }: Civil,
    time: impl fmt::Display,
) -> fmt::Result {
    let era = if year > 0 { "" } else { " BC" };
    let year = without_year_zero(year).abs();
    write!(f, "{year:04}-{month:02}-{day:02}{time}{era}")
}

/// Microseconds since midnight, up to and including 24:00.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub i64);

impl Time {
    pub(crate) fn new(micros: i64) -> Result<Self, SqlError> {
        if (0..=DAY).contains(&micros) {
            return Ok(Self(micros));
        }
        Err(out_of_range("time"))
    }

    /// A leap second is allowed, and spills into the next minute.
    pub(super) fn from_clock(hour: i64, minute: i64, micros: i64) -> Option<Self> {
        let fits = (0..=24).contains(&hour)
            && (0..60).contains(&minute)
            && (0..MINUTE + SECOND).contains(&micros);
        fits.then(|| Self::new(hour * HOUR + minute * MINUTE + micros).ok())?
    }

    /// Moves round the clock.
    pub(crate) fn add(self, micros: i64) -> Self {
        Self((self.0 % DAY + micros % DAY).rem_euclid(DAY))
    }

    pub(crate) fn round(self, digits: u32) -> Self {
        round_micros(self.0, digits).map_or(self, Self)
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_clock(f, self.0)
    }
}

/// Writes hours, minutes and seconds, without a sign.
pub(super) fn write_clock(f: &mut fmt::Formatter<'_>, micros: i64) -> fmt::Result {
    let (hours, minutes) = ((micros / HOUR).abs(), (micros % HOUR / MINUTE).abs());
    let seconds = (micros % MINUTE / SECOND).abs();
    write!(f, "{hours:02}:{minutes:02}:{seconds:02}")?;
    write_fraction(f, micros)
}

/// Writes the fraction of a second, without trailing zeros.
pub(super) fn write_fraction(f: &mut fmt::Formatter<'_>, micros: i64) -> fmt::Result {
    let (mut fraction, mut digits) = ((micros % SECOND).abs(), 6);
    if fraction == 0 {
        return Ok(());
    }
    while fraction % 10 == 0 {
        (fraction, digits) = (fraction / 10, digits - 1);
    }
    write!(f, ".{fraction:0digits$}")
}
