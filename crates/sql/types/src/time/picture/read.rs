//! `to_date` and `to_timestamp`. As in PostgreSQL, any separator stands for any other, and
//! whatever is left over of the text or of the picture is ignored.

use std::mem::discriminant;

use super::{Code, Field, Piece, ROMAN_MONTHS, pieces};
use crate::time::calendar::{Civil, JULIAN_2000, MONTHS, WEEKDAYS};
use crate::time::zone::Offset;
use crate::time::{Date, HOUR, MINUTE, SECOND, Timestamp, Zone};
use crate::wire::split_digits;
use crate::{SqlError, SqlState};

pub(crate) fn to_date(text: &str, picture: &str) -> Result<Date, SqlError> {
    let reading = Reading::new(text, picture)?;
    reading.micros()?;
    Date::new(reading.days()?)
}

pub(crate) fn to_timestamp(text: &str, picture: &str, zone: &Zone) -> Result<Timestamp, SqlError> {
    let reading = Reading::new(text, picture)?;
    let (micros, days) = (reading.micros()?, reading.days()?);
    let own_zone = reading.offset()?.map(Zone::fixed);
    let instant = own_zone.as_ref().unwrap_or(zone).instant(days, micros)?;
    Ok(instant.round(reading.places as u32))
}

/// The day, the time of day and any offset of a text that has all of the picture, and no more.
pub(super) fn read_exactly(
    text: &str,
    pieces: &[Piece],
) -> Result<(i64, i64, Option<Offset>), SqlError> {
    let mut reading = Reading::start(text);
    for (index, piece) in pieces.iter().enumerate() {
        match *piece {
            _ if reading.rest.is_empty() => {
                return Err(malformed("input string is too short for datetime format"));
            }
            Piece::Field(field) => reading.field(field, pieces.get(index + 1), 0)?,
            Piece::Plain(wanted) | Piece::Quoted(wanted) => {
                if !reading.skip(|it| it == wanted) {
                    return Err(malformed(format!(
                        "unmatched format character \"{wanted}\""
                    )));
                }
            }
        }
    }
    if !reading.rest.trim_ascii_start().is_empty() {
        let message = "trailing characters remain in input string after datetime format";
        return Err(malformed(message));
    }
    Ok((reading.days()?, reading.micros()?, reading.offset()?))
}

struct Reading<'a> {
    text: &'a str,
    rest: &'a str,
    /// One for each kind of code.
    numbers: Vec<(Code, i64)>,
    /// What `MS` has read, in microseconds. It adds to any other fraction of a second.
    millis: i64,
    /// How many places the last of `FF1` to `FF6` had. The result is rounded to that many.
    places: usize,
    is_west: bool,
}

pub(super) fn malformed(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
}

fn is_separator(character: char) -> bool {
    character.is_ascii_punctuation() || character.is_ascii_whitespace()
}

impl<'a> Reading<'a> {
    fn start(text: &'a str) -> Self {
        Self {
            text,
            rest: text,
            numbers: Vec::new(),
            millis: 0,
            places: 6,
            is_west: false,
        }
    }

    fn new(text: &'a str, picture: &str) -> Result<Self, SqlError> {
        let (mut reading, pieces) = (Self::start(text), pieces(picture));
        // How many more characters have been skipped than the picture has asked for.
        let (mut ahead, mut is_exact) = (0, false);
        for (index, piece) in pieces.iter().enumerate() {
            is_exact |= matches!(piece, Piece::Field(it) if it.code == Code::Exact);
            if !is_exact && (index == 0 || matches!(piece, Piece::Field(_))) {
                ahead += reading.skip_spaces();
            }
            match *piece {
                _ if reading.rest.is_empty() => break,
                Piece::Field(field) => {
                    reading.field(field, pieces.get(index + 1), ahead)?;
                    ahead = if is_exact { 0 } else { reading.skip_spaces() };
                }
                Piece::Plain(it) if !is_exact && is_separator(it) => {
                    ahead += isize::from(reading.skip(is_separator)) - 1;
                }
                _ if !is_exact && ahead > 0 => ahead -= 1,
                _ => _ = reading.skip(|_| true),
            }
        }
        Ok(reading)
    }

    fn skip(&mut self, is_skipped: impl Fn(char) -> bool) -> bool {
        let rest = self.rest.strip_prefix(is_skipped);
        self.rest = rest.unwrap_or(self.rest);
        rest.is_some()
    }

    fn skip_spaces(&mut self) -> isize {
        let length = self.rest.len();
        self.rest = self.rest.trim_ascii_start();
        (length - self.rest.len()) as isize
    }

    fn field(&mut self, field: Field, next: Option<&Piece>, ahead: isize) -> Result<(), SqlError> {
        let short = |name: &'static str| &name[..3];
        let (code, number) = match field.code {
            Code::Exact => return Ok(()),
            Code::Half { is_dotted: false } => (field.code, self.name(field, ["am", "pm"])?),
            Code::Half { is_dotted: true } => (field.code, self.name(field, ["a.m.", "p.m."])?),
            Code::Era { is_dotted: false } => (field.code, self.name(field, ["ad", "bc"])?),
            Code::Era { is_dotted: true } => (field.code, self.name(field, ["a.d.", "b.c."])?),
            Code::MonthName => (Code::Month, self.name(field, MONTHS)?),
            Code::MonthAbbreviation => (Code::Month, self.name(field, MONTHS.map(short))?),
            Code::RomanMonth => (Code::Month, self.name(field, ROMAN_MONTHS)?),
            Code::WeekdayName => (Code::WeekdayName, self.name(field, WEEKDAYS)?),
            Code::WeekdayAbbreviation => {
                (Code::WeekdayName, self.name(field, WEEKDAYS.map(short))?)
            }
            Code::ZoneAbbreviation | Code::Offset => {
                let code = field.spelling;
                let message = format!("formatting field \"{code}\" is only supported in to_char");
                return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
            }
            Code::YearWithComma => {
                let (thousands, _) = self.number(field, None)?;
                self.skip(|it| it == ',');
                (
                    Code::Year(4),
                    thousands * 1000 + self.number(field, Some(3))?.0,
                )
            }
            _ => (field.code, self.numeric_field(field, next, ahead)?),
        };
        let is_millis = field.spelling.eq_ignore_ascii_case("MS");
        let earlier = if is_millis {
            Some(self.millis)
        } else {
            self.get(code)
        };
        if earlier.is_some_and(|it| it != 0 && it != number) {
            let code = field.spelling;
            let message = format!("conflicting values for \"{code}\" field in formatting string");
            return Err(malformed(message));
        }
        if let Code::Fraction(places) = code
            && field.spelling.starts_with(['F', 'f'])
        {
            self.places = places;
        }
        if is_millis {
            self.millis = number;
        } else {
            (self.numbers).retain(|(it, _)| discriminant(it) != discriminant(&code));
            self.numbers.push((code, number));
        }
        // Only a number that can be an ordinal has a suffix.
        if width(field.code).is_some() && !matches!(code, Code::ZoneHour | Code::ZoneMinute) {
            for _ in field.suffix.chars() {
                self.skip(|_| true);
            }
        }
        Ok(())
    }

    fn numeric_field(
        &mut self,
        field: Field,
        next: Option<&Piece>,
        ahead: isize,
    ) -> Result<i64, SqlError> {
        if field.code == Code::ZoneHour {
            // The sign may have been taken for a separator.
            let passed = &self.text[..self.text.len() - self.rest.len()];
            self.is_west = self.rest.starts_with('-') || (ahead > 0 && passed.ends_with('-'));
            self.skip(|it| matches!(it, '+' | '-' | ' '));
        }
        let digits_follow = match next {
            Some(Piece::Field(next)) => width(next.code).is_some() && next.code != Code::ZoneHour,
            Some(Piece::Plain(it) | Piece::Quoted(it)) => it.is_ascii_digit(),
            None => false,
        };
        let is_fixed = digits_follow && field.is_padded() && field.suffix.is_empty();
        let digits = match field.code {
            Code::SecondOfDay => Some(field.spelling.len()),
            code => width(code),
        };
        let (number, length) = self.number(field, digits.filter(|_| is_fixed))?;
        Ok(match field.code {
            // Digits beyond those of the unit count whole units, as in PostgreSQL.
            Code::Fraction(_) if field.spelling.eq_ignore_ascii_case("MS") => {
                number * 10_i64.pow(6 - length.min(3) as u32)
            }
            Code::Fraction(_) => number * 10_i64.pow(6 - length.min(6) as u32),
            // The year that ends in these digits and is nearest to 2020.
            Code::Year(..4) | Code::IsoYear(..4) if length < 4 => match number {
                ..70 | 100..520 => number + 2000,
                70..100 => number + 1900,
                _ => number + 1000,
            },
            _ => number,
        })
    }

    /// Reads `width` characters, or else all the digits. Returns how many it was, too.
    fn number(&mut self, field: Field, width: Option<usize>) -> Result<(i64, usize), SqlError> {
        self.skip_spaces();
        let sign = usize::from(self.rest.starts_with(['+', '-']));
        let available = sign + split_digits(&self.rest[sign..]).0.len();
        let length = width.unwrap_or(available);
        if length > available || length == sign {
            return Err(self.invalid(field));
        }
        let (number, rest) = self.rest.split_at(length);
        self.rest = rest;
        let number = number.parse::<i32>().map_err(|_| self.overflow())?;
        Ok((number.into(), length))
    }

    /// Reads the longest of `names` that is next, and returns its place, from 1.
    fn name<const N: usize>(&mut self, field: Field, names: [&str; N]) -> Result<i64, SqlError> {
        let start = |name: &str| self.rest.get(..name.len()).unwrap_or("");
        let found = (names.into_iter().zip(1..))
            .filter(|(name, _)| start(name).eq_ignore_ascii_case(name))
            .max_by_key(|(name, _)| name.len());
        let (name, place) = found.ok_or_else(|| self.invalid(field))?;
        self.rest = &self.rest[name.len()..];
        Ok(place)
    }

    fn invalid(&self, field: Field) -> SqlError {
        let (value, code) = (self.rest, field.spelling);
        malformed(format!("invalid value \"{value}\" for \"{code}\""))
    }

    fn overflow(&self) -> SqlError {
        let message = format!("date/time field value out of range: \"{}\"", self.text);
        SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
    }

    fn get(&self, code: Code) -> Option<i64> {
        let mut numbers = self.numbers.iter();
        let found = numbers.find(|(it, _)| discriminant(it) == discriminant(&code));
        found.map(|(_, number)| *number)
    }

    /// A part of the calendar that is 0 counts as absent.
    fn part(&self, code: Code) -> Option<i64> {
        self.get(code).filter(|number| *number != 0)
    }

    fn micros(&self) -> Result<i64, SqlError> {
        let of_day = self.get(Code::SecondOfDay).unwrap_or(0);
        let hour = self.part(Code::Hour24).or(self.part(Code::Hour12));
        let mut hour = hour.unwrap_or(of_day / 3600);
        let half = self.get(Code::Half { is_dotted: false });
        if half.or(self.get(Code::Hour12)).is_some() {
            if !(1..=12).contains(&hour) {
                let message = format!("hour \"{hour}\" is invalid for the 12-hour clock");
                return Err(malformed(message)
                    .with_hint("Use the 24-hour clock, or give an hour between 1 and 12."));
            }
            hour = hour % 12 + 12 * (half.unwrap_or(1) - 1);
        }
        let minute = self.part(Code::Minute).unwrap_or(of_day / 60 % 60);
        let second = self.part(Code::Second).unwrap_or(of_day % 60);
        let fraction = self.get(Code::Fraction(6)).unwrap_or(0) + self.millis;
        let parts = [(hour, 24), (minute, 60), (second, 60), (fraction, SECOND)];
        if !parts.iter().all(|(part, end)| (0..*end).contains(part)) {
            return Err(self.overflow());
        }
        Ok(hour * HOUR + minute * MINUTE + second * SECOND + fraction)
    }

    fn offset(&self) -> Result<Option<Offset>, SqlError> {
        let (hours, minutes) = match (self.get(Code::ZoneHour), self.get(Code::ZoneMinute)) {
            (None, None) => return Ok(None),
            (hours, minutes) => (hours.unwrap_or(0), minutes.unwrap_or(0)),
        };
        if !(0..16).contains(&hours) || !(0..60).contains(&minutes) {
            let message = format!("time zone displacement out of range: \"{}\"", self.text);
            let state = SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE;
            return Err(SqlError::new(state, message));
        }
        let sign = if self.is_west { -1 } else { 1 };
        Ok(Some(Offset(sign * (hours * 3600 + minutes * 60))))
    }

    fn year(&self) -> i64 {
        let is_short =
            |(code, _): &(Code, i64)| matches!(code, Code::Year(..3) | Code::IsoYear(..3));
        let year = self.part(Code::Year(4)).or(self.part(Code::IsoYear(4)));
        let is_before_christ = self.get(Code::Era { is_dotted: false }) == Some(2);
        let signed = |number: i64| if is_before_christ { -number } else { number };
        let year = match (year, self.part(Code::Century).map(signed)) {
            (Some(year), Some(century)) if self.numbers.iter().any(is_short) => {
                let of_century = if year % 100 == 0 { 100 } else { year % 100 };
                century.signum() * ((century.abs() - 1) * 100 + of_century)
            }
            // A century starts with its earliest year.
            (None, Some(century @ ..0)) => century * 100,
            (None, Some(century)) => (century - 1) * 100 + 1,
            (year, _) => signed(year.unwrap_or(0)),
        };
        year + i64::from(year < 0)
    }

    fn days(&self) -> Result<i64, SqlError> {
        use Code::*;
        let has_any = |codes: &[Code]| codes.iter().any(|code| self.get(*code).is_some());
        let is_iso = has_any(&[IsoYear(4), IsoWeek, IsoWeekday, IsoDayOfYear]);
        if is_iso && has_any(&[Year(4), Month, Day, DayOfYear, Weekday, Week, WeekOfMonth]) {
            return Err(malformed("invalid combination of date conventions")
                .with_hint("Do not mix Gregorian and ISO week date conventions."));
        }
        let first_day = |week: i64| (week - 1) * 7 + 1;
        let julian = self
            .part(Julian)
            .map(|day| Civil::from_days(day - JULIAN_2000));
        let year = julian.map_or_else(|| self.year(), |it| it.year);
        let has_year = year != 0 || self.get(Era { is_dotted: false }) == Some(2);
        let has_date = self.get(Month).min(self.get(WeekOfMonth).or(self.get(Day))) > Some(1);
        let counts_days = [Week, DayOfYear, IsoDayOfYear].map(|it| self.part(it).is_some());
        if counts_days.contains(&true) && !has_year && !has_date {
            let message = "cannot calculate day of year without year information";
            return Err(malformed(message));
        }
        if is_iso {
            let named = self.part(WeekdayName).map(|day| (day + 5) % 7 + 1);
            // PostgreSQL takes any other number for Sunday, but -1 for none.
            let numbered = self.get(IsoWeekday).filter(|day| *day != -1);
            let numbered = numbered.map(|day| if (1..7).contains(&day) { day } else { 7 });
            let weekday = numbered.or(named).unwrap_or(1);
            let day = self.part(IsoWeek).map(|week| first_day(week) + weekday - 1);
            if let Some(day) = day.or(self.part(IsoDayOfYear).filter(|_| julian.is_none())) {
                return Ok(Civil::start_of_iso_year(year) + day - 1);
            }
        }
        let day = self.part(WeekOfMonth).map(first_day).or(self.part(Day));
        let (month, day) = (
            self.part(Month).or(julian.map(|it| it.month)),
            day.or(julian.map(|it| it.day)),
        );
        let day_of_year = self.part(Week).map(first_day).or(self.part(DayOfYear));
        let implied = Civil::new(year, 1, 1).days() + day_of_year.unwrap_or(1) - 1;
        let implied = Civil::from_days(implied);
        // As in PostgreSQL, the day of the year overrules a month or a day that is the first.
        let or_implied = |part: Option<i64>, implied| part.filter(|it| *it != 1).unwrap_or(implied);
        let civil = Civil::new(
            year,
            or_implied(month, implied.month),
            or_implied(day, implied.day),
        );
        if implied.year != year || !civil.exists() {
            return Err(self.overflow());
        }
        Ok(civil.days())
    }
}

/// How many digits a code stands for, if it is a number.
fn width(code: Code) -> Option<usize> {
    use Code::*;
    Some(match code {
        Fraction(digits) | Year(digits) | IsoYear(digits) => digits,
        Quarter | Weekday | IsoWeekday | WeekOfMonth | Julian => 1,
        Hour12 | Hour24 | Minute | Second | Century | Month | Day | Week | IsoWeek => 2,
        ZoneHour | ZoneMinute => 2,
        DayOfYear | IsoDayOfYear => 3,
        SecondOfDay => 4,
        YearWithComma => 5,
        _ => return None,
    })
}
