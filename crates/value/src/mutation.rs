//! The program that changes one row on a shard, under that row's lock.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Constraints, Expr, SqlError, Value};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mutation {
    pub filter: Option<Expr>,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Every assignment reads the old row. None may touch the primary key.
    Update {
        assignments: Vec<Assignment>,
        constraints: Constraints,
    },
    Delete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub column: usize,
    /// Already cast to the column's type.
    pub value: Expr,
}

impl Mutation {
    pub fn matches(&self, row: &[u8], parameters: &[Value]) -> Result<bool, SqlError> {
        let filter = self.filter.as_ref();
        filter.map_or(Ok(true), |filter| filter.holds(row, parameters))
    }

    /// What becomes of a row that [matches](Self::matches): `None` if it is deleted.
    pub fn apply(&self, row: &[u8], parameters: &[Value]) -> Result<Option<Bytes>, SqlError> {
        todo!()
    }
}
