//! COPY's three formats, and the loading of a client's stream of rows.
//!
//! Rows may be split anywhere across messages. Only `load` waits; the rest is plain bytes.

mod binary;
mod csv;
mod decoder;
mod dialect;
mod encoder;
pub mod fuzz;
mod load;
#[cfg(test)]
mod tests;
mod text;

use std::ops::Range;

use types::{SqlError, SqlState};

pub use dialect::Dialect;
pub use encoder::Encoder;
pub use load::Source;

/// A line may have millions of fields, and is found to have too many only once it has been split.
const EFFORT_FOR_A_FIELD: usize = 16;
/// No table has so many columns, so the places of further fields are not kept.
const MAX_FIELDS: usize = 1 << 16;
/// So many bytes are unescaped between two pauses.
const STRIDE_BYTES: usize = 64 << 10;

fn bad_format(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}

/// One row's fields, with quotes and escapes removed. Reused from row to row.
#[derive(Default)]
struct Record {
    bytes: Vec<u8>,
    /// Where each field is among the bytes, or `None` if it is null.
    fields: Vec<Option<Range<usize>>>,
}

impl Record {
    fn clear(&mut self) {
        self.bytes.clear();
        self.fields.clear();
    }

    #[inline]
    fn push(&mut self, byte: u8) {
        self.bytes.push(byte);
        if self.bytes.len().is_multiple_of(STRIDE_BYTES) {
            base::effort::progress(STRIDE_BYTES);
        }
    }

    /// Ends the field whose bytes began at `start`.
    fn end_field(&mut self, start: usize, is_null: bool) {
        base::effort::progress(EFFORT_FOR_A_FIELD);
        if self.fields.len() < MAX_FIELDS {
            (self.fields).push((!is_null).then_some(start..self.bytes.len()));
        }
    }

    fn fields(&self) -> impl Iterator<Item = Option<&[u8]>> {
        self.fields
            .iter()
            .map(|range| Some(&self.bytes[range.clone()?]))
    }
}
