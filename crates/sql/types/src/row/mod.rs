//! A row as bytes: every column in turn, each a tag and a payload.
//!
//! | tag | value | payload |
//! |---|---|---|
//! | 0 to 8 | integer | that many bytes, little-endian, zigzag |
//! | 9, 10, 11 | null, false, true | none |
//! | 12, 13 | numeric, text | a varint length, then that many bytes |
//! | 14 on | the other kinds: see [`rare`] | likewise |
//! | 255 | a [lost] value | likewise, and empty |
//!
//! A row can be read without its table's definition, and a column skipped without being decoded.

mod column_set;
mod limits;
mod rare;

use base::effort;
use bytes::Bytes;
use smallvec::SmallVec;

pub use self::column_set::ColumnSet;
pub use self::limits::{
    MAX_COPIED_TEXT_BYTES, MAX_RESTORED_TEXT_BYTES, check_size, check_size_with_margin, fits_margin,
};
use crate::composite::MAX_NESTING;
use crate::effort::BYTE;
use crate::{Columns, Numeric, SqlError, SqlState, Value};

const WIDEST_INTEGER: u8 = 8;
const NULL: u8 = 9;
const FALSE: u8 = 10;
const TRUE: u8 = 11;
const NUMERIC: u8 = 12;
const TEXT: u8 = 13;
const LOST: u8 = u8::MAX;

/// The innermost value may have parts of its own, as an interval does.
const MAX_LEVELS: usize = MAX_NESTING + 1;

/// A row up to this size is built on the stack, and costs one allocation.
const INLINE_BYTES: usize = 256;

/// Small enough that a row, with the version that it replaces, fits in one frame or log entry.
pub const MAX_BYTES: usize = 16 << 20;

/// About how much memory a decoded row takes.
pub fn held_bytes(values: &[Value]) -> usize {
    size_of::<Vec<Value>>() + values.iter().map(Value::size_bytes).sum::<usize>()
}

pub fn encode(values: &[Value]) -> Bytes {
    let mut writer = RowWriter::default();
    for value in values {
        value.charge_if_wide();
        writer.push(value);
    }
    writer.finish()
}

/// A row of one lost value.
///
/// A lost value stands where a committed change has no right result, as when a sum overflows its column.
/// Whoever reads it gets an error. It can be copied with its row, overwritten, or deleted.
pub fn lost() -> Bytes {
    let mut writer = RowWriter::default();
    writer.push_lost();
    writer.finish()
}

pub fn decode(row: &[u8]) -> Result<Vec<Value>, SqlError> {
    let (mut values, mut rest) = (Vec::new(), row);
    while !rest.is_empty() {
        let field = Field::take(&mut rest).ok_or_else(malformed)?;
        match field.tag {
            // The commonest kind is made in its place, and not moved there through a `Result`.
            0..=WIDEST_INTEGER => values.push(Value::Integer(integer(field.payload))),
            _ => values.push(field.value()?),
        }
    }
    Ok(values)
}

impl Columns for [u8] {
    #[inline]
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        if index > MAX_FREE_SKIPS {
            effort::spend(EFFORT_FOR_A_SKIP * index.min(self.len()));
        }
        let mut rest = self;
        for _ in 0..index {
            Field::take(&mut rest).ok_or_else(malformed)?;
        }
        Field::take(&mut rest).ok_or_else(malformed)?.value()
    }
}

/// A value that can be summed in machine words.
#[derive(Clone, Copy)]
pub(crate) enum Addend {
    Null,
    Integer(i64),
    /// A coefficient and a scale.
    Decimal(i64, u16),
}

impl Addend {
    pub(crate) fn of(value: &Value) -> Option<Self> {
        let is_number = matches!(value, Value::Null | Value::Integer(_) | Value::Numeric(_));
        is_number.then(|| addend(&encode(std::slice::from_ref(value)), 0))?
    }
}

/// `None` if the column has any other value, or cannot be read.
#[inline]
pub(crate) fn addend(mut row: &[u8], column: usize) -> Option<Addend> {
    for _ in 0..column {
        Field::take(&mut row)?;
    }
    let Field { tag, payload } = Field::take(&mut row)?;
    match tag {
        0..=WIDEST_INTEGER => Some(Addend::Integer(integer(payload))),
        NULL => Some(Addend::Null),
        NUMERIC => Numeric::short_from_bytes(payload).map(|(it, scale)| Addend::Decimal(it, scale)),
        _ => None,
    }
}

#[inline]
fn integer(payload: &[u8]) -> i64 {
    let zigzag = (payload.iter().rev()).fold(0, |high, &low| high << 8 | u64::from(low));
    (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed()
}

pub(crate) fn fields(mut row: &[u8]) -> impl Iterator<Item = Result<Field<'_>, SqlError>> {
    std::iter::from_fn(move || {
        (!row.is_empty()).then(|| Field::take(&mut row).ok_or_else(malformed))
    })
}

fn malformed() -> SqlError {
    SqlError::internal("a row is malformed, or lacks a column")
}

/// Passing over this many fields is part of what any operation is charged.
const MAX_FREE_SKIPS: usize = 16;
pub(crate) const EFFORT_FOR_A_SKIP: usize = 4;
/// Reading a field up to this long is part of what any operation is charged.
const MAX_SHORT_FIELD_BYTES: usize = 256;

/// One column, still encoded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Field<'a> {
    tag: u8,
    payload: &'a [u8],
}

impl<'a> Field<'a> {
    #[inline]
    fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let tag = *bytes.split_off_first()?;
        let length = match tag {
            0..=WIDEST_INTEGER => tag.into(),
            NULL | FALSE | TRUE => 0,
            _ => take_varint(bytes)?,
        };
        let payload = bytes.split_off(..length)?;
        Some(Self { tag, payload })
    }

    #[inline]
    pub(crate) fn value(self) -> Result<Value, SqlError> {
        if self.payload.len() > MAX_SHORT_FIELD_BYTES {
            return self.long_value().ok_or_else(malformed);
        }
        (self.value_within(MAX_LEVELS)).ok_or_else(|| self.why_unreadable())
    }

    #[cold]
    fn why_unreadable(self) -> SqlError {
        if self.tag != LOST {
            return malformed();
        }
        let message =
            "a row has lost a value, because a committed addition could not be applied to it";
        SqlError::new(SqlState::DATA_CORRUPTED, message)
            .with_hint("Give that column a new value with UPDATE, or delete the row.")
    }

    pub(crate) fn is_null(self) -> bool {
        self.tag == NULL
    }

    /// With its tag, it tells the value from any that is not identical.
    pub(crate) fn parts(self) -> (u8, &'a [u8]) {
        (self.tag, self.payload)
    }

    /// As [`value`](Self::value), for one of the commonest kinds, which have no parts. It never pauses.
    pub(crate) fn plain_value(self) -> Option<Value> {
        (self.tag <= TEXT).then(|| self.value_within(0))?
    }

    /// Charges for a long field, and reads it on another thread if that proves costly.
    #[cold]
    fn long_value(self) -> Option<Value> {
        if self.tag == TEXT || self.tag == rare::BYTES {
            effort::spend(self.payload.len());
            return self.value_within(MAX_LEVELS);
        }
        let read = |field: Field<'_>| {
            effort::spend(BYTE * field.payload.len());
            field.value_within(MAX_LEVELS)
        };
        let owned = || {
            let (tag, payload) = (self.tag, self.payload.to_vec());
            move || {
                read(Field {
                    tag,
                    payload: &payload,
                })
            }
        };
        effort::isolate(|| read(self), owned)
    }

    /// `levels` is how deep its parts may go.
    #[inline]
    fn value_within(self, levels: usize) -> Option<Value> {
        match self.tag {
            0..=WIDEST_INTEGER => Some(Value::Integer(integer(self.payload))),
            NULL => Some(Value::Null),
            FALSE | TRUE => Some(Value::Boolean(self.tag == TRUE)),
            NUMERIC => Numeric::from_bytes(self.payload).map(Value::Numeric),
            TEXT => str::from_utf8(self.payload).ok().map(Value::from),
            _ => rare::read(self, levels),
        }
    }
}

#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<usize> {
    let mut varint = 0;
    for shift in (0..usize::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        varint |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(varint);
        }
    }
    None
}

#[derive(Default)]
pub(crate) struct RowWriter(SmallVec<[u8; INLINE_BYTES]>);

impl RowWriter {
    pub(crate) fn push(&mut self, value: &Value) {
        let mut field = |tag, payload: &[u8]| self.copy(Field { tag, payload });
        match value {
            Value::Null => field(NULL, &[]),
            Value::Boolean(truth) => field(if *truth { TRUE } else { FALSE }, &[]),
            Value::Integer(integer) => {
                let zigzag = ((integer << 1) ^ (integer >> 63)).cast_unsigned();
                let length = WIDEST_INTEGER - (zigzag.leading_zeros() / 8) as u8;
                field(length, &zigzag.to_le_bytes()[..length.into()]);
            }
            Value::Numeric(numeric) => field(NUMERIC, &numeric.to_bytes()),
            Value::Text(text) => field(TEXT, text.as_bytes()),
            _ => rare::write(value, self),
        }
    }

    pub(crate) fn push_lost(&mut self) {
        let (tag, payload) = (LOST, &[][..]);
        self.copy(Field { tag, payload });
    }

    pub(crate) fn copy(&mut self, field: Field<'_>) {
        self.0.push(field.tag);
        if field.tag > TRUE {
            let mut length = field.payload.len();
            while length >= 0x80 {
                self.0.push(length as u8 | 0x80);
                length >>= 7;
            }
            self.0.push(length as u8);
        }
        self.0.extend_from_slice(field.payload);
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn finish(&self) -> Bytes {
        Bytes::copy_from_slice(&self.0)
    }
}
