//! The text format: a row to a line, with backslash escapes.

use types::SqlError;

use super::{Dialect, Record, bad_format};

/// Each control character that has an escape of its own, with the letter for it.
const ESCAPES: [(u8, u8); 6] = [
    (0x08, b'b'),
    (b'\t', b't'),
    (b'\n', b'n'),
    (0x0b, b'v'),
    (0x0c, b'f'),
    (b'\r', b'r'),
];

/// Finds the one of `ends` that ends a row. `is_escaped` carries over from the bytes before these.
pub fn find_line_end(bytes: &[u8], ends: [u8; 2], is_escaped: &mut bool) -> Option<usize> {
    bytes.iter().position(|&byte| {
        let was_escaped = *is_escaped;
        *is_escaped = !was_escaped && byte == b'\\';
        !was_escaped && ends.contains(&byte)
    })
}

/// The data before the end marker, if `line` ends with that.
pub fn before_marker(line: &[u8]) -> Option<&[u8]> {
    let data = (line.strip_suffix(b"\r").unwrap_or(line)).strip_suffix(b"\\.")?;
    let backslashes = data.iter().rev().take_while(|&&byte| byte == b'\\');
    backslashes.count().is_multiple_of(2).then_some(data)
}

pub fn split(mut line: &[u8], dialect: &Dialect, record: &mut Record) -> Result<(), SqlError> {
    loop {
        let (field, start) = (line, record.bytes.len());
        while let [byte, rest @ ..] = line
            && *byte != dialect.delimiter
            && !matches!(line, b"\r" | b"\\")
        {
            line = rest;
            match byte {
                b'\\' => {
                    if let Some(byte) = unescape(&mut line)? {
                        record.push(byte);
                    }
                }
                b'\r' => {
                    return Err(bad_format("literal carriage return found in data")
                        .with_hint("Use \"\\r\" to represent carriage return."));
                }
                _ => record.push(*byte),
            }
        }
        let written = &field[..field.len() - line.len()];
        record.end_field(start, written == dialect.null.as_bytes());
        if line.split_off_first() != Some(&dialect.delimiter) {
            return Ok(());
        }
    }
}

/// Takes what follows a backslash, and returns the byte that it stands for.
fn unescape(line: &mut &[u8]) -> Result<Option<u8>, SqlError> {
    match *line {
        [b'0'..=b'7', ..] => Ok(Some(take_number(line, 8, 3))),
        [b'x', digits @ ..] if digits.first().is_some_and(u8::is_ascii_hexdigit) => {
            *line = digits;
            Ok(Some(take_number(line, 16, 2)))
        }
        [b'.', ..] => Err(bad_format("end-of-copy marker corrupt")),
        _ => Ok(line.split_off_first().map(|letter| {
            let escape = ESCAPES.iter().find(|escape| escape.1 == *letter);
            escape.map_or(*letter, |escape| escape.0)
        })),
    }
}

fn take_number(line: &mut &[u8], radix: u32, max_digits: usize) -> u8 {
    let mut number = 0;
    for _ in 0..max_digits {
        let digit = line
            .first()
            .and_then(|&digit| char::from(digit).to_digit(radix));
        let Some(digit) = digit else { break };
        number = number * radix + digit;
        line.split_off_first();
    }
    number as u8
}

pub fn put_field(field: &[u8], dialect: &Dialect, out: &mut Vec<u8>) {
    for &byte in field {
        match ESCAPES.iter().find(|escape| escape.0 == byte) {
            Some(&(_, letter)) => out.extend([b'\\', letter]),
            None if byte == b'\\' || byte == dialect.delimiter => out.extend([b'\\', byte]),
            None => out.push(byte),
        }
    }
}
