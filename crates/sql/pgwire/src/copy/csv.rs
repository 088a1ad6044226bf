//! The CSV format, in which quotes may open and close anywhere in a field.

use types::SqlError;

use super::{Dialect, Record, bad_format};

/// Where a search for the end of a row stands.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Quoting {
    #[default]
    Outside,
    Inside,
    AfterEscape,
}

/// When the null marker means null, in one column.
#[derive(Clone, Copy)]
pub struct NullRule {
    pub when_quoted: bool,
    pub when_bare: bool,
}

impl NullRule {
    const USUAL: Self = Self {
        when_quoted: false,
        when_bare: true,
    };
}

/// Finds the one of `ends` that ends a row. `quoting` carries over from the bytes before these.
pub fn find_line_end(
    bytes: &[u8],
    ends: [u8; 2],
    dialect: &Dialect,
    quoting: &mut Quoting,
) -> Option<usize> {
    bytes.iter().position(|&byte| {
        *quoting = match *quoting {
            Quoting::Outside if byte == dialect.quote => Quoting::Inside,
            Quoting::Inside if byte == dialect.quote => Quoting::Outside,
            Quoting::Inside if byte == dialect.escape => Quoting::AfterEscape,
            Quoting::Inside | Quoting::AfterEscape => Quoting::Inside,
            Quoting::Outside => Quoting::Outside,
        };
        *quoting == Quoting::Outside && ends.contains(&byte)
    })
}

pub fn split(
    line: &[u8],
    dialect: &Dialect,
    null_rules: &[NullRule],
    record: &mut Record,
) -> Result<(), SqlError> {
    let mut line = line.strip_suffix(b"\r").unwrap_or(line);
    loop {
        let start = record.bytes.len();
        let rule = null_rules
            .get(record.fields.len())
            .unwrap_or(&NullRule::USUAL);
        let mut may_be_null = rule.when_bare;
        while let [byte, rest @ ..] = line
            && *byte != dialect.delimiter
        {
            line = rest;
            if *byte == dialect.quote {
                may_be_null = rule.when_quoted;
                take_quoted(&mut line, dialect, record)?;
            } else if *byte == b'\r' {
                return Err(bad_format("unquoted carriage return found in data")
                    .with_hint("Use quoted CSV field to represent carriage return."));
            } else {
                record.push(*byte);
            }
        }
        let is_marker = record.bytes[start..] == *dialect.null.as_bytes();
        record.end_field(start, may_be_null && is_marker);
        if line.split_off_first().is_none() {
            return Ok(());
        }
    }
}

/// Takes the bytes up to the closing quote, and that too.
fn take_quoted(line: &mut &[u8], dialect: &Dialect, out: &mut Record) -> Result<(), SqlError> {
    while let Some(&byte) = line.split_off_first() {
        let precedes_mark = line.first().is_some_and(|&next| is_mark(next, dialect));
        if byte == dialect.escape && precedes_mark {
            out.push(line[0]);
            line.split_off_first();
        } else if byte == dialect.quote {
            return Ok(());
        } else {
            out.push(byte);
        }
    }
    Err(bad_format("unterminated CSV quoted field"))
}

fn is_mark(byte: u8, dialect: &Dialect) -> bool {
    byte == dialect.quote || byte == dialect.escape
}

/// Whether `field` would be misread without quotes.
pub fn needs_quotes(field: &[u8], dialect: &Dialect) -> bool {
    let special = [dialect.delimiter, dialect.quote, b'\n', b'\r'];
    field == dialect.null.as_bytes()
        || field == b"\\."
        || field.iter().any(|byte| special.contains(byte))
}

pub fn put_quoted(field: &[u8], dialect: &Dialect, out: &mut Vec<u8>) {
    out.push(dialect.quote);
    for &byte in field {
        if is_mark(byte, dialect) {
            out.push(dialect.escape);
        }
        out.push(byte);
    }
    out.push(dialect.quote);
}
