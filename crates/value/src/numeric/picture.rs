//! `to_char` of a number, by a picture such as `FM999,990.00`.
//!
//! Left out: Roman numerals, ordinals, exponents, shifts, and signs other than `S` and `MI`.

use super::{Numeric, Rounding};
use crate::{SqlError, SqlState};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Piece {
    /// `9`, which is blank in place of a leading zero.
    Digit,
    /// `0`, which is not.
    Zero,
    Point,
    Comma,
    /// `S`: a plus or a minus, beside the digits.
    Sign,
    /// `MI`: a minus or a blank, where it stands.
    Minus,
    /// `FM`: no blanks, and no trailing zeros.
    Compact,
    Plain(char),
}

const CODES: [(&str, Piece); 11] = [
    ("9", Piece::Digit),
    ("0", Piece::Zero),
    (".", Piece::Point),
    ("D", Piece::Point),
    (",", Piece::Comma),
    ("G", Piece::Comma),
    ("S", Piece::Sign),
    ("MI", Piece::Minus),
    ("FM", Piece::Compact),
    // The C locale has no currency symbol.
    ("L", Piece::Plain(' ')),
    ("\\\"", Piece::Plain('"')),
];
const MISSING_CODES: [&str; 10] = ["EEEE", "PL", "PR", "RN", "SG", "SP", "TH", "V", "B", "C"];

fn pieces(mut picture: &str) -> Result<Vec<Piece>, SqlError> {
    let (mut pieces, mut is_quoted) = (Vec::new(), false);
    while let Some(first) = picture.chars().next() {
        let is_next = |code: &str| {
            !is_quoted && (picture.starts_with(code) || picture.starts_with(&code.to_lowercase()))
        };
        if let Some(code) = MISSING_CODES.into_iter().find(|code| is_next(code)) {
            return Err(SqlError::unsupported(format_args!(
                "\"{code}\" in the picture of a number"
            ))
            .with_hint(
                "Use 9, 0, D, G, L, S, MI and FM, and put other letters in double quotes.",
            ));
        }
        let code = CODES.into_iter().find(|(code, _)| is_next(code));
        match code {
            Some((_, piece)) => pieces.push(piece),
            None if first == '"' => is_quoted = !is_quoted,
            None => pieces.push(Piece::Plain(first)),
        }
        picture = &picture[code.map_or(first.len_utf8(), |(code, _)| code.len())..];
    }
    let count = |kinds: &[Piece]| pieces.iter().filter(|it| kinds.contains(it)).count();
    if count(&[Piece::Point]) > 1 || count(&[Piece::Sign, Piece::Minus]) > 1 {
        let message = "a picture may have only one decimal point and one sign";
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
    }
    if pieces.iter().rfind(|it| it.is_place()) == Some(&Piece::Point) {
        pieces.retain(|it| *it != Piece::Point);
    }
    Ok(pieces)
}

impl Piece {
    fn is_place(&self) -> bool {
        matches!(self, Self::Digit | Self::Zero | Self::Point)
    }
}

impl Numeric {
    pub(crate) fn to_char(&self, picture: &str) -> Result<String, SqlError> {
        let pieces = pieces(picture)?;
        let places: Vec<_> = pieces.iter().copied().filter(Piece::is_place).collect();
        let is_compact = pieces.contains(&Piece::Compact);
        let (is_negative, shown) = self.fill(&places, is_compact)?;
        let blank = if is_compact { "" } else { " " };
        let minus = if is_negative { "-" } else { blank };
        let sign = if is_negative { "-" } else { "+" };
        let mut signs = pieces
            .iter()
            .filter(|it| it.is_place() || **it == Piece::Sign);
        let (mut before, after) = match signs.position(|it| *it == Piece::Sign) {
            Some(at) if at < places.len() => (sign, ""),
            Some(_) => ("", sign),
            None if pieces.contains(&Piece::Minus) => ("", ""),
            None => (minus, ""),
        };
        let (mut text, mut has_begun, mut shown) = (String::new(), false, shown.into_iter());
        for piece in pieces {
            match piece {
                Piece::Comma => text += if has_begun { "," } else { blank },
                Piece::Minus => text += minus,
                Piece::Plain(character) => text.push(character),
                Piece::Sign | Piece::Compact => {}
                Piece::Digit | Piece::Zero | Piece::Point => {
                    if let Some(character) = shown.next().flatten() {
                        text += std::mem::take(&mut before);
                        text.push(character);
                        has_begun |= character != '.';
                    } else {
                        text += blank;
                    }
                    text += if shown.len() == 0 { after } else { "" };
                }
            }
        }
        Ok(text)
    }

    /// Whether this is negative once rounded, and what each of `places` shows.
    fn fill(
        &self,
        places: &[Piece],
        is_compact: bool,
    ) -> Result<(bool, Vec<Option<char>>), SqlError> {
        let point = places.iter().position(|it| *it == Piece::Point);
        let whole_places = point.unwrap_or(places.len());
        let scale = places.len().saturating_sub(whole_places + 1);
        let rounded = self.round(
            scale.try_into().unwrap_or(i32::MAX),
            Rounding::HalfAwayFromZero,
        )?;
        let digits = rounded.abs().to_string();
        let (whole, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
        let is_negative = rounded.sign().is_lt();
        if whole.len() > whole_places {
            let hide = |it: &Piece| Some(if *it == Piece::Point { '.' } else { '#' });
            return Ok((is_negative, places.iter().map(hide).collect()));
        }
        let point = if scale > 0 { "." } else { "" };
        let digits = format!(
            "{}{whole}{point}{fraction}",
            "0".repeat(whole_places - whole.len())
        );
        let is_needed = |(at, digit): (usize, u8)| digit > b'0' || places[at] == Piece::Zero;
        let needed: Vec<_> = digits.bytes().enumerate().map(is_needed).collect();
        let end = match needed.iter().rposition(|it| *it) {
            _ if !is_compact => digits.len(),
            last => last.unwrap_or(0).max(whole_places) + 1,
        };
        // A lone zero is shown, unless a fraction follows it.
        let has_fraction = end > whole_places + 1 && scale > 0;
        let latest_start = whole_places - usize::from(!has_fraction);
        let start = needed
            .iter()
            .position(|it| *it)
            .unwrap_or(latest_start)
            .min(latest_start);
        let show = |(at, digit)| (start..end).contains(&at).then_some(digit);
        Ok((is_negative, digits.chars().enumerate().map(show).collect()))
    }
}
