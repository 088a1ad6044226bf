//! What passes between a session and the engine for one statement.

use std::fmt;
use std::rc::Rc;
use std::sync::Arc;

use base::Timestamp;
use value::{SqlError, Type, Value};

use crate::Prepared;

/// What a statement takes and what it gives.
#[derive(Debug, PartialEq, Eq)]
pub struct Description {
    pub parameters: Vec<Type>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Vec<ResultColumn>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    pub name: String,
    pub ty: Type,
}

/// One request to run a statement.
#[derive(Clone, Copy)]
pub struct Invocation<'a> {
    pub prepared: &'a Prepared,
    pub origin: Origin<'a>,
    pub parameters: &'a Arc<[Value]>,
    pub caller: &'a Caller,
}

/// Where an invocation's parameters came from.
#[derive(Clone, Copy)]
pub enum Origin<'a> {
    /// There are none.
    Nowhere,
    /// The client sent one for each that it was told of, and what it was told must still hold.
    Bound(&'a Rc<Description>),
    /// They are the literals of this text.
    Lifted(&'a str),
}

/// What SQL can ask about its own connection.
#[derive(Clone, Debug)]
pub struct Caller {
    pub user: String,
    pub database: String,
    pub last_commit: Option<Timestamp>,
}

/// Where a statement's results go.
pub trait RowSink {
    /// Called once, before any rows, by a statement that returns rows.
    fn columns(&mut self, columns: &[ResultColumn]);

    /// The statement reads no further until this returns, and fails if it fails.
    fn rows(&mut self, rows: Vec<Vec<Value>>) -> impl Future<Output = Result<(), SqlError>>;

    fn notice(&mut self, message: String);
}

/// What a statement did, which prints as PostgreSQL would report it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandTag {
    Select(u64),
    Insert(u64),
    Update(u64),
    Delete(u64),
    Copy(u64),
    Fetch(u64),
    Move(u64),
    /// A statement that counts no rows.
    Plain(&'static str),
}

impl fmt::Display for CommandTag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Select(rows) => write!(f, "SELECT {rows}"),
            Self::Insert(rows) => write!(f, "INSERT 0 {rows}"),
            Self::Update(rows) => write!(f, "UPDATE {rows}"),
            Self::Delete(rows) => write!(f, "DELETE {rows}"),
            Self::Copy(rows) => write!(f, "COPY {rows}"),
            Self::Fetch(rows) => write!(f, "FETCH {rows}"),
            Self::Move(rows) => write!(f, "MOVE {rows}"),
            Self::Plain(name) => f.write_str(name),
        }
    }
}
