//! Statements as they were written: names not yet looked up, expressions not yet typed.
//!
//! The tree can say only what Ledgerline can do. Whatever it has no room for was refused by the
//! parser, so no later stage can overlook a clause.

mod cursor;
mod expression;
mod from;
mod query;
mod schema;
mod select;
mod session;
mod window;

pub use cursor::{CursorStatement, Declare, Motion};
pub use expression::{Call, CallArguments, Case, ColumnName, Expression, Literal, TypeName};
pub use from::{Alias, FromFunction, FromItem, Join, JoinCondition, JoinKind, Location};
pub use query::{Assignment, Delete, Insert, QualifiedName, TableReference, Update};
pub use schema::{ColumnDefinition, Constraint, ConstraintKind, CreateTable, DropTable, Upkeep};
pub use select::{
    CommonTable, Distinct, GroupItem, Limit, LockStrength, LockWait, Locking, Materialization,
    OrderBy, Output, Query, QueryBody, Select, SetOperation, SetOperator, Subquery, SubqueryUse,
    With, WithBody,
};
pub use session::{
    Access, CopyOption, CopyOptionValue, Discard, IsolationLevel, SessionStatement, SetScope,
    TransactionMode,
};
pub use window::{Frame, FrameEdge, FrameExclusion, FrameUnit, Over, Window};

#[derive(Debug)]
pub enum Statement {
    /// Concerns only the connection, so the engine never runs it.
    Session(SessionStatement),
    Cursor(CursorStatement),
    Declare(Declare),
    Select(Box<Query>),
    Insert(Insert),
    Update(Update),
    Delete(Delete),
    CopyIn(CopyIn),
    CopyOut(CopyOut),
    CreateTable(CreateTable),
    DropTable(DropTable),
    Vacuum(Vec<Upkeep>),
    Analyze(Vec<Upkeep>),
}

impl Statement {
    /// The statement's name, if a read-only transaction must refuse it.
    pub fn writes(&self) -> Option<&'static str> {
        match self {
            Self::Insert(_) => Some("INSERT"),
            Self::Update(_) => Some("UPDATE"),
            Self::Delete(_) => Some("DELETE"),
            Self::CopyIn(_) => Some("COPY FROM"),
            Self::CreateTable(_) => Some("CREATE TABLE"),
            Self::DropTable(_) => Some("DROP TABLE"),
            Self::Session(_)
            | Self::Cursor(_)
            | Self::Declare(_)
            | Self::Select(_)
            | Self::CopyOut(_)
            | Self::Vacuum(_)
            | Self::Analyze(_) => None,
        }
    }
}

/// `COPY table FROM STDIN`.
#[derive(Debug)]
pub struct CopyIn {
    pub table: QualifiedName,
    /// Empty for all of them.
    pub columns: Vec<String>,
    pub options: Vec<CopyOption>,
}

/// `COPY ... TO STDOUT`. A table and its columns are held as the query that selects them.
#[derive(Debug)]
pub struct CopyOut {
    pub query: Box<Query>,
    pub options: Vec<CopyOption>,
}
