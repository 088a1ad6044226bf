//! DECLARE, and the statements that name a cursor.

use std::num::NonZeroU64;

use types::SqlError;

use super::Query;

#[derive(Debug)]
pub struct Declare {
    pub name: String,
    pub query: Box<Query>,
    /// WITH HOLD: it outlasts its transaction, if that commits.
    pub is_held: bool,
}

/// Cursors share their names with portals, so these are for the connection to run.
#[derive(Debug)]
pub enum CursorStatement {
    Fetch(String, Motion),
    Move(String, Motion),
    Close(String),
    CloseAll,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Motion {
    /// Over this many rows, taking each.
    Forward(u64),
    /// To the row that is this far on.
    Relative(NonZeroU64),
    /// To the row of this number.
    Absolute(u64),
}

impl Motion {
    /// The answer to any other.
    pub fn refusal() -> SqlError {
        SqlError::unsupported("moving a cursor other than forward")
            .with_hint("Declare it again: within one transaction it reads the same snapshot.")
    }
}
