//! Measuring, cutting and joining text. Positions count characters, from 1.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{Answer, Arguments, Library, check_size};
use crate::{Locale, SqlError, SqlState, Value};

const EFFORT_FOR_A_LOOKUP: usize = 32;

pub(super) fn define(library: &mut Library) {
    define_measures(library);
    define_cuts(library);
    define_joins(library);
    define_rewrites(library);
}

fn define_measures(library: &mut Library) {
    library.function("length char_length character_length(text) -> int4", |a| {
        Ok(length(a.text(0)?))
    });
    library.function("length char_length character_length(bpchar) -> int4", |a| {
        Ok(length(a.text(0)?.trim_end_matches(' ')))
    });
    library.function("octet_length(T) -> int4 for text bpchar", |a| {
        Ok(a.text(0)?.len() as i64)
    });
    library.function("bit_length(text) -> int4", |a| {
        Ok(8 * a.text(0)?.len() as i64)
    });
    library.function("position strpos(text, text) -> int4", |a| {
        let text = a.text(0)?;
        Ok(text
            .find(a.text(1)?)
            .map_or(0, |offset| length(&text[..offset]) + 1))
    });
    library.function("^@ starts_with(text, text) -> bool", |a| {
        Ok(a.text(0)?.starts_with(a.text(1)?))
    });
    library.function("ascii(text) -> int4", |a| {
        Ok(a.text(0)?.chars().next().map_or(0, |it| it as i64))
    });
}

fn define_cuts(library: &mut Library) {
    library.function("substr substring(text, int4, int4?) -> text", |a| {
        Ok(Value::from(slice(
            a.text(0)?,
            span(a.integer(1)?, a.optional(2, Arguments::integer)?)?,
        )))
    });
    library.function("left(text, int4) -> text", |a| {
        let (text, count) = (a.text(0)?, a.integer(1)?);
        Ok(Value::from(
            split(
                text,
                if count < 0 {
                    length(text) + count
                } else {
                    count
                },
            )
            .0,
        ))
    });
    library.function("right(text, int4) -> text", |a| {
        let (text, count) = (a.text(0)?, a.integer(1)?);
        Ok(Value::from(
            split(
                text,
                if count < 0 {
                    count.saturating_neg()
                } else {
                    length(text) - count
                },
            )
            .1,
        ))
    });
    library.function("btrim(text, text?) -> text", |a| {
        Ok(Value::from(a.text(0)?.trim_matches(is_trimmed(a)?)))
    });
    library.function("ltrim(text, text?) -> text", |a| {
        Ok(Value::from(a.text(0)?.trim_start_matches(is_trimmed(a)?)))
    });
    library.function("rtrim(text, text?) -> text", |a| {
        Ok(Value::from(a.text(0)?.trim_end_matches(is_trimmed(a)?)))
    });
    library.function("split_part(text, text, int4) -> text", split_part);
}

fn define_joins(library: &mut Library) {
    library.function("|| textcat(text, text) -> text", |a| {
        join([a.text(0)?, a.text(1)?])
    });
    library.function("||(text, anynonarray) -> text", |a| {
        join([a.text(0)?, a.text(1)?])
    });
    library.function("||(anynonarray, text) -> text", |a| {
        join([a.text(0)?, a.text(1)?])
    });
    library.lenient("concat(printed...) -> text", |a| join_present(a, ""));
    library.lenient("concat_ws(text, printed...) -> text", |a| {
        let separator = a.optional(0, Arguments::text)?;
        separator.map(|it| join_present(&a[1..], it)).transpose()
    });
    library.function("repeat(text, int4) -> text", |a| {
        let (text, count) = (a.text(0)?, a.integer(1)?.try_into().unwrap_or(0));
        check_size(text.len().saturating_mul(count))?;
        Ok(text.repeat(count))
    });
    library.function("lpad(text, int4, text?) -> text", |a| {
        pad(a).map(|(text, fill)| fill + text)
    });
    library.function("rpad(text, int4, text?) -> text", |a| {
        pad(a).map(|(text, fill)| [text, &fill].concat())
    });
}

fn define_rewrites(library: &mut Library) {
    library.function("lower(text) -> text with locale", |a| {
        Ok(a.locale.lower(a.text(0)?))
    });
    library.function("upper(text) -> text with locale", |a| {
        Ok(a.locale.upper(a.text(0)?))
    });
    library.function("initcap(text) -> text with locale", |a| {
        Ok(capitalise(a.text(0)?, a.locale))
    });
    library.function("reverse(text) -> text", |a| {
        Ok(a.text(0)?.chars().rev().collect::<String>())
    });
    library.function("replace(text, text, text) -> text", |a| {
        replace(a.text(0)?, a.text(1)?, a.text(2)?)
    });
    library.function("translate(text, text, text) -> text", |a| {
        Ok(translate(a.text(0)?, a.text(1)?, a.text(2)?))
    });
    library.function("overlay(text, text, int4, int4?) -> text", |a| {
        let (text, inset) = (a.text(0)?, a.text(1)?);
        let (before, after) = around(a, length(inset))?;
        join([slice(text, before), inset, slice(text, after)])
    });
    library.function("chr(int4) -> text", |a| {
        character(a.integer(0)?).map(String::from)
    });
}

pub(super) fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// Splits after `count` characters, or at the nearer end.
pub(super) fn split(text: &str, count: i64) -> (&str, &str) {
    let next = text.char_indices().nth(count.try_into().unwrap_or(0));
    text.split_at(next.map_or(text.len(), |(offset, _)| offset))
}

fn slice(text: &str, span: Range<i64>) -> &str {
    split(split(text, span.end).0, span.start).1
}

/// The offsets that `substring` takes. They may lie beyond either end.
pub(super) fn span(start: i64, count: Option<i64>) -> Answer<Range<i64>> {
    let skipped = start.saturating_sub(1);
    match count {
        None => Ok(skipped..i64::MAX),
        Some(count @ 0..) => Ok(skipped..skipped.saturating_add(count)),
        Some(_) => Err(SqlError::new(
            SqlState::SUBSTRING_ERROR,
            "negative substring length not allowed",
        )),
    }
}

/// The offsets that `overlay` keeps before its inset, and after it.
pub(super) fn around(a: &Arguments<'_>, inset_length: i64) -> Answer<(Range<i64>, Range<i64>)> {
    let (start, count) = (a.integer(2)?, a.optional(3, Arguments::integer)?);
    let before = span(1, Some(start.saturating_sub(1)))?;
    let end = start.saturating_add(count.unwrap_or(inset_length));
    crate::Type::Integer.narrow(end.into())?;
    Ok((before, span(end, None)?))
}

fn is_trimmed(a: &Arguments<'_>) -> Answer<impl Fn(char) -> bool + use<>> {
    let characters = a.optional(1, Arguments::text)?.unwrap_or(" ");
    base::effort::spend(EFFORT_FOR_A_LOOKUP * characters.len());
    let characters: BTreeSet<char> = characters.chars().collect();
    Ok(move |character| characters.contains(&character))
}

fn split_part(a: &Arguments<'_>) -> Answer {
    let (text, delimiter, position) = (a.text(0)?, a.text(1)?, a.integer(2)?);
    let count = if delimiter.is_empty() {
        1
    } else {
        text.split(delimiter).count() as i64
    };
    let index = match position {
        0 => {
            return Err(SqlError::invalid_parameter(
                "field position must not be zero",
            ));
        }
        1.. => position - 1,
        _ => count + position,
    };
    let part = match usize::try_from(index) {
        Ok(0) if delimiter.is_empty() => Some(text),
        Ok(index) if !delimiter.is_empty() => text.split(delimiter).nth(index),
        _ => None,
    };
    Ok(part.unwrap_or("").into())
}

/// The text, cut to the length that is asked for, and the filling that brings it to that.
fn pad<'a>(a: &Arguments<'a>) -> Answer<(&'a str, String)> {
    let (wanted, filler) = (
        a.integer(1)?,
        a.optional(2, Arguments::text)?.unwrap_or(" "),
    );
    let text = split(a.text(0)?, wanted).0;
    let lacking = wanted.saturating_sub(length(text)).try_into().unwrap_or(0);
    check_size(lacking)?;
    Ok((text, filler.chars().cycle().take(lacking).collect()))
}

fn capitalise(text: &str, locale: Locale) -> String {
    let mut is_in_word = false;
    let recase = |letter: char| {
        let recased = match is_in_word {
            true => locale.to_lower(letter),
            false => locale.to_upper(letter),
        };
        is_in_word = locale.is_alphanumeric(recased);
        recased
    };
    text.chars().map(recase).collect()
}

fn replace(text: &str, from: &str, to: &str) -> Answer<String> {
    if from.is_empty() {
        return Ok(text.to_owned());
    }
    let growth = to
        .len()
        .saturating_sub(from.len())
        .saturating_mul(text.matches(from).count());
    check_size(growth.saturating_add(text.len()))?;
    Ok(text.replace(from, to))
}

fn translate(text: &str, from: &str, to: &str) -> String {
    let (mut table, mut to) = (base::HashMap::default(), to.chars());
    for character in from.chars() {
        table.entry(character).or_insert(to.next());
    }
    text.chars()
        .filter_map(|it| table.get(&it).copied().unwrap_or(Some(it)))
        .collect()
}

fn character(code: i64) -> Answer<char> {
    let message = match (code, u32::try_from(code).ok().and_then(char::from_u32)) {
        (..0, _) => {
            return Err(SqlError::invalid_parameter(
                "character number must be positive",
            ));
        }
        (0, _) => "null character not permitted".to_owned(),
        (_, Some(character)) => return Ok(character),
        (..=0x10_ffff, None) => format!("requested character not valid for encoding: {code}"),
        (_, None) => format!("requested character too large for encoding: {code}"),
    };
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

pub(super) fn join(pieces: impl IntoIterator<Item: AsRef<str>>) -> Answer<String> {
    let mut joined = String::new();
    for piece in pieces {
        base::effort::spend(piece.as_ref().len());
        joined += piece.as_ref();
        check_size(joined.len())?;
    }
    Ok(joined)
}

fn join_present(values: &[Value], separator: &str) -> Answer<String> {
    let present = values.iter().filter(|value| !value.is_null());
    join(
        present
            .flat_map(|it| [separator.to_owned(), it.to_string()])
            .skip(1),
    )
}
