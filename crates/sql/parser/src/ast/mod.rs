//! Statements as they were written: names not yet looked up, expressions not yet typed.
//!
//! The tree can say only what Ledgerline can do. Whatever it has no room for was refused by the
//! parser, so no later stage can overlook a clause.

mod cursor;
pub mod definition;
mod expression;
mod from;
mod name;
pub mod plpgsql;
mod select;
mod session;
mod window;
mod write;

pub use cursor::{CursorStatement, Declare, Motion};
pub use expression::{
    Call, CallArguments, Case, ColumnName, Expression, Literal, Quantifier, Subscript, TypeName,
};
pub use from::{Alias, FromFunction, FromItem, Join, JoinCondition, JoinKind, Location};
pub use name::{QualifiedName, TableReference};
pub use select::{
    CommonTable, Distinct, GroupItem, Limit, LockStrength, LockWait, Locking, Materialization,
    OrderBy, Output, Query, QueryBody, Select, SetOperation, SetOperator, Subquery, SubqueryUse,
    With, WithBody,
};
pub use session::{
    Access, CopyOption, CopyOptionValue, Discard, Execute, IsolationLevel, Prepare, Sequel,
    SessionStatement, SetScope, TransactionMode,
};
pub use window::{Frame, FrameEdge, FrameExclusion, FrameUnit, Over, Window};
pub use write::{
    Arbiter, Assignment, Delete, Insert, InsertSource, Merge, MergeAction, MergeClause, OnConflict,
    Overriding, Resolution, SetConstraints, Timing, Update,
};

#[derive(Debug)]
pub enum Statement {
    /// Concerns only the connection, so the engine never runs it.
    Session(SessionStatement),
    Cursor(CursorStatement),
    Declare(Declare),
    Prepare(Prepare),
    Execute(Execute),
    Explain(Box<Explain>),
    Select(Box<Query>),
    Insert(Box<Insert>),
    Update(Box<Update>),
    Delete(Box<Delete>),
    Merge(Box<Merge>),
    SetConstraints(SetConstraints),
    Notify {
        channel: String,
        payload: String,
    },
    Call(Box<Call>),
    /// With its body, which is in PL/pgSQL.
    Do(String),
    CopyIn(CopyIn),
    CopyOut(CopyOut),
    Definition(Box<definition::Definition>),
    Vacuum(Vec<Upkeep>),
    Analyze(Vec<Upkeep>),
}

impl Statement {
    /// The statement's name, if a read-only transaction must refuse it.
    pub fn writes(&self) -> Option<&'static str> {
        match self {
            Self::Select(query) if query.with.writes() => Some("SELECT"),
            Self::CopyOut(copy) if copy.query.with.writes() => Some("SELECT"),
            Self::Explain(explain) => explain.subject.writes().filter(|_| explain.analyze),
            Self::Insert(_) => Some("INSERT"),
            Self::Update(_) => Some("UPDATE"),
            Self::Delete(_) => Some("DELETE"),
            Self::Merge(_) => Some("MERGE"),
            Self::CopyIn(_) => Some("COPY FROM"),
            Self::Definition(definition) => definition.writes(),
            Self::Session(_)
            | Self::Cursor(_)
            | Self::Declare(_)
            | Self::Prepare(_)
            | Self::Execute(_)
            | Self::Select(_)
            | Self::SetConstraints(_)
            | Self::Notify { .. }
            | Self::Call(_)
            | Self::Do(_)
            | Self::CopyOut(_)
            | Self::Vacuum(_)
            | Self::Analyze(_) => None,
        }
    }
}

#[derive(Debug)]
pub struct Explain {
    /// A query or a write.
    pub subject: Statement,
    pub analyze: bool,
    pub is_timed: bool,
    pub shows_costs: bool,
    /// Whether even a query is shown with its route.
    pub is_verbose: bool,
    pub format: ExplainFormat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExplainFormat {
    Text,
    Json,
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
    /// The table and the columns as they were named, unless a query was.
    pub table: Option<(QualifiedName, Vec<String>)>,
    pub options: Vec<CopyOption>,
}

/// A table that VACUUM or ANALYZE names.
#[derive(Debug)]
pub struct Upkeep {
    pub table: QualifiedName,
    pub columns: Vec<String>,
}
