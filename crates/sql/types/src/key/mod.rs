//! Primary keys as bytes that sort as their values do.
//!
//! Each column is a tag and a payload. Equal values encode alike, whatever their width or scale,
//! and no column's encoding is a prefix of another's, so columns can simply follow one another.
//!
//! | value | tag | payload |
//! |---|---|---|
//! | integer | 0x20 plus its length, or 0x1f minus it if negative | its low bytes, big-endian |
//! | numeric | its sign | exponent, significant digits, 0; all inverted if negative |
//! | text | 0x40 | each byte plus one (UTF-8 has no 0xff), then 0 |
//! | null | 0xfe, so last, as `ORDER BY` has it | none |
//! | the other kinds | 0x41 on | see [`rare`] |

mod rare;

use std::cmp::Ordering;
use std::ops::Bound;

use base::{Key, KeySpan, Slot, TableId};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::composite::MAX_NESTING;
use crate::numeric::Scientific;
use crate::{Numeric, SqlError, Value};

const NULL: u8 = 0xfe;
const FALSE: u8 = 0x02;
const TRUE: u8 = 0x03;
const LEAST_INTEGER: u8 = MINUS_ONE - 8;
const MINUS_ONE: u8 = 0x1f;
const ZERO: u8 = 0x20;
const GREATEST_INTEGER: u8 = ZERO + 8;
const NEGATIVE_NUMERIC: u8 = 0x30;
const ZERO_NUMERIC: u8 = 0x31;
const POSITIVE_NUMERIC: u8 = 0x32;
const MINUS_INFINITY: u8 = 0x2f;
const INFINITY: u8 = 0x33;
const NAN_NUMERIC: u8 = 0x34;
const TEXT: u8 = 0x40;
const END: u8 = 0x00;

/// The ends of a span are cut short here. Every stored key is shorter, so it compares with them as before.
pub const MAX_BOUND_BYTES: usize = 32 << 10;

type Buffer = SmallVec<[u8; 64]>;

/// The key of the row with these primary-key values. One with a null in it names no stored row.
pub fn encode<'a>(table: TableId, values: impl IntoIterator<Item = &'a Value>) -> Key {
    let mut values = values.into_iter();
    let mut bytes = columns(values.next());
    let slot = hash(&bytes);
    values.for_each(|value| push(value, &mut bytes));
    Key::new(table, &bytes, slot)
}

/// The same, but in the slot of the value at `placed_by`.
pub fn encode_placed(table: TableId, values: &[Value], placed_by: usize) -> Key {
    match placed_by {
        0 => encode(table, values),
        _ => Key::new(table, &columns(values), slot(&values[placed_by])),
    }
}

/// The primary-key values of `key`. Each equals the original, but may be shown differently: a
/// numeric comes back without its trailing zeros.
pub fn decode(key: &Key) -> Result<Vec<Value>, SqlError> {
    let mut bytes = key.primary_key();
    let mut values = Vec::new();
    while !bytes.is_empty() {
        values.push(
            take(&mut bytes, MAX_NESTING)
                .ok_or_else(|| SqlError::internal("a key is malformed"))?,
        );
    }
    Ok(values)
}

/// Where the rows live whose first primary-key column is `first`.
pub fn slot(first: &Value) -> Slot {
    hash(&columns([first]))
}

/// The rows whose primary key starts with `prefix`, and whose next column is within the bounds.
/// A null bound admits none, and any bound shuts out the rows where that column is null.
pub fn span(
    table: TableId,
    prefix: &[Value],
    lower: Bound<&Value>,
    upper: Bound<&Value>,
) -> KeySpan {
    let starting_with = |next| {
        let bytes = columns(prefix.iter().chain(next));
        KeySpan::prefix(table, &bytes[..bytes.len().min(MAX_BOUND_BYTES)])
    };
    let start = match lower {
        Bound::Included(Value::Null) | Bound::Excluded(Value::Null) => starting_with(None).end,
        Bound::Included(value) => starting_with(Some(value)).start,
        Bound::Excluded(value) => starting_with(Some(value)).end,
        Bound::Unbounded => starting_with(None).start,
    };
    let end = match upper {
        Bound::Included(Value::Null) | Bound::Excluded(Value::Null) => starting_with(None).start,
        Bound::Included(value) => starting_with(Some(value)).end,
        Bound::Excluded(value) => starting_with(Some(value)).start,
        Bound::Unbounded if lower == Bound::Unbounded => starting_with(None).end,
        Bound::Unbounded => starting_with(Some(&Value::Null)).start,
    };
    let end = end.max(start.clone());
    KeySpan { start, end }
}

fn hash(first_column: &[u8]) -> Slot {
    Slot((xxh3_64(first_column) >> 32) as u32)
}

pub(crate) fn columns<'a>(values: impl IntoIterator<Item = &'a Value>) -> Buffer {
    let mut bytes = Buffer::new();
    values.into_iter().for_each(|value| push(value, &mut bytes));
    bytes
}

fn push(value: &Value, bytes: &mut Buffer) {
    value.charge_if_wide();
    match value {
        Value::Null => bytes.push(NULL),
        Value::Boolean(truth) => bytes.push(if *truth { TRUE } else { FALSE }),
        Value::Integer(integer) => {
            let magnitude = if *integer < 0 { !integer } else { *integer };
            let skipped = (magnitude.leading_zeros() / 8) as u8;
            bytes.push(if *integer < 0 {
                LEAST_INTEGER + skipped
            } else {
                GREATEST_INTEGER - skipped
            });
            bytes.extend_from_slice(&integer.to_be_bytes()[skipped.into()..]);
        }
        Value::Numeric(numeric) if numeric.is_nan() => bytes.push(NAN_NUMERIC),
        Value::Numeric(numeric) if !numeric.is_finite() => bytes.push(if numeric.sign().is_lt() {
            MINUS_INFINITY
        } else {
            INFINITY
        }),
        Value::Numeric(numeric) => push_numeric(&numeric.to_scientific(), bytes),
        Value::Text(text) => push_text(text, bytes),
        _ => rare::push(value, bytes),
    }
}

fn push_text(text: &str, bytes: &mut Buffer) {
    bytes.push(TEXT);
    bytes.extend(text.bytes().map(|byte| byte + 1));
    bytes.push(END);
}

fn push_numeric(numeric: &Scientific, bytes: &mut Buffer) {
    let (tag, inversion) = match numeric.sign {
        Ordering::Less => (NEGATIVE_NUMERIC, 0xff),
        Ordering::Equal => return bytes.push(ZERO_NUMERIC),
        Ordering::Greater => (POSITIVE_NUMERIC, 0),
    };
    let exponent = (numeric.exponent ^ i32::MIN).to_be_bytes();
    let payload = exponent
        .into_iter()
        .chain(numeric.digits.bytes())
        .chain([END]);
    bytes.push(tag);
    bytes.extend(payload.map(|byte| byte ^ inversion));
}

/// `levels` is how many arrays and records may yet be opened.
fn take(bytes: &mut &[u8], levels: usize) -> Option<Value> {
    let tag = *bytes.split_off_first()?;
    let mut integer = |length: u8, sign: i64| {
        let payload = bytes.split_off(..length.into())?.iter();
        Some(payload.fold(sign, |high, &low| high << 8 | i64::from(low)))
    };
    Some(match tag {
        NULL => Value::Null,
        FALSE | TRUE => Value::Boolean(tag == TRUE),
        LEAST_INTEGER..=MINUS_ONE => integer(MINUS_ONE - tag, -1)?.into(),
        ZERO..=GREATEST_INTEGER => integer(tag - ZERO, 0)?.into(),
        NEGATIVE_NUMERIC => take_numeric(bytes, Ordering::Less, 0xff)?.into(),
        ZERO_NUMERIC => Numeric::from(0).into(),
        NAN_NUMERIC => Numeric::nan().into(),
        INFINITY => Numeric::infinity().into(),
        MINUS_INFINITY => Numeric::infinity().negate().into(),
        POSITIVE_NUMERIC => take_numeric(bytes, Ordering::Greater, 0)?.into(),
        TEXT => {
            let text = take_until(bytes, END)?.iter().map(|byte| byte - 1);
            String::from_utf8(text.collect()).ok()?.into()
        }
        _ => rare::take(tag, bytes, levels)?,
    })
}

fn take_numeric(bytes: &mut &[u8], sign: Ordering, inversion: u8) -> Option<Numeric> {
    let exponent: [u8; 4] = bytes.split_off(..4)?.try_into().ok()?;
    let digits = take_until(bytes, END ^ inversion)?.iter();
    let scientific = Scientific {
        sign,
        exponent: i32::from_be_bytes(exponent.map(|byte| byte ^ inversion)) ^ i32::MIN,
        digits: digits.map(|byte| char::from(byte ^ inversion)).collect(),
    };
    Numeric::from_scientific(&scientific)
}

fn take_until<'a>(bytes: &mut &'a [u8], end: u8) -> Option<&'a [u8]> {
    let length = bytes.iter().position(|&byte| byte == end)?;
    Some(&bytes.split_off(..=length)?[..length])
}
