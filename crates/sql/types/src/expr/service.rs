//! What an expression can ask of the coordinator that runs it.

use serde::{Deserialize, Serialize};

use crate::Type;

/// A function that needs more than its operands: the session, the catalog, a clock, the cluster.
/// It is answered by [`Columns::ask`](crate::Columns::ask), even if an operand is null, and is
/// never shipped to a shard. Its signatures are in `library`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Service {
    /// The last operand of whatever depends on the session's time zone or its style of intervals.
    /// See [`Style::name`](crate::time::Style::name).
    TimeZone,
    /// When the transaction began.
    Now,
    StatementTime,
    ClockTime,

    User,
    SessionUser,
    Database,
    /// A new timestamp from the oracle, the same throughout a statement.
    OracleTime,
    Snapshot,
    SnapshotName,
    LastCommit,
    CheckIndex,

    /// A `regclass` or its like, or an array of them, from an OID or from a name.
    Reference(Type),
    Catalog(Inquiry),
    /// `current_setting`
    Variable,
    /// Likewise, in a statement that also sets one.
    ChangingVariable,
    /// `set_config`
    SetVariable,
    /// A record of the columns that a sequence has as a table.
    SequenceRow,
    ConnectionId,
    TransactionId,

    NextValue,
    CurrentValue,
    LastValue,
    SetValue,
    /// The hidden key of a new row in a table with no primary key. Later ones mostly sort higher.
    RowKey,

    Advisory(Advisory),
    /// Releases all of the session's advisory locks.
    UnlockAll,
    Sleep,

    /// A double from 0 up to 1.
    Random,
    RandomUuid,

    Statistics(Statistic),
    /// A function, a procedure or an aggregate that a user has defined.
    Routine(RoutineCall),
    /// The set of rows in the running trigger's transition table: the new one, if its operand is true.
    TransitionRows,
    TriggerDepth,
    /// As many as its operand says.
    RandomBytes,
    ClientAddress,
    ClientPort,
    Replication(Replication),
    Notify,
    ListeningChannels,
    /// The sets of what the command of the running event trigger has done.
    DefinedObjects,
    DroppedObjects,
    /// The text that the client has sent.
    Query,
    /// The transaction's id as this type, or null if it has asked for none.
    AssignedId(Type),
    /// Which ids had ended at the statement's snapshot, as this type.
    XidSnapshot(Type),
}

/// Its operands are one for each input. If any input is polymorphic, a record of nulls follows that
/// has their types. Last may come another, with the columns that FROM has defined for the result.
///
/// An aggregate has one operand for all its inputs: the array of its group's values, or records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoutineCall {
    pub oid: u32,
    pub returns: Type,
    pub returns_set: bool,
    pub is_volatile: bool,
    /// That of its arguments, if its locale is not the database's. From version 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub collation: Option<crate::Collation>,
}

/// What is asked of other coordinators or of the shards. `library::statistics` gives each its name in SQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Statistic {
    Blockers,
    Cancel,
    Terminate,
    ResetStatements,
    ResetCounts,
    RelationSize,
    IndexesSize,
    TotalSize,
    DatabaseSize,
}

impl Statistic {
    fn volatility(self) -> Volatility {
        match self {
            Self::Cancel | Self::Terminate | Self::ResetStatements | Self::ResetCounts => {
                Volatility::Volatile
            }
            Self::Blockers
            | Self::RelationSize
            | Self::IndexesSize
            | Self::TotalSize
            | Self::DatabaseSize => Volatility::Stable,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Volatility {
    /// The same operands get the same answer throughout a statement.
    Stable,
    /// Every call counts.
    Volatile,
}

impl Service {
    /// Whether its answer rests on the definitions of the statement's snapshot.
    pub fn reads_definitions(self) -> bool {
        use Statistic::{DatabaseSize, IndexesSize, RelationSize, TotalSize};
        match self {
            Self::Reference(_) | Self::Catalog(_) | Self::CheckIndex => true,
            Self::User | Self::SessionUser => true,
            Self::Statistics(RelationSize | IndexesSize | TotalSize | DatabaseSize) => true,
            Self::Replication(Replication::PublishedTables) => true,

            // A sequence is outside any snapshot, and so is its definition.
            Self::NextValue | Self::CurrentValue | Self::LastValue => false,
            Self::SetValue | Self::SequenceRow => false,
            // Each of a routine's statements answers for itself.
            Self::Routine(_) => false,

            Self::TimeZone | Self::Now | Self::StatementTime | Self::ClockTime => false,
            Self::Database | Self::OracleTime | Self::LastCommit => false,
            Self::Snapshot | Self::SnapshotName | Self::TransactionId => false,
            Self::ConnectionId | Self::ClientAddress | Self::ClientPort => false,
            Self::Variable | Self::ChangingVariable | Self::SetVariable => false,
            Self::Advisory(_) | Self::UnlockAll | Self::Sleep => false,
            Self::RowKey | Self::Random | Self::RandomUuid | Self::RandomBytes => false,
            Self::TransitionRows | Self::TriggerDepth => false,
            Self::Notify | Self::ListeningChannels => false,
            Self::DefinedObjects | Self::DroppedObjects | Self::Query => false,
            Self::AssignedId(_) | Self::XidSnapshot(_) => false,
            Self::Statistics(_) | Self::Replication(_) => false,
        }
    }

    pub fn volatility(self) -> Volatility {
        match self {
            Self::TimeZone | Self::Now | Self::StatementTime => Volatility::Stable,
            Self::ClockTime => Volatility::Volatile,

            Self::User | Self::SessionUser | Self::Database | Self::OracleTime => {
                Volatility::Stable
            }
            Self::Snapshot | Self::SnapshotName | Self::LastCommit => Volatility::Stable,

            Self::Reference(_) | Self::Catalog(_) => Volatility::Stable,
            Self::ClientAddress | Self::ClientPort => Volatility::Stable,
            Self::Variable | Self::ConnectionId | Self::TransactionId => Volatility::Stable,
            Self::ChangingVariable | Self::SetVariable | Self::SequenceRow => Volatility::Volatile,

            Self::NextValue | Self::CurrentValue | Self::LastValue => Volatility::Volatile,
            Self::SetValue | Self::RowKey => Volatility::Volatile,

            Self::Advisory(_) | Self::UnlockAll | Self::Sleep => Volatility::Volatile,

            Self::Statistics(statistic) => statistic.volatility(),
            Self::Replication(Replication::PublishedTables) => Volatility::Stable,
            Self::Replication(_) => Volatility::Volatile,
            Self::ListeningChannels | Self::AssignedId(_) | Self::XidSnapshot(_) => {
                Volatility::Stable
            }
            Self::DefinedObjects | Self::DroppedObjects | Self::Query => Volatility::Stable,
            Self::CheckIndex | Self::Notify => Volatility::Volatile,
            Self::Random | Self::RandomUuid | Self::RandomBytes => Volatility::Volatile,
            Self::Routine(call) if call.is_volatile => Volatility::Volatile,
            Self::Routine(_) | Self::TransitionRows | Self::TriggerDepth => Volatility::Stable,
        }
    }
}

/// What is asked of a change feed. `library::replication` gives each its name in SQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Replication {
    CurrentLsn,
    CreateSlot,
    DropSlot,
    AdvanceSlot,
    Changes { consumes: bool, is_binary: bool },
    PublishedTables,
}

impl Replication {
    pub fn returns_set(self) -> bool {
        matches!(self, Self::Changes { .. } | Self::PublishedTables)
    }
}

/// What to do with the advisory lock that the operands name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Advisory {
    pub advice: Advice,
    pub sharing: Sharing,
}

/// A lock is the session's, unless it is said to be for the transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Advice {
    Lock,
    LockForTransaction,
    Try,
    TryForTransaction,
    Unlock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sharing {
    Shared,
    Exclusive,
}

/// A question that the catalog answers. `library::catalog` gives each its name in SQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Inquiry {
    FormatType,
    TypeList,
    TypeOf,
    Expression,
    IndexDefinition,
    ConstraintDefinition,
    ViewDefinition,
    FunctionArguments,
    FunctionResult,
    SerialSequence,
    RoleName,
    Comment,
    ColumnComment,
    IsClassVisible,
    IsTypeVisible,
    CurrentSchema,
    CurrentSchemas,
    DefaultPrivileges,
    /// The rows of `aclexplode`, each as one text. Only the catalog can tell a role's OID.
    AclLines,
    /// The `regclass` or its like that has a name, or else null.
    Find(Type),
    /// `has_table_privilege` and its like.
    Privilege(Guarded),
    FunctionDefinition,
    FunctionIdentity,
    FunctionBody,
    IsFunctionVisible,
    TriggerDefinition,
    PartitionKey,
    PartitionConstraint,
    IdentityIndex,
    IsPublishable,
    TemporarySchema,
    RuleDefinition,
}

/// What a question about privileges is asked of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Guarded {
    Database,
    Schema,
    Table,
    Column,
    AnyColumn,
    Sequence,
    Type,
    Function,
    Role,
}
