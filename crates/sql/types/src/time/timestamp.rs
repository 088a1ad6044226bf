//! A day and a time together, and their arithmetic.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::calendar::{Civil, JULIAN_2000};
use super::date::write_day;
use super::zone::Offset;
use super::{DAY, Date, Interval, Time, Zone, out_of_range, round_micros};
use crate::{SqlError, SqlState};

/// Microseconds since 1 January 2000.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub i64);

impl Timestamp {
    pub const INFINITY: Self = Self(i64::MAX);
    pub const MINUS_INFINITY: Self = Self(i64::MIN);
    pub(super) const UNIX_EPOCH: Self = Self(-10_957 * DAY);
    const START: i64 = -JULIAN_2000 * DAY;
    /// The start of the year 294277.
    const END: i64 = 106_751_983 * DAY;

    pub(crate) fn new(micros: i128) -> Result<Self, SqlError> {
        if (Self::START.into()..Self::END.into()).contains(&micros) {
            return Ok(Self(micros as i64));
        }
        Err(out_of_range("timestamp"))
    }

    /// What a wall clock that counts from 1970 says.
    pub fn from_unix(elapsed: Duration) -> Self {
        Self(
            Self::UNIX_EPOCH
                .0
                .saturating_add(elapsed.as_micros() as i64),
        )
    }

    /// `micros` after the midnight with which the day `days` starts.
    pub(super) fn on(days: i64, micros: i64) -> Result<Self, SqlError> {
        Self::new(i128::from(days) * i128::from(DAY) + i128::from(micros))
    }

    pub(crate) fn is_finite(self) -> bool {
        self != Self::INFINITY && self != Self::MINUS_INFINITY
    }

    pub(crate) fn date(self) -> Date {
        match self {
            Self::INFINITY => Date::INFINITY,
            Self::MINUS_INFINITY => Date::MINUS_INFINITY,
            Self(micros) => Date(micros.div_euclid(DAY) as i32),
        }
    }

    pub(crate) fn time(self) -> Time {
        Time(self.0.rem_euclid(DAY))
    }

    pub(super) fn civil(self) -> Civil {
        Civil::from_days(self.0.div_euclid(DAY))
    }

    pub(crate) fn add_micros(self, micros: i64) -> Result<Self, SqlError> {
        if !self.is_finite() {
            return Ok(self);
        }
        Self::new(i128::from(self.0) + i128::from(micros))
    }

    /// Adds months and then days by the calendar of `zone`, and then the rest by the clock.
    pub(crate) fn add(mut self, interval: Interval, zone: &Zone) -> Result<Self, SqlError> {
        for (months, days) in [(interval.months, 0), (0, interval.days)] {
            if self.is_finite() && (months, days) != (0, 0) {
                let local = zone.local(self);
                let day = local.civil().add_months(months.into()).days() + i64::from(days);
                self = zone.instant(day, local.time().0)?;
            }
        }
        self.add_micros(interval.micros)
    }

    /// The difference, in days of 24 hours and the rest.
    pub(crate) fn since(self, other: Self) -> Result<Interval, SqlError> {
        if !self.is_finite() || !other.is_finite() {
            let message = "cannot subtract infinite timestamps";
            return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message));
        }
        let micros = self.0.checked_sub(other.0);
        let micros = micros.ok_or_else(|| out_of_range("interval"))?;
        Interval::new(0, micros / DAY, (micros % DAY).into())
    }

    /// The difference in months, days and the rest, as people give their age.
    pub(crate) fn age(self, birth: Self, zone: &Zone) -> Result<Interval, SqlError> {
        if !self.is_finite() || !birth.is_finite() {
            return Err(out_of_range("timestamp"));
        }
        if self < birth {
            return birth.age(self, zone)?.negate();
        }
        let (late, early) = (zone.local(self), zone.local(birth));
        let (to, from) = (late.civil(), early.civil());
        let micros = late.time().0 - early.time().0;
        let days = to.day - from.day + micros.div_euclid(DAY);
        let months = (to.year - from.year) * 12 + to.month - from.month;
        Interval::new(
            months + days.div_euclid(from.days_in_month()).min(0),
            if days < 0 {
                days.rem_euclid(from.days_in_month())
            } else {
                days
            },
            micros.rem_euclid(DAY).into(),
        )
    }

    /// The start of the bin that this is in, where bins are `stride` long and one starts at
    /// `origin`.
    pub(crate) fn bin(self, stride: Interval, origin: Self) -> Result<Self, SqlError> {
        if !self.is_finite() {
            return Ok(self);
        }
        if !origin.is_finite() {
            return Err(out_of_range("origin"));
        }
        if stride.months != 0 {
            let message = "timestamps cannot be binned into intervals containing months or years";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        let stride = i64::try_from(stride.span()).map_err(|_| out_of_range("interval"))?;
        if stride <= 0 {
            let message = "stride must be greater than zero";
            return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message));
        }
        let distance = self.0.checked_sub(origin.0);
        let distance = distance.ok_or_else(|| out_of_range("interval"))?;
        self.add_micros(-distance.rem_euclid(stride))
    }

    pub(crate) fn round(self, digits: u32) -> Self {
        let rounded = round_micros(self.0, digits).filter(|_| self.is_finite());
        rounded.map_or(self, Self)
    }

    /// The text of a `timestamptz`.
    pub fn in_zone(self, zone: &Zone) -> impl fmt::Display {
        let offset = zone.offset(self);
        fmt::from_fn(move |f| self.write(f, ' ', offset, offset))
    }

    /// The text that JSON is given: that of XML Schema.
    pub(crate) fn for_json(self, zone: Option<&Zone>) -> impl fmt::Display {
        let offset = zone.map(|zone| zone.offset(self));
        fmt::from_fn(move |f| match offset {
            Some(offset) => self.write(f, 'T', offset, format_args!("{offset:#}")),
            None => self.write(f, 'T', Offset::UTC, ""),
        })
    }

    fn write(
        self,
        f: &mut fmt::Formatter<'_>,
        separator: char,
        offset: Offset,
        suffix: impl fmt::Display,
    ) -> fmt::Result {
        if !self.is_finite() {
            return fmt::Display::fmt(&self.date(), f);
        }
        let local = offset.local(self);
        let time = local.time();
        write_day(f, local.civil(), format_args!("{separator}{time}{suffix}"))
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(f, ' ', Offset::UTC, "")
    }
}
