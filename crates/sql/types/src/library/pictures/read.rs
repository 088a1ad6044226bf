//! Reads a number by a picture. Each digit of the picture takes a character, whatever that is.

use super::{Part, Picture};
use crate::library::Answer;
use crate::{Numeric, SqlError, SqlState, Type};

struct Reading<'a> {
    picture: &'a Picture,
    rest: &'a str,
    /// The first that was met, unless `MI`, `PL` or `SG` has met another since.
    sign: Option<char>,
    /// With the point, once that has been met.
    digits: String,
}

impl Picture {
    pub(super) fn read(&self, text: &str) -> Answer<Option<Numeric>> {
        if self.parts.is_empty() {
            return Ok(None);
        }
        let mut reading = Reading {
            picture: self,
            rest: text,
            sign: None,
            digits: String::new(),
        };
        self.parts.iter().for_each(|part| reading.part(*part));
        let magnitude: Numeric =
            (reading.digits.parse()).map_err(|_| Type::Numeric.invalid_syntax(" "))?;
        if magnitude.to_scientific().exponent > self.whole as i32 && magnitude.sign().is_ne() {
            let message = "numeric field overflow";
            return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
        }
        Ok(Some(match reading.sign {
            Some('-' | '<') => magnitude.negate(),
            _ => magnitude,
        }))
    }
}

impl Reading<'_> {
    fn take(&mut self, is_wanted: impl Fn(char) -> bool) -> Option<char> {
        let next = self.rest.chars().next().filter(|it| is_wanted(*it))?;
        self.rest = &self.rest[next.len_utf8()..];
        Some(next)
    }

    fn part(&mut self, part: Part) {
        let is_noise = |it: char| !it.is_ascii_digit() && !".,+-".contains(it);
        match part {
            Part::Nine | Part::Zero | Part::Point => self.place(part),
            Part::Comma if !self.picture.has(Part::Fill) => _ = self.take(|it| it == ','),
            Part::Sign(minus, plus) => {
                match self.take(|it| it != ' ' && [minus, plus].contains(&it)) {
                    None => _ = self.take(is_noise),
                    sign => self.sign = sign,
                }
            }
            Part::Currency => _ = self.take(is_noise),
            Part::Literal(_) => _ = self.take(|_| true),
            Part::Comma | Part::Anchored | Part::Brackets | Part::Fill => {}
        }
    }

    fn has_digits(&self) -> bool {
        !matches!(self.digits.as_str(), "" | ".")
    }

    fn place(&mut self, part: Part) {
        let picture = self.picture;
        self.take(|it| it == ' ');
        if self.sign.is_none() && part.is_digit() && !self.has_digits() {
            self.sign = self.take(|it| is_sign(it) || (it == '<' && picture.has(Part::Brackets)));
        }
        let Some(next) = self.take(|_| true) else {
            return;
        };
        let places = self
            .digits
            .split_once('.')
            .map(|(_, fraction)| fraction.len());
        let is_kept = match next {
            '.' => picture.has(Part::Point) && places.is_none(),
            _ => next.is_ascii_digit() && places.is_none_or(|it| it < picture.places),
        };
        self.digits.extend(is_kept.then_some(next));
        if self.sign.is_some() || !self.has_digits() {
            return;
        }
        if picture.has(Part::Anchored) && is_kept {
            self.sign = self.take(is_sign);
        } else if picture.parts.iter().any(|it| matches!(it, Part::Sign(..))) {
            self.sign = Some(next).filter(|it| is_sign(*it));
        }
    }
}

fn is_sign(character: char) -> bool {
    matches!(character, '+' | '-')
}
