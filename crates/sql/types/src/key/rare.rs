//! The payloads, in a key, of all but the commonest kinds of value.
//!
//! A value with parts is followed by the keys of those parts. A list of them ends with a 0, which
//! is below every tag, so that a list sorts before those that it is the start of.

use super::{Buffer, END, push_text, take_until};
use crate::json::Jsonb;
use crate::time::{Date, Interval, Time, Timestamp};
use crate::{Array, Dimension, Field, Float, Inet, Label, Record, Type, Value};

const REAL: u8 = 0x41;
const DOUBLE: u8 = 0x42;
const BYTES: u8 = 0x43;
const UUID: u8 = 0x44;
const DATE: u8 = 0x45;
const TIME: u8 = 0x46;
const TIMESTAMP: u8 = 0x47;
const TIMESTAMP_TZ: u8 = 0x48;
const INTERVAL: u8 = 0x49;
const JSONB: u8 = 0x4a;
const LABEL: u8 = 0x4b;
const ARRAY: u8 = 0x4c;
const RECORD: u8 = 0x4d;
const INET: u8 = 0x4e;
const LSN: u8 = 0x4f;

/// In a bytea, a 0 or a 1 is written as this and then itself plus one.
const ESCAPE: u8 = 1;

pub(super) fn push(value: &Value, bytes: &mut Buffer) {
    let mut tagged = |tag, payload: &[u8], parts: &[Value]| {
        bytes.push(tag);
        bytes.extend_from_slice(payload);
        parts.iter().for_each(|part| super::push(part, bytes));
    };
    match value {
        Value::Real(number) => tagged(REAL, &number.rank().to_be_bytes(), &[]),
        Value::Double(number) => tagged(DOUBLE, &number.rank().to_be_bytes(), &[]),
        Value::Caseless(text) => push_text(&String::from_iter(text.folded()), bytes),
        Value::Padded(text) => push_text(text.trimmed(), bytes),
        Value::Bytes(raw) => {
            let escaped = raw.iter().flat_map(|&byte| match byte {
                ..=ESCAPE => [Some(ESCAPE), Some(byte + 1)],
                _ => [Some(byte), None],
            });
            bytes.extend([BYTES].into_iter().chain(escaped.flatten()).chain([END]));
        }
        Value::Uuid(raw) => tagged(UUID, raw, &[]),
        Value::Lsn(lsn) => tagged(LSN, &lsn.0.to_be_bytes(), &[]),
        Value::Inet(inet) => tagged(INET, &inet.key(), &[]),
        Value::Date(Date(days)) => tagged(DATE, &[], &[i64::from(*days).into()]),
        Value::Time(Time(micros)) => tagged(TIME, &[], &[(*micros).into()]),
        Value::Timestamp(Timestamp(micros)) => tagged(TIMESTAMP, &[], &[(*micros).into()]),
        Value::TimestampTz(Timestamp(micros)) => tagged(TIMESTAMP_TZ, &[], &[(*micros).into()]),
        Value::Interval(it) => tagged(INTERVAL, &(it.span() ^ i128::MIN).to_be_bytes(), &[]),
        Value::Jsonb(jsonb) => {
            bytes.push(JSONB);
            jsonb.write_key(&mut |part| {
                base::effort::progress(size_of::<Value>());
                super::push(&part, bytes);
            });
        }
        // The name follows from the number. It is here for the sake of messages.
        Value::Label(it) => tagged(
            LABEL,
            &[],
            &[it.number.into(), Value::Text(it.name.clone())],
        ),
        Value::Array(array) => {
            tagged(ARRAY, &[], array.elements());
            tagged(
                END,
                &[],
                &array
                    .shape()
                    .into_iter()
                    .map(Value::Integer)
                    .collect::<Vec<_>>(),
            );
        }
        Value::Record(record) => {
            tagged(RECORD, &[], record.values());
            bytes.push(END);
        }
        Value::Null
        | Value::Boolean(_)
        | Value::Integer(_)
        | Value::Numeric(_)
        | Value::Text(_) => super::push(value, bytes),
    }
}

/// A key does not say what types are in an array or a record, so they come back as text.
pub(super) fn take(tag: u8, bytes: &mut &[u8], levels: usize) -> Option<Value> {
    Some(match tag {
        REAL => Value::Real(Float::from_rank(u64::from_be_bytes(fixed(bytes)?))),
        DOUBLE => Value::Double(Float::from_rank(u64::from_be_bytes(fixed(bytes)?))),
        BYTES => {
            let (mut escaped, mut raw) = (take_until(bytes, END)?.iter(), Vec::new());
            while let Some(&byte) = escaped.next() {
                raw.push(if byte == ESCAPE {
                    escaped.next()? - 1
                } else {
                    byte
                });
            }
            raw.into()
        }
        UUID => Value::Uuid(fixed(bytes)?),
        LSN => crate::Lsn(u64::from_be_bytes(fixed(bytes)?)).into(),
        INET => Value::Inet(Inet::from_key(fixed(bytes)?)?),
        DATE => Date(integer(bytes)?).into(),
        TIME => Time(integer(bytes)?).into(),
        TIMESTAMP => Value::Timestamp(Timestamp(integer(bytes)?)),
        TIMESTAMP_TZ => Value::TimestampTz(Timestamp(integer(bytes)?)),
        INTERVAL => Interval::from_span(i128::from_be_bytes(fixed(bytes)?) ^ i128::MIN)?.into(),
        JSONB => Jsonb::read_key(&mut || plain(bytes))?.into(),
        LABEL => Value::Label(Label {
            number: integer(bytes)?,
            name: plain(bytes)?.as_text()?.into(),
        }),
        ARRAY => {
            let elements = list(bytes, levels)?;
            let count: usize = integer(bytes)?;
            let lengths: Vec<usize> = (0..count).map(|_| integer(bytes)).collect::<Option<_>>()?;
            let dimension = |length| {
                Some(Dimension {
                    lower: integer(bytes)?,
                    length,
                })
            };
            let dimensions: Vec<_> = lengths.into_iter().map(dimension).collect::<Option<_>>()?;
            Array::new(Type::Text.array()?, &dimensions, elements)
                .ok()?
                .into()
        }
        RECORD => {
            let values = list(bytes, levels)?;
            let fields = (0..values.len()).map(|index| Field::unnamed(index, Type::Text));
            Record::new(fields.collect(), values).ok()?.into()
        }
        _ => return None,
    })
}

fn fixed<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

/// A part that has no parts.
fn plain(bytes: &mut &[u8]) -> Option<Value> {
    (*bytes.first()? < REAL).then(|| super::take(bytes, 0))?
}

fn integer<T: TryFrom<i64>>(bytes: &mut &[u8]) -> Option<T> {
    plain(bytes)?.as_integer()?.try_into().ok()
}

fn list(bytes: &mut &[u8], levels: usize) -> Option<Vec<Value>> {
    let mut values = Vec::new();
    while *bytes.first()? != END {
        values.push(super::take(bytes, levels.checked_sub(1)?)?);
    }
    bytes.split_off_first();
    Some(values)
}
