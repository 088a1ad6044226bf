//! The program that reads rows on a shard.

use serde::{Deserialize, Serialize};

use crate::{Aggregate, Expr, Groups, SortKey, SqlError, Value};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub filter: Option<Expr>,
    pub output: Output,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    /// A row of `columns` for each row read. `order` refers to those columns.
    Rows {
        columns: Vec<Expr>,
        order: Vec<SortKey>,
        limit: Option<Limit>,
    },
    /// A row of `keys`, then `aggregates`, for each group. With no keys there is always one group.
    Groups {
        keys: Vec<Expr>,
        aggregates: Vec<Aggregate>,
    },
}

/// How many rows are wanted, any `OFFSET` included. The count reads only parameters. If it is
/// anything but a whole number of rows it limits nothing: complaining is up to the coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    /// The first to arrive will do: there is no order, or it is that of the primary key.
    First(Expr),
    /// The least in the order, wherever they turn up.
    Top(Expr),
}

/// What a [`Selector`] made of some of a table's rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Selected {
    Rows(Vec<Vec<Value>>),
    Groups(Groups),
}

pub struct Selector<'a> {
    selection: &'a Selection,
    parameters: &'a [Value],
}
impl<'a> Selector<'a> {
    pub fn new(selection: &'a Selection, parameters: &'a [Value]) -> Self {
        Self {
            selection,
            parameters,
        }
    }
    pub fn feed(&mut self, row: &[u8]) -> Result<(), SqlError> {
        todo!()
    }
    pub fn is_satisfied(&self) -> bool {
        todo!()
    }
    pub fn size_bytes(&self) -> usize {
        todo!()
    }
    pub fn finish(self) -> Selected {
        todo!()
    }
}
