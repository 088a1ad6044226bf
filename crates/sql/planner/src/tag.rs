//! What a client is told of a statement once it has run.

use std::fmt;

/// What a statement did, which prints as PostgreSQL would report it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandTag {
    Select(u64),
    Insert(u64),
    Update(u64),
    Delete(u64),
    Merge(u64),
    Copy(u64),
    Fetch(u64),
    Move(u64),
    /// A statement that counts no rows.
    Plain(&'static str),
}

impl CommandTag {
    pub fn rows(self) -> u64 {
        use CommandTag::*;
        match self {
            Select(rows) | Insert(rows) | Update(rows) | Delete(rows) | Merge(rows)
            | Copy(rows) | Fetch(rows) | Move(rows) => rows,
            Plain(_) => 0,
        }
    }
}

impl fmt::Display for CommandTag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Select(rows) => write!(f, "SELECT {rows}"),
            Self::Insert(rows) => write!(f, "INSERT 0 {rows}"),
            Self::Update(rows) => write!(f, "UPDATE {rows}"),
            Self::Merge(rows) => write!(f, "MERGE {rows}"),
            Self::Delete(rows) => write!(f, "DELETE {rows}"),
            Self::Copy(rows) => write!(f, "COPY {rows}"),
            Self::Fetch(rows) => write!(f, "FETCH {rows}"),
            Self::Move(rows) => write!(f, "MOVE {rows}"),
            Self::Plain(name) => f.write_str(name),
        }
    }
}
