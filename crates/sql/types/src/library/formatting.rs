//! `format` and the quoting functions.

use super::{Answer, Arguments, Library, check_size, strings};
use crate::identifier::quote;
use crate::wire::{self, split_digits};
use crate::{SqlError, SqlState, Type, Value};

pub(super) fn define(library: &mut Library) {
    library.lenient("format(text, printed...?) -> text", |a| {
        a.optional(0, |a, _| format(a.text(0)?, &a[1..]))
    });
    library.function("quote_ident(text) -> text", |a| {
        Ok(quote(a.text(0)?).into_owned())
    });
    for rest in ["(text) -> text", "(anyelement) -> text with zone"] {
        library.function(&format!("quote_literal{rest}"), |a| {
            Ok(quote_literal(&as_text(a)?))
        });
        library.lenient(&format!("quote_nullable{rest}"), |a| {
            Ok(a.optional(0, |a, _| as_text(a))?
                .map_or("NULL".to_owned(), |it| quote_literal(&it)))
        });
    }
    library.function("int4(char) -> int4", |a| {
        Ok(i64::from(wire::byte_of_char(a.text(0)?).cast_signed()))
    });
    library.function("int4(oid) -> int4", |a| Ok(i64::from(a.integer(0)? as i32)));
    library.function("oid(T) -> oid for int2 int4", |a| {
        Ok(i64::from(a.integer(0)? as u32))
    });
}

fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!(
        "{prefix}'{}'",
        text.replace('\\', "\\\\").replace('\'', "''")
    )
}

fn as_text(a: &Arguments<'_>) -> Answer<String> {
    Ok(crate::expr::cast(&a[0], Type::Text, &a.style()?)?.to_string())
}

/// Each specifier is `%[position$][-][width]type`.
fn format(mut template: &str, values: &[Value]) -> Answer<String> {
    let (mut output, mut next) = (String::new(), 0);
    let mut take = |position: Option<usize>| {
        next = position.unwrap_or(next + 1);
        values
            .get(next - 1)
            .ok_or_else(|| SqlError::invalid_parameter("too few arguments for format()"))
    };
    while let Some((plain, mut rest)) = template.split_once('%') {
        output += plain;
        if let Some(rest) = rest.strip_prefix('%') {
            (template, output) = (rest, output + "%");
            continue;
        }
        let position = take_position(&mut rest)?;
        let is_left = rest.starts_with('-');
        rest = rest.trim_start_matches('-');
        let width = match rest.strip_prefix('*') {
            Some(after) => {
                rest = after;
                let given = take(take_position(&mut rest)?)?;
                if given.is_null() {
                    0
                } else {
                    width(&given.to_string())?
                }
            }
            None => {
                let digits;
                (digits, rest) = split_digits(rest);
                if digits.is_empty() { 0 } else { width(digits)? }
            }
        };
        let mut characters = rest.chars();
        let text = convert(characters.next(), || take(position))?;
        let blanks = usize::try_from(width.abs() - strings::length(&text)).unwrap_or(0);
        check_size(output.len() + text.len() + blanks)?;
        let blanks = " ".repeat(blanks);
        output += &if is_left || width < 0 {
            text + &blanks
        } else {
            blanks + &text
        };
        template = characters.as_str();
    }
    Ok(output + template)
}

fn take_position(rest: &mut &str) -> Answer<Option<usize>> {
    let (digits, after) = split_digits(rest);
    let Some(after) = after.strip_prefix('$').filter(|_| !digits.is_empty()) else {
        return Ok(None);
    };
    *rest = after;
    match width(digits)? {
        0 => Err(SqlError::invalid_parameter(
            "format specifies argument 0, but arguments are numbered from 1",
        )),
        position => Ok(Some(position as usize)),
    }
}

fn width(text: &str) -> Answer<i64> {
    wire::parse(Type::Integer, text)?
        .as_integer()
        .ok_or_else(SqlError::ill_typed)
}

fn convert<'a>(kind: Option<char>, take: impl FnOnce() -> Answer<&'a Value>) -> Answer<String> {
    let Some(kind @ ('s' | 'I' | 'L')) = kind else {
        let unknown = |kind| format!("unrecognized format() type specifier \"{kind}\"");
        let message = kind.map_or("unterminated format() type specifier".to_owned(), unknown);
        return Err(
            SqlError::invalid_parameter(message).with_hint("For a single \"%\" use \"%%\".")
        );
    };
    Ok(match (kind, take()?) {
        ('s', Value::Null) => String::new(),
        ('s', value) => value.to_string(),
        ('L', Value::Null) => "NULL".to_owned(),
        ('L', value) => quote_literal(&value.to_string()),
        (_, Value::Null) => {
            let message = "null values cannot be formatted as an SQL identifier";
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        (_, value) => quote(&value.to_string()).into_owned(),
    })
}
