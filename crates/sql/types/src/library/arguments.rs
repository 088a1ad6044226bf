//! What a function's body is given. Asking for an argument as the wrong kind is an error.

use std::ops::Deref;

use super::Answer;
use super::declaration::Declaration;
use crate::time::{Style, Timestamp, Zone};
use crate::{Array, Float, Locale, Numeric, Padded, SqlError, Type, Value};

/// Dereferences to the arguments that were written, and any defaults.
pub(crate) struct Arguments<'a> {
    values: &'a [Value],
    types: Option<&'a Value>,
    now: Option<&'a Value>,
    zone: Option<&'a Value>,
    /// What a polymorphic result turned out to be.
    pub returns: Type,
    /// For a function declared `with locale`, and otherwise C.
    pub locale: Locale,
}

impl<'a> Arguments<'a> {
    pub(super) fn new(
        declaration: &Declaration,
        returns: Type,
        mut values: &'a [Value],
    ) -> Answer<Self> {
        let zone = declaration
            .with_zone
            .then(|| values.split_off_last())
            .flatten();
        let now = declaration
            .with_now
            .then(|| values.split_off_last())
            .flatten();
        let types = declaration
            .with_types
            .then(|| values.split_off_last())
            .flatten();
        if values.len() < declaration.parameters.len() {
            return Err(SqlError::ill_typed());
        }
        Ok(Self {
            values,
            types,
            now,
            zone,
            returns,
            locale: declaration.locale.unwrap_or_default(),
        })
    }

    /// The session's, for a function declared `with zone`, and otherwise UTC.
    pub fn style(&self) -> Answer<Style> {
        self.zone.map_or(Ok(Style::default()), crate::expr::style)
    }

    pub fn zone(&self) -> Answer<Zone> {
        Ok(self.style()?.zone)
    }

    /// For a function declared `with now`.
    pub fn now(&self) -> Answer<Timestamp> {
        self.now
            .and_then(Value::as_timestamp)
            .ok_or_else(SqlError::ill_typed)
    }

    /// For a function declared `with types`. An enum is given as text.
    pub fn ty(&self, index: usize) -> Answer<Type> {
        match self
            .types
            .map(|types| types.as_array()?.elements().get(index))
        {
            Some(Some(&Value::Integer(oid))) => {
                Ok(Type::from_oid(oid as u32).unwrap_or(Type::Text))
            }
            _ => Err(SqlError::ill_typed()),
        }
    }

    /// The argument at `index`, read by one of the methods below, unless it is missing or null.
    pub fn optional<T>(
        &self,
        index: usize,
        read: fn(&Self, usize) -> Answer<T>,
    ) -> Answer<Option<T>> {
        let is_given = self.get(index).is_some_and(|value| !value.is_null());
        is_given.then(|| read(self, index)).transpose()
    }

    /// What `pick` finds in the argument at `index`.
    pub fn read<T>(&self, index: usize, pick: impl FnOnce(&'a Value) -> Option<T>) -> Answer<T> {
        self.values
            .get(index)
            .and_then(pick)
            .ok_or_else(SqlError::ill_typed)
    }

    pub fn boolean(&self, index: usize) -> Answer<bool> {
        self.read(index, |value| value.truth().ok()?)
    }

    pub fn integer(&self, index: usize) -> Answer<i64> {
        self.read(index, Value::as_integer)
    }

    /// A finite one. A function that gives a numeric is called with no other.
    pub fn numeric(&self, index: usize) -> Answer<&'a Numeric> {
        match self.values.get(index) {
            Some(Value::Numeric(numeric)) if numeric.is_finite() => Ok(numeric),
            Some(Value::Numeric(_)) => Err(SqlError::unsupported(
                "NaN or infinity as an argument of this function",
            )),
            _ => Err(SqlError::ill_typed()),
        }
    }

    pub fn double(&self, index: usize) -> Answer<f64> {
        self.read(index, Value::as_double)
    }

    pub fn text(&self, index: usize) -> Answer<&'a str> {
        self.read(index, Value::as_text)
    }

    pub fn bytes(&self, index: usize) -> Answer<&'a [u8]> {
        self.read(index, |value| match value {
            Value::Bytes(bytes) => Some(&**bytes),
            _ => None,
        })
    }

    pub fn array(&self, index: usize) -> Answer<&'a Array> {
        self.read(index, Value::as_array)
    }
}

impl Deref for Arguments<'_> {
    type Target = [Value];

    fn deref(&self) -> &[Value] {
        self.values
    }
}

impl Value {
    pub fn as_integer(&self) -> Option<i64> {
        match self {
            Self::Integer(integer) => Some(*integer),
            _ => None,
        }
    }

    /// Whether it is a numeric's NaN or one of its infinities.
    pub(crate) fn is_special(&self) -> bool {
        matches!(self, Self::Numeric(it) if !it.is_finite())
    }

    pub fn as_double(&self) -> Option<f64> {
        match self {
            Self::Real(Float(number)) | Self::Double(Float(number)) => Some(*number),
            _ => None,
        }
    }

    pub fn as_text(&self) -> Option<&str> {
        match self {
            Self::Text(text)
            | Self::Padded(Padded(text))
            | Self::Caseless(crate::Caseless(text)) => Some(text),
            _ => None,
        }
    }

    pub fn as_array(&self) -> Option<&Array> {
        match self {
            Self::Array(array) => Some(array),
            _ => None,
        }
    }
}
