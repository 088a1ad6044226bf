//! Cutting and joining text. Positions count characters, from 1.

use std::collections::BTreeSet;

use crate::{SqlError, SqlState, Value};

/// The longest text that an expression may build, so that a short query cannot exhaust a shard.
const MAX_BUILT_BYTES: usize = 16 << 20;

fn check_size(bytes: usize) -> Result<(), SqlError> {
    if bytes <= MAX_BUILT_BYTES {
        return Ok(());
    }
    let error = SqlError::new(
        SqlState::PROGRAM_LIMIT_EXCEEDED,
        "requested length too large",
    );
    Err(error.with_detail(format!(
        "An expression may build {MAX_BUILT_BYTES} bytes of text."
    )))
}

pub(super) fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// Splits after `count` characters, or at the nearer end.
fn split(text: &str, count: i64) -> (&str, &str) {
    let next = text.char_indices().nth(count.try_into().unwrap_or(0));
    text.split_at(next.map_or(text.len(), |(offset, _)| offset))
}

/// The first `count` characters, or all but the last `-count`.
pub(super) fn left(text: &str, count: i64) -> &str {
    split(
        text,
        if count < 0 {
            length(text) + count
        } else {
            count
        },
    )
    .0
}

/// The last `count` characters, or all but the first `-count`.
pub(super) fn right(text: &str, count: i64) -> &str {
    split(
        text,
        if count < 0 {
            count.saturating_neg()
        } else {
            length(text) - count
        },
    )
    .1
}

pub(super) fn substring(text: &str, start: i64, count: Option<i64>) -> Result<&str, SqlError> {
    let skipped = start.saturating_sub(1);
    let through_end = match count {
        None => text,
        Some(count @ 0..) => split(text, skipped.saturating_add(count)).0,
        Some(_) => {
            let message = "negative substring length not allowed";
            return Err(SqlError::new(SqlState::SUBSTRING_ERROR, message));
        }
    };
    Ok(split(through_end, skipped).1)
}

/// Where `needle` first starts, or 0.
pub(super) fn position(text: &str, needle: &str) -> i64 {
    text.find(needle)
        .map_or(0, |offset| length(&text[..offset]) + 1)
}

pub(super) fn is_one_of(characters: &str) -> impl Fn(char) -> bool + use<> {
    let characters: BTreeSet<char> = characters.chars().collect();
    move |character| characters.contains(&character)
}

pub(super) fn replace(text: &str, from: &str, to: &str) -> Result<String, SqlError> {
    if from.is_empty() {
        return Ok(text.to_owned());
    }
    let growth = to.len().saturating_sub(from.len());
    check_size(
        text.matches(from)
            .count()
            .saturating_mul(growth)
            .saturating_add(text.len()),
    )?;
    Ok(text.replace(from, to))
}

pub(super) fn repeat(text: &str, count: i64) -> Result<String, SqlError> {
    let count = count.try_into().unwrap_or(0);
    check_size(text.len().saturating_mul(count))?;
    Ok(text.repeat(count))
}

pub(super) fn join(
    pieces: impl Iterator<Item = Result<String, SqlError>>,
) -> Result<Value, SqlError> {
    let mut joined = String::new();
    for piece in pieces {
        joined += &piece?;
        check_size(joined.len())?;
    }
    Ok(joined.into())
}
