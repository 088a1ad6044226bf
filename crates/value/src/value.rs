//! One SQL value.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Numeric, SqlError};

/// A value of any [`Type`](crate::Type). Cloning never copies text.
///
/// `Eq` and `Ord` are those of `GROUP BY` and `ORDER BY`: `NULL` equals itself, 1.0 equals 1.00,
/// and text sorts by its bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Value {
    Null,
    Boolean(bool),
    /// An integer of any width. The width belongs to the column or the expression.
    Integer(i64),
    Numeric(Numeric),
    Text(Arc<str>),
}

impl Value {
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// Roughly how much memory this takes, for whoever bounds a collection of values.
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Null | Self::Boolean(_) | Self::Integer(_) => 0,
                Self::Numeric(numeric) => numeric.heap_bytes(),
                Self::Text(text) => text.len(),
            }
    }

    /// This boolean in three-valued logic, where `None` is unknown.
    pub(crate) fn truth(&self) -> Result<Option<bool>, SqlError> {
        match self {
            Self::Null => Ok(None),
            Self::Boolean(truth) => Ok(Some(*truth)),
            _ => Err(SqlError::ill_typed()),
        }
    }
}

/// PostgreSQL's text format, with `null` as its error details spell it.
impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => f.write_str("null"),
            Self::Boolean(truth) => f.write_str(if *truth { "t" } else { "f" }),
            Self::Integer(integer) => integer.fmt(f),
            Self::Numeric(numeric) => numeric.fmt(f),
            Self::Text(text) => f.write_str(text),
        }
    }
}

impl From<bool> for Value {
    fn from(truth: bool) -> Self {
        Self::Boolean(truth)
    }
}

impl From<i64> for Value {
    fn from(integer: i64) -> Self {
        Self::Integer(integer)
    }
}

impl From<Numeric> for Value {
    fn from(numeric: Numeric) -> Self {
        Self::Numeric(numeric)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<String> for Value {
    fn from(text: String) -> Self {
        Self::Text(text.into())
    }
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}
