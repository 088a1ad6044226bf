//! How large a row may be. One that is stored must be small enough to be read whole, printed in a
//! dump, and restored from that.
//!
//! `ADD COLUMN` makes every row larger without visiting any, and a restore adds a hidden key. So each
//! limit has a *margin*. A row that is within the limits can take a margin's worth of added columns
//! unmeasured. A new row may reach into the margin, as one that is restored must be able to, but its
//! table is then marked, and has its rows measured when a column is added.

use std::mem;

use base::effort;

use super::{
    EFFORT_FOR_A_SKIP, FALSE, Field, MAX_BYTES, NULL, NUMERIC, TRUE, WIDEST_INTEGER, fields, rare,
};
use crate::effort::MAX_HELD_BYTES;
use crate::{SqlError, SqlState, Value, Vintage};

/// One stored byte of an array or a `jsonb` takes at most so many in memory.
const MAX_GROWTH: usize = size_of::<Value>();
/// What printing the numbers in a row's arrays and `jsonb` may cost beyond their stored size. A
/// number's digits take effort as their square. Zeros after the point are not counted.
const MAX_PRINTING_EFFORT: usize = effort::BUDGET as usize / 2;
const DIGITS_IN_A_WORD: usize = u64::MAX.ilog10() as usize;
/// A shorter row cannot reach any of the limits.
const MIN_DOUBTFUL_BYTES: usize = 8 << 10;

/// The longest that a row's values may be as the literals of an `INSERT`. `COPY` needs at most twice that.
const MAX_TEXT_BYTES: usize = 64 << 20;
/// Each margin is this fraction of its limit.
const MARGINS_IN_A_LIMIT: usize = 256;
/// The longest row that `COPY` reads. An earlier release may have stored one with this much text.
pub const MAX_COPIED_TEXT_BYTES: usize = 256 << 20;
/// The longest text of a new row.
pub const MAX_RESTORED_TEXT_BYTES: usize = MAX_TEXT_BYTES + MAX_TEXT_BYTES / MARGINS_IN_A_LIMIT;

#[inline]
pub fn check_size(row: &[u8]) -> Result<(), SqlError> {
    match row.len() < MIN_DOUBTFUL_BYTES {
        true => Ok(()),
        false => check_within(row, |limit| limit, MAX_TEXT_BYTES),
    }
}

/// For the columns of a row that a dump would have.
pub fn check_size_with_margin(row: &[u8], vintage: Vintage) -> Result<(), SqlError> {
    let text_limit = match vintage {
        Vintage::New => MAX_TEXT_BYTES,
        Vintage::Restored => MAX_COPIED_TEXT_BYTES,
    };
    check_within(row, |limit| limit + limit / MARGINS_IN_A_LIMIT, text_limit)
}

/// Whether these columns could be added to any row that passes [`check_size`].
pub fn fits_margin(added: &[u8]) -> bool {
    check_within(added, |limit| limit / MARGINS_IN_A_LIMIT, MAX_TEXT_BYTES).is_ok()
}

fn check_within(
    row: &[u8],
    share_of: fn(usize) -> usize,
    text_limit: usize,
) -> Result<(), SqlError> {
    check("size", row.len(), share_of(MAX_BYTES))?;
    let (mut printing, mut text_bytes, mut most_held_bytes) = (0, 0, 0);
    for field in fields(row) {
        let field = field?;
        for (coefficient, _scale) in numbers_in(field) {
            printing += 2 * coefficient.len().div_ceil(size_of::<u64>()).pow(2);
        }
        printing += documents_in(field).map(effort_for_digits).sum::<usize>();
        text_bytes += most_text_bytes(field);
        let growth = if has_parts(field) { MAX_GROWTH } else { 1 };
        most_held_bytes += size_of::<Value>() + growth * field.payload.len();
    }
    check("cost of printing", printing, share_of(MAX_PRINTING_EFFORT))?;
    check("size as text", text_bytes, share_of(text_limit))?;
    if most_held_bytes <= share_of(MAX_HELD_BYTES) {
        return Ok(());
    }
    let held_bytes = fields(row).map(|field| Ok(field?.value()?.size_bytes()));
    let held_bytes = held_bytes.sum::<Result<usize, SqlError>>()?;
    check("size in memory", held_bytes, share_of(MAX_HELD_BYTES))
}

/// At least the length of a value as a literal or as an element of one, with what follows it.
fn most_text_bytes(field: Field<'_>) -> usize {
    let length = field.payload.len();
    match field.tag {
        0..=WIDEST_INTEGER => 3 * length + 2,
        NULL | FALSE | TRUE => "false,".len(),
        NUMERIC => {
            let scale = (field.payload.last_chunk()).map_or(0, |it| u16::from_le_bytes(*it));
            (5 * length / 2).max(scale.into()) + "-0.,".len()
        }
        rare::ARRAY => {
            // A dimension of length one takes a pair of braces for each element.
            let braces = |count: usize| 2 * count * rare::dimensions_in(field).saturating_sub(1);
            let (count, bytes) = parts_of_array(field).fold((0, 0), |(count, bytes), it| {
                (count + 1, bytes + most_text_bytes(it))
            });
            bytes + braces(count)
        }
        // Any character may be a quote that is escaped, and a byte takes two.
        tag => rare::most_text_bytes(tag).unwrap_or(2 * length + r#""\\x","#.len()),
    }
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
    fn a_row_whose_text_could_not_be_restored_is_refused() {
        let row = |count| [array(Type::Numeric, "1e-16383", count)];
        assert_eq!(refusal(&row(4000)), None);
        assert_eq!(refusal(&row(4200)), Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
    }

    #[test]
    fn no_literal_is_longer_than_was_allowed_for() {
        let elements = [
            (Type::BigInt, "-9223372036854775808"),
            (Type::Integer, "-128"),
            (Type::Numeric, "-1e-300"),
            (Type::Numeric, "-170141183460469231731687303715884105727.5"),
            (Type::Real, "-1.2345679e-38"),
            (Type::Double, "-1.2345678901234567e-308"),
            (Type::Text, r#"""\"#),
            (Type::Bytea, "ab"),
            (Type::Date, "4713-01-01 BC"),
            (Type::Time, "23:59:59.999999"),
            (Type::TimestampTz, "4713-01-01 23:59:59.999999+00 BC"),
            (
                Type::Interval,
                "-178000000 years -11 mons -2147483647 days -2562047788:00:00.000001",
            ),
            (Type::Inet, "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff/127"),
            (Type::Uuid, "ffffffff-ffff-ffff-ffff-ffffffffffff"),
            (Type::Jsonb, r#"{"a":[1,1,1,1,1,1,1,"",{"":""}]}"#),
        ];
        let lists = elements.map(|(ty, element)| array(ty, element, 100));
        let nested = format!("{{{}}}", ["{{{{{1}}}}}"; 100].join(","));
        let nested = wire::parse(Type::Integer.array().unwrap(), &nested).unwrap();
        for value in lists.into_iter().chain([nested]) {
            let (text, row) = (value.to_string(), row::encode(&[value]));
            let most = most_text_bytes(fields(&row).next().unwrap().unwrap());
            assert!(text.len() <= most, "{} > {most}: {text:.80}", text.len());
        }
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
