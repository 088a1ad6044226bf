//! `to_char` and `to_number`, which write and read a number by a picture such as `FM999,990.00`.
//!
//! The locale is C, whose currency symbol is a blank. Left out: `V`, `RN`, `TH` and `EEEE`.

use super::{Answer, Library};
use crate::numeric::Rounding;
use crate::{Numeric, SqlError, SqlState, Type};

pub(super) fn define(library: &mut Library) {
    library.function("to_char(numeric, text) -> text", |a| {
        Picture::parse(a.text(1)?)?.write(a.numeric(0)?)
    });
    library.function("to_char(T, text) -> text for int4 int8", |a| {
        Picture::parse(a.text(1)?)?.write(&i128::from(a.integer(0)?).into())
    });
    for (ty, digits) in [("float4", f32::DIGITS), ("float8", f64::DIGITS)] {
        library.function(&format!("to_char({ty}, text) -> text"), move |a| {
            Picture::parse(a.text(1)?)?.write_float(a.double(0)?, digits as usize)
        });
    }
    library.function("to_number(text, text) -> numeric", |a| {
        Picture::parse(a.text(1)?)?.read(a.text(0)?)
    });
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Nine,
    Zero,
    Point,
    Comma,
    Currency,
    /// `S`, which keeps next to the number.
    Anchored,
    /// `MI`, `PL` and `SG`: what stands for a negative number, and what for any other.
    Sign(char, char),
    Brackets,
    Fill,
    Literal(char),
}

const KEYWORDS: [(&str, Part); 13] = [
    ("9", Part::Nine),
    ("0", Part::Zero),
    (".", Part::Point),
    ("D", Part::Point),
    (",", Part::Comma),
    ("G", Part::Comma),
    ("L", Part::Currency),
    ("MI", Part::Sign('-', ' ')),
    ("PL", Part::Sign(' ', '+')),
    ("SG", Part::Sign('-', '+')),
    ("S", Part::Anchored),
    ("PR", Part::Brackets),
    ("FM", Part::Fill),
];

const MAX_PICTURE_BYTES: usize = 4096;

struct Picture {
    parts: Vec<Part>,
    /// How many digits there are before the point, and after it.
    whole: usize,
    places: usize,
}

impl Part {
    fn all_in(mut text: &str) -> Answer<Vec<Self>> {
        let (mut parts, mut is_quoted) = (Vec::new(), false);
        while let Some(first) = text.chars().next() {
            let starts = |word: &str| {
                !is_quoted
                    && (text.starts_with(word) || text.starts_with(&word.to_ascii_lowercase()))
            };
            if let Some(word) = ["V", "RN", "TH", "EEEE", "B", "C"]
                .into_iter()
                .find(|it| starts(it))
            {
                return Err(SqlError::unsupported(format!(
                    "\"{word}\" in a number format"
                )));
            }
            let (length, part) = match (KEYWORDS.iter().find(|(word, _)| starts(word)), first) {
                (Some((word, part)), _) => (word.len(), Some(*part)),
                (_, '\\') => match text[1..].chars().next() {
                    Some(next) if is_quoted || next == '"' => {
                        (1 + next.len_utf8(), Some(Part::Literal(next)))
                    }
                    _ => (1, Some(Part::Literal(first))),
                },
                (_, '"') => (1, None),
                _ => (first.len_utf8(), Some(Part::Literal(first))),
            };
            is_quoted ^= part.is_none();
            parts.extend(part);
            text = &text[length..];
        }
        Ok(parts)
    }

    fn is_digit(self) -> bool {
        matches!(self, Self::Nine | Self::Zero)
    }
}

impl Picture {
    fn parse(text: &str) -> Answer<Self> {
        if text.len() > MAX_PICTURE_BYTES {
            return Err(SqlError::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                "number format is too long",
            ));
        }
        let parts = Part::all_in(text)?;
        let signs = parts
            .iter()
            .filter(|it| matches!(it, Part::Anchored | Part::Sign(..) | Part::Brackets));
        if signs.count() > 1 && (parts.contains(&Part::Anchored) || parts.contains(&Part::Brackets))
        {
            let message = "cannot use \"S\" or \"PR\" together with another sign";
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        let digits = |parts: &[Part]| parts.iter().filter(|part| part.is_digit()).count();
        match parts
            .split(|part| *part == Part::Point)
            .map(digits)
            .collect::<Vec<_>>()[..]
        {
            [whole] => Ok(Self {
                parts,
                whole,
                places: 0,
            }),
            [whole, places] => Ok(Self {
                parts,
                whole,
                places,
            }),
            _ => Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                "multiple decimal points",
            )),
        }
    }

    fn has(&self, part: Part) -> bool {
        self.parts.contains(&part)
    }

    /// Places beyond the digits that the type is sure of are left out.
    fn write_float(mut self, number: f64, sure_digits: usize) -> Answer<String> {
        let places = self
            .places
            .min(sure_digits.saturating_sub(format!("{:.0}", number.abs()).len()));
        for _ in places..self.places {
            self.parts
                .iter()
                .rposition(|part| part.is_digit())
                .map(|last| self.parts.remove(last));
        }
        self.places = places;
        self.write(&format!("{number:.places$}").parse()?)
    }

    /// A character for each digit of the picture, or `None` where it is left blank.
    fn digits(&self, rounded: &Numeric) -> Vec<Option<char>> {
        let text = rounded.abs().to_string();
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
        let whole = if self.places > 0 && self.whole > 0 {
            whole.trim_start_matches('0')
        } else {
            whole
        };
        let Some(blanks) = self.whole.checked_sub(whole.len()) else {
            return vec![Some('#'); self.whole + self.places];
        };
        let parts: Vec<_> = self.parts.iter().filter(|part| part.is_digit()).collect();
        let first_zero = parts
            .iter()
            .position(|part| **part == Part::Zero)
            .unwrap_or(usize::MAX);
        let padding = (0..blanks).map(|index| (index >= first_zero).then_some('0'));
        let mut digits: Vec<_> = padding
            .chain(whole.chars().chain(fraction.chars()).map(Some))
            .collect();
        if self.has(Part::Fill) {
            let fraction = digits.iter_mut().zip(parts).skip(self.whole).rev();
            fraction
                .take_while(|(digit, part)| **digit == Some('0') && **part == Part::Nine)
                .for_each(|it| *it.0 = None);
            if self.whole > 0 && digits.iter().all(Option::is_none) {
                digits[self.whole - 1] = Some('0');
            }
        }
        digits
    }

    /// What goes just before the number, and just after it.
    fn signs(&self, is_negative: bool) -> (&'static str, &'static str) {
        let blank = if self.has(Part::Fill) { "" } else { " " };
        let sign = if is_negative { "-" } else { "+" };
        let anchor = self.parts.iter().position(|part| *part == Part::Anchored);
        match anchor {
            _ if self
                .parts
                .iter()
                .any(|part| matches!(part, Part::Sign('-', _))) =>
            {
                ("", "")
            }
            Some(at) if self.parts[at..].iter().any(|part| part.is_digit()) => (sign, ""),
            Some(_) => ("", sign),
            None if self.has(Part::Brackets) && is_negative => ("<", ">"),
            None if self.has(Part::Brackets) => (blank, blank),
            None => (if is_negative { "-" } else { blank }, ""),
        }
    }

    fn write(&self, number: &Numeric) -> Answer<String> {
        let rounded = number.round(self.places as i32, Rounding::HalfAwayFromZero)?;
        let is_negative = rounded.sign().is_lt();
        let (before, after) = self.signs(is_negative);
        let last = self.parts.iter().rposition(|part| part.is_digit());
        let (mut digits, mut output, mut has_begun) =
            (self.digits(&rounded).into_iter(), String::new(), false);
        for (index, part) in self.parts.iter().enumerate() {
            let shown = match *part {
                Part::Nine | Part::Zero => digits.next().flatten(),
                Part::Point if self.places == 0 => continue,
                Part::Point => Some('.'),
                Part::Comma => has_begun.then_some(','),
                Part::Currency => Some(' '),
                Part::Sign(minus, plus) => {
                    Some(if is_negative { minus } else { plus }).filter(|it| *it != ' ')
                }
                Part::Literal(character) => Some(character),
                Part::Anchored | Part::Brackets | Part::Fill => continue,
            };
            if !has_begun && shown.is_some() && (part.is_digit() || *part == Part::Point) {
                (has_begun, output) = (true, output + before);
            }
            output.extend(shown.or((!self.has(Part::Fill)).then_some(' ')));
            if Some(index) == last {
                output += after;
            }
        }
        Ok(output)
    }

    /// Each part of the picture takes a character, whether or not that is a digit.
    fn read(&self, text: &str) -> Answer<Option<Numeric>> {
        let (mut rest, mut digits, mut is_negative) =
            (text.chars().peekable(), String::new(), false);
        let is_signed = self
            .parts
            .iter()
            .any(|it| matches!(it, Part::Anchored | Part::Sign(..)));
        for part in &self.parts {
            match part {
                Part::Nine | Part::Zero | Part::Point => {
                    rest.next_if_eq(&' ');
                    if digits.is_empty() {
                        is_negative |= rest
                            .next_if(|it| "+-<".contains(*it))
                            .is_some_and(|it| it != '+');
                    }
                    let places = digits.split_once('.').map(|(_, fraction)| fraction.len());
                    digits.extend(rest.next().filter(|it| match it {
                        '.' => self.has(Part::Point) && places.is_none(),
                        _ => it.is_ascii_digit() && places.is_none_or(|it| it < self.places),
                    }));
                    is_negative |= is_signed && rest.peek() == Some(&'-') && !digits.is_empty();
                }
                Part::Comma => _ = rest.next_if_eq(&','),
                Part::Currency | Part::Sign(..) => {
                    is_negative |=
                        rest.next_if(|it| !it.is_ascii_digit() && !".,".contains(*it)) == Some('-');
                }
                Part::Literal(_) => _ = rest.next(),
                Part::Anchored | Part::Brackets | Part::Fill => {}
            }
        }
        if self.parts.is_empty() {
            return Ok(None);
        }
        let magnitude: Numeric = digits
            .parse()
            .map_err(|_| Type::Numeric.invalid_syntax(" "))?;
        if magnitude.to_scientific().exponent > self.whole as i32 && magnitude.sign().is_ne() {
            return Err(SqlError::new(
                SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
                "numeric field overflow",
            ));
        }
        Ok(Some(if is_negative {
            magnitude.negate()
        } else {
            magnitude
        }))
    }
}
