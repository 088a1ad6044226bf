//! Statements about the connection itself, and the options of COPY.

use super::{Expression, TypeName};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionStatement {
    Begin(Vec<TransactionMode>),
    /// The same as `Begin`, but for its command tag.
    StartTransaction(Vec<TransactionMode>),
    Commit(Sequel),
    Rollback(Sequel),
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    SetTransaction(Vec<TransactionMode>),
    SetTransactionSnapshot(String),
    /// `SET SESSION CHARACTERISTICS AS TRANSACTION ...`
    SetTransactionDefaults(Vec<TransactionMode>),
    Set {
        /// In lower case.
        name: String,
        /// The items of the list, as text, or `None` for DEFAULT.
        values: Option<Vec<String>>,
        scope: SetScope,
    },
    Reset(String),
    ResetAll,
    Show(String),
    ShowAll,
    Deallocate(String),
    DeallocateAll,
    Discard(Discard),
    Listen(String),
    /// `None` for `*`.
    Unlisten(Option<String>),
}

/// What follows the end of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sequel {
    Nothing,
    /// `AND CHAIN`: another block, with the same modes.
    Chain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionMode {
    Isolation(IsolationLevel),
    Access(Access),
    Deferrable,
    NotDeferrable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IsolationLevel {
    ReadUncommitted,
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    ReadWrite,
    ReadOnly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetScope {
    Session,
    Local,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discard {
    All,
    Plans,
    Sequences,
}

#[derive(Debug)]
pub struct Prepare {
    pub name: String,
    /// Those of the leading parameters.
    pub types: Vec<TypeName>,
    /// The statement, which is then prepared as one sent by a driver is.
    pub text: String,
}

#[derive(Debug)]
pub struct Execute {
    pub name: String,
    pub arguments: Vec<Expression>,
}

/// One option of COPY, in either syntax. Whoever knows the data formats judges it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyOption {
    pub name: String,
    pub value: CopyOptionValue,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CopyOptionValue {
    Absent,
    /// A word, string, number or boolean, as text.
    Text(String),
    Columns(Vec<String>),
    AllColumns,
}

impl IsolationLevel {
    pub const ALL: [Self; 4] = [
        Self::ReadUncommitted,
        Self::ReadCommitted,
        Self::RepeatableRead,
        Self::Serializable,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::ReadUncommitted => "read uncommitted",
            Self::ReadCommitted => "read committed",
            Self::RepeatableRead => "repeatable read",
            Self::Serializable => "serializable",
        }
    }
}
