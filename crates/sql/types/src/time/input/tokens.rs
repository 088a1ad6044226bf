//! Splits the text of a date, time or interval by its look, before any part has a meaning.

use smallvec::SmallVec;

use super::{Flaw, fields, require};
use crate::time::SECOND;
use crate::wire::{split_digits, trim};

const MAX_TOKENS: usize = 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// `12`, `1.5`
    Number,
    /// `04:05:06.7`
    Clock,
    /// `2001-02-03`, `feb-03-2001`, `europe/paris`
    Joined,
    /// `+02:00`, `-1.5`
    Signed,
    /// `february`, `-infinity`
    Word,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Token<'a> {
    pub kind: Kind,
    pub is_negative: bool,
    /// In lower case, and without the sign.
    pub text: &'a str,
}

/// Gives `read` the tokens of `text`.
pub(super) fn split<T>(
    text: &str,
    read: impl FnOnce(&[Token]) -> Result<T, Flaw>,
) -> Result<T, Flaw> {
    let lowercase = text.to_ascii_lowercase();
    let mut rest = trim(&lowercase);
    let mut tokens = SmallVec::<[Token; 8]>::new();
    while let Some(first) = rest.bytes().next() {
        if matches!(first, b'+' | b'-') {
            rest = trim(&rest[1..]);
        }
        let (kind, length) = match (first, rest.bytes().next()) {
            (b'+' | b'-', Some(b'0'..=b'9')) => (Kind::Signed, run(rest, 0, digit_or(b":.-"))),
            (b'+' | b'-', Some(b'a'..=b'z')) => (Kind::Word, run(rest, 0, u8::is_ascii_lowercase)),
            (b'+' | b'-', _) => return Err(Flaw::Syntax),
            (b'0'..=b'9', _) => after_digit(rest),
            (b'a'..=b'z', _) => after_letter(rest),
            (b'.', _) => (Kind::Number, run(rest, 1, u8::is_ascii_digit)),
            _ => {
                require(first.is_ascii_punctuation(), Flaw::Syntax)?;
                rest = trim(&rest[1..]);
                continue;
            }
        };
        require(tokens.len() < MAX_TOKENS, Flaw::Syntax)?;
        tokens.push(Token {
            kind,
            is_negative: first == b'-',
            text: &rest[..length],
        });
        rest = trim(&rest[length..]);
    }
    read(&tokens)
}

/// Where the run of bytes that `belongs` accepts, from `start` on, ends.
fn run(text: &str, start: usize, belongs: impl Fn(&u8) -> bool) -> usize {
    start + text[start..].bytes().take_while(belongs).count()
}

fn digit_or(others: &[u8]) -> impl Fn(&u8) -> bool {
    move |byte| byte.is_ascii_digit() || others.contains(byte)
}

fn after_digit(text: &str) -> (Kind, usize) {
    let end = run(text, 0, u8::is_ascii_digit);
    match text.as_bytes()[end..] {
        [b':', ..] => (Kind::Clock, run(text, end, digit_or(b":."))),
        [joint @ (b'-' | b'/' | b'.'), b'0'..=b'9', ..] => {
            let end = run(text, end + 1, u8::is_ascii_digit);
            if text.as_bytes().get(end) == Some(&joint) {
                return (Kind::Joined, run(text, end, digit_or(&[joint])));
            }
            let is_decimal = joint == b'.';
            (
                if is_decimal {
                    Kind::Number
                } else {
                    Kind::Joined
                },
                end,
            )
        }
        [joint @ (b'-' | b'/' | b'.'), ..] => {
            let belongs = |it: &u8| it.is_ascii_alphanumeric() || *it == joint;
            (Kind::Joined, run(text, end, belongs))
        }
        _ => (Kind::Number, end),
    }
}

fn after_letter(text: &str) -> (Kind, usize) {
    let end = run(text, 0, u8::is_ascii_lowercase);
    let is_joined = match text.as_bytes().get(end) {
        Some(b'-' | b'/' | b'.') => true,
        Some(b'+' | b'0'..=b'9') => !fields::is_keyword(&text[..end]),
        _ => false,
    };
    if !is_joined {
        return (Kind::Word, end);
    }
    let belongs = |it: &u8| it.is_ascii_alphanumeric() || b"+-/_.:".contains(it);
    (Kind::Joined, run(text, end, belongs))
}

/// Splits off the digits with which `text` starts, as a number no greater than `max`. No digits
/// count as 0.
pub(super) fn leading_number(text: &str, max: i64) -> Result<(i64, &str), Flaw> {
    let (digits, rest) = split_digits(text);
    let number = if digits.is_empty() {
        Ok(0)
    } else {
        digits.parse()
    };
    let number = number.ok().filter(|it| *it <= max);
    Ok((number.ok_or(Flaw::FieldOverflow)?, rest))
}

/// Reads `.25`, a point alone, or nothing.
pub(super) fn fraction(text: &str) -> Result<f64, Flaw> {
    match text {
        "" | "." => Ok(0.0),
        _ if text.starts_with('.') => text.parse().map_err(|_| Flaw::Syntax),
        _ => Err(Flaw::Syntax),
    }
}

pub(super) fn fraction_micros(text: &str) -> Result<i64, Flaw> {
    Ok((fraction(text)? * SECOND as f64).round_ties_even() as i64)
}

/// What two numbers with a colon between them are, when they have no fraction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pair {
    HoursAndMinutes,
    MinutesAndSeconds,
}

/// The hours, minutes and microseconds of a [`Kind::Clock`]. The hours have no bound.
pub(super) fn clock(text: &str, pair: Pair) -> Result<(i64, i64, i64), Flaw> {
    let (first, rest) = leading_number(text, i64::MAX)?;
    let rest = rest.strip_prefix(':').ok_or(Flaw::Syntax)?;
    let (second, rest) = leading_number(rest, i32::MAX.into())?;
    let (hours, minutes, (seconds, rest)) = match rest.strip_prefix(':') {
        Some(rest) => (first, second, leading_number(rest, i32::MAX.into())?),
        None if rest.is_empty() && pair == Pair::HoursAndMinutes => (first, second, (0, rest)),
        None => (0, first, (second, rest)),
    };
    let micros = seconds * SECOND + fraction_micros(rest)?;
    require(minutes < 60 && seconds <= 60, Flaw::FieldOverflow)?;
    Ok((hours, minutes, micros))
}
