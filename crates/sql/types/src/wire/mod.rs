//! Values as PostgreSQL's clients send and expect them.
//!
//! An enum, a `regclass` and their like are read as the text or the OID that was sent, since only
//! the catalog knows what that stands for. See [`Type::needs_catalog`].

mod binary;
pub(crate) mod bytea;
mod encoding;
mod input;
mod output;

use std::io::Write;

use base::effort;

pub use self::encoding::Encoding;
pub use self::input::parse_in;
pub(crate) use self::input::{byte_of_char, char_of_byte, given_char};
use crate::effort::BYTE;
use crate::time::Style;
use crate::{Modifier, SqlError, SqlState, Type, Value};

/// So much is copied between two pauses.
const STRIDE_BYTES: usize = 1 << 20;
/// A long buffer keeps this much room, so that what its owner adds between values does not move it.
const HEADROOM_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Binary,
}

/// Reads a parameter, a literal or a field of `COPY` that is not null. It may [pause](effort::pause).
pub fn read(ty: Type, format: Format, bytes: &[u8], style: &Style) -> Result<Value, SqlError> {
    if format == Format::Text
        && let Some(integer) = input::plain_integer(ty, bytes)
    {
        effort::spend(BYTE * (size_of::<Value>() + bytes.len()));
        return Ok(integer);
    }
    read_for(ty, None, format, bytes, style)
}

/// Likewise for a column, whose modifier may say what a bare number counts in an interval.
pub fn read_for(
    ty: Type,
    modifier: Option<Modifier>,
    format: Format,
    bytes: &[u8],
    style: &Style,
) -> Result<Value, SqlError> {
    let fields = modifier.filter(|_| ty.scalar() == Type::Interval);
    let read = move |bytes: &[u8], style: &Style| {
        effort::spend(BYTE * (size_of::<Value>() + bytes.len()));
        match (format, fields) {
            (Format::Text, Some(fields)) => fields.parse_intervals(ty, utf8(bytes)?),
            (Format::Text, None) => parse_in(ty, utf8(bytes)?, style),
            (Format::Binary, _) => binary::read(ty, bytes),
        }
    };
    let owned = || {
        let (bytes, style) = (bytes.to_vec(), style.clone());
        move || read(&bytes, &style)
    };
    effort::isolate(|| read(bytes, style), owned)
}

/// Reads a literal whose meaning does not depend on the session.
pub fn parse(ty: Type, text: &str) -> Result<Value, SqlError> {
    parse_in(ty, text, &Style::default())
}

/// Appends `value` without its length. A null has no bytes: the caller's framing marks it.
/// It may [pause](effort::pause).
pub fn write(value: &Value, ty: Type, format: Format, style: &Style, out: &mut Vec<u8>) {
    if let Value::Text(text) = value
        && (format == Format::Text || ty == Type::Json || ty.is_collatable())
    {
        return append(out, text.as_bytes());
    }
    if let (Value::Integer(integer), Format::Text) = (value, format) {
        return append(out, itoa::Buffer::new().format(*integer).as_bytes());
    }
    let start = out.len();
    let owned = || {
        let (value, style) = (value.clone(), style.clone());
        move || {
            let mut out = Vec::new();
            put(&value, ty, format, &style, &mut out);
            Some(out)
        }
    };
    let in_place = || {
        put(value, ty, format, style, out);
        None
    };
    if let Some(written) = effort::isolate(in_place, owned) {
        out.truncate(start);
        append(out, &written);
    }
}

/// Appends `bytes` with pauses. A row's text may take hundreds of megabytes, so moving `out` to a
/// larger buffer needs them too.
fn append(out: &mut Vec<u8>, bytes: &[u8]) {
    if out.len() > STRIDE_BYTES && out.capacity() - out.len() < bytes.len() + HEADROOM_BYTES {
        let capacity = (2 * out.capacity()).max(out.len() + bytes.len() + HEADROOM_BYTES);
        effort::memory::note_resized(capacity, capacity);
        let mut larger = Vec::with_capacity(capacity);
        copy_in_strides(&mut larger, out);
        *out = larger;
    }
    if bytes.len() > STRIDE_BYTES {
        out.reserve(bytes.len() + HEADROOM_BYTES);
    }
    copy_in_strides(out, bytes);
}

fn copy_in_strides(out: &mut Vec<u8>, bytes: &[u8]) {
    for stride in bytes.chunks(STRIDE_BYTES) {
        effort::progress(stride.len());
        out.extend_from_slice(stride);
    }
}

fn put(value: &Value, ty: Type, format: Format, style: &Style, out: &mut Vec<u8>) {
    effort::spend(BYTE * value.size_bytes());
    match (format, value) {
        (_, Value::Null) => {}
        (Format::Text, _) => write!(out, "{}", value.styled(style)).expect("the buffer grows"),
        (Format::Binary, _) => binary::write(value, ty, out),
    }
}

/// Checks that a client's bytes are UTF-8 without a NUL.
pub fn utf8(bytes: &[u8]) -> Result<&str, SqlError> {
    if let Ok(text) = str::from_utf8(bytes)
        && !bytes.contains(&0)
    {
        return Ok(text);
    }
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

pub(crate) fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], SqlError> {
    let Some((taken, rest)) = bytes.split_first_chunk() else {
        let message = "insufficient data left in message";
        return Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, message));
    };
    *bytes = rest;
    Ok(*taken)
}

/// What C's `isspace` accepts.
pub(crate) fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

pub(crate) fn trim(text: &str) -> &str {
    text.trim_matches(is_space)
}

/// Splits off the digits with which `text` starts.
pub(crate) fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}
