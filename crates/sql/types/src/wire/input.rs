//! Reading values from text.

use super::{bytea, split_digits, trim};
use crate::identifier::MAX_NAME_BYTES;
use crate::time::{self, Style};
use crate::{Array, Inet, Padded, SqlError, SqlState, Type, Value, float, json, search};

/// Reads a literal as a session with this style would.
pub fn parse_in(ty: Type, text: &str, style: &Style) -> Result<Value, SqlError> {
    Ok(match ty {
        Type::Boolean => parse_boolean(text)?.into(),
        Type::SmallInt | Type::Integer | Type::BigInt | Type::Oid => parse_integer(ty, text)?,
        Type::Numeric => Value::Numeric(text.parse()?),
        Type::Real | Type::Double => float::parse(ty, text)?,
        Type::Text | Type::Varchar | Type::Enum(_) | Type::Composite(_) => text.into(),
        Type::Bit | Type::Varbit => crate::library::bits::parse(text)?,
        Type::RegClass
        | Type::RegType
        | Type::RegProc
        | Type::RegProcedure
        | Type::RegNamespace
        | Type::RegRole => text.into(),
        Type::Bpchar => Value::Padded(Padded(text.into())),
        Type::Citext => Value::Caseless(crate::Caseless(text.into())),
        Type::Name => text[..text.floor_char_boundary(MAX_NAME_BYTES)].into(),
        Type::Char => given_char(byte_of_char(text))?,
        Type::Bytea => bytea::parse(text)?.into(),
        Type::Xid8 => match text.trim().parse::<i64>() {
            Ok(id @ 0..) => id.into(),
            _ => return Err(ty.invalid_syntax(text)),
        },
        Type::Lsn => Value::Lsn(text.parse()?),
        Type::Uuid => Value::Uuid(parse_uuid(text).ok_or_else(|| ty.invalid_syntax(text))?),
        Type::Inet => Value::Inet(Inet::parse(text).ok_or_else(|| ty.invalid_syntax(text))?),
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => {
            time::parse(ty, text, style)?
        }
        Type::Json => json::check(text).map(|_| text)?.into(),
        Type::Jsonb => Value::Jsonb(text.parse()?),
        Type::Snapshot | Type::TxidSnapshot => crate::XidSnapshot::parse(text)?.into(),
        Type::JsonPath => json::Path::canonical(text)?.into(),
        Type::TsVector => search::Vector::parse(text)?.into_value()?,
        Type::TsQuery => search::Query::parse(text, None)?.into(),
        Type::RegConfig => search::Configuration::named(text)?.name().into(),
        Type::Tid => {
            return Err(SqlError::unsupported("reading a ctid")
                .with_hint("Name the row by its primary key."));
        }
        Type::Void => "".into(),
        Type::Record => return Err(anonymous_input()),
        Type::Array(_) | Type::Int2Vector | Type::OidVector => {
            let element = ty.element().ok_or_else(SqlError::ill_typed)?;
            Array::parse(ty, text, &|text| parse_in(element, text, style))?.into()
        }
    })
}

pub(super) fn anonymous_input() -> SqlError {
    let message = "input of anonymous composite types is not implemented";
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
}

/// A `"char"` is held as its text: nothing for 0, and an octal escape beyond ASCII.
pub(crate) fn char_of_byte(byte: u8) -> Value {
    match byte {
        0 => "".into(),
        1..0x80 => char::from(byte).to_string().into(),
        _ => format!("\\{byte:03o}").into(),
    }
}

/// A byte beyond ASCII is held as its octal escape, which would sort as a backslash does.
pub(crate) fn given_char(byte: u8) -> Result<Value, SqlError> {
    match byte.is_ascii() {
        true => Ok(char_of_byte(byte)),
        false => Err(SqlError::unsupported("a \"char\" that is not ASCII")),
    }
}

pub(crate) fn byte_of_char(text: &str) -> u8 {
    let octal = text.strip_prefix('\\').filter(|digits| digits.len() == 3);
    let escaped = octal.and_then(|digits| u8::from_str_radix(digits, 8).ok());
    escaped.or(text.bytes().next()).unwrap_or(0)
}

/// A hyphen may follow any group of four digits, and braces may go round the whole.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let braced = text.strip_prefix('{').and_then(|it| it.strip_suffix('}'));
    let (mut rest, mut uuid) = (braced.unwrap_or(text).as_bytes(), [0; 16]);
    for (index, group) in uuid.chunks_mut(2).enumerate() {
        if index > 0 {
            rest = rest.strip_prefix(b"-").unwrap_or(rest);
        }
        hex::decode_to_slice(rest.split_off(..4)?, group).ok()?;
    }
    rest.is_empty().then_some(uuid)
}

fn parse_boolean(text: &str) -> Result<bool, SqlError> {
    let word = trim(text);
    let abbreviates = |full: &&str| {
        let start = full.get(..word.len());
        start.is_some_and(|start| start.eq_ignore_ascii_case(word))
    };
    let is_true = ["true", "yes", "on", "1"].iter().any(abbreviates);
    let is_false = ["false", "no", "off", "0"].iter().any(abbreviates);
    if is_true == is_false {
        return Err(Type::Boolean.invalid_syntax(text));
    }
    Ok(is_true)
}

/// The commonest parameter: an integer that is in range, and is only digits after an optional minus.
pub(super) fn plain_integer(ty: Type, bytes: &[u8]) -> Option<Value> {
    /// So many digits cannot overflow a `u64`.
    const MAX_DIGITS: usize = 19;
    let digits = bytes.strip_prefix(b"-").unwrap_or(bytes);
    if !ty.is_integer() || !(1..=MAX_DIGITS).contains(&digits.len()) {
        return None;
    }
    let append = |sum: u64, byte: &u8| {
        byte.is_ascii_digit()
            .then(|| sum * 10 + u64::from(byte - b'0'))
    };
    let magnitude = i64::try_from(digits.iter().try_fold(0, append)?).ok()?;
    let integer = if digits.len() < bytes.len() {
        -magnitude
    } else {
        magnitude
    };
    ty.narrow(integer.into()).ok()
}

fn parse_integer(ty: Type, text: &str) -> Result<Value, SqlError> {
    let signed = trim(text);
    let (digits, junk) = split_digits(signed.strip_prefix(['+', '-']).unwrap_or(signed));
    if digits.is_empty() {
        return Err(ty.invalid_syntax(text));
    }
    let integer = signed[..signed.len() - junk.len()].parse::<i64>().ok();
    let narrow = |integer: i64| match ty {
        // A negative OID stands for the unsigned number with the same bits.
        Type::Oid if integer < 0 => Some(i64::from(i32::try_from(integer).ok()? as u32).into()),
        Type::Oid => u32::try_from(integer).is_ok().then_some(integer.into()),
        _ => ty.narrow(integer.into()).ok(),
    };
    match integer.and_then(narrow) {
        Some(value) if junk.is_empty() => Ok(value),
        Some(_) => Err(ty.invalid_syntax(text)),
        None => {
            let message = format!("value \"{text}\" is out of range for type {ty}");
            Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message))
        }
    }
}
