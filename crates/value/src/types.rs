//! The SQL types, and how PostgreSQL names them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{SqlError, SqlState, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    Numeric,
    Text,
}

/// A row of PostgreSQL's `pg_type`.
struct Entry {
    oid: u32,
    name: &'static str,
    catalog_name: &'static str,
    size_bytes: i16,
}

impl Type {
    pub const ALL: [Self; 6] = [
        Self::Boolean,
        Self::SmallInt,
        Self::Integer,
        Self::BigInt,
        Self::Numeric,
        Self::Text,
    ];

    fn entry(self) -> Entry {
        let (oid, name, catalog_name, size_bytes) = match self {
            Self::Boolean => (16, "boolean", "bool", 1),
            Self::SmallInt => (21, "smallint", "int2", 2),
            Self::Integer => (23, "integer", "int4", 4),
            Self::BigInt => (20, "bigint", "int8", 8),
            Self::Numeric => (1700, "numeric", "numeric", -1),
            Self::Text => (25, "text", "text", -1),
        };
        Entry {
            oid,
            name,
            catalog_name,
            size_bytes,
        }
    }

    pub fn oid(self) -> u32 {
        self.entry().oid
    }

    pub fn from_oid(oid: u32) -> Option<Self> {
        Self::ALL.into_iter().find(|ty| ty.oid() == oid)
    }

    /// The name that the parser gives the type, such as `int8`. Messages use `Display`.
    pub fn catalog_name(self) -> &'static str {
        self.entry().catalog_name
    }

    pub fn from_catalog_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|ty| ty.catalog_name() == name)
    }

    /// The size in a row description: -1 if it varies.
    pub fn size_bytes(self) -> i16 {
        self.entry().size_bytes
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Self::SmallInt | Self::Integer | Self::BigInt)
    }

    /// `integer` as a value of this integer type, if it is in range.
    pub(crate) fn narrow(self, integer: i128) -> Result<Value, SqlError> {
        let narrowed = match self {
            Self::SmallInt => i16::try_from(integer).map(i64::from),
            Self::Integer => i32::try_from(integer).map(i64::from),
            Self::BigInt => i64::try_from(integer),
            _ => return Err(SqlError::ill_typed()),
        };
        narrowed
            .map(Value::Integer)
            .map_err(|_| self.out_of_range())
    }

    pub(crate) fn out_of_range(self) -> SqlError {
        let message = format!("{self} out of range");
        SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
    }

    pub(crate) fn invalid_syntax(self, text: &str) -> SqlError {
        let message = format!("invalid input syntax for type {self}: \"{text}\"");
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.entry().name)
    }
}
