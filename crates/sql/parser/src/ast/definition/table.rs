//! Tables, their columns and constraints, and their indexes.

use catalog::{Deferral, Identity, IndexMethod, Match, Persistence, ReferentialAction, Uniqueness};
use types::{Direction, Nulls};

use super::SequenceOption;
use crate::ast::{Expression, QualifiedName, Query, TypeName};

#[derive(Clone, Debug, PartialEq)]
pub struct CreateTable {
    pub name: QualifiedName,
    pub persistence: Persistence,
    pub on_commit: Option<catalog::OnCommit>,
    pub if_not_exists: bool,
    pub elements: Vec<TableElement>,
    pub options: Vec<StorageOption>,
    pub partition_by: Option<(catalog::Strategy, Vec<Expression>)>,
    pub partition_of: Option<(QualifiedName, catalog::PartitionBound<Expression>)>,
    /// What `AS` fills it from.
    pub source: Option<Box<Query>>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TableElement {
    Column(ColumnDefinition),
    Constraint(Constraint),
    Like(Like),
    /// The columns of a query, with new names for the leading ones.
    ColumnsOf(Box<Query>, Vec<String>),
}

/// One of those in `WITH (..)`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StorageOption {
    pub name: String,
    pub value: String,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ColumnDefinition {
    pub name: String,
    pub type_name: TypeName,
    pub collation: Option<String>,
    pub is_not_null: bool,
    pub source: Option<ColumnSource>,
    /// Each names the column, as if it had been written on the table.
    pub constraints: Vec<Constraint>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ColumnSource {
    Default(Expression),
    /// Its type was written `serial` or the like.
    Serial,
    Identity(Identity, Vec<SequenceOption>),
    Generated(Expression),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Constraint {
    pub name: Option<String>,
    pub kind: ConstraintKind,
    pub is_not_valid: bool,
    pub is_no_inherit: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ConstraintKind {
    PrimaryKey(Key),
    Unique(Key),
    Check(Expression),
    ForeignKey(ForeignKey),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key {
    pub columns: Vec<String>,
    pub included: Vec<String>,
    pub uniqueness: Uniqueness,
    pub options: Vec<StorageOption>,
    /// `USING INDEX`, in place of all the above.
    pub index: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ForeignKey {
    pub columns: Vec<String>,
    pub parent: QualifiedName,
    /// Empty for its primary key.
    pub parent_columns: Vec<String>,
    pub matching: Match,
    pub on_update: ReferentialAction,
    pub on_delete: ReferentialAction,
    pub set_on_delete: Vec<String>,
    pub deferral: Deferral,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Like {
    pub table: QualifiedName,
    pub including: LikeParts,
}

/// What `LIKE` copies besides names, types and `NOT NULL`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LikeParts {
    pub comments: bool,
    pub checks: bool,
    pub defaults: bool,
    pub generated: bool,
    pub identity: bool,
    pub indexes: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateIndex {
    pub name: Option<String>,
    pub table: QualifiedName,
    pub if_not_exists: bool,
    pub is_concurrent: bool,
    /// Whether the table's partitions are left without it.
    pub is_only: bool,
    pub uniqueness: Uniqueness,
    pub method: IndexMethod,
    pub keys: Vec<IndexKey>,
    pub included: Vec<String>,
    pub predicate: Option<Expression>,
    pub options: Vec<StorageOption>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct IndexKey {
    pub value: Expression,
    pub direction: Direction,
    pub nulls: Nulls,
    pub collation: Option<String>,
    pub operator_class: Option<String>,
}

impl CreateTable {
    pub fn is_from_query(&self) -> bool {
        matches!(self.elements[..], [TableElement::ColumnsOf(..)])
    }
}
