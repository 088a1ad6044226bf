//! Statements that define things, as they were written.

mod access;
mod alter;
mod publication;
mod routine;
mod rule;
mod table;

pub use access::{
    CreateRole, Grant, GrantRole, GrantTarget, NamedPrivilege, Password, RoleOptions, Verb,
};
pub use alter::{Action, Alter, ColumnAction, LabelPlace, SequenceOption};
pub use publication::{Publish, PublishVerb, TableToPublish};
pub use routine::{
    CreateAggregate, CreateEventTrigger, CreateRoutine, CreateTrigger, ParameterDefinition,
    RoutineBody, RoutineCommand, RoutineName, RoutineOption, TriggerAction, TriggerCommand,
    Triggers, TypeReference,
};
pub use rule::{RuleAction, RuleCommand};
pub use table::{
    ColumnDefinition, ColumnSource, Constraint, ConstraintKind, CreateIndex, CreateTable,
    ForeignKey, IndexKey, Key, Like, LikeParts, StorageOption, TableElement,
};

use catalog::Persistence;

use super::QualifiedName;

#[derive(Clone, Debug, PartialEq)]
pub struct Definition {
    /// What PostgreSQL calls it, such as `ALTER TABLE`.
    pub tag: &'static str,
    pub command: Command,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    CreateDatabase(CreateDatabase),
    Configure(Configure),
    CreateSchema(CreateSchema),
    CreateExtension(CreateExtension),
    CreateTable(CreateTable),
    CreateIndex(CreateIndex),
    CreateSequence(CreateSequence),
    CreateView(CreateView),
    CreateMaterializedView(CreateMaterializedView),
    Refresh(Refresh),
    CreateEnum(QualifiedName, Vec<String>),
    CreateComposite(QualifiedName, Vec<ColumnDefinition>),
    /// A domain is defined as a column is.
    CreateDomain(QualifiedName, ColumnDefinition),
    Alter(Alter),
    Drop(Drop),
    Comment(Comment),
    Routine(Box<RoutineCommand>),
    Trigger(TriggerCommand),
    Rule(RuleCommand),
    CreateEventTrigger(CreateEventTrigger),
    Publish(Publish),
    Truncate(Truncate),
    DiscardTemporary,
    Reindex(Reindex),
    Lock(LockTables),
    CreateRole(CreateRole),
    AlterRole(Role, RoleOptions),
    GrantRole(GrantRole),
    Grant(Grant),
    DropOwned(Vec<Role>, Behavior),
    /// From these roles, to that one.
    ReassignOwned(Vec<Role>, Role),
}

/// What a statement says that a name is the name of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Database,
    Role,
    Extension,
    EventTrigger,
    Publication,
    Schema,
    Table,
    Index,
    View,
    MaterializedView,
    Sequence,
    Domain,
    Type,
}

impl Kind {
    pub fn word(self) -> &'static str {
        match self {
            Self::Database => "database",
            Self::Role => "role",
            Self::Extension => "extension",
            Self::Publication => "publication",
            Self::EventTrigger => "event trigger",
            Self::Schema => "schema",
            Self::Table => "table",
            Self::Index => "index",
            Self::View => "view",
            Self::MaterializedView => "materialized view",
            Self::Sequence => "sequence",
            Self::Domain => "domain",
            Self::Type => "type",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    Named(String),
    Current,
    Session,
}

/// What a DROP does about whatever depends on its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Restrict,
    Cascade,
}

/// `ALTER DATABASE` or `ALTER ROLE`, with `SET` or `RESET`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Configure {
    pub database: Option<String>,
    pub role: Option<Role>,
    /// `None` for all of them.
    pub variable: Option<String>,
    /// `None` to reset.
    pub values: Option<Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CreateDatabase {
    pub name: String,
    pub owner: Option<Role>,
    pub lc_collate: Option<String>,
    pub lc_ctype: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CreateSchema {
    /// `None` if it is named after its owner.
    pub name: Option<String>,
    pub owner: Role,
    pub if_not_exists: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CreateExtension {
    pub name: String,
    pub schema: Option<String>,
    pub version: Option<String>,
    pub if_not_exists: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateSequence {
    pub name: QualifiedName,
    pub persistence: Persistence,
    pub if_not_exists: bool,
    pub options: Vec<SequenceOption>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateView {
    pub name: QualifiedName,
    /// New names for the query's leading columns.
    pub columns: Vec<String>,
    /// As text, which is how it is kept.
    pub query: String,
    pub or_replace: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateMaterializedView {
    pub view: CreateView,
    pub options: Vec<StorageOption>,
    pub if_not_exists: bool,
    pub with_data: bool,
}

/// `REFRESH MATERIALIZED VIEW`.
#[derive(Clone, Debug, PartialEq)]
pub struct Refresh {
    pub name: QualifiedName,
    pub is_concurrent: bool,
    pub with_data: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Drop {
    pub kind: Kind,
    pub names: Vec<QualifiedName>,
    pub if_exists: bool,
    /// For a database, [`Behavior::Cascade`] stands for `WITH (FORCE)`.
    pub behavior: Behavior,
    pub is_concurrent: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Reindex {
    /// A table or an index.
    pub kind: Kind,
    pub name: QualifiedName,
    pub is_concurrent: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Comment {
    pub subject: Subject,
    pub name: QualifiedName,
    /// `None` removes it.
    pub text: Option<String>,
}

/// What a comment is about: the thing that it names, or a part of that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Subject {
    Whole(Kind),
    Column(String),
    Constraint(String),
    DomainConstraint(String),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Truncate {
    pub tables: Vec<QualifiedName>,
    /// Those of them that follow `ONLY`.
    pub only: Vec<QualifiedName>,
    pub restarts_identity: bool,
    pub behavior: Behavior,
}

#[derive(Clone, Debug, PartialEq)]
pub struct LockTables {
    pub tables: Vec<QualifiedName>,
    pub mode: TableLock,
    pub is_nowait: bool,
}

/// PostgreSQL's modes, weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TableLock {
    AccessShare,
    RowShare,
    RowExclusive,
    ShareUpdateExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
    AccessExclusive,
}

impl Definition {
    /// Its name, if it cannot be part of a larger transaction.
    pub fn stands_alone(&self) -> Option<&'static str> {
        match &self.command {
            Command::CreateDatabase(..) => Some(self.tag),
            Command::Drop(drop) if drop.kind == Kind::Database => Some(self.tag),
            Command::Drop(drop) if drop.is_concurrent => Some("DROP INDEX CONCURRENTLY"),
            Command::CreateIndex(it) if it.is_concurrent => Some("CREATE INDEX CONCURRENTLY"),
            Command::Reindex(it) if it.is_concurrent => Some("REINDEX CONCURRENTLY"),
            _ => None,
        }
    }

    /// Whether, outside a block, it is run in transactions of its own.
    pub fn commits_apart(&self) -> bool {
        match &self.command {
            Command::CreateDatabase(..) | Command::CreateIndex(_) => true,
            Command::Drop(drop) => drop.kind == Kind::Database,
            Command::Reindex(it) => it.is_concurrent,
            _ => false,
        }
    }

    /// Its name, if a read-only transaction must refuse it.
    pub fn writes(&self) -> Option<&'static str> {
        match &self.command {
            Command::Lock(lock) if lock.mode <= TableLock::RowExclusive => None,
            Command::DiscardTemporary => None,
            _ => Some(self.tag),
        }
    }
}
