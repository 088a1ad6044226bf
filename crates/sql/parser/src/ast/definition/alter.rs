//! `ALTER`, of anything.

use catalog::{Deferral, Identity, Persistence};

use super::{Behavior, ColumnDefinition, Constraint, Kind, Role, StorageOption};
use crate::ast::{Expression, QualifiedName, TypeName};

#[derive(Clone, Debug, PartialEq)]
pub struct Alter {
    pub kind: Kind,
    pub name: QualifiedName,
    pub if_exists: bool,
    /// Whether a table's partitions are left as they are.
    pub is_only: bool,
    pub actions: Vec<Action>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Rename(String),
    SetSchema(String),
    SetOwner(Role),
    SetPersistence(Persistence),
    SetReplicaIdentity(catalog::ReplicaIdentity<String>),
    SetOptions(Vec<StorageOption>),
    ResetOptions(Vec<String>),
    AddColumn {
        column: ColumnDefinition,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        behavior: Behavior,
    },
    Column(String, ColumnAction),
    AddConstraint(Constraint),
    DropConstraint {
        name: String,
        if_exists: bool,
        behavior: Behavior,
    },
    RenameConstraint(String, String),
    ValidateConstraint(String),
    /// With no bound if it is an index.
    Attach(QualifiedName, Option<catalog::PartitionBound<Expression>>),
    Detach(QualifiedName),
    DeferConstraint(String, Deferral),
    SetFiring(super::Triggers, catalog::Firing),
    SetRuleFiring(String, catalog::Firing),
    Sequence(Vec<SequenceOption>),
    AddLabel {
        label: String,
        place: LabelPlace,
        if_not_exists: bool,
    },
    RenameLabel(String, String),
}

#[derive(Clone, Debug, PartialEq)]
pub enum ColumnAction {
    Rename(String),
    SetType {
        type_name: TypeName,
        collation: Option<String>,
        using: Option<Expression>,
    },
    /// `None` drops it.
    SetDefault(Option<Expression>),
    SetNotNull,
    DropNotNull,
    SetOptions(Vec<StorageOption>),
    ResetOptions(Vec<String>),
    AddIdentity(Identity, Vec<SequenceOption>),
    SetIdentity(Option<Identity>, Vec<SequenceOption>),
    DropIdentity {
        if_exists: bool,
    },
    DropExpression {
        if_exists: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LabelPlace {
    Last,
    Before(String),
    After(String),
}

#[derive(Clone, Debug, PartialEq)]
pub enum SequenceOption {
    As(TypeName),
    Increment(i64),
    /// `None` for `NO MINVALUE`.
    Min(Option<i64>),
    /// Likewise.
    Max(Option<i64>),
    Start(i64),
    /// `None` to go back to its start.
    Restart(Option<i64>),
    Cache(i64),
    Cycle(bool),
    /// A table and its column, or `NONE`.
    OwnedBy(Option<(QualifiedName, String)>),
    /// Of an identity column's sequence.
    Name(QualifiedName),
    /// Likewise, where it is not the table's.
    Persistence(Persistence),
}
