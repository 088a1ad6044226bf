//! Dates and times as SQL/JSON reads them: the text must follow its picture exactly, and the picture decides the type.

use std::cmp::Ordering;
use std::fmt;

use super::read::{malformed, read_exactly};
use super::{Code, Piece, pieces};
use crate::time::zone::Offset;
use crate::time::{DAY, Date, SECOND, Time, Timestamp, Zone};
use crate::{SqlError, SqlState};

/// A date, a time, or both. A time may have an offset, which it keeps.
#[derive(Clone, Copy)]
pub(crate) struct Datetime {
    date: Option<Date>,
    time: Option<Time>,
    offset: Option<Offset>,
}

pub(crate) struct StandardPicture<'a>(Vec<Piece<'a>>);

impl<'a> StandardPicture<'a> {
    pub fn new(picture: &'a str) -> Result<Self, SqlError> {
        let pieces = pieces(picture);
        for piece in &pieces {
            if let Piece::Plain(it) = piece
                && !"-./,':; ".contains(*it)
            {
                return Err(malformed(format!(
                    "invalid datetime format separator: \"{it}\""
                )));
            }
        }
        Ok(Self(pieces))
    }

    pub fn read(&self, text: &str) -> Result<Datetime, SqlError> {
        use Code::*;
        let (days, micros, offset) = read_exactly(text, &self.0)?;
        let (mut date, mut time) = (None, None);
        for piece in &self.0 {
            let Piece::Field(field) = piece else { continue };
            match field.code {
                Hour12 | Hour24 | Minute | Second | Fraction(_) | SecondOfDay | Half { .. } => {
                    time = Some(Time(micros));
                }
                ZoneHour | ZoneMinute | Exact => {}
                _ => date = Some(Date::new(days)?),
            }
        }
        match (date, time, offset) {
            (None, None, _) => return Err(malformed("datetime format is not dated and not timed")),
            (_, None, Some(_)) => return Err(malformed("datetime format is zoned but not timed")),
            (Some(_), Some(_), _) => _ = Timestamp::on(days, micros)?,
            _ => {}
        }
        Ok(Datetime { date, time, offset })
    }
}

impl Datetime {
    /// Tries those of ISO 8601's pictures that the punctuation of `text` allows.
    pub fn from_iso(text: &str) -> Option<Self> {
        let read = |picture: &str| StandardPicture::new(picture).ok()?.read(text).ok();
        let Some((before_minutes, _)) = text.split_once(':') else {
            return read("YYYY-MM-DD");
        };
        let date = match ['-', 'T'].map(|it| before_minutes.contains(it)) {
            [false, _] => "",
            [true, false] => "YYYY-MM-DD ",
            [true, true] => "YYYY-MM-DD\"T\"",
        };
        let fraction = if text.contains('.') { ".US" } else { "" };
        let mut zones = ["", "TZH:TZM", "TZH"].into_iter();
        zones.find_map(|zone| read(&format!("{date}HH24:MI:SS{fraction}{zone}")))
    }

    pub fn type_name(self) -> &'static str {
        match (self.date, self.time, self.offset) {
            (_, None, _) => "date",
            (None, _, None) => "time without time zone",
            (None, _, Some(_)) => "time with time zone",
            (_, _, None) => "timestamp without time zone",
            (_, _, Some(_)) => "timestamp with time zone",
        }
    }

    /// A time of day has no order beside a date. Where only one has an offset, the other is in the zone of `clock`.
    pub fn compare(
        self,
        other: Self,
        clock: Option<&(Zone, Timestamp)>,
    ) -> Result<Option<Ordering>, SqlError> {
        if self.date.is_some() != other.date.is_some() {
            return Ok(None);
        }
        let is_mixed = self.offset.is_some() != other.offset.is_some();
        if is_mixed && clock.is_none() {
            let [left, right] = [self, other].map(Self::type_name);
            let message = format!("cannot compare {left} and {right} without time zone usage");
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_hint("Use *_tz() function for time zone support."));
        }
        let clock = clock.filter(|_| is_mixed);
        Ok(Some(self.rank(clock).cmp(&other.rank(clock))))
    }

    /// Microseconds in UTC, and then what tells apart two times of day that are the same in UTC.
    fn rank(self, clock: Option<&(Zone, Timestamp)>) -> (i128, i64) {
        let days = self.date.map_or(0, |it| i64::from(it.0));
        let micros = self.time.map_or(0, |it| it.0);
        let Offset(east) = match (self.offset, clock) {
            (None, Some((zone, now))) if self.date.is_none() => zone.offset(*now),
            (None, Some((zone, _))) => match zone.instant(days, micros) {
                Ok(instant) => return (instant.0.into(), 0),
                // It lies beyond every timestamp.
                Err(_) => return (i128::MAX * i128::from(days.signum()), 0),
            },
            (offset, _) => offset.unwrap_or(Offset::UTC),
        };
        let utc = i128::from(days) * i128::from(DAY) + i128::from(micros - east * SECOND);
        (utc, if self.date.is_none() { -east } else { 0 })
    }
}

impl fmt::Display for Datetime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.date, self.time) {
            (Some(Date(days)), Some(Time(micros))) => {
                Timestamp(i64::from(days) * DAY + micros)
                    .for_json(None)
                    .fmt(f)?;
            }
            (Some(date), None) => date.fmt(f)?,
            (None, time) => time.unwrap_or(Time(0)).fmt(f)?,
        }
        self.offset.iter().try_for_each(|it| write!(f, "{it:#}"))
    }
}
