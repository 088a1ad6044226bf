//! Dates, times, timestamps and intervals, as PostgreSQL's integers.
//!
//! A [`Timestamp`] is a `timestamp` or a `timestamptz`: the first is what some clock shows, the
//! second what a clock in UTC shows. Whatever goes from one to the other is given a [`Zone`], so
//! nothing here reads a session or the machine's clock.
//!
//! Left out: `time with time zone`, and date styles other than `ISO, MDY`.

mod backzone;
mod calendar;
mod convert;
mod date;
mod extract;
mod input;
mod interval;
mod make;
mod modifier;
mod picture;
mod timestamp;
mod truncate;
mod unit;
mod zone;

pub(crate) use self::convert::convert;
pub use self::date::{Date, Time};
pub(crate) use self::extract::Field;
pub(crate) use self::input::parse;
pub use self::input::{needs_clock, needs_order};
pub use self::interval::{Interval, IntervalStyle};
use self::modifier::IntervalFields;
pub(crate) use self::picture::{Datetime, StandardPicture, to_char, to_date, to_timestamp};
pub use self::timestamp::Timestamp;
pub use self::zone::Zone;
use crate::{SqlError, SqlState};

// Lengths of time are counted in microseconds.
const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;
/// What a month counts for, where no calendar says which month it is.
const DAYS_IN_MONTH: i64 = 30;

/// What a session contributes to the text of dates and times.
#[derive(Clone, Debug, Default)]
pub struct Style {
    pub zone: Zone,
    pub intervals: IntervalStyle,
    pub dates: DateOrder,
    /// What `now` and `today` mean: the start of the transaction, if there is one.
    pub now: Option<Timestamp>,
}

/// How a date such as `01/02/2031` is read. One that starts with its year is read alike in either.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DateOrder {
    #[default]
    MonthFirst,
    DayFirst,
}

/// What [`Style::name`] puts before the zone.
const DAY_FIRST: &str = "dmy ";
const ISO_8601: &str = "iso_8601 ";

impl Style {
    /// The one text by which expressions are told of a session's zone and styles.
    pub fn name(zone: &str, intervals: IntervalStyle, dates: DateOrder) -> String {
        let dates = if dates == DateOrder::DayFirst {
            DAY_FIRST
        } else {
            ""
        };
        match intervals {
            IntervalStyle::Postgres => format!("{dates}{zone}"),
            IntervalStyle::Iso8601 => format!("{dates}{ISO_8601}{zone}"),
        }
    }

    pub fn named(name: &str) -> Result<Self, SqlError> {
        let (name, dates) = match name.strip_prefix(DAY_FIRST) {
            Some(rest) => (rest, DateOrder::DayFirst),
            None => (name, DateOrder::MonthFirst),
        };
        let (zone, intervals) = match name.strip_prefix(ISO_8601) {
            Some(zone) => (zone, IntervalStyle::Iso8601),
            None => (name, IntervalStyle::Postgres),
        };
        Ok(Self {
            zone: Zone::named(zone)?,
            intervals,
            dates,
            now: None,
        })
    }
}

fn out_of_range(what: &str) -> SqlError {
    let message = format!("{what} out of range");
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
}

/// Rounds to `digits` places of a second, halves away from zero.
fn round_micros(micros: i64, digits: u32) -> Option<i64> {
    let step = 10_i64.pow(6_u32.saturating_sub(digits));
    Some(micros.checked_add(micros.signum() * (step / 2))? / step * step)
}
