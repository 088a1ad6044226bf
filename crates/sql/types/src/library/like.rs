//! The patterns of `LIKE`.

use super::{Arguments, Library};
use crate::{SqlError, SqlState};

const EFFORT_FOR_A_STEP: usize = 4;

pub(super) fn define(library: &mut Library) {
    let plain = |a: &Arguments<'_>| matches(a.text(0)?, a.text(1)?);
    let caseless =
        |a: &Arguments<'_>| matches(&a.locale.lower(a.text(0)?), &a.locale.lower(a.text(1)?));
    library.function("~~ like(T, text) -> bool for text bpchar", plain);
    library.function("!~~(T, text) -> bool for text bpchar", move |a| {
        Ok(!plain(a)?)
    });
    library.function("~~*(T, text) -> bool with locale for text bpchar", caseless);
    library.function(
        "!~~*(T, text) -> bool with locale for text bpchar",
        move |a| Ok(!caseless(a)?),
    );
    let bytewise = |a: &Arguments<'_>| {
        let text = |index| {
            a.bytes(index)
                .map(|it| it.iter().copied().map(char::from).collect::<String>())
        };
        matches(&text(0)?, &text(1)?)
    };
    library.function("~~(bytea, bytea) -> bool", bytewise);
    library.function("!~~(bytea, bytea) -> bool", move |a| Ok(!bytewise(a)?));
    library.function("like_escape(text, text) -> text", |a| {
        escape_with_backslash(a.text(0)?, a.text(1)?)
    });
}

/// Only the latest `%` is ever retried, so the time is at worst the product of the two lengths.
fn matches(text: &str, pattern: &str) -> Result<bool, SqlError> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut latest_wildcard = None;
    loop {
        base::effort::spend(EFFORT_FOR_A_STEP);
        let before = text.clone();
        let Some(character) = text.next() else {
            return Ok(pattern.all(|wanted| wanted == '%'));
        };
        let fits = match pattern.next() {
            Some('%') if pattern.as_str().is_empty() => return Ok(true),
            Some('%') => {
                // It first matches nothing, and one more character at each retry.
                latest_wildcard = Some((before.clone(), pattern.clone()));
                text = before;
                true
            }
            Some('_') => true,
            Some('\\') => pattern.next().ok_or_else(dangling_escape)? == character,
            wanted => wanted == Some(character),
        };
        if !fits {
            let Some((text_after, pattern_after)) = &mut latest_wildcard else {
                return Ok(false);
            };
            text_after.next();
            (text, pattern) = (text_after.clone(), pattern_after.clone());
        }
    }
}

/// Rewrites a pattern whose escape character is `escape`, or that has none, into the usual form.
fn escape_with_backslash(pattern: &str, escape: &str) -> Result<String, SqlError> {
    let escape = escape_character(escape)?;
    let mut rewritten = String::new();
    let mut characters = pattern.chars();
    while let Some(character) = characters.next() {
        if Some(character) == escape {
            rewritten.push('\\');
            rewritten.extend(characters.next());
        } else if character == '\\' {
            rewritten.push_str("\\\\");
        } else {
            rewritten.push(character);
        }
    }
    Ok(rewritten)
}

pub(super) fn escape_character(escape: &str) -> Result<Option<char>, SqlError> {
    let mut escapes = escape.chars();
    let (escape, None) = (escapes.next(), escapes.next()) else {
        let error = SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, "invalid escape string");
        return Err(error.with_hint("Escape string must be empty or one character."));
    };
    Ok(escape)
}

fn dangling_escape() -> SqlError {
    let message = "LIKE pattern must not end with escape character";
    SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, message)
}
