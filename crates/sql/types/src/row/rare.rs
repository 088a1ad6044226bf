//! The payloads, in a row, of all but the commonest kinds of value.
//!
//! A float or a uuid is its bytes. A value with parts is a row of those parts: an array's are its
//! type, its bounds and its elements, and a record's are each field's name, type and value.
//! Arrays and records travel between nodes in this form too, which bounds their depth. A `jsonb` in
//! them then goes as its parts, since printing and parsing it could hold up both nodes' threads.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Field, MAX_LEVELS, RowWriter};

use crate::json::Jsonb;
use crate::time::{Date, Interval, Time, Timestamp};
use crate::{Array, Dimension, Float, Inet, Label, Padded, Record, Type, Value};

const REAL: u8 = 14;
const DOUBLE: u8 = 15;
const PADDED: u8 = 16;
pub(super) const BYTES: u8 = 17;
const UUID: u8 = 18;
const DATE: u8 = 19;
const TIME: u8 = 20;
const TIMESTAMP: u8 = 21;
const TIMESTAMP_TZ: u8 = 22;
const INTERVAL: u8 = 23;
pub(super) const JSONB: u8 = 24;
const LABEL: u8 = 25;
pub(super) const ARRAY: u8 = 26;
const RECORD: u8 = 27;
const INET: u8 = 28;
const JSONB_IN_PARTS: u8 = 29;
const CASELESS: u8 = 30;
const LSN: u8 = 31;

/// Writes one part of an array or a record.
type Push = fn(&mut RowWriter, &Value);

fn push_to_send(row: &mut RowWriter, value: &Value) {
    let mut field = |tag, payload: &[u8]| row.copy(Field { tag, payload });
    match value {
        Value::Jsonb(jsonb) => field(JSONB_IN_PARTS, &jsonb.to_parts()),
        Value::Array(array) => field(ARRAY, &array_parts(array, push_to_send).0),
        Value::Record(record) => field(RECORD, &record_parts(record, push_to_send).0),
        _ => row.push(value),
    }
}

pub(super) fn write(value: &Value, row: &mut RowWriter) {
    let mut field = |tag, payload: &[u8]| row.copy(Field { tag, payload });
    match value {
        Value::Real(Float(number)) => field(REAL, &(*number as f32).to_le_bytes()),
        Value::Double(Float(number)) => field(DOUBLE, &number.to_le_bytes()),
        Value::Caseless(text) => field(CASELESS, text.0.as_bytes()),
        Value::Padded(Padded(text)) => field(PADDED, text.as_bytes()),
        Value::Bytes(bytes) => field(BYTES, bytes),
        Value::Uuid(bytes) => field(UUID, bytes),
        Value::Lsn(lsn) => field(LSN, &lsn.0.to_le_bytes()),
        Value::Inet(inet) => field(INET, &inet.to_bytes()),
        Value::Date(Date(days)) => field(DATE, &days.to_le_bytes()),
        Value::Time(Time(micros)) => field(TIME, &micros.to_le_bytes()),
        Value::Timestamp(Timestamp(micros)) => field(TIMESTAMP, &micros.to_le_bytes()),
        Value::TimestampTz(Timestamp(micros)) => field(TIMESTAMP_TZ, &micros.to_le_bytes()),
        Value::Interval(it) => {
            let parts = [it.months.into(), it.days.into(), it.micros];
            field(INTERVAL, &joined(parts.map(Value::Integer)).0);
        }
        Value::Jsonb(jsonb) => field(JSONB, &jsonb.to_bytes()),
        Value::Label(it) => field(
            LABEL,
            &joined([it.number.into(), Value::Text(it.name.clone())]).0,
        ),
        Value::Array(array) => field(ARRAY, &array_parts(array, RowWriter::push).0),
        Value::Record(record) => field(RECORD, &record_parts(record, RowWriter::push).0),
        Value::Null
        | Value::Boolean(_)
        | Value::Integer(_)
        | Value::Numeric(_)
        | Value::Text(_) => row.push(value),
    }
}

/// The longest text of a value with this tag, with its quotes and a comma, if that has a bound.
pub(super) fn most_text_bytes(tag: u8) -> Option<usize> {
    Some(match tag {
        REAL | DATE | TIME => 17,
        DOUBLE => 25,
        UUID => 37,
        TIMESTAMP => 33,
        TIMESTAMP_TZ => 42,
        INET => 50,
        INTERVAL => 72,
        _ => return None,
    })
}

pub(super) fn read(Field { tag, payload }: Field<'_>, levels: usize) -> Option<Value> {
    let micros = || Some(i64::from_le_bytes(payload.try_into().ok()?));
    Some(match tag {
        REAL => Value::Real(Float(f32::from_le_bytes(payload.try_into().ok()?).into())),
        DOUBLE => f64::from_le_bytes(payload.try_into().ok()?).into(),
        PADDED => Value::Padded(Padded(str::from_utf8(payload).ok()?.into())),
        CASELESS => Value::Caseless(crate::Caseless(str::from_utf8(payload).ok()?.into())),
        BYTES => payload.into(),
        UUID => Value::Uuid(payload.try_into().ok()?),
        LSN => crate::Lsn(u64::from_le_bytes(payload.try_into().ok()?)).into(),
        INET => Value::Inet(Inet::from_bytes(payload)?),
        DATE => Date(i32::from_le_bytes(payload.try_into().ok()?)).into(),
        TIME => Time(micros()?).into(),
        TIMESTAMP => Value::Timestamp(Timestamp(micros()?)),
        TIMESTAMP_TZ => Value::TimestampTz(Timestamp(micros()?)),
        JSONB => Jsonb::from_bytes(payload)?.into(),
        JSONB_IN_PARTS => Jsonb::from_parts(payload)?.into(),
        INTERVAL | LABEL => match (tag, &parts(payload, levels.checked_sub(1))?[..]) {
            (INTERVAL, [months, days, micros]) => Value::Interval(Interval {
                months: small(months)?,
                days: small(days)?,
                micros: small(micros)?,
            }),
            (LABEL, [number, Value::Text(name)]) => Value::Label(Label {
                number: small(number)?,
                name: name.clone(),
            }),
            _ => return None,
        },
        ARRAY => array(payload, levels)?.into(),
        RECORD => record(payload, levels)?.into(),
        _ => return None,
    })
}

fn joined(parts: impl IntoIterator<Item = Value>) -> RowWriter {
    joined_by(RowWriter::push, parts)
}

fn joined_by(push: Push, parts: impl IntoIterator<Item = Value>) -> RowWriter {
    let mut row = RowWriter::default();
    parts.into_iter().for_each(|part| push(&mut row, &part));
    row
}

fn parts(mut payload: &[u8], levels: Option<usize>) -> Option<Vec<Value>> {
    let mut parts = Vec::new();
    while !payload.is_empty() {
        parts.push(Field::take(&mut payload)?.value_within(levels?)?);
    }
    Some(parts)
}

fn small<T: TryFrom<i64>>(value: &Value) -> Option<T> {
    value.as_integer()?.try_into().ok()
}

fn type_part(ty: Type) -> Value {
    base::codec::encode(&ty)[..].into()
}

fn type_in(part: &Value) -> Option<Type> {
    let Value::Bytes(bytes) = part else {
        return None;
    };
    base::codec::decode(bytes).ok()
}

fn array_parts(array: &Array, push: Push) -> RowWriter {
    let shape = array.shape().into_iter().map(Value::Integer);
    let head = [type_part(array.ty())].into_iter().chain(shape);
    joined_by(push, head.chain(array.elements().iter().cloned()))
}

/// How many an encoded array has.
pub(super) fn dimensions_in(array: Field<'_>) -> usize {
    let count = || small(&super::fields(array.payload).nth(1)?.ok()?.plain_value()?);
    count().unwrap_or(0)
}

fn array(payload: &[u8], levels: usize) -> Option<Array> {
    let parts = parts(payload, levels.checked_sub(1))?;
    let ([ty, count], rest) = parts.split_first_chunk()?;
    let (lengths, rest) = rest.split_at_checked(small(count)?)?;
    let (bounds, elements) = rest.split_at_checked(lengths.len())?;
    let dimension = |(length, lower)| {
        Some(Dimension {
            lower: small(lower)?,
            length: small(length)?,
        })
    };
    let dimensions: Option<Vec<_>> = lengths.iter().zip(bounds).map(dimension).collect();
    Array::new(type_in(ty)?, &dimensions?, elements.to_vec()).ok()
}

fn record_parts(record: &Record, push: Push) -> RowWriter {
    let fields = record.fields().iter().zip(record.values());
    joined_by(
        push,
        fields.flat_map(|(field, value)| {
            [
                field.name.as_str().into(),
                type_part(field.ty),
                value.clone(),
            ]
        }),
    )
}

fn record(payload: &[u8], levels: usize) -> Option<Record> {
    let parts = parts(payload, levels.checked_sub(1))?;
    let field = |[name, ty, value]: &[Value; 3]| {
        let (name, ty) = (name.as_text()?.to_owned(), type_in(ty)?);
        Some((crate::Field { name, ty }, value.clone()))
    };
    let (fields, values): (Vec<_>, _) = parts
        .as_chunks()
        .0
        .iter()
        .map(field)
        .collect::<Option<_>>()?;
    Record::new(fields.into(), values).ok()
}

macro_rules! travels_as_parts {
    ($ty:ty, $write:ident, $read:ident) => {
        impl Serialize for $ty {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                // Its parts are gathered in one step, which is too long for a slice if they are many.
                base::effort::foresee(
                    self.heap_bytes()
                        .saturating_sub(base::effort::SLICE as usize),
                );
                serializer.serialize_bytes(&$write(self, push_to_send).0)
            }
        }

        impl<'de> Deserialize<'de> for $ty {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let parts = bytes::Bytes::deserialize(deserializer)?;
                base::effort::spend(base::codec::EFFORT_FOR_A_BYTE * parts.len());
                let read = $read(&parts, MAX_LEVELS);
                read.ok_or_else(|| de::Error::custom("a value's parts are malformed"))
            }
        }
    };
}

travels_as_parts!(Array, array_parts, array);
travels_as_parts!(Record, record_parts, record);

#[cfg(test)]
mod tests {
    use base::{codec, effort};

    use super::*;

    #[test]
    fn documents_in_an_array_travel_without_being_printed() {
        let document: Jsonb = r#"{"a": [1e131071, 1.50, null, []], "b": "x"}"#.parse().unwrap();
        let documents = vec![document.into(), Value::Null];
        let array = Value::from(Array::list(Type::Jsonb.array().unwrap(), documents).unwrap());
        let sent = effort::within(0, || codec::encode(&array)).unwrap();
        assert!(codec::decode::<Value>(&sent).unwrap().is_identical(&array));
    }

    #[test]
    fn a_long_array_is_given_up_before_its_parts_are_gathered() {
        let array = Array::list(Type::Integer, vec![Value::Integer(1); 1 << 20]).unwrap();
        assert!(effort::within(effort::SLICE, || codec::encode(&array)).is_err());
    }
}
