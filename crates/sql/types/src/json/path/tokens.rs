//! Divides the text of a path into tokens.

use crate::wire::split_digits;
use crate::{Numeric, SqlError, SqlState};

#[derive(PartialEq)]
pub(super) enum Token {
    Symbol(&'static str),
    /// A keyword, or a key without quotes.
    Word(String),
    String(String),
    Variable(String),
    Number {
        value: Numeric,
        is_integer: bool,
    },
    End,
}

/// Each comes before those that it starts with.
const SYMBOLS: [&str; 27] = [
    "&&", "||", "**", "<=", "<>", "==", "!=", ">=", "!", "<", ">", "?", "%", "$", ".", "[", "]",
    "{", "}", "(", ")", "@", ",", "*", "-", "+", "/",
];

pub(super) fn syntax_error(near: &str) -> SqlError {
    let message = match near.split_ascii_whitespace().next() {
        None => "syntax error at end of jsonpath input".to_owned(),
        Some(word) => format!("syntax error at or near \"{word}\" of jsonpath input"),
    };
    SqlError::new(SqlState::SYNTAX_ERROR, message)
}

fn is_in_word(character: char) -> bool {
    !character.is_ascii_whitespace() && !"?%$.[]{}()|&!=<>@#,*:-+/\\\"".contains(character)
}

/// Takes the next token from the start of `rest`.
pub(super) fn take(rest: &mut &str) -> Result<Token, SqlError> {
    *rest = rest.trim_ascii_start();
    while skip(rest, "/*") {
        let (_, after) = rest.split_once("*/").ok_or_else(|| syntax_error(""))?;
        *rest = after.trim_ascii_start();
    }
    if rest.is_empty() {
        Ok(Token::End)
    } else if let Some(number) = number(rest)? {
        Ok(number)
    } else if skip(rest, "\"") {
        quoted(rest).map(Token::String)
    } else if skip(rest, "$\"") {
        quoted(rest).map(Token::Variable)
    } else if let Some(named) = rest.strip_prefix('$').filter(|it| word_length(it) > 0) {
        let name;
        (name, *rest) = named.split_at(word_length(named));
        Ok(Token::Variable(name.to_owned()))
    } else if let Some(symbol) = SYMBOLS.into_iter().find(|it| skip(rest, it)) {
        Ok(Token::Symbol(if symbol == "<>" { "!=" } else { symbol }))
    } else if rest.starts_with(|it| it == '\\' || is_in_word(it)) {
        unescaped(rest, is_in_word).map(Token::Word)
    } else {
        Err(syntax_error(rest))
    }
}

fn skip(rest: &mut &str, start: &str) -> bool {
    rest.strip_prefix(start).map(|it| *rest = it).is_some()
}

fn word_length(text: &str) -> usize {
    text.find(|it| !is_in_word(it)).unwrap_or(text.len())
}

/// A number as ECMAScript writes it, unless a word that is longer still starts here.
fn number(rest: &mut &str) -> Result<Option<Token>, SqlError> {
    let whole = match split_digits(rest).0 {
        digits if digits.starts_with('0') => "0",
        digits => digits,
    };
    let (mut fraction, mut after) = ("", &rest[whole.len()..]);
    if skip(&mut after, ".") {
        (fraction, after) = split_digits(after);
    }
    if whole.is_empty() && fraction.is_empty() {
        return Ok(None);
    }
    if let Some(signed) = after.strip_prefix(['e', 'E']) {
        let (exponent, beyond) = split_digits(signed.strip_prefix(['+', '-']).unwrap_or(signed));
        if !exponent.is_empty() {
            after = beyond;
        }
    }
    let text = &rest[..rest.len() - after.len()];
    if word_length(rest) > text.len() + 1 {
        return Ok(None);
    }
    if after.starts_with(is_in_word) {
        return Err(syntax_error(rest));
    }
    *rest = after;
    let (value, is_integer) = (text.parse()?, text == whole);
    Ok(Some(Token::Number { value, is_integer }))
}

fn quoted(rest: &mut &str) -> Result<String, SqlError> {
    let text = unescaped(rest, |it| it != '"')?;
    skip(rest, "\"")
        .then_some(text)
        .ok_or_else(|| syntax_error(""))
}

fn unescaped(rest: &mut &str, belongs: fn(char) -> bool) -> Result<String, SqlError> {
    let mut text = String::new();
    loop {
        let end = rest.find(|it| it == '\\' || !belongs(it));
        let plain;
        (plain, *rest) = rest.split_at(end.unwrap_or(rest.len()));
        text.push_str(plain);
        if !skip(rest, "\\") {
            return Ok(text);
        }
        text.push(escape(rest)?);
    }
}

/// What follows a backslash.
fn escape(rest: &mut &str) -> Result<char, SqlError> {
    let letter = rest.chars().next().ok_or_else(|| syntax_error(""))?;
    *rest = &rest[letter.len_utf8()..];
    let code = match letter {
        'b' => 0x08,
        't' => 0x09,
        'n' => 0x0a,
        'v' => 0x0b,
        'f' => 0x0c,
        'r' => 0x0d,
        'x' => hexadecimal(rest, 2)?,
        'u' => match code_unit(rest)? {
            high @ 0xd800..0xdc00 if skip(rest, "\\u") => match code_unit(rest)? {
                low @ 0xdc00..0xe000 => 0x10000 + ((high & 0x3ff) << 10) + (low & 0x3ff),
                _ => high,
            },
            code => code,
        },
        other => other.into(),
    };
    if code == 0 {
        let message = "unsupported Unicode escape sequence";
        return Err(SqlError::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
            .with_detail("\\u0000 cannot be converted to text."));
    }
    char::from_u32(code).ok_or_else(|| {
        let message = "invalid input syntax for type jsonpath";
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
            .with_detail("A Unicode escape stands for no character.")
    })
}

fn code_unit(rest: &mut &str) -> Result<u32, SqlError> {
    if !skip(rest, "{") {
        return hexadecimal(rest, 4);
    }
    let length = rest.find('}').filter(|it| *it <= 6);
    let code = hexadecimal(rest, length.ok_or_else(|| syntax_error(rest))?)?;
    skip(rest, "}");
    Ok(code)
}

fn hexadecimal(rest: &mut &str, length: usize) -> Result<u32, SqlError> {
    let digits = rest.get(..length).filter(|it| !it.starts_with('+'));
    let code = digits.and_then(|it| u32::from_str_radix(it, 16).ok());
    let code = code.ok_or_else(|| syntax_error(rest))?;
    *rest = &rest[length..];
    Ok(code)
}
