use crate::SqlError;
use serde::{Deserialize, Serialize};
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Numeric(i128);
impl Numeric {
    pub(crate) fn heap_bytes(&self) -> usize {
        0
    }
}
impl From<i128> for Numeric {
    fn from(integer: i128) -> Self {
        Self(integer)
    }
}
impl std::str::FromStr for Numeric {
    type Err = SqlError;
    fn from_str(_: &str) -> Result<Self, SqlError> {
        todo!()
    }
}
impl std::fmt::Display for Numeric {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
/// The `(p, s)` of `numeric(p, s)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precision {
    digits: i16,
    scale: i16,
}
impl Precision {
    pub fn new(digits: i32, scale: i32) -> Result<Self, SqlError> {
        todo!()
    }
    /// As a row description gives it.
    pub fn type_modifier(self) -> i32 {
        todo!()
    }
    pub fn fit(self, numeric: &Numeric) -> Result<Numeric, SqlError> {
        todo!()
    }
}
