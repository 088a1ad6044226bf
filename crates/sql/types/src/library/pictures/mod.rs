//! `to_char` and `to_number`, which write and read a number by a picture such as `FM999,990.00`.
//!
//! The locale is C, whose currency symbol is a blank. Left out: `V`, `RN`, `TH` and `EEEE`.

mod read;
mod write;

use super::{Answer, Library};
use crate::{SqlError, SqlState};

pub(super) fn define(library: &mut Library) {
    library.function("to_char(numeric, text) -> text", |a| {
        Picture::parse(a.text(1)?)?.write(a.numeric(0)?)
    });
    library.function("to_char(T, text) -> text for int4 int8", |a| {
        Picture::parse(a.text(1)?)?.write(&i128::from(a.integer(0)?).into())
    });
    for (ty, digits) in [("float4", f32::DIGITS), ("float8", f64::DIGITS)] {
        library.function(&format!("to_char({ty}, text) -> text"), move |a| {
            Ok(Picture::parse(a.text(1)?)?.write_float(a.double(0)?, digits as usize))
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
const EFFORT_FOR_A_PART: usize = 512;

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
        base::effort::spend(EFFORT_FOR_A_PART * text.len());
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
}
