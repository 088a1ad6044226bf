//! How large a row may be. One that is stored must also be small enough to be read whole, and
//! have no more long numbers than can be printed.

use std::mem;

use base::effort;

use super::{EFFORT_FOR_A_SKIP, Field, MAX_BYTES, NUMERIC, fields, rare};
use crate::effort::MAX_HELD_BYTES;
use crate::{SqlError, SqlState, Value};

/// One stored byte of an array or a `jsonb` takes at most so many in memory.
const MAX_GROWTH: usize = size_of::<Value>();
/// What printing the numbers in a row's arrays and `jsonb` may cost beyond their stored size. A
/// number's digits take effort as their square. Zeros after the point are not counted.
const MAX_PRINTING_EFFORT: usize = effort::BUDGET as usize / 2;
const DIGITS_IN_A_WORD: usize = u64::MAX.ilog10() as usize;
/// A shorter row cannot reach any of the limits.
const MIN_DOUBTFUL_BYTES: usize = 8 << 10;

#[inline]
pub fn check_size(row: &[u8]) -> Result<(), SqlError> {
    if row.len() < MIN_DOUBTFUL_BYTES {
        return Ok(());
    }
    check("size", row.len(), MAX_BYTES)?;
    let (mut printing, mut most_held_bytes) = (0, 0);
    for field in fields(row) {
        let field = field?;
        for (coefficient, _scale) in numbers_in(field) {
            printing += 2 * coefficient.len().div_ceil(size_of::<u64>()).pow(2);
        }
        printing += documents_in(field).map(effort_for_digits).sum::<usize>();
        let growth = if has_parts(field) { MAX_GROWTH } else { 1 };
        most_held_bytes += size_of::<Value>() + growth * field.payload.len();
    }
    check("cost of printing", printing, MAX_PRINTING_EFFORT)?;
    if most_held_bytes <= MAX_HELD_BYTES {
        return Ok(());
    }
    let held_bytes = fields(row).map(|field| Ok(field?.value()?.size_bytes()));
    let held_bytes = held_bytes.sum::<Result<usize, SqlError>>()?;
    check("size in memory", held_bytes, MAX_HELD_BYTES)
}

fn check(measure: &str, found: usize, limit: usize) -> Result<(), SqlError> {
    if found <= limit {
        return Ok(());
    }
    let message = format!("row is too big: {measure} {found}, maximum {measure} {limit}");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

fn has_parts(field: Field<'_>) -> bool {
    matches!(field.tag, rare::ARRAY | rare::JSONB)
}

fn parts_of_array(field: Field<'_>) -> impl Iterator<Item = Field<'_>> {
    let is_array = field.tag == rare::ARRAY;
    let parts = fields(if is_array { field.payload } else { &[] }).map_while(Result::ok);
    parts.inspect(|_| effort::progress(EFFORT_FOR_A_SKIP))
}

/// The coefficient and the scale of each number in an array. A lone number is never too long.
fn numbers_in(field: Field<'_>) -> impl Iterator<Item = (&[u8], &[u8; 2])> {
    parts_of_array(field)
        .filter(|part| part.tag == NUMERIC)
        .filter_map(|part| part.payload.split_last_chunk())
}

/// The text of a `jsonb`, or of each in an array.
fn documents_in(field: Field<'_>) -> impl Iterator<Item = &[u8]> {
    let all = parts_of_array(field).chain([field]);
    all.filter(|it| it.tag == rare::JSONB).map(|it| it.payload)
}

/// What it costs to parse the numbers in a `jsonb`'s text, and likewise to print them.
fn effort_for_digits(text: &[u8]) -> usize {
    effort::progress(text.len());
    let (mut total, mut digits, mut is_quoted) = (0, 0, false);
    let mut bytes = text.iter().chain(b" ");
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_quoted = !is_quoted,
            b'\\' => _ = bytes.next(),
            _ if is_quoted => {}
            b'0'..=b'9' => digits += usize::from(digits > 0 || *byte != b'0'),
            b'.' => {}
            _ => total += 2 * (mem::take(&mut digits) / DIGITS_IN_A_WORD).pow(2),
        }
    }
    total
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Array, Type, row, wire};

    fn array(ty: Type, element: &str, count: usize) -> Value {
        let elements = vec![wire::parse(ty, element).unwrap(); count];
        Array::list(ty.array().unwrap(), elements).unwrap().into()
    }

    fn refusal(values: &[Value]) -> Option<SqlState> {
        check_size(&row::encode(values)).err().map(|it| it.state)
    }

    #[test]
    fn a_row_that_could_not_be_read_whole_is_refused() {
        let arrays = vec![array(Type::Integer, "7", 2_000_000); 3];
        assert_eq!(refusal(&arrays[..2]), None);
        assert_eq!(refusal(&arrays), Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
    }

    #[test]
    fn a_row_whose_numbers_could_not_be_printed_is_refused() {
        let row = |count| [array(Type::Numeric, "1e131071", count)];
        assert_eq!(refusal(&row(20)), None);
        assert_eq!(refusal(&row(40)), Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
    }

    #[test]
    fn a_row_whose_documents_could_not_be_parsed_is_refused() {
        let refusal = |text: String, count| {
            let (mut row, tag, payload) = (row::RowWriter::default(), rare::JSONB, text.as_bytes());
            (0..count).for_each(|_| row.copy(Field { tag, payload }));
            check_size(&row.0).err().map(|it| it.state)
        };
        let zeros = "0".repeat(131_071);
        assert_eq!(refusal(format!("[1{zeros}]"), 20), None);
        let too_big = Some(SqlState::PROGRAM_LIMIT_EXCEEDED);
        assert_eq!(refusal(format!("1{zeros}"), 40), too_big);
        assert_eq!(refusal(format!(r#"["\\", 1{zeros}]"#), 40), too_big);
        assert_eq!(refusal(format!(r#"["\"1{zeros}"]"#), 40), None);
    }
}
