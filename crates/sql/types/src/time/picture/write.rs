//! `to_char` of a timestamp or an interval.

use super::{Code, Field, Piece, ROMAN_MONTHS, pieces};
use crate::time::calendar::{Civil, JULIAN_2000, MONTHS, WEEKDAYS, era, without_year_zero};
use crate::time::zone::Offset;
use crate::time::{DAYS_IN_MONTH, HOUR, Interval, MINUTE, SECOND, Zone};
use crate::{SqlError, SqlState, Value};

/// The longest name of a month or a weekday, to which the others are padded.
const NAME_WIDTH: usize = 9;

/// Null for an empty picture or an infinite value.
pub(crate) fn to_char(
    value: &Value,
    picture: &str,
    zone: &Zone,
) -> Result<Option<String>, SqlError> {
    let subject = match *value {
        _ if picture.is_empty() => return Ok(None),
        Value::Timestamp(it) | Value::TimestampTz(it) if !it.is_finite() => return Ok(None),
        Value::Timestamp(it) => Subject::on(it.civil(), it.time().0),
        Value::TimestampTz(it) => {
            let offset = zone.offset(it);
            let local = offset.local(it);
            Subject {
                offset,
                abbreviation: zone.abbreviation(it),
                ..Subject::on(local.civil(), local.time().0)
            }
        }
        Value::Interval(it) => Subject::lasting(it),
        _ => return Err(SqlError::ill_typed()),
    };
    let mut text = String::new();
    for piece in pieces(picture) {
        match piece {
            Piece::Field(field) => text += &subject.show(field)?,
            Piece::Plain(character) | Piece::Quoted(character) => text.push(character),
        }
    }
    Ok(Some(text))
}

struct Subject {
    /// For an interval, its years, months and days.
    civil: Civil,
    micros: i64,
    is_interval: bool,
    offset: Offset,
    abbreviation: String,
}

impl Subject {
    fn on(civil: Civil, micros: i64) -> Self {
        Self {
            civil,
            micros,
            is_interval: false,
            offset: Offset::UTC,
            abbreviation: String::new(),
        }
    }

    fn lasting(interval: Interval) -> Self {
        let months = i64::from(interval.months);
        let civil = Civil::new(months / 12, months % 12, interval.days.into());
        Self {
            is_interval: true,
            ..Self::on(civil, interval.micros)
        }
    }

    fn show(&self, field: Field) -> Result<String, SqlError> {
        if field.code == Code::Quarter && self.civil.month == 0 {
            return Ok(String::new());
        }
        let number = self
            .of_clock(field.code)
            .or_else(|| self.of_count(field.code));
        let number = match number {
            None if self.is_interval && !matches!(field.code, Code::Half { .. } | Code::Exact) => {
                let message = "invalid format specification for an interval value";
                return Err(SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
                    .with_hint("Intervals are not tied to specific calendar dates."));
            }
            None => self.of_calendar(field.code),
            number => number,
        };
        let Some((number, digits)) = number else {
            return Ok(self.name(field));
        };
        let is_padded = field.is_padded() || matches!(field.code, Code::Fraction(_));
        let has_room_for_sign = number < 0 && !matches!(field.code, Code::Day | Code::DayOfYear);
        let width = usize::from(is_padded) * (digits + usize::from(has_room_for_sign));
        let ordinal = match (number.abs() % 100 / 10, number.abs() % 10) {
            _ if field.suffix.is_empty() => "",
            (1, _) | (_, 0 | 4..) => "th",
            (_, 1) => "st",
            (_, 2) => "nd",
            _ => "rd",
        };
        let ordinal = in_case_of(field.suffix, ordinal);
        Ok(match field.code {
            Code::YearWithComma => format!("{},{:03}{ordinal}", number / 1000, number % 1000),
            _ => format!("{number:0width$}{ordinal}"),
        })
    }

    // Each of these three gives a number, and how many digits it is padded to.

    fn of_clock(&self, code: Code) -> Option<(i64, usize)> {
        let (micros, hours) = (self.micros, self.micros / HOUR);
        Some(match code {
            Code::Hour12 if hours % 12 == 0 => (12, 2),
            Code::Hour12 => (hours % 12, 2),
            Code::Hour24 => (hours, 2),
            Code::Minute => (micros % HOUR / MINUTE, 2),
            Code::Second => (micros % MINUTE / SECOND, 2),
            Code::Fraction(places) => (micros % SECOND / 10_i64.pow(6 - places as u32), places),
            Code::SecondOfDay => (micros / SECOND, 0),
            _ => return None,
        })
    }

    /// The parts of the calendar that an interval has too.
    fn of_count(&self, code: Code) -> Option<(i64, usize)> {
        let Civil { year, month, day } = self.civil;
        let (shown_year, century, day_of_year) = if self.is_interval {
            (year, year / 100, (year * 12 + month) * DAYS_IN_MONTH + day)
        } else {
            let shown_year = without_year_zero(year).abs();
            (shown_year, era(year, 100), self.civil.day_of_year())
        };
        Some(match code {
            Code::Year(digits) => last_digits(shown_year, digits),
            Code::YearWithComma => (shown_year, 0),
            Code::Century => (century, 2),
            Code::Quarter => ((month - 1) / 3 + 1, 1),
            Code::Month => (month, 2),
            Code::Day => (day, 2),
            Code::DayOfYear => (day_of_year, 3),
            Code::WeekOfMonth => ((day - 1) / 7 + 1, 1),
            Code::Week => ((day_of_year - 1) / 7 + 1, 2),
            _ => return None,
        })
    }

    fn of_calendar(&self, code: Code) -> Option<(i64, usize)> {
        let (iso_year, iso_week) = self.civil.iso_week();
        Some(match code {
            Code::IsoYear(digits) => last_digits(without_year_zero(iso_year).abs(), digits),
            Code::IsoWeek => (iso_week, 2),
            Code::IsoDayOfYear => ((iso_week - 1) * 7 + self.civil.iso_weekday(), 3),
            Code::Weekday => (self.civil.weekday() + 1, 1),
            Code::IsoWeekday => (self.civil.iso_weekday(), 1),
            Code::Julian => (self.civil.days() + JULIAN_2000, 1),
            _ => return None,
        })
    }

    fn name(&self, field: Field) -> String {
        let month = || self.civil.month as usize - 1;
        let weekday = || WEEKDAYS[self.civil.weekday() as usize];
        let (east, sign) = (
            self.offset.0.abs(),
            if self.offset.0 < 0 { '-' } else { '+' },
        );
        let (hours, minutes) = (east / 3600, east / 60 % 60);
        let digits = if field.is_padded() { 2 } else { 0 };
        let (name, width) = match field.code {
            Code::Half { is_dotted } => {
                let names = if is_dotted {
                    ["A.M.", "P.M."]
                } else {
                    ["AM", "PM"]
                };
                (names[usize::from(self.micros / HOUR % 24 >= 12)], 0)
            }
            Code::Era { is_dotted } => {
                let names = if is_dotted {
                    ["B.C.", "A.D."]
                } else {
                    ["BC", "AD"]
                };
                (names[usize::from(self.civil.year > 0)], 0)
            }
            Code::MonthName => (MONTHS[month()], NAME_WIDTH),
            Code::MonthAbbreviation => (&MONTHS[month()][..3], 0),
            Code::RomanMonth => (ROMAN_MONTHS[month()], 4),
            Code::WeekdayName => (weekday(), NAME_WIDTH),
            Code::WeekdayAbbreviation => (&weekday()[..3], 0),
            Code::ZoneAbbreviation => (self.abbreviation.as_str(), 0),
            Code::ZoneHour => return format!("{sign}{hours:02}"),
            Code::ZoneMinute => return format!("{minutes:02}"),
            Code::Offset if east % 3600 == 0 => return format!("{sign}{hours:0digits$}"),
            Code::Offset => return format!("{sign}{hours:0digits$}:{minutes:02}"),
            _ => ("", 0),
        };
        let width = if field.prefix.is_empty() { width } else { 0 };
        format!("{:width$}", in_case_of(field.spelling, name))
    }
}

fn last_digits(year: i64, digits: usize) -> (i64, usize) {
    match digits {
        4 => (year, digits),
        _ => (year % 10_i64.pow(digits as u32), digits),
    }
}

fn in_case_of(model: &str, name: &str) -> String {
    let has = |case: fn(&u8) -> bool| model.as_bytes().iter().any(case);
    match (has(u8::is_ascii_uppercase), has(u8::is_ascii_lowercase)) {
        (true, true) => name.to_owned(),
        (true, false) => name.to_ascii_uppercase(),
        (false, _) => name.to_ascii_lowercase(),
    }
}
