//! Writes a number by a picture.
//!
//! The number is first spelled out plainly. Each digit or point of the picture is then a *place*,
//! which shows padding or the next character of that spelling. Where a picture asks for more than
//! the spelling has, as `9.` does, the result ends there, as PostgreSQL's does.

use super::{Part, Picture};
use crate::Numeric;
use crate::library::Answer;
use crate::numeric::Rounding;

/// A number as one picture will show it.
struct Numeral {
    is_negative: bool,
    /// Its digits and its point, with `#` for each digit if there are too many.
    spelling: Vec<char>,
    /// How many places come before the first digit.
    padding: usize,
    /// How many digits follow the point.
    places: usize,
    /// The first place that is padded with a zero, if the picture has a `0` before its point.
    first_zero: Option<usize>,
    /// Under `FM`, the last character of a spelling with a point that is not a needless zero.
    last_needed: Option<usize>,
}

/// The signs that keep next to the digits.
struct Signs {
    before: Option<char>,
    after: Option<char>,
    /// How many places have gone by when `after` is written.
    end: usize,
}

impl Picture {
    pub(super) fn write(&self, number: &Numeric) -> Answer<String> {
        let rounded = number.round(self.places as i32, Rounding::HalfAwayFromZero)?;
        Ok(self.lay_out(&self.numeral(&rounded.to_string(), self.places)))
    }

    /// Places beyond the digits that the type is sure of are left out.
    pub(super) fn write_float(&self, number: f64, sure_digits: usize) -> String {
        let spell = |number: f64, places| format!("{number:.places$}").replace("inf", "Infinity");
        let places = (self.places).min(sure_digits.saturating_sub(spell(number.abs(), 0).len()));
        self.lay_out(&self.numeral(&spell(number, places), places))
    }

    fn numeral(&self, signed: &str, places: usize) -> Numeral {
        let plain = signed.trim_start_matches('-');
        let (spelling, padding): (Vec<_>, _) =
            match (self.whole).checked_sub(plain.find('.').unwrap_or(plain.len())) {
                Some(padding) => (plain.chars().collect(), padding),
                None => {
                    let hashes = ["#".repeat(self.whole), "#".repeat(places)];
                    (hashes.join(".").chars().collect(), 0)
                }
            };
        let digits: Vec<_> = self.parts.iter().filter(|part| part.is_digit()).collect();
        let is_zero = |part: &&Part| **part == Part::Zero;
        let forced = digits.iter().rposition(is_zero).map_or(0, |last| last + 1);
        let is_trimmed = self.has(Part::Fill) && self.has(Part::Point) && spelling.contains(&'.');
        let last_needed = (spelling.iter().rposition(|it| *it != '0'))
            .filter(|_| is_trimmed)
            .map(|last| last.max(forced.saturating_sub(padding).min(spelling.len() - 1)));
        Numeral {
            is_negative: plain.len() < signed.len(),
            first_zero: digits[..self.whole].iter().position(is_zero),
            spelling,
            padding,
            places,
            last_needed,
        }
    }

    fn signs(&self, numeral: &Numeral) -> Signs {
        let sign = if numeral.is_negative { '-' } else { '+' };
        let anchor = self.parts.iter().position(|part| *part == Part::Anchored);
        let leads = |anchor: usize| {
            let passed = self.parts[..anchor].iter().filter(|part| part.is_digit());
            passed.count() < self.whole
        };
        let has = |is_it: fn(&Part) -> bool| self.parts.iter().any(is_it);
        let (before, after) = match anchor {
            Some(anchor) if leads(anchor) => (Some(sign), None),
            Some(_) => (None, Some(sign)),
            None if has(|part| matches!(part, Part::Sign('-', _))) => (None, None),
            None if numeral.is_negative && self.has(Part::Brackets) => (Some('<'), Some('>')),
            None if numeral.is_negative => (Some('-'), None),
            None if self.has(Part::Fill) => (None, None),
            None => (Some(' '), self.has(Part::Brackets).then_some(' ')),
        };
        let end = self.whole + numeral.places + usize::from(self.has(Part::Point));
        Signs { before, after, end }
    }

    fn lay_out(&self, numeral: &Numeral) -> String {
        let (mut signs, mut output) = (self.signs(numeral), String::new());
        let blank = (!self.has(Part::Fill)).then_some(' ');
        let (mut place, mut follows_digit) = (0, false);
        for &part in &self.parts {
            match part {
                Part::Nine | Part::Zero | Part::Point => {
                    if numeral.has_begun(place) {
                        output.extend(signs.before.take());
                    }
                    let Some(shown) = numeral.shown(place, part, blank) else {
                        break;
                    };
                    output.extend(shown);
                    follows_digit =
                        shown.is_some_and(|it| !" .".contains(it)) && !numeral.is_lone_zero(place);
                    place += 1;
                    if place == signs.end && !numeral.is_last_needed(place) {
                        output.extend(signs.after);
                    }
                }
                Part::Comma => output.extend(follows_digit.then_some(',').or(blank)),
                Part::Currency => output.push(' '),
                Part::Sign(minus, plus) => {
                    let sign = if numeral.is_negative { minus } else { plus };
                    output.extend(Some(sign).filter(|it| *it != ' ').or(blank));
                }
                Part::Literal(character) => output.push(character),
                Part::Anchored | Part::Brackets | Part::Fill => {}
            }
        }
        output
    }
}

impl Numeral {
    /// Whether `place` is that of the zero of `0.5`, which is shown only if it is asked for.
    fn is_lone_zero(&self, place: usize) -> bool {
        place == self.padding
            && self.spelling.first() == Some(&'0')
            && self.places > 0
            && self.first_zero.is_none()
    }

    fn ends_at_point(&self) -> bool {
        (self.last_needed).is_some_and(|last| self.spelling[last] == '.')
    }

    fn is_last_needed(&self, place: usize) -> bool {
        self.last_needed == Some(place.saturating_sub(self.padding))
    }

    /// Whether a sign that precedes the number is due by `place`.
    fn has_begun(&self, place: usize) -> bool {
        (place >= self.padding || self.first_zero == Some(place))
            && (!self.is_lone_zero(place) || self.ends_at_point())
    }

    /// What `part` shows at `place`, which may be nothing. `None` if the spelling has run out.
    fn shown(&self, place: usize, part: Part, blank: Option<char>) -> Option<Option<char>> {
        let Some(index) = place.checked_sub(self.padding) else {
            let is_zero = self.first_zero.is_some_and(|first| first <= place);
            return Some(is_zero.then_some('0').or(blank));
        };
        if part != Part::Zero && self.last_needed.is_some_and(|last| index > last) {
            return Some(None);
        }
        if self.is_lone_zero(place) {
            return Some(blank.or(self.ends_at_point().then_some('0')));
        }
        self.spelling.get(index).copied().map(Some)
    }
}
