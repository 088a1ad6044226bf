//! How a transaction can fail.

use base::Key;
use protocol::Refusal;
use types::{SqlError, SqlState};

/// After every one of these but [`TxnError::OutcomeUnknown`], the transaction has left no trace.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TxnError {
    #[error("another transaction changed the row after this one's snapshot")]
    Conflict(Key),
    #[error("another transaction changed a row that this serializable one had read")]
    StaleRead(Key),
    #[error("a read would be older than one of the transaction's locks")]
    ReadBehindLock(Key),
    #[error("the transaction has read something that was already out of date")]
    ActsOnStaleRead,
    #[error(
        "another transaction changed the schema, or a row that this one had read, as it committed"
    )]
    Invalidated,
    #[error("{0}")]
    Interrupted(Interruption),
    #[error("deadlock detected")]
    Deadlock,
    #[error("another transaction holds the row")]
    Held(Key),
    #[error("canceling statement due to lock timeout")]
    LockTimeout(Key),
    #[error("the session lost an advisory lock when a node failed or stalled")]
    SessionLockLost,
    #[error("the row already exists")]
    Duplicate(Key),
    #[error("snapshot too old")]
    TooOld,
    #[error("the commit was asked for, but its outcome is unknown")]
    OutcomeUnknown,
    #[error("{0}")]
    Sql(SqlError),
}

/// Something in the cluster ended the transaction. Another try may well succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Interruption {
    #[error("the transaction lost its locks when a node failed or stalled, or to a revocation")]
    LocksLost,
    #[error("a shard has no leader that this coordinator can reach")]
    ShardUnavailable,
    #[error("a shard has no leader that this coordinator can reach")]
    NoMajority,
    #[error("the oracle has no primary that this coordinator can reach")]
    OracleUnavailable,
    #[error("the transaction's snapshot is from before `ledgerline recover` gave up some nodes")]
    Recovered,
    #[error("the transaction cannot be run without a snapshot")]
    NeedsSnapshot,
    #[error("a read took so long that the fate of a row that it met was forgotten")]
    Forgotten,
}

impl TxnError {
    /// Whether a shard has refused a write that was not to wait.
    pub(crate) fn is_for_want_of_waiting(&self) -> bool {
        matches!(self, Self::Interrupted(Interruption::NeedsSnapshot))
    }
}

impl From<Refusal> for TxnError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NotLeader(_) | Refusal::AskAgain | Refusal::SplitOff(_) => {
                Self::Interrupted(Interruption::ShardUnavailable)
            }
            Refusal::NoMajority => Self::Interrupted(Interruption::NoMajority),
            Refusal::LocksLost => Self::Interrupted(Interruption::LocksLost),
            Refusal::Busy | Refusal::Unmatched => Self::Interrupted(Interruption::NeedsSnapshot),
            Refusal::Conflict(key) => Self::Conflict(key),
            Refusal::Duplicate(key) => Self::Duplicate(key),
            Refusal::Deadlock => Self::Deadlock,
            Refusal::Held(key) => Self::Held(key),
            Refusal::LockTimeout(key) => Self::LockTimeout(key),
            Refusal::TooOld => Self::TooOld,
            Refusal::Sql(error) => Self::Sql(error),
        }
    }
}

impl From<oracle::Unavailable> for TxnError {
    fn from(_: oracle::Unavailable) -> Self {
        Self::Interrupted(Interruption::OracleUnavailable)
    }
}

impl From<oracle::NoTicket> for TxnError {
    fn from(refusal: oracle::NoTicket) -> Self {
        match refusal {
            oracle::NoTicket::Unavailable => oracle::Unavailable.into(),
            oracle::NoTicket::Full => Self::Sql(
                SqlError::new(SqlState::DISK_FULL, refusal.to_string()).with_hint(
                    "Nothing was committed. `ledgerline status` shows which shard is down.",
                ),
            ),
        }
    }
}

impl From<SqlError> for TxnError {
    fn from(error: SqlError) -> Self {
        Self::Sql(error)
    }
}

/// What a shard's refusal means, if it was asked to check a read.
pub(crate) fn stale_read(refusal: Refusal) -> TxnError {
    match refusal {
        Refusal::Conflict(key) => TxnError::StaleRead(key),
        other => other.into(),
    }
}
