//! The operators and functions that take a regular expression, `SIMILAR TO` among them.

mod matcher;
mod similar;
mod translate;

use std::rc::Rc;

use self::matcher::{Groups, Matcher};
use self::translate::Flags;
use super::sets::singly;
use super::{Answer, Arguments, Library, check_size, strings};
use crate::composite::check_count;
use crate::{Array, SqlError, Type, Value};

pub(super) fn define(library: &mut Library) {
    for (symbol, flags) in [("~", ""), ("~*", "i")] {
        let test = move |a: &Arguments<'_>| {
            Matcher::get(a.text(1)?, Flags::parse(flags)?)?.is_match(a.text(0)?)
        };
        library.function(&format!("{symbol}(T, text) -> bool for text bpchar"), test);
        library.function(
            &format!("!{symbol}(T, text) -> bool for text bpchar"),
            move |a| Ok(!test(a)?),
        );
    }
    library.function("regexp_like(text, text, text?) -> bool", |a| {
        single(a, 2, "regexp_like")?.is_match(a.text(0)?)
    });
    library.function("similar_to_escape(text, text?) -> text", |a| {
        similar::to_regex(a.text(0)?, a.optional(1, Arguments::text)?.unwrap_or("\\"))
    });
    library.function("substring(text, text) -> text", |a| {
        substring(a.text(0)?, a.text(1)?)
    });
    library.function("substring(text, text, text) -> text", |a| {
        substring(a.text(0)?, &similar::to_regex(a.text(1)?, a.text(2)?)?)
    });
    library.function("regexp_replace(text, text, text, text?) -> text", replace);
    library.function("regexp_match(text, text, text?) -> text[]", |a| {
        let (text, matcher) = (a.text(0)?, single(a, 2, "regexp_match")?);
        matcher
            .find(text, 0)?
            .map(|groups| captured(text, &groups))
            .transpose()
    });
    library.rows("regexp_matches(text, text, text?) -> text[]", |a| {
        let (text, flags) = (a.text(0)?, flags(a, 2)?);
        let all = Matcher::get(a.text(1)?, flags)?.find_all(text, 0, flags.count())?;
        Ok(singly(
            all.iter()
                .map(|groups| captured(text, groups))
                .collect::<Answer<Vec<_>>>()?,
        ))
    });
    library.function("regexp_split_to_array(text, text, text?) -> text[]", |a| {
        Array::list(Type::Text, split(a, "regexp_split_to_array")?)
    });
    library.rows("regexp_split_to_table(text, text, text?) -> text", |a| {
        Ok(singly(split(a, "regexp_split_to_table")?))
    });
    library.function("regexp_count(text, text, int4?, text?) -> int4", |a| {
        let matcher = single(a, 3, "regexp_count")?;
        Ok(start(a)?
            .map_or(Ok(Vec::new()), |start| {
                matcher.find_all(a.text(0)?, start, usize::MAX)
            })?
            .len() as i64)
    });
    library.function(
        "regexp_substr(text, text, int4?, int4?, text?) -> text",
        |a| {
            let (text, matcher, count) = (
                a.text(0)?,
                single(a, 4, "regexp_substr")?,
                positive(a, 3, "n")? as usize,
            );
            let all =
                start(a)?.map_or(Ok(Vec::new()), |start| matcher.find_all(text, start, count))?;
            Ok(all
                .get(count - 1)
                .map(|groups| Value::from(&text[groups.whole.clone()])))
        },
    );
}

fn flags(a: &Arguments<'_>, index: usize) -> Answer<Flags> {
    Flags::parse(a.optional(index, Arguments::text)?.unwrap_or(""))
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

fn positive(a: &Arguments<'_>, index: usize, name: &str) -> Answer<i64> {
    match a.optional(index, Arguments::integer)?.unwrap_or(1) {
        number @ 1.. => Ok(number),
        number => Err(SqlError::invalid_parameter(format!(
            "invalid value for parameter \"{name}\": {number}"
        ))),
    }
}

/// The offset of the character that the third argument numbers, unless that is past the end.
fn start(a: &Arguments<'_>) -> Answer<Option<usize>> {
    let (text, skipped) = (a.text(0)?, positive(a, 2, "start")? - 1);
    Ok((skipped <= strings::length(text)).then(|| strings::split(text, skipped).0.len()))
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

fn substring(text: &str, pattern: &str) -> Answer {
    let groups = Matcher::get(pattern, Flags::default())?.find(text, 0)?;
    Ok(groups
        .map(|groups| pieces(text, &groups).swap_remove(0))
        .into())
}

fn replace(a: &Arguments<'_>) -> Answer<String> {
    let (text, flags, mut output, mut copied) = (a.text(0)?, flags(a, 3)?, String::new(), 0);
    for groups in Matcher::get(a.text(1)?, flags)?.find_all(text, 0, flags.count())? {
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
