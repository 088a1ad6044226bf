//! `pg_lsn`: a position in a change feed.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{SqlError, Type, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lsn(pub u64);

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl FromStr for Lsn {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Self, SqlError> {
        let half = |digits: &str| {
            let is_plain = digits.len() <= 8 && !digits.starts_with('+');
            u64::from_str_radix(digits, 16).ok().filter(|_| is_plain)
        };
        let whole = |(high, low)| Some(Self(half(high)? << 32 | half(low)?));
        (text.split_once('/').and_then(whole)).ok_or_else(|| Type::Lsn.invalid_syntax(text))
    }
}

impl From<Lsn> for Value {
    fn from(lsn: Lsn) -> Self {
        Self::Lsn(lsn)
    }
}
