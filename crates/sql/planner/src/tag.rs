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

    /// The words that it prints, and the count that follows them after a space.
    pub fn parts(self) -> (&'static str, Option<u64>) {
        match self {
            Self::Select(rows) => ("SELECT", Some(rows)),
            Self::Insert(rows) => ("INSERT 0", Some(rows)),
            Self::Update(rows) => ("UPDATE", Some(rows)),
            Self::Merge(rows) => ("MERGE", Some(rows)),
            Self::Delete(rows) => ("DELETE", Some(rows)),
            Self::Copy(rows) => ("COPY", Some(rows)),
            Self::Fetch(rows) => ("FETCH", Some(rows)),
            Self::Move(rows) => ("MOVE", Some(rows)),
            Self::Plain(name) => (name, None),
        }
    }
}

impl fmt::Display for CommandTag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.parts() {
            (words, Some(rows)) => write!(f, "{words} {rows}"),
            (words, None) => f.write_str(words),
        }
    }
}
