//! The words for units of time, and for the other things that `extract` can be asked.

use crate::{SqlError, SqlState, Type};

/// Those up to `Millennium` are lengths of time, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    Zone,
    ZoneHour,
    ZoneMinute,
    Epoch,
    Weekday,
    IsoWeekday,
    DayOfYear,
    IsoYear,
    Julian,
}

/// PostgreSQL reads no more of a word than this.
const SIGNIFICANT_LETTERS: usize = 10;

impl Unit {
    pub fn from_lowercase(word: &str) -> Option<Self> {
        Some(match word.get(..SIGNIFICANT_LETTERS).unwrap_or(word) {
            "us" | "usec" | "usecs" | "usecond" | "useconds" | "microsecon" => Self::Microsecond,
            "ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecon" => Self::Millisecond,
            "s" | "sec" | "secs" | "second" | "seconds" => Self::Second,
            "m" | "min" | "mins" | "minute" | "minutes" => Self::Minute,
            "h" | "hr" | "hrs" | "hour" | "hours" => Self::Hour,
            "d" | "day" | "days" => Self::Day,
            "w" | "week" | "weeks" => Self::Week,
            "mon" | "mons" | "month" | "months" => Self::Month,
            "qtr" | "quarter" => Self::Quarter,
            "y" | "yr" | "yrs" | "year" | "years" => Self::Year,
            "dec" | "decs" | "decade" | "decades" => Self::Decade,
            "c" | "cent" | "century" | "centuries" => Self::Century,
            "mil" | "mils" | "millennia" | "millennium" => Self::Millennium,
            "timezone" => Self::Zone,
            "timezone_h" => Self::ZoneHour,
            "timezone_m" => Self::ZoneMinute,
            "epoch" => Self::Epoch,
            "dow" => Self::Weekday,
            "isodow" => Self::IsoWeekday,
            "doy" => Self::DayOfYear,
            "isoyear" => Self::IsoYear,
            "j" | "jd" | "julian" => Self::Julian,
            _ => return None,
        })
    }

    /// Puts the unit called `word` to `question`, which answers `None` if `ty` has no such unit.
    /// Units after `last` count as unknown.
    pub fn ask<T>(
        word: &str,
        last: Self,
        ty: Type,
        question: impl FnOnce(Self) -> Option<T>,
    ) -> Result<T, SqlError> {
        let word = word.to_ascii_lowercase();
        let refuse =
            |state, why| SqlError::new(state, format!("unit \"{word}\" not {why} for type {ty}"));
        let unit = Self::from_lowercase(&word).filter(|unit| *unit <= last);
        let unit = unit.ok_or_else(|| refuse(SqlState::INVALID_PARAMETER_VALUE, "recognized"))?;
        question(unit).ok_or_else(|| refuse(SqlState::FEATURE_NOT_SUPPORTED, "supported"))
    }
}
