//! Values made of other values: arrays and records.
//!
//! Each knows the types of its parts, so that it can be shown or sent with no help. Both are
//! bounded in size and depth when they are made, which bounds every later walk over them.

mod array;
mod array_text;
mod record;
pub(crate) mod record_input;

pub use self::array::{Array, Dimension};
pub use self::record::{Field, Record};
use crate::{SqlError, SqlState, Value};

const MAX_BYTES: usize = 64 << 20;
/// How deep records and arrays may lie inside one another.
pub(crate) const MAX_NESTING: usize = 16;

/// How much a list of values holds, and how deep.
#[derive(Clone, Copy, Debug)]
struct Extent {
    size_bytes: usize,
    depth: usize,
}

impl Extent {
    fn of(values: &[Value]) -> Result<Self, SqlError> {
        let depth = |value: &Value| match value {
            Value::Array(array) => array.extent.depth,
            Value::Record(record) => record.extent.depth,
            _ => 0,
        };
        let depth = 1 + values.iter().map(depth).max().unwrap_or(0);
        if depth > MAX_NESTING {
            let message = format!("a value is nested more than {MAX_NESTING} deep");
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
        }
        let size_bytes = values.iter().map(Value::size_bytes).sum::<usize>();
        // As text, each level doubles the quotes of those inside it.
        check_size(size_bytes << depth.saturating_sub(2))?;
        Ok(Self { size_bytes, depth })
    }
}

/// Refuses, before they are made, more elements than any array can hold.
pub(crate) fn check_count(count: usize) -> Result<(), SqlError> {
    check_size(count.saturating_mul(size_of::<Value>()))
}

fn check_size(size_bytes: usize) -> Result<(), SqlError> {
    if size_bytes <= MAX_BYTES {
        base::effort::foresee(crate::effort::BYTE * size_bytes);
        return Ok(());
    }
    let message = format!("array size exceeds the maximum allowed ({MAX_BYTES})");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

/// Quotes a part of an array or a record, with `escape` of each quote or backslash before it.
fn quote(text: &str, escape: fn(char) -> char, out: &mut impl std::fmt::Write) -> std::fmt::Result {
    out.write_char('"')?;
    for character in text.chars() {
        if matches!(character, '"' | '\\') {
            out.write_char(escape(character))?;
        }
        out.write_char(character)?;
    }
    out.write_char('"')
}
