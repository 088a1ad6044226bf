//! Decides which token of a date or time is the year, the month, the zone and so on.
//!
//! Tokens are taken from left to right, and each fills the first field that suits it. Where that
//! leaves a doubt, the session's [`DateOrder`] decides, and the year comes last.

use super::tokens::{self, Kind, Pair, Token, fraction_micros, leading_number};
use super::{Flaw, require};
use crate::time::calendar::{Civil, JULIAN_2000, MONTHS, WEEKDAYS};
use crate::time::zone::Offset;
use crate::time::{DAY, DateOrder, SECOND, Time, Timestamp, Zone};
use crate::wire::split_digits;

const MAX_FIELD: i64 = i32::MAX as i64;
const MAX_OFFSET_HOURS: i64 = 15;

/// The part that must be there.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Wanted {
    #[default]
    Day,
    Time,
}

#[derive(Clone, Copy)]
pub(super) enum Special {
    Now,
    DaysFromToday(i64),
    Exactly(Timestamp),
}

pub(super) struct Fields {
    /// What stands in place of `days`.
    pub special: Option<Special>,
    pub days: i64,
    pub micros: i64,
    pub zone: Option<Zone>,
}

#[derive(Clone, Copy)]
enum Keyword {
    Special(Special),
    Month(i64),
    Weekday,
    /// `am` or `pm`, as the hours that it adds.
    Half(i64),
    BeforeChrist,
    AnnoDomini,
    Midnight,
    TimeFollows,
    JulianDayFollows,
    Filler,
}

fn keyword(word: &str) -> Option<Keyword> {
    let names =
        |name: &&str| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word);
    Some(match word {
        "now" => Keyword::Special(Special::Now),
        "yesterday" => Keyword::Special(Special::DaysFromToday(-1)),
        "today" => Keyword::Special(Special::DaysFromToday(0)),
        "tomorrow" => Keyword::Special(Special::DaysFromToday(1)),
        "epoch" => Keyword::Special(Special::Exactly(Timestamp::UNIX_EPOCH)),
        "infinity" => Keyword::Special(Special::Exactly(Timestamp::INFINITY)),
        "am" => Keyword::Half(0),
        "pm" => Keyword::Half(12),
        "bc" => Keyword::BeforeChrist,
        "ad" => Keyword::AnnoDomini,
        "allballs" => Keyword::Midnight,
        "t" => Keyword::TimeFollows,
        "j" | "jd" | "julian" => Keyword::JulianDayFollows,
        "at" | "on" => Keyword::Filler,
        "sept" => Keyword::Month(9),
        "tues" | "weds" | "thur" | "thurs" => Keyword::Weekday,
        _ if WEEKDAYS.iter().any(names) => Keyword::Weekday,
        _ => Keyword::Month(MONTHS.iter().position(names)? as i64 + 1),
    })
}

/// Whether `word` stands alone although a digit follows it, as in `1d2h` or `jan5`.
pub(super) fn is_keyword(word: &str) -> bool {
    matches!(word, "y" | "m" | "d" | "h" | "s") || keyword(word).is_some()
}

pub(super) fn is_relative(word: &str) -> bool {
    matches!(
        keyword(word),
        Some(Keyword::Special(Special::Now | Special::DaysFromToday(_)))
    )
}

pub(super) fn read(tokens: &[Token], wanted: Wanted, order: DateOrder) -> Result<Fields, Flaw> {
    // A time may come after a day, which is then checked and dropped.
    let has_day = matches!(tokens, [first, second, ..] if first.kind == Kind::Joined
        && (second.kind == Kind::Clock || tokens[tokens.len() - 1].kind == Kind::Joined));
    let mut reader = Reader {
        wanted,
        order,
        expects_day: wanted == Wanted::Day || has_day,
        ..Reader::default()
    };
    for token in tokens {
        match (reader.announced.take(), token.kind) {
            (Some(Keyword::JulianDayFollows), Kind::Number) => reader.julian_day(token.text),
            (Some(Keyword::JulianDayFollows), _) => Err(Flaw::Syntax),
            (Some(_), Kind::Number) => reader.packed_time(token.text),
            (Some(_), Kind::Signed | Kind::Word) => Err(Flaw::Syntax),
            (_, Kind::Number) => reader.number(token.text),
            (_, Kind::Clock) => reader.clock(token.text),
            (_, Kind::Joined) => reader.joined(token.text),
            (_, Kind::Signed) => reader.offset(token.text, token.is_negative),
            (_, Kind::Word) => reader.word(token),
        }?;
    }
    reader.finish()
}

/// `8`, `08:00`, `0800` or `08:00:00`, after a sign.
pub(super) fn offset(text: &str, is_west: bool) -> Result<Offset, Flaw> {
    let mut parts = [0; 3];
    let mut rest = text;
    for (index, part) in parts.iter_mut().enumerate() {
        if let Some(digits) = rest.strip_prefix(if index == 0 { "" } else { ":" }) {
            (*part, rest) = leading_number(digits, MAX_FIELD).or(Err(Flaw::OffsetOverflow))?;
        }
    }
    if text.len() > 2 && split_digits(text).1.is_empty() {
        parts = [parts[0] / 100, parts[0] % 100, 0];
    }
    let [hours, minutes, seconds] = parts;
    let fits = hours <= MAX_OFFSET_HOURS && minutes < 60 && seconds < 60;
    require(fits, Flaw::OffsetOverflow)?;
    require(rest.is_empty(), Flaw::Syntax)?;
    let east = (hours * 3600 + minutes * 60 + seconds) * if is_west { -1 } else { 1 };
    Ok(Offset(east))
}

#[derive(Default)]
struct Reader {
    wanted: Wanted,
    order: DateOrder,
    expects_day: bool,
    /// A keyword that says what the next token is.
    announced: Option<Keyword>,
    special: Option<Special>,
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    day_of_year: Option<i64>,
    julian_day: Option<i64>,
    is_year_short: bool,
    is_month_named: bool,
    weekday: Option<()>,
    is_before_christ: Option<bool>,
    /// Hours, minutes and microseconds.
    clock: Option<(i64, i64, i64)>,
    half: Option<i64>,
    zone: Option<Zone>,
}

fn fill<T>(field: &mut Option<T>, value: T) -> Result<(), Flaw> {
    require(field.replace(value).is_none(), Flaw::Syntax)
}

impl Reader {
    fn knows_day_of_year(&self) -> bool {
        let is_implied = self.day_of_year.or(self.julian_day).is_some() || self.special.is_some();
        !self.expects_day || is_implied || self.month.and(self.day).is_some()
    }

    fn knows_day(&self) -> bool {
        let needs_no_year =
            !self.expects_day || self.julian_day.is_some() || self.special.is_some();
        needs_no_year || (self.year.is_some() && self.knows_day_of_year())
    }

    fn word(&mut self, token: &Token) -> Result<(), Flaw> {
        if token.is_negative {
            require(token.text == "infinity", Flaw::Syntax)?;
            return fill(
                &mut self.special,
                Special::Exactly(Timestamp::MINUS_INFINITY),
            );
        }
        match keyword(token.text) {
            None => {
                let zone = Zone::spelled(token.text).map_err(|_| Flaw::Syntax)?;
                fill(&mut self.zone, zone)
            }
            Some(Keyword::Special(special)) => fill(&mut self.special, special),
            Some(Keyword::Month(month)) => {
                // In `8 Jan`, what was taken for the month was the day.
                if !self.is_month_named && self.day.is_none() {
                    self.day = self.month.take_if(|it| (1..=31).contains(it));
                }
                self.is_month_named = true;
                fill(&mut self.month, month)
            }
            Some(Keyword::Weekday) => fill(&mut self.weekday, ()),
            Some(Keyword::Half(hours)) => fill(&mut self.half, hours),
            Some(Keyword::BeforeChrist) => fill(&mut self.is_before_christ, true),
            Some(Keyword::AnnoDomini) => fill(&mut self.is_before_christ, false),
            Some(Keyword::Midnight) => {
                fill(&mut self.zone, Zone::UTC)?;
                fill(&mut self.clock, (0, 0, 0))
            }
            Some(Keyword::TimeFollows) if !self.knows_day() => Err(Flaw::Syntax),
            Some(it @ (Keyword::TimeFollows | Keyword::JulianDayFollows)) => {
                fill(&mut self.announced, it)
            }
            Some(Keyword::Filler) => Ok(()),
        }
    }

    fn clock(&mut self, text: &str) -> Result<(), Flaw> {
        let (hours, minutes, micros) = tokens::clock(text, Pair::HoursAndMinutes)?;
        Time::from_clock(hours, minutes, micros).ok_or(Flaw::FieldOverflow)?;
        fill(&mut self.clock, (hours, minutes, micros))
    }

    fn offset(&mut self, text: &str, is_west: bool) -> Result<(), Flaw> {
        fill(&mut self.zone, Zone::fixed(offset(text, is_west)?))
    }

    fn joined(&mut self, text: &str) -> Result<(), Flaw> {
        if !self.knows_day_of_year() {
            return self.whole_day(text);
        }
        if !text.starts_with(|it: char| it.is_ascii_digit()) {
            return fill(&mut self.zone, Zone::named(text).map_err(Flaw::Other)?);
        }
        // `040506-08`
        require(self.clock.is_none(), Flaw::Syntax)?;
        let (time, offset) = text.split_once('-').ok_or(Flaw::Syntax)?;
        self.offset(offset, true)?;
        self.packed_time(time)
    }

    fn whole_day(&mut self, text: &str) -> Result<(), Flaw> {
        let is_named = |part: &&str| part.starts_with(|it: char| it.is_ascii_lowercase());
        let parts = text.split(|it: char| !it.is_ascii_alphanumeric());
        let parts = parts.filter(|part| !part.is_empty());
        for name in parts.clone().filter(is_named) {
            let Some(Keyword::Month(month)) = keyword(name) else {
                return Err(Flaw::Syntax);
            };
            self.is_month_named = true;
            fill(&mut self.month, month)?;
        }
        for digits in parts.filter(|part| !is_named(part)) {
            require(!self.knows_day(), Flaw::Syntax)?;
            self.part_of_day(digits)?;
        }
        let is_alone = self.clock.is_none() && self.weekday.is_none();
        require(self.knows_day() && is_alone, Flaw::Syntax)
    }

    fn number(&mut self, text: &str) -> Result<(), Flaw> {
        let (digits, fraction) = split_digits(text);
        let is_blank = self.year.or(self.month).or(self.day).is_none();
        match digits.len() {
            _ if matches!(self.special, Some(Special::Exactly(_))) => Err(Flaw::Syntax),
            _ if self.knows_day() => self.packed_time(text),
            // `1999.008`
            _ if !fraction.is_empty() && is_blank => self.whole_day(text),
            _ if !fraction.is_empty() => self.packed_time(text),
            length @ 6.. if is_blank || self.clock.is_none() => {
                let (packed, _) = leading_number(digits, MAX_FIELD * 10_000)?;
                self.is_year_short = length == 6;
                fill(&mut self.year, packed / 10_000)?;
                fill(&mut self.month, packed / 100 % 100)?;
                fill(&mut self.day, packed % 100)
            }
            _ => self.part_of_day(digits),
        }
    }

    fn part_of_day(&mut self, digits: &str) -> Result<(), Flaw> {
        let (number, rest) = leading_number(digits, MAX_FIELD)?;
        require(rest.is_empty() && !digits.is_empty(), Flaw::Syntax)?;
        let is_long = digits.len() > 2;
        let field = match (self.year, self.month, self.day) {
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&number) => {
                &mut self.day_of_year
            }
            (None, None, None) if !is_long && self.order == DateOrder::DayFirst => &mut self.day,
            (None, None, None) if !is_long => &mut self.month,
            (Some(_), None, None) | (None, None, Some(_)) => &mut self.month,
            (None, Some(_), None) if !(is_long && self.is_month_named) => &mut self.day,
            (Some(_), Some(_), None) => &mut self.day,
            _ => {
                self.is_year_short = !is_long;
                &mut self.year
            }
        };
        fill(field, number)
    }

    /// `0405` or `040506.789`
    fn packed_time(&mut self, text: &str) -> Result<(), Flaw> {
        let (digits, fraction) = split_digits(text);
        require(matches!(digits.len(), 4 | 6), Flaw::Syntax)?;
        let (packed, _) = leading_number(digits, MAX_FIELD)?;
        let packed = if digits.len() == 4 {
            packed * 100
        } else {
            packed
        };
        let micros = packed % 100 * SECOND + fraction_micros(fraction)?;
        fill(
            &mut self.clock,
            (packed / 10_000, packed / 100 % 100, micros),
        )
    }

    fn julian_day(&mut self, text: &str) -> Result<(), Flaw> {
        let (day, fraction) = leading_number(text, MAX_FIELD)?;
        if !fraction.is_empty() {
            let micros = tokens::fraction(fraction)? * DAY as f64;
            fill(&mut self.clock, (0, 0, micros as i64))?;
        }
        fill(&mut self.julian_day, day)
    }

    fn finish(self) -> Result<Fields, Flaw> {
        let days = self.days()?;
        let (mut hours, minutes, micros) = self.clock.unwrap_or_default();
        if let Some(half) = self.half {
            require(hours <= 12, Flaw::FieldOverflow)?;
            hours = hours % 12 + half;
        }
        let has_parts = self.year.or(self.month).or(self.day).is_some();
        let is_whole = match (self.wanted, self.special) {
            (_, Some(Special::Now)) => !has_parts && self.clock.is_none() && self.zone.is_none(),
            (Wanted::Day, Some(_)) => !has_parts,
            (Wanted::Day, None) => self.knows_day() && !(has_parts && self.julian_day.is_some()),
            (Wanted::Time, Some(_)) => false,
            (Wanted::Time, None) => {
                Time::from_clock(hours, minutes, micros).ok_or(Flaw::FieldOverflow)?;
                self.clock.is_some() && (self.expects_day || !has_parts)
            }
        };
        require(is_whole && self.announced.is_none(), Flaw::Syntax)?;
        Ok(Fields {
            special: self.special,
            days,
            micros: (hours * 60 + minutes) * 60 * SECOND + micros,
            zone: self.zone,
        })
    }

    /// Checks whatever parts of the day there are.
    fn days(&self) -> Result<i64, Flaw> {
        if let Some(day) = self.julian_day {
            return Ok(day - JULIAN_2000);
        }
        let year = match (self.year, self.is_before_christ) {
            (None, _) => 2000,
            (Some(year @ 1..), Some(true)) => 1 - year,
            (Some(year @ ..70), None | Some(false)) if self.is_year_short => year + 2000,
            (Some(year @ 70..), _) if self.is_year_short => year + 1900,
            (Some(year @ 1..), _) => year,
            _ => return Err(Flaw::FieldOverflow),
        };
        let civil = Civil::new(year, self.month.unwrap_or(1), self.day.unwrap_or(1));
        require(civil.exists(), Flaw::FieldOverflow)?;
        Ok(civil.days() + self.day_of_year.map_or(0, |day| day - 1))
    }
}
