//! The operators and functions that take a regular expression, `SIMILAR TO` among them.

mod alphabet;
mod automaton;
mod boundaries;
mod dissect;
mod flags;
mod matcher;
mod references;
mod similar;
mod simulation;
mod translate;
mod tree;

use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use self::flags::Flags;
use self::matcher::{Groups, Matcher};
use super::sets::singly;
use super::{Answer, Arguments, Library, check_size, strings};
use crate::composite::check_count;
use crate::effort::BYTE;
use crate::{Array, Locale, SqlError, Type, Value};

pub(crate) fn is_match(text: &str, pattern: &str, flags: &str, locale: Locale) -> Answer<bool> {
    Matcher::get(pattern, Flags::parse(flags, locale)?)?.is_match(text)
}

pub(super) fn define(library: &mut Library) {
    for (symbol, flags) in [("~", ""), ("~*", "i")] {
        let test = move |a: &Arguments<'_>| is_match(a.text(0)?, a.text(1)?, flags, a.locale);
        library.function(
            &format!("{symbol}(T, text) -> bool with locale for text bpchar"),
            test,
        );
        library.function(
            &format!("!{symbol}(T, text) -> bool with locale for text bpchar"),
            move |a| Ok(!test(a)?),
        );
    }
    library.function("regexp_like(text, text, text?) -> bool with locale", |a| {
        single(a, 2, "regexp_like")?.is_match(a.text(0)?)
    });
    library.function("similar_to_escape(text, text?) -> text", |a| {
        similar::to_regex(a.text(0)?, a.optional(1, Arguments::text)?.unwrap_or("\\"))
    });
    library.function("substring(text, text) -> text with locale", |a| {
        substring(a, a.text(1)?)
    });
    library.function("substring(text, text, text) -> text with locale", |a| {
        substring(a, &similar::to_regex(a.text(1)?, a.text(2)?)?)
    });
    define_replacements(library);
}

fn define_replacements(library: &mut Library) {
    library.function(
        "regexp_replace(text, text, text, text?) -> text with locale",
        |a| {
            let flags = flags(a, 3)?;
            replace(
                a,
                Matcher::get(a.text(1)?, flags)?.find_all(a.text(0)?, 0, flags.count())?,
            )
        },
    );
    library.function(
        "regexp_replace(text, text, text, int4, int4?, text?) -> text with locale",
        |a| {
            let matcher = Matcher::get(a.text(1)?, flags(a, 5)?)?;
            match a.get(4).and_then(Value::as_integer) {
                Some(0) => replace(a, matches_from(a, &matcher, 3, usize::MAX)?),
                _ => replace(a, Vec::from_iter(nth_match(a, &matcher, 3)?)),
            }
        },
    );
    define_extractions(library);
}

fn define_extractions(library: &mut Library) {
    library.function(
        "regexp_match(text, text, text?) -> text[] with locale",
        |a| {
            let (text, matcher) = (a.text(0)?, single(a, 2, "regexp_match")?);
            matcher
                .find(text)?
                .map(|groups| captured(text, &groups))
                .transpose()
        },
    );
    library.rows(
        "regexp_matches(text, text, text?) -> text[] with locale",
        |a| {
            let (text, flags) = (a.text(0)?, flags(a, 2)?);
            let all = Matcher::get(a.text(1)?, flags)?.find_all(text, 0, flags.count())?;
            Ok(singly(
                all.iter()
                    .map(|groups| captured(text, groups))
                    .collect::<Answer<Vec<_>>>()?,
            ))
        },
    );
    library.function(
        "regexp_split_to_array(text, text, text?) -> text[] with locale",
        |a| Array::list(Type::Text, split(a, "regexp_split_to_array")?),
    );
    library.rows(
        "regexp_split_to_table(text, text, text?) -> text with locale",
        |a| Ok(singly(split(a, "regexp_split_to_table")?)),
    );
    library.function(
        "regexp_count(text, text, int4?, text?) -> int4 with locale",
        |a| Ok(matches_from(a, &*single(a, 3, "regexp_count")?, 2, usize::MAX)?.len() as i64),
    );
    library.function(
        "regexp_substr(text, text, int4?, int4?, text?, int4?) -> text with locale",
        |a| {
            let (text, found) = (
                a.text(0)?,
                nth_match(a, &*single(a, 4, "regexp_substr")?, 2)?,
            );
            Ok(part(a, found, 5)?.map(|part| Value::from(&text[part])))
        },
    );
    library.function(
        "regexp_instr(text, text, int4?, int4?, int4?, text?, int4?) -> int4 with locale",
        |a| {
            let (text, found) = (
                a.text(0)?,
                nth_match(a, &*single(a, 5, "regexp_instr")?, 2)?,
            );
            let wants_end = within(a, 4, "endoption", 0..=1)? == 1;
            let offset =
                part(a, found, 6)?.map(|part| if wants_end { part.end } else { part.start });
            Ok(offset.map_or(0, |offset| strings::length(&text[..offset]) + 1))
        },
    );
}

fn flags(a: &Arguments<'_>, index: usize) -> Answer<Flags> {
    Flags::parse(a.optional(index, Arguments::text)?.unwrap_or(""), a.locale)
}

/// The pattern of a function that has no use for the flag `g`.
fn single(a: &Arguments<'_>, flags_index: usize, function: &str) -> Answer<Rc<Matcher>> {
    let flags = flags(a, flags_index)?;
    if flags.is_global {
        return Err(SqlError::invalid_parameter(format!(
            "{function}() does not support the \"global\" option"
        )));
    }
    Matcher::get(a.text(1)?, flags)
}

/// An optional number, which by default is the least that is allowed.
fn within(
    a: &Arguments<'_>,
    index: usize,
    name: &str,
    allowed: RangeInclusive<i64>,
) -> Answer<i64> {
    match a
        .optional(index, Arguments::integer)?
        .unwrap_or(*allowed.start())
    {
        number if allowed.contains(&number) => Ok(number),
        number => Err(SqlError::invalid_parameter(format!(
            "invalid value for parameter \"{name}\": {number}"
        ))),
    }
}

/// Up to `count` matches, from the character that the argument at `index` numbers.
fn matches_from(
    a: &Arguments<'_>,
    matcher: &Matcher,
    index: usize,
    count: usize,
) -> Answer<Vec<Groups>> {
    let (text, skipped) = (a.text(0)?, within(a, index, "start", 1..=i64::MAX)? - 1);
    if skipped > strings::length(text) {
        return Ok(Vec::new());
    }
    matcher.find_all(text, strings::split(text, skipped).0.len(), count)
}

/// The argument at `index` says where to start, and the next one which match is wanted.
fn nth_match(a: &Arguments<'_>, matcher: &Matcher, index: usize) -> Answer<Option<Groups>> {
    let count = within(a, index + 1, "n", 1..=i64::MAX)? as usize;
    Ok(matches_from(a, matcher, index, count)?
        .into_iter()
        .nth(count - 1))
}

/// The group that the argument at `index` numbers, where 0 is the whole.
fn part(a: &Arguments<'_>, found: Option<Groups>, index: usize) -> Answer<Option<Range<usize>>> {
    let number = within(a, index, "subexpr", 0..=i64::MAX)? as usize;
    Ok(found.and_then(|Groups { whole, parts }| match number {
        0 => Some(whole),
        1 if parts.is_empty() => Some(whole),
        _ => parts.into_iter().nth(number - 1)?,
    }))
}

/// What each pair of parentheses matched or, if there are none, the whole.
fn pieces(text: &str, groups: &Groups) -> Vec<Value> {
    match &groups.parts[..] {
        [] => vec![text[groups.whole.clone()].into()],
        parts => parts
            .iter()
            .map(|part| part.clone().map(|it| &text[it]).into())
            .collect(),
    }
}

fn captured(text: &str, groups: &Groups) -> Answer<Array> {
    Array::list(Type::Text, pieces(text, groups))
}

fn substring(a: &Arguments<'_>, pattern: &str) -> Answer {
    let text = a.text(0)?;
    let groups = Matcher::get(pattern, Flags::parse("", a.locale)?)?.find(text)?;
    Ok(groups
        .map(|groups| pieces(text, &groups).swap_remove(0))
        .into())
}

fn replace(a: &Arguments<'_>, matches: Vec<Groups>) -> Answer<String> {
    let (text, mut output, mut copied) = (a.text(0)?, String::new(), 0);
    for groups in matches {
        base::effort::spend(BYTE * a.text(2)?.len());
        output += &text[copied..groups.whole.start];
        copied = groups.whole.end;
        let mut replacement = a.text(2)?.chars().peekable();
        while let Some(character) = replacement.next() {
            let escaped = replacement
                .next_if(|next| character == '\\' && matches!(next, '1'..='9' | '&' | '\\'));
            match escaped {
                None | Some('\\') => output.push(character),
                Some('&') => output += &text[groups.whole.clone()],
                Some(digit) => {
                    let part = groups
                        .parts
                        .get(digit as usize - '1' as usize)
                        .cloned()
                        .flatten();
                    output += part.map_or("", |part| &text[part]);
                }
            }
            check_size(output.len())?;
        }
    }
    Ok(output + &text[copied..])
}

/// An empty match splits nothing at either end, nor just after another match.
fn split(a: &Arguments<'_>, function: &str) -> Answer<Vec<Value>> {
    let (text, mut pieces, mut start) = (a.text(0)?, Vec::new(), 0);
    for Groups { whole, .. } in single(a, 2, function)?.find_all(text, 0, usize::MAX)? {
        if whole.start < text.len() && whole.end > start {
            pieces.push(text[start..whole.start].into());
            start = whole.end;
        }
    }
    pieces.push(text[start..].into());
    check_count(pieces.len()).map(|()| pieces)
}
