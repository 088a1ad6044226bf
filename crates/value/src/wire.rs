//! Values as PostgreSQL's clients send and expect them.

use std::io::Write;

use bytes::BufMut;

use crate::{Numeric, SqlError, SqlState, Type, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Binary,
}

/// Reads a parameter or a field of `COPY` that is not null.
pub fn read(ty: Type, format: Format, mut bytes: &[u8]) -> Result<Value, SqlError> {
    let rest = &mut bytes;
    let value = match (format, ty) {
        (Format::Text, _) | (_, Type::Text) => return parse(ty, utf8(bytes)?),
        (_, Type::Boolean) => Value::Boolean(take(rest)? != [0]),
        (_, Type::SmallInt) => Value::Integer(i16::from_be_bytes(take(rest)?).into()),
        (_, Type::Integer) => Value::Integer(i32::from_be_bytes(take(rest)?).into()),
        (_, Type::BigInt) => Value::Integer(i64::from_be_bytes(take(rest)?)),
        (_, Type::Numeric) => Value::Numeric(Numeric::read_binary(rest)?),
    };
    if !bytes.is_empty() {
        let message = "incorrect binary data format";
        return Err(SqlError::new(
            SqlState::INVALID_BINARY_REPRESENTATION,
            message,
        ));
    }
    Ok(value)
}

/// Reads a literal.
pub fn parse(ty: Type, text: &str) -> Result<Value, SqlError> {
    match ty {
        Type::Boolean => parse_boolean(text).map(Value::Boolean),
        Type::SmallInt | Type::Integer | Type::BigInt => parse_integer(ty, text),
        Type::Numeric => text.parse().map(Value::Numeric),
        Type::Text => Ok(text.into()),
    }
}

/// Checks that a client's bytes are UTF-8 without a NUL.
pub fn utf8(bytes: &[u8]) -> Result<&str, SqlError> {
    let valid = bytes.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    let bad = &bytes[valid.find('\0').unwrap_or(valid.len())..];
    let promised_length = match bad.first().map(|byte| byte.leading_ones()) {
        None => return Ok(valid),
        Some(length @ 2..=4) => length as usize,
        Some(_) => 1,
    };
    let shown = bad.iter().take(promised_length);
    let shown: Vec<_> = shown.map(|byte| format!("{byte:#04x}")).collect();
    let message = format!(
        "invalid byte sequence for encoding \"UTF8\": {}",
        shown.join(" ")
    );
    Err(SqlError::new(
        SqlState::CHARACTER_NOT_IN_REPERTOIRE,
        message,
    ))
}

/// Appends `value` without its length. A null has no bytes: the caller's framing marks it.
pub fn write(value: &Value, ty: Type, format: Format, out: &mut impl BufMut) {
    match (format, value) {
        (_, Value::Null) => {}
        (_, Value::Text(text)) => out.put_slice(text.as_bytes()),
        (Format::Text, _) => write!(out.writer(), "{value}").expect("the buffer grows"),
        (Format::Binary, Value::Boolean(truth)) => out.put_u8((*truth).into()),
        (Format::Binary, Value::Integer(integer)) => {
            out.put_int(*integer, ty.size_bytes().unsigned_abs().into());
        }
        (Format::Binary, Value::Numeric(numeric)) => numeric.write_binary(out),
    }
}

pub(crate) fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], SqlError> {
    let Some((taken, rest)) = bytes.split_first_chunk() else {
        let message = "insufficient data left in message";
        return Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, message));
    };
    *bytes = rest;
    Ok(*taken)
}

/// Strips what C's `isspace` accepts.
pub(crate) fn trim(text: &str) -> &str {
    text.trim_matches(|c| matches!(c, ' ' | '\t'..='\r'))
}

/// Splits off the digits with which `text` starts.
pub(crate) fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}

fn parse_boolean(text: &str) -> Result<bool, SqlError> {
    let word = trim(text);
    let abbreviates = |full: &&str| {
        let start = full.get(..word.len());
        start.is_some_and(|start| start.eq_ignore_ascii_case(word))
    };
    let is_true = ["true", "yes", "on", "1"].iter().any(abbreviates);
    let is_false = ["false", "no", "off", "0"].iter().any(abbreviates);
    if is_true == is_false {
        return Err(Type::Boolean.invalid_syntax(text));
    }
    Ok(is_true)
}

fn parse_integer(ty: Type, text: &str) -> Result<Value, SqlError> {
    let signed = trim(text);
    let (digits, junk) = split_digits(signed.strip_prefix(['+', '-']).unwrap_or(signed));
    if digits.is_empty() {
        return Err(ty.invalid_syntax(text));
    }
    let integer = signed[..signed.len() - junk.len()].parse::<i64>().ok();
    match integer.and_then(|integer| ty.narrow(integer.into()).ok()) {
        Some(value) if junk.is_empty() => Ok(value),
        Some(_) => Err(ty.invalid_syntax(text)),
        None => {
            let message = format!("value \"{text}\" is out of range for type {ty}");
            Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message))
        }
    }
}
