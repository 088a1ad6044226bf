//! Writes SQL values as JSON text. A `jsonb` is made by reading that text, so the two agree.

use std::fmt::{self, Write};

use super::jsonb::Quoted;
use super::scan::is_number;
use super::{MAX_BYTES, too_large};
use crate::time::Style;
use crate::{Category, Dimension, SqlError, SqlState, Type, Value};

/// The text around and between the parts of an array or an object, which differs from one of
/// PostgreSQL's functions to the next: the opening, the separator, and the close.
pub(crate) type Punctuation = [&'static str; 3];

pub(crate) struct Writer {
    style: Style,
    text: String,
}

impl Write for Writer {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        if self.text.len() + text.len() > MAX_BYTES {
            return Err(fmt::Error);
        }
        self.text.write_str(text)
    }
}

impl Writer {
    /// The text that `write` makes.
    pub fn run(
        style: Style,
        write: impl FnOnce(&mut Self) -> Result<(), SqlError>,
    ) -> Result<String, SqlError> {
        let text = String::new();
        let mut writer = Self { style, text };
        write(&mut writer)?;
        Ok(writer.text)
    }

    pub fn value(&mut self, value: &Value, ty: Type) -> Result<(), SqlError> {
        self.spaced(value, ty, ",")
    }

    /// Puts `separator` between the outermost parts.
    pub fn spaced(
        &mut self,
        value: &Value,
        ty: Type,
        separator: &'static str,
    ) -> Result<(), SqlError> {
        match value {
            Value::Null => self.push("null"),
            Value::Boolean(truth) => self.push(truth),
            Value::Array(array) if array.elements().is_empty() => self.push("[]"),
            Value::Array(array) => self.dimension(
                array.dimensions(),
                array.elements(),
                array.element_type(),
                separator,
            ),
            Value::Record(record) => {
                let fields = record.fields().iter().zip(record.values());
                self.list(["{", separator, "}"], fields, |writer, (field, value)| {
                    writer.push(format_args!("{}:", Quoted(&field.name)))?;
                    writer.value(value, field.ty)
                })
            }
            _ if matches!(ty, Type::Json | Type::Jsonb) => self.push(value),
            _ => {
                let text = self.scalar(value);
                let is_identifier = matches!(ty, Type::Oid | Type::Xid) || ty.is_reference();
                if ty.category() == Category::Number && !is_identifier && is_number(&text) {
                    return self.push(text);
                }
                self.push(Quoted(&text))
            }
        }
    }

    pub fn member(&mut self, key: (&Value, Type), value: (&Value, Type)) -> Result<(), SqlError> {
        let name = match key {
            (Value::Null, _) => {
                let message = "null value not allowed for object key";
                return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
            }
            (Value::Array(_) | Value::Record(_), _) | (_, Type::Json | Type::Jsonb) => {
                let message = "key value must be scalar, not array, composite, or json";
                return Err(SqlError::invalid_parameter(message));
            }
            (Value::Boolean(truth), _) => truth.to_string(),
            (scalar, _) => self.scalar(scalar),
        };
        self.push(format_args!("{} : ", Quoted(&name)))?;
        self.value(value.0, value.1)
    }

    pub fn list<T>(
        &mut self,
        [open, separator, close]: Punctuation,
        parts: impl IntoIterator<Item = T>,
        mut write: impl FnMut(&mut Self, T) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        self.push(open)?;
        for (index, part) in parts.into_iter().enumerate() {
            self.push(if index > 0 { separator } else { "" })?;
            write(self, part)?;
        }
        self.push(close)
    }

    pub fn push(&mut self, text: impl fmt::Display) -> Result<(), SqlError> {
        write!(self, "{text}").map_err(|_| too_large())
    }

    fn dimension(
        &mut self,
        dimensions: &[Dimension],
        elements: &[Value],
        ty: Type,
        separator: &'static str,
    ) -> Result<(), SqlError> {
        let [outer, inner @ ..] = dimensions else {
            return self.value(&elements[0], ty);
        };
        let rows = elements.chunks(elements.len() / outer.length);
        self.list(["[", separator, "]"], rows, |writer, row| {
            writer.dimension(inner, row, ty, ",")
        })
    }

    fn scalar(&self, value: &Value) -> String {
        match value {
            Value::Timestamp(timestamp) => timestamp.for_json(None).to_string(),
            Value::TimestampTz(instant) => instant.for_json(Some(&self.style.zone)).to_string(),
            _ => value.styled(&self.style).to_string(),
        }
    }
}
