//! PostgreSQL's binary format.

use bytes::BufMut;

use super::input::anonymous_input;
use super::{byte_of_char, given_char, parse, take, utf8};
use crate::library::bits;
use crate::search::{Configuration, Query, Vector};
use crate::time::{Date, Interval, Time, Timestamp};
use crate::{
    Array, Dimension, Float, Inet, Numeric, Padded, Record, SqlError, SqlState, Type, Value,
    XidSnapshot,
};

const JSONB_VERSION: u8 = 1;

fn unknown_jsonb_version(version: u8) -> SqlError {
    let message = format!("unsupported jsonb version number {version}");
    SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, message)
}

pub(super) fn read(ty: Type, mut bytes: &[u8]) -> Result<Value, SqlError> {
    let rest = &mut bytes;
    let value = match ty {
        Type::Text
        | Type::Varchar
        | Type::Bpchar
        | Type::Citext
        | Type::Tid
        | Type::Name
        | Type::Json
        | Type::Enum(_)
        | Type::Void => {
            return parse(ty, utf8(bytes)?);
        }
        Type::Bytea | Type::Composite(_) => return Ok(bytes.into()),
        Type::Bit | Type::Varbit => return bits::from_binary(bytes),
        Type::Inet => return inet(bytes),
        Type::Jsonb | Type::JsonPath => match take(rest)? {
            [JSONB_VERSION] => return parse(ty, utf8(bytes)?),
            [version] => return Err(unknown_jsonb_version(version)),
        },
        Type::Snapshot | Type::TxidSnapshot => XidSnapshot::read_binary(rest)?.into(),
        Type::TsVector => Vector::read_binary(rest)?.into_value()?,
        Type::TsQuery => Query::read_binary(rest)?.into(),
        Type::RegConfig => parse(ty, &int4(rest)?.to_string())?,
        Type::Boolean => Value::Boolean(take(rest)? != [0]),
        Type::SmallInt => Value::Integer(i16::from_be_bytes(take(rest)?).into()),
        Type::Integer => Value::Integer(int4(rest)?.into()),
        Type::BigInt => Value::Integer(int8(rest)?),
        Type::Xid8 => Value::Integer(xid8(rest)?),
        Type::Oid
        | Type::RegClass
        | Type::RegType
        | Type::RegProc
        | Type::RegProcedure
        | Type::RegNamespace
        | Type::RegRole => Value::Integer(int4(rest)?.cast_unsigned().into()),
        Type::Numeric => Value::Numeric(Numeric::read_binary(rest)?),
        Type::Real => Value::Real(Float(f32::from_be_bytes(take(rest)?).into())),
        Type::Double => f64::from_be_bytes(take(rest)?).into(),
        Type::Char => given_char(u8::from_be_bytes(take(rest)?))?,
        Type::Lsn => crate::Lsn(u64::from_be_bytes(take(rest)?)).into(),
        Type::Uuid => Value::Uuid(take(rest)?),
        Type::Date => match Date(int4(rest)?) {
            date @ (Date::INFINITY | Date::MINUS_INFINITY) => date.into(),
            Date(days) => Date::new(days.into())?.into(),
        },
        Type::Time => Time::new(int8(rest)?)?.into(),
        Type::Timestamp => Value::Timestamp(timestamp(rest)?),
        Type::TimestampTz => Value::TimestampTz(timestamp(rest)?),
        Type::Interval => interval(rest)?.into(),
        Type::Record => return Err(anonymous_input()),
        Type::Array(_) | Type::Int2Vector | Type::OidVector => read_array(ty, rest)?.into(),
    };
    if !bytes.is_empty() {
        return Err(invalid("incorrect binary data format"));
    }
    Ok(value)
}

fn int4(bytes: &mut &[u8]) -> Result<i32, SqlError> {
    take(bytes).map(i32::from_be_bytes)
}

fn int8(bytes: &mut &[u8]) -> Result<i64, SqlError> {
    take(bytes).map(i64::from_be_bytes)
}

fn xid8(bytes: &mut &[u8]) -> Result<i64, SqlError> {
    match int8(bytes)? {
        id @ 0.. => Ok(id),
        _ => Err(invalid("an xid8 must be below 2^63")),
    }
}

fn interval(bytes: &mut &[u8]) -> Result<Interval, SqlError> {
    let (micros, days, months) = (int8(bytes)?, int4(bytes)?, int4(bytes)?);
    Ok(Interval {
        months,
        days,
        micros,
    })
}

fn timestamp(bytes: &mut &[u8]) -> Result<Timestamp, SqlError> {
    match Timestamp(int8(bytes)?) {
        endless @ (Timestamp::INFINITY | Timestamp::MINUS_INFINITY) => Ok(endless),
        Timestamp(micros) => Timestamp::new(micros.into()),
    }
}

fn inet(bytes: &[u8]) -> Result<Value, SqlError> {
    let inet = Inet::from_bytes(bytes).map(Value::Inet);
    inet.ok_or_else(|| invalid("invalid external \"inet\" value"))
}

fn invalid(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, message)
}

/// How many dimensions, whether there are nulls, the elements' type, the bounds, the elements.
fn read_array(ty: Type, bytes: &mut &[u8]) -> Result<Array, SqlError> {
    let element = ty.element().ok_or_else(SqlError::ill_typed)?;
    let count =
        usize::try_from(int4(bytes)?).map_err(|_| invalid("invalid number of dimensions"))?;
    Array::check_dimensions(count)?;
    if !matches!(int4(bytes)?, 0 | 1) {
        return Err(invalid("invalid array flags"));
    }
    let oid = int4(bytes)?.cast_unsigned();
    if let Some(sent) =
        Type::from_oid(oid).filter(|sent| *sent != element && !matches!(element, Type::Enum(_)))
    {
        let message = format!(
            "binary data has array element type {oid} ({sent}) instead of expected {} ({element})",
            element.oid()
        );
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
    }
    let dimension = |_| {
        let length = int4(bytes)?.cast_unsigned() as usize;
        Ok(Dimension {
            lower: int4(bytes)?,
            length,
        })
    };
    let dimensions = (0..count)
        .map(dimension)
        .collect::<Result<Vec<_>, SqlError>>()?;
    let next = |_| match int4(bytes)? {
        -1 => Ok(Value::Null),
        length => {
            let field = bytes.split_off(..length.cast_unsigned() as usize);
            read(
                element,
                field.ok_or_else(|| invalid("insufficient data left in message"))?,
            )
        }
    };
    let elements = (0..Array::count(&dimensions)?).map(next);
    Array::new(ty, &dimensions, elements.collect::<Result<_, _>>()?)
}

pub(super) fn write(value: &Value, ty: Type, out: &mut impl BufMut) {
    match value {
        Value::Null => {}
        Value::Boolean(truth) => out.put_u8((*truth).into()),
        Value::Integer(integer) => out.put_int(
            *integer,
            match ty {
                Type::SmallInt => 2,
                Type::BigInt | Type::Xid8 => 8,
                _ => 4,
            },
        ),
        Value::Numeric(numeric) => numeric.write_binary(out),
        Value::Text(text) => write_text(text, ty, out),
        Value::Padded(Padded(text)) | Value::Caseless(crate::Caseless(text)) => {
            out.put_slice(text.as_bytes())
        }
        Value::Real(Float(number)) => out.put_f32(*number as f32),
        Value::Double(Float(number)) => out.put_f64(*number),
        Value::Bytes(bytes) => out.put_slice(bytes),
        Value::Lsn(lsn) => out.put_u64(lsn.0),
        Value::Uuid(bytes) => out.put_slice(bytes),
        Value::Inet(inet) => out.put_slice(&inet.to_bytes()),
        Value::Date(Date(days)) => out.put_i32(*days),
        Value::Time(Time(micros))
        | Value::Timestamp(Timestamp(micros))
        | Value::TimestampTz(Timestamp(micros)) => {
            out.put_i64(*micros);
        }
        Value::Interval(interval) => {
            out.put_i64(interval.micros);
            out.put_i32(interval.days);
            out.put_i32(interval.months);
        }
        Value::Jsonb(jsonb) => {
            out.put_u8(JSONB_VERSION);
            out.put_slice(jsonb.to_string().as_bytes());
        }
        Value::Label(label) if ty.is_reference() => out.put_u32(label.number as u32),
        Value::Label(label) => out.put_slice(label.name.as_bytes()),
        Value::Array(array) => out.put_slice(&array_bytes(
            array,
            ty.element().unwrap_or(array.element_type()),
        )),
        Value::Record(record) => out.put_slice(&record_bytes(record)),
    }
}

/// Of any type that is held as text.
fn write_text(text: &str, ty: Type, out: &mut impl BufMut) {
    match ty {
        Type::Bit | Type::Varbit => out.put_slice(&bits::to_binary(text)),
        Type::Tid => out.put_slice(&xxhash_rust::xxh3::xxh3_64(text.as_bytes()).to_be_bytes()[..6]),
        Type::JsonPath => {
            out.put_u8(JSONB_VERSION);
            out.put_slice(text.as_bytes());
        }
        Type::Snapshot | Type::TxidSnapshot => XidSnapshot::parse(text)
            .unwrap_or_default()
            .write_binary(out),
        Type::TsVector => Vector::parse(text).unwrap_or_default().write_binary(out),
        Type::TsQuery => Query::parse(text, None)
            .unwrap_or_default()
            .write_binary(out),
        Type::RegConfig => out.put_u32(Configuration::named(text).map_or(0, Configuration::oid)),
        Type::Char => out.put_u8(byte_of_char(text)),
        _ => out.put_slice(text.as_bytes()),
    }
}

fn array_bytes(array: &Array, element: Type) -> Vec<u8> {
    let mut out = Vec::new();
    out.put_u32(array.dimensions().len() as u32);
    out.put_u32(array.elements().iter().any(Value::is_null).into());
    out.put_u32(element.oid());
    for dimension in array.dimensions() {
        out.put_u32(dimension.length as u32);
        out.put_i32(dimension.lower);
    }
    array
        .elements()
        .iter()
        .for_each(|value| write_part(value, element, &mut out));
    out
}

fn record_bytes(record: &Record) -> Vec<u8> {
    let mut out = Vec::new();
    out.put_u32(record.values().len() as u32);
    for (field, value) in record.fields().iter().zip(record.values()) {
        out.put_u32(field.ty.oid());
        write_part(value, field.ty, &mut out);
    }
    out
}

/// Writes a value after its length, which is -1 for a null.
fn write_part(value: &Value, ty: Type, out: &mut Vec<u8>) {
    out.put_i32(-1);
    if !value.is_null() {
        let start = out.len();
        write(value, ty, out);
        let length = (out.len() - start) as u32;
        out[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
    }
}
