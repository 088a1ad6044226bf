//! Fills out the rows that were stored before some of their table's columns were added.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{SqlError, Value, row};

/// The values of the last few columns, for rows that lack them. Most tables have none, and then
/// this costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Padding(Option<Arc<Tail>>);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Tail {
    width: usize,
    values: Vec<Value>,
}

impl Padding {
    /// For rows of `width` columns, the last of which are `values` if they are missing.
    pub fn new(width: usize, values: Vec<Value>) -> Self {
        Self((!values.is_empty()).then(|| Arc::new(Tail { width, values })))
    }

    pub fn size_bytes(&self) -> usize {
        let values = self.0.iter().flat_map(|tail| &tail.values);
        values.map(Value::size_bytes).sum()
    }

    #[inline]
    pub fn fill<'a>(&self, row: &'a [u8]) -> Result<Cow<'a, [u8]>, SqlError> {
        match &self.0 {
            None => Ok(Cow::Borrowed(row)),
            Some(tail) => tail.fill(row),
        }
    }
}

impl Tail {
    fn fill<'a>(&self, row: &'a [u8]) -> Result<Cow<'a, [u8]>, SqlError> {
        let stored = row::fields(row).try_fold(0, |count, field| field.map(|_| count + 1))?;
        let lacking = self.width.saturating_sub(stored);
        if lacking == 0 {
            return Ok(Cow::Borrowed(row));
        }
        let first = self.values.len().checked_sub(lacking);
        let first = first.ok_or_else(|| SqlError::internal("a row lacks a column"))?;
        Ok([row, &row::encode(&self.values[first..])].concat().into())
    }
}
