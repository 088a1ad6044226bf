//! The two ways to write bytes as text: `\x6100` and `a\000`.

use crate::{SqlError, SqlState};

pub(crate) fn parse(text: &str) -> Result<Vec<u8>, SqlError> {
    text.strip_prefix("\\x")
        .map_or_else(|| unescape(text), from_hex)
}

/// Blanks may stand between bytes.
pub(crate) fn from_hex(text: &str) -> Result<Vec<u8>, SqlError> {
    let digit = |character: char| {
        let invalid =
            || SqlError::invalid_parameter(format!("invalid hexadecimal digit: \"{character}\""));
        character.to_digit(16).ok_or_else(invalid)
    };
    let odd = || SqlError::invalid_parameter("invalid hexadecimal data: odd number of digits");
    let (mut characters, mut bytes) = (text.chars(), Vec::with_capacity(text.len() / 2));
    while let Some(high) = characters.find(|it| !matches!(it, ' ' | '\n' | '\t' | '\r')) {
        bytes.push((digit(high)? << 4 | digit(characters.next().ok_or_else(odd)?)?) as u8);
    }
    Ok(bytes)
}

pub(crate) fn unescape(text: &str) -> Result<Vec<u8>, SqlError> {
    let (mut rest, mut bytes) = (text.as_bytes(), Vec::with_capacity(text.len()));
    loop {
        let byte;
        (byte, rest) = match rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', rest @ ..] => (b'\\', rest),
            [
                b'\\',
                a @ b'0'..=b'3',
                b @ b'0'..=b'7',
                c @ b'0'..=b'7',
                rest @ ..,
            ] => ((a & 7) << 6 | (b & 7) << 3 | c & 7, rest),
            [b'\\', ..] => {
                let message = "invalid input syntax for type bytea";
                return Err(SqlError::new(
                    SqlState::INVALID_TEXT_REPRESENTATION,
                    message,
                ));
            }
            [byte, rest @ ..] => (*byte, rest),
        };
        bytes.push(byte);
    }
}
