//! Reading a composite value, which [`wire`] leaves as the text or the bytes that were sent.
//!
//! Only the binder knows the fields, so it passes a *template*: a record that has them. Its value
//! for a field is the field's modifier, or an enum's name and labels, or another template.

use crate::library::Arguments;
use crate::signature::Coercion;
use crate::time::Style;
use crate::wire::{self, Format, take};
use crate::{
    Category, Expr, Function, Modifier, Operation, Record, SqlError, SqlState, Type, Value,
};

impl Expr {
    /// Turns what was sent into `ty`: a composite type, or an array of one.
    pub fn record_from_input(self, ty: Type, template: Record) -> Self {
        let zone = match needs_zone(&template) {
            true => Self::time_zone(),
            false => Self::Constant("UTC".into()),
        };
        let operation = Operation::Function(Function::named("_record_in")[0], ty);
        Self::Apply(operation, vec![self, Self::Constant(template.into()), zone])
    }
}

fn needs_zone(template: &Record) -> bool {
    (template.fields().iter().zip(template.values())).any(|(field, detail)| match detail {
        Value::Record(inner) => needs_zone(inner),
        // A date is shown alike to all, but is read by the order of day and month.
        _ => field.ty.is_shown_by_session() || field.ty.scalar().category() == Category::DateTime,
    })
}

pub(crate) fn record_in(a: &Arguments<'_>) -> Result<Value, SqlError> {
    // A client can call it by name, with any operands.
    let is_input = match &a[0] {
        Value::Array(_) => a.returns.element().is_some(),
        sent => matches!(sent, Value::Text(_) | Value::Bytes(_) | Value::Record(_)),
    };
    match &a[1] {
        Value::Record(template) if is_input => template.finish_input(a.returns, &a[0], &a.style()?),
        _ => Err(SqlError::new(
            SqlState::DATATYPE_MISMATCH,
            "cannot read a record from a value of this type",
        )),
    }
}

impl Record {
    /// Makes a value of type `ty`, of which this is the template, out of what was sent.
    pub fn finish_input(&self, ty: Type, sent: &Value, style: &Style) -> Result<Value, SqlError> {
        let (format, parts) = match sent {
            Value::Array(array) => {
                return Ok(array
                    .map(ty, |it| self.finish_input(ty.scalar(), it, style))?
                    .into());
            }
            Value::Text(text) => (Format::Text, split_text(text, self.fields().len())?),
            Value::Bytes(bytes) => (Format::Binary, self.split_binary(bytes)?),
            finished => return Ok(finished.clone()),
        };
        let mut values = Vec::new();
        for ((field, detail), part) in self.fields().iter().zip(self.values()).zip(parts) {
            let value = part.map(|it| read_field(field.ty, detail, format, &it, style));
            values.push(value.transpose()?.into());
        }
        Ok(Self::new(self.fields().clone(), values)?.into())
    }

    /// How many fields, then the type, the length and the bytes of each.
    fn split_binary(&self, mut bytes: &[u8]) -> Result<Vec<Option<Vec<u8>>>, SqlError> {
        let mismatch = |message| Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        let malformed = || {
            SqlError::new(
                SqlState::INVALID_BINARY_REPRESENTATION,
                "incorrect binary data format",
            )
        };
        let (count, wanted) = (u32::from_be_bytes(take(&mut bytes)?), self.fields().len());
        if count as usize != wanted {
            return mismatch(format!(
                "wrong number of columns: {count}, expected {wanted}"
            ));
        }
        let mut parts = Vec::new();
        for field in self.fields().iter() {
            let (sent, own) = (u32::from_be_bytes(take(&mut bytes)?), field.ty.oid());
            if sent != own && sent.max(own) < Type::FIRST_FREE_OID {
                return mismatch(format!(
                    "binary data has type {sent} instead of expected {own}"
                ));
            }
            parts.push(match u32::from_be_bytes(take(&mut bytes)?) {
                u32::MAX => None,
                length => Some(
                    bytes
                        .split_off(..length as usize)
                        .ok_or_else(malformed)?
                        .to_vec(),
                ),
            });
        }
        bytes.is_empty().then_some(parts).ok_or_else(malformed)
    }
}

fn read_field(
    ty: Type,
    detail: &Value,
    format: Format,
    bytes: &[u8],
    style: &Style,
) -> Result<Value, SqlError> {
    let modifier = detail
        .as_integer()
        .and_then(|it| Modifier::from_number(it as i32));
    let value = wire::read_for(ty, modifier, format, bytes, style)?;
    match (ty.scalar(), detail, modifier) {
        (Type::Enum(_), Value::Record(labels), _) => {
            let operands = [&[value], labels.values()].concat();
            Function::named("enum_in")[0].call(ty, &operands)
        }
        (_, Value::Record(template), _) => template.finish_input(ty, &value, style),
        (scalar, ..) if scalar.is_reference() => Err(SqlError::unsupported(format!(
            "reading a row that has a {scalar}"
        ))),
        (_, _, Some(modifier)) => modifier.fit(ty, value, Coercion::Assignment),
        _ => Ok(value),
    }
}

fn split_text(text: &str, count: usize) -> Result<Vec<Option<Vec<u8>>>, SqlError> {
    let malformed = |detail| {
        let message = format!("malformed record literal: \"{text}\"");
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message).with_detail(detail)
    };
    let inside = wire::trim(text).strip_prefix('(');
    let mut rest = inside
        .ok_or_else(|| malformed("Missing left parenthesis."))?
        .as_bytes();
    let mut parts = Vec::new();
    for place in 0..count {
        if place > 0 {
            rest = rest
                .strip_prefix(b",")
                .ok_or_else(|| malformed("Too few columns."))?;
        }
        parts.push(match rest {
            [b',' | b')', ..] => None,
            _ => Some(take_field(&mut rest).ok_or_else(|| malformed("Unexpected end of input."))?),
        });
    }
    match rest {
        b")" => Ok(parts),
        [b')', ..] => Err(malformed("Junk after right parenthesis.")),
        _ => Err(malformed("Too many columns.")),
    }
}

/// Reads up to a comma or a closing parenthesis that is neither quoted nor escaped.
fn take_field(rest: &mut &[u8]) -> Option<Vec<u8>> {
    let (mut field, mut is_quoted) = (Vec::new(), false);
    loop {
        let (kept, length) = match (*rest, is_quoted) {
            ([b',' | b')', ..], false) => return Some(field),
            ([] | [b'\\'], _) => return None,
            ([b'\\', byte, ..], _) | ([b'"', byte @ b'"', ..], true) => (Some(*byte), 2),
            ([b'"', ..], _) => (None, 1),
            ([byte, ..], _) => (Some(*byte), 1),
        };
        is_quoted ^= kept.is_none();
        field.extend(kept);
        *rest = &rest[length..];
    }
}
