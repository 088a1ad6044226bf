//! Pictures such as `YYYY-MM-DD HH24:MI`, which `to_char` writes and `to_timestamp` reads.

mod read;
mod standard;
mod write;

pub(crate) use self::read::{to_date, to_timestamp};
pub(crate) use self::standard::{Datetime, StandardPicture};
pub(crate) use self::write::to_char;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Code {
    Hour12,
    Hour24,
    Minute,
    Second,
    /// The fraction of a second, to so many places.
    Fraction(usize),
    SecondOfDay,
    Half {
        is_dotted: bool,
    },
    Era {
        is_dotted: bool,
    },
    /// The last so many digits of the year, or with 4 all of them.
    Year(usize),
    IsoYear(usize),
    YearWithComma,
    Century,
    Quarter,
    Month,
    MonthName,
    MonthAbbreviation,
    RomanMonth,
    Day,
    DayOfYear,
    IsoDayOfYear,
    Weekday,
    IsoWeekday,
    WeekdayName,
    WeekdayAbbreviation,
    WeekOfMonth,
    Week,
    IsoWeek,
    Julian,
    ZoneAbbreviation,
    ZoneHour,
    ZoneMinute,
    Offset,
    /// From here on, input must have exactly the picture's spacing.
    Exact,
}

/// Each comes before those that it starts with.
const CODES: &[(&str, Code)] = &[
    ("HH24", Code::Hour24),
    ("HH12", Code::Hour12),
    ("HH", Code::Hour12),
    ("MI", Code::Minute),
    ("SSSSS", Code::SecondOfDay),
    ("SSSS", Code::SecondOfDay),
    ("SS", Code::Second),
    ("MS", Code::Fraction(3)),
    ("US", Code::Fraction(6)),
    ("FF1", Code::Fraction(1)),
    ("FF2", Code::Fraction(2)),
    ("FF3", Code::Fraction(3)),
    ("FF4", Code::Fraction(4)),
    ("FF5", Code::Fraction(5)),
    ("FF6", Code::Fraction(6)),
    ("AM", Code::Half { is_dotted: false }),
    ("PM", Code::Half { is_dotted: false }),
    ("A.M.", Code::Half { is_dotted: true }),
    ("P.M.", Code::Half { is_dotted: true }),
    ("AD", Code::Era { is_dotted: false }),
    ("BC", Code::Era { is_dotted: false }),
    ("A.D.", Code::Era { is_dotted: true }),
    ("B.C.", Code::Era { is_dotted: true }),
    ("Y,YYY", Code::YearWithComma),
    ("YYYY", Code::Year(4)),
    ("YYY", Code::Year(3)),
    ("YY", Code::Year(2)),
    ("Y", Code::Year(1)),
    ("IDDD", Code::IsoDayOfYear),
    ("ID", Code::IsoWeekday),
    ("IW", Code::IsoWeek),
    ("IYYY", Code::IsoYear(4)),
    ("IYY", Code::IsoYear(3)),
    ("IY", Code::IsoYear(2)),
    ("I", Code::IsoYear(1)),
    ("CC", Code::Century),
    ("Q", Code::Quarter),
    ("MM", Code::Month),
    ("MONTH", Code::MonthName),
    ("Month", Code::MonthName),
    ("MON", Code::MonthAbbreviation),
    ("Mon", Code::MonthAbbreviation),
    ("RM", Code::RomanMonth),
    ("DAY", Code::WeekdayName),
    ("Day", Code::WeekdayName),
    ("DY", Code::WeekdayAbbreviation),
    ("Dy", Code::WeekdayAbbreviation),
    ("DDD", Code::DayOfYear),
    ("DD", Code::Day),
    ("D", Code::Weekday),
    ("WW", Code::Week),
    ("W", Code::WeekOfMonth),
    ("J", Code::Julian),
    ("TZH", Code::ZoneHour),
    ("TZM", Code::ZoneMinute),
    ("TZ", Code::ZoneAbbreviation),
    ("OF", Code::Offset),
    ("FX", Code::Exact),
];

const ROMAN_MONTHS: [&str; 12] = [
    "I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII",
];

#[derive(Clone, Copy)]
struct Field<'a> {
    code: Code,
    /// The code as it was written, whose case a name takes.
    spelling: &'a str,
    /// `FM`, `TM` or nothing.
    prefix: &'a str,
    /// `TH`, `th` or nothing.
    suffix: &'a str,
}

impl Field<'_> {
    fn is_padded(&self) -> bool {
        !self.prefix.eq_ignore_ascii_case("FM")
    }
}

#[derive(Clone, Copy)]
enum Piece<'a> {
    Field(Field<'a>),
    Plain(char),
    Quoted(char),
}

fn pieces(mut picture: &str) -> Vec<Piece<'_>> {
    const EFFORT_FOR_A_PIECE: usize = 256;
    base::effort::foresee(EFFORT_FOR_A_PIECE * picture.len());
    let (mut pieces, mut is_quoted) = (Vec::new(), false);
    loop {
        // Piece by piece, so that the list can be stopped as it grows.
        base::effort::spend(EFFORT_FOR_A_PIECE);
        if !is_quoted {
            let prefix = take_any(&mut picture, &["FM", "fm", "TM", "tm"]);
            if let Some((spelling, code)) = code_at(picture) {
                picture = &picture[spelling.len()..];
                let suffix = take_any(&mut picture, &["TH", "th"]);
                pieces.push(Piece::Field(Field {
                    code,
                    spelling,
                    prefix,
                    suffix,
                }));
                continue;
            }
        }
        let mut characters = picture.chars();
        match (characters.next(), is_quoted) {
            (None, _) => return pieces,
            (Some('"'), _) => is_quoted = !is_quoted,
            (Some('\\'), true) => pieces.push(Piece::Quoted(characters.next().unwrap_or('\\'))),
            (Some('\\'), false) if picture.starts_with("\\\"") => {
                pieces.extend(characters.next().map(Piece::Plain));
            }
            (Some(character), true) => pieces.push(Piece::Quoted(character)),
            (Some(character), false) => pieces.push(Piece::Plain(character)),
        }
        picture = characters.as_str();
    }
}

/// The code with which `picture` starts. It may also be written all in lower case.
fn code_at(picture: &str) -> Option<(&str, Code)> {
    CODES.iter().find_map(|(name, code)| {
        let start = picture.get(..name.len())?;
        let is_lowercase = || {
            start
                .bytes()
                .eq(name.bytes().map(|it| it.to_ascii_lowercase()))
        };
        (start == *name || is_lowercase()).then_some((start, *code))
    })
}

fn take_any<'a>(text: &mut &str, starts: &[&'a str]) -> &'a str {
    let start = starts.iter().find(|start| text.starts_with(**start));
    let start = start.copied().unwrap_or("");
    *text = &text[start.len()..];
    start
}
