//! How a backup or a restore can fail.

use base::Timestamp;
use changes::StreamError;
use coordinator::{Interruption, TimeOfDay, TxnError};
use types::SqlError;

use crate::{Damage, shown};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Repository(#[from] std::io::Error),
    #[error("there is no backup there, or it was never finished")]
    NoBackup,
    #[error("the backup is damaged: its file {file} {damage}")]
    Damaged { file: String, damage: Damage },
    #[error("{damaged}\nhint: --as-of can still restore any moment up to '{}'", shown(*.time))]
    DamagedLater {
        damaged: Box<Self>,
        through: Timestamp,
        /// The time of day at `through`.
        time: TimeOfDay,
    },
    #[error("the backup was made by a later release\nhint: use that release, for the cluster too")]
    LaterRelease,
    #[error("the backup is encrypted\nhint: give its key with --key-file")]
    KeyNeeded,
    #[error("the backup there is not encrypted\nhint: leave out --key-file, or name another place")]
    NotEncrypted,
    #[error("that key does not open the backup\nhint: after --rekey, only the new key does")]
    WrongKey,
    #[error("a key must be 64 hexadecimal digits\nhint: make one with: openssl rand -hex 32")]
    MalformedKey,
    #[error(
        "the store did not replace the backup's key\nhint: see that no other --rekey is running, and run this again"
    )]
    KeyNotReplaced,
    #[error(
        "there is a backup there already\n\
         hint: name another place, or use --follow to go on with a backup that was following"
    )]
    Occupied,
    #[error("the backup there is of another cluster\nhint: name another place")]
    OtherCluster,
    #[error("another process has taken this over")]
    Superseded,
    #[error(
        "the store keeps refusing to replace the backup's manifest, though nobody has changed it\n\
         hint: if it is an S3 store that cannot honour If-Match, set AWS_CONDITIONAL_PUT=disabled"
    )]
    ManifestNotReplaced,
    #[error(
        "the cluster no longer has the history that the backup needs\n\
         hint: begin a new backup in another place. What this one covers can still be restored"
    )]
    HistoryGone,
    #[error(
        "the cluster keeps no changes for this backup: it was made without --follow, or has been released\n\
         hint: begin a new backup in another place. What this one covers can still be restored"
    )]
    NotHeld,
    #[error(
        "the cluster's folders have been put back, so it lacks commits that the backup has\n\
         hint: begin a new backup in another place. What this one covers can still be restored"
    )]
    WentBack,
    #[error(
        "`ledgerline recover` has been run meanwhile, and may have discarded commits\n\
         hint: run a restore again, or begin a new backup in another place"
    )]
    Recovered,
    #[error("the backup covers only {} to {}", shown(*.from), shown(*.through))]
    NotCovered { from: TimeOfDay, through: TimeOfDay },
    #[error(
        "the backup's timestamps are ahead of this cluster's, so new transactions' ids would be below the restored ones\n\
         hint: see that this cluster's clocks are right and that its upgrade is finalized, and then run this again"
    )]
    TimestampsBehind,
    #[error(
        "the cluster is not fresh: something has been created or altered in it\n\
         hint: found a new cluster, and keep applications away from it until the restore has ended"
    )]
    NotFresh,
    #[error(
        "the cluster is not fresh: a forced recovery has left it rows or sequences of an earlier restore\n\
         hint: found a new cluster"
    )]
    LeftByARecovery,
    #[error(
        "the cluster has part of another backup, or of a later moment\n\
         hint: run the restore that was interrupted again, or found a new cluster"
    )]
    OtherRestore,
    #[error("a restore into this cluster has finished already")]
    Restored,
    #[error(
        "a restore into this cluster has not finished\n\
         hint: if it was interrupted, run it again"
    )]
    Restoring,
    #[error(
        "the cluster's disks are nearly full\n\
         hint: add data nodes or enlarge the disks, and then run this again"
    )]
    NoRoom,
    /// Another try may well succeed.
    #[error(
        "the cluster does not serve: {0}\nhint: see `ledgerline status`, and then run this again"
    )]
    Unavailable(String),
    #[error("{0}")]
    Refused(String),
}

impl From<TxnError> for Error {
    fn from(error: TxnError) -> Self {
        match error {
            TxnError::Interrupted(Interruption::Recovered) => Self::Recovered,
            TxnError::TooOld => Self::HistoryGone,
            TxnError::Sql(error) => error.into(),
            other => Self::Unavailable(other.to_string()),
        }
    }
}

impl From<StreamError> for Error {
    fn from(error: StreamError) -> Self {
        match error {
            StreamError::Unavailable => Self::Unavailable(error.to_string()),
            StreamError::TooOld => Self::HistoryGone,
            StreamError::Discarded { .. } | StreamError::LostInPart => Self::Recovered,
        }
    }
}

impl From<SqlError> for Error {
    fn from(error: SqlError) -> Self {
        use types::SqlState as State;
        match error.state {
            State::SNAPSHOT_TOO_OLD => Self::HistoryGone,
            State::SERIALIZATION_FAILURE
            | State::DEADLOCK_DETECTED
            | State::INSUFFICIENT_RESOURCES
            | State::CONNECTION_FAILURE => Self::Unavailable(error.to_string()),
            _ => Self::Refused(error.to_string()),
        }
    }
}
