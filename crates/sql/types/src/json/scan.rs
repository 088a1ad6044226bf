//! Reads JSON text: to check it, to find the text of its parts, or to build a [`Jsonb`].

use std::borrow::Cow;

use super::jsonb::{Jsonb, Node};
use super::{MAX_BYTES, MAX_DEPTH, too_deep, too_large};
use crate::{SqlError, SqlState};

const EFFORT_FOR_A_BYTE: usize = 16;
/// Spent as each is read, so that a list of them can be stopped as it grows.
const EFFORT_FOR_A_PART: usize = 16;

/// Checks the input of a `json`.
pub(crate) fn check(text: &str) -> Result<(), SqlError> {
    let mut scanner = Scanner::new(text);
    scanner.skip()?;
    scanner.finish()
}

pub(super) fn parse(text: &str) -> Result<Jsonb, SqlError> {
    let mut scanner = Scanner::new(text);
    let jsonb = scanner.build()?;
    scanner.finish()?;
    Ok(jsonb)
}

/// The outermost level of a `json`, with the parts as they were written.
pub(super) enum Outline<'a> {
    Scalar(&'a str),
    Array(Vec<&'a str>),
    Object(Vec<(Cow<'a, str>, &'a str)>),
}

pub(super) fn outline(text: &str) -> Result<Outline<'_>, SqlError> {
    let mut scanner = Scanner::new(text);
    let (mut elements, mut members) = (Vec::new(), Vec::new());
    match scanner.peek() {
        Some(b'[') => {
            scanner.elements(|it| it.skip().map(|part| elements.push(part)))?;
            Ok(Outline::Array(elements))
        }
        Some(b'{') => {
            scanner.members(|it, key| {
                members.push((unquote(key)?, it.skip()?));
                Ok(())
            })?;
            Ok(Outline::Object(members))
        }
        _ => scanner.scalar().map(Outline::Scalar),
    }
}

struct Scanner<'a> {
    rest: &'a str,
    depth: usize,
    /// The memory taken by the scalars built so far.
    built_bytes: usize,
}

impl<'a> Scanner<'a> {
    fn new(text: &'a str) -> Self {
        base::effort::spend(EFFORT_FOR_A_BYTE * text.len());
        Self {
            rest: text,
            depth: 0,
            built_bytes: 0,
        }
    }

    fn peek(&mut self) -> Option<u8> {
        self.rest = self.rest.trim_start_matches([' ', '\t', '\n', '\r']);
        self.rest.bytes().next()
    }

    fn accept(&mut self, byte: u8) -> bool {
        let is_next = self.peek() == Some(byte);
        self.take(is_next.into());
        is_next
    }

    fn take(&mut self, length: usize) -> &'a str {
        let (taken, rest) = self.rest.split_at(length);
        self.rest = rest;
        taken
    }

    fn finish(mut self) -> Result<(), SqlError> {
        match self.peek() {
            None => Ok(()),
            Some(_) => Err(self.expected("end of input")),
        }
    }

    fn expected(&self, what: &str) -> SqlError {
        match self.rest.chars().next() {
            None => invalid("The input string ended unexpectedly."),
            Some(found) => invalid(format!("Expected {what}, but found \"{found}\".")),
        }
    }

    /// Passes over a value, and returns its text.
    fn skip(&mut self) -> Result<&'a str, SqlError> {
        let (first, start) = (self.peek(), self.rest);
        match first {
            Some(b'[') => self.elements(|it| it.skip().map(drop))?,
            Some(b'{') => self.members(|it, _| it.skip().map(drop))?,
            _ => return self.scalar(),
        }
        Ok(&start[..start.len() - self.rest.len()])
    }

    fn build(&mut self) -> Result<Jsonb, SqlError> {
        let node = match self.peek() {
            Some(b'[') => {
                let mut elements = Vec::new();
                self.elements(|it| it.build().map(|part| elements.push(part)))?;
                return Jsonb::array(elements);
            }
            Some(b'{') => {
                let mut members = Vec::new();
                self.members(|it, key| {
                    members.push((unquote(key)?.into(), it.build()?));
                    Ok(())
                })?;
                return Jsonb::object(members);
            }
            _ => match self.scalar()? {
                "null" => Node::Null,
                word @ ("true" | "false") => Node::Boolean(word == "true"),
                string if string.starts_with('"') => Node::String(unquote(string)?.into()),
                number => Node::Number(number.parse()?),
            },
        };
        let scalar = Jsonb::new(node)?;
        self.built_bytes += scalar.heap_bytes();
        if self.built_bytes > MAX_BYTES {
            return Err(too_large());
        }
        Ok(scalar)
    }

    fn elements(
        &mut self,
        each: impl FnMut(&mut Self) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        self.list(b']', each)
    }

    /// Calls `each` with a key, still in its quotes, to read the value that comes next.
    fn members(
        &mut self,
        mut each: impl FnMut(&mut Self, &'a str) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        self.list(b'}', |it| {
            if it.peek() != Some(b'"') {
                return Err(it.expected("string"));
            }
            let key = it.string()?;
            if !it.accept(b':') {
                return Err(it.expected("\":\""));
            }
            each(it, key)
        })
    }

    /// Reads from the opening bracket, which is next, to `close`.
    fn list(
        &mut self,
        close: u8,
        mut each: impl FnMut(&mut Self) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        self.take(1);
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            return Err(too_deep());
        }
        let mut is_first = true;
        while !self.accept(close) {
            if !is_first && !self.accept(b',') {
                return Err(self.expected(&format!("\",\" or \"{}\"", char::from(close))));
            }
            base::effort::spend(EFFORT_FOR_A_PART);
            each(self)?;
            is_first = false;
        }
        self.depth -= 1;
        Ok(())
    }

    fn scalar(&mut self) -> Result<&'a str, SqlError> {
        if self.peek() == Some(b'"') {
            return self.string();
        }
        let is_in_word = |it: &u8| it.is_ascii_alphanumeric() || b"+-._".contains(it) || *it > 127;
        match self.take(self.rest.bytes().take_while(is_in_word).count()) {
            "" => Err(self.expected("JSON value")),
            word if matches!(word, "null" | "true" | "false") || is_number(word) => Ok(word),
            word => Err(invalid(format!("Token \"{word}\" is invalid."))),
        }
    }

    fn string(&mut self) -> Result<&'a str, SqlError> {
        let (bytes, mut end) = (self.rest.as_bytes(), 1);
        loop {
            end += match bytes[end..] {
                [b'"', ..] => return Ok(self.take(end + 1)),
                [] | [b'\\'] => return Err(invalid("The input string ended unexpectedly.")),
                [b'\\', b'u', a, b, c, d, ..] if [a, b, c, d].iter().all(u8::is_ascii_hexdigit) => {
                    6
                }
                [b'\\', escaped, ..] if b"\"\\/bfnrt".contains(&escaped) => 2,
                [b'\\', ..] => return Err(invalid("An escape sequence is invalid.")),
                [byte @ ..0x20, ..] => {
                    let detail = format!("Character with value {byte:#04x} must be escaped.");
                    return Err(invalid(detail));
                }
                _ => 1,
            };
        }
    }
}

pub(super) fn is_number(word: &str) -> bool {
    let is_digits = |it: &str| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_digit());
    let unsigned = word.strip_prefix('-').unwrap_or(word);
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, "0"));
    let exponent = exponent.strip_prefix(['+', '-']).unwrap_or(exponent);
    [whole, fraction, exponent].into_iter().all(is_digits)
        && (whole == "0" || !whole.starts_with('0'))
}

/// What a string that the scanner has passed stands for.
pub(super) fn unquote(quoted: &str) -> Result<Cow<'_, str>, SqlError> {
    let mut rest = &quoted[1..quoted.len() - 1];
    if !rest.contains('\\') {
        return Ok(rest.into());
    }
    let mut text = String::with_capacity(rest.len());
    while let Some(start) = rest.find('\\') {
        text += &rest[..start];
        rest = &rest[start..];
        let mut units = Vec::new();
        while let Some((digits, after)) = rest.strip_prefix("\\u").map(|it| it.split_at(4)) {
            units.extend(u16::from_str_radix(digits, 16));
            rest = after;
        }
        if units.is_empty() {
            text.push(match rest.as_bytes()[1] {
                b'b' => '\u{8}',
                b'f' => '\u{c}',
                b'n' => '\n',
                b'r' => '\r',
                b't' => '\t',
                itself => itself.into(),
            });
            rest = &rest[2..];
        }
        for character in char::decode_utf16(units) {
            match character.map_err(|_| invalid("Unicode surrogates must come in pairs."))? {
                '\0' => {
                    let message = "unsupported Unicode escape sequence";
                    return Err(SqlError::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
                        .with_detail("\\u0000 cannot be converted to text."));
                }
                character => text.push(character),
            }
        }
    }
    Ok((text + rest).into())
}

fn invalid(detail: impl Into<String>) -> SqlError {
    let message = "invalid input syntax for type json";
    SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message).with_detail(detail)
}

#[cfg(test)]
mod tests {
    use base::effort::{Fault, within};

    use super::*;

    #[test]
    fn the_listing_of_a_documents_parts_can_be_stopped_once_it_has_begun() {
        let text = format!("[{}1]", "1,".repeat(1000));
        let paid_beforehand = (EFFORT_FOR_A_BYTE * text.len()) as u64;
        let outcome = within(paid_beforehand, || outline(&text).is_ok());
        assert_eq!(outcome, Err(Fault::TooCostly));
    }
}
