//! Where each command of a shard gets its room on disk.
//!
//! Replicas store whatever is logged, so only a leader can keep their disks from filling. It does so by
//! the [account](storage::Account). [`Command::room`] names every command, so that a new one does not
//! compile until someone has said where its room comes from.

use base::Key;
use placement::Room;
use protocol::Change;
use storage::{Floor, Medium};
use types::Type;

use crate::machine::Command;
use crate::machine::holding::Step;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskRoom {
    /// A client can ask for any amount of it, so the leader first [checks](is_exhausted) the disks.
    Checked,
    /// It is a copy, which waits for room.
    Awaited,
    /// It stores what has been checked, or what every replica has claimed room for.
    Granted,
    /// It overwrites a record of bounded size, stores nothing, or frees room.
    Exempt,
}

impl Command {
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn room(&self) -> DiskRoom {
        match self {
            Self::Spill(_) | Self::Notes(..) | Self::OwnVersions(_) | Self::Fingerprints => {
                DiskRoom::Checked
            }
            Self::Split(Step::Receive(_)) => DiskRoom::Awaited,
            // Each of their rows was checked as it was written.
            Self::Prepare(_) | Self::Finish(..) | Self::Fold | Self::Carried(_) => {
                DiskRoom::Granted
            }
            Self::Undo(_) => DiskRoom::Granted,
            // These carry another command, which has got its room.
            Self::Piece | Self::JoinPieces { .. } => DiskRoom::Granted,
            // Nothing is served until a recovery ends. It frees room only at a later compaction, so it can fill a disk: see the known issues.
            Self::RollBack(_) => DiskRoom::Exempt,
            Self::Lease(_)
            | Self::Decide(..)
            | Self::Overwrite(_)
            | Self::MoveCounter(_)
            | Self::Advance(_)
            | Self::Bury(_)
            | Self::Purge(..)
            | Self::HandoverState { .. }
            | Self::HandOver { .. }
            | Self::Retire { .. }
            | Self::ForcedRecovery
            | Self::ForgetPieces
            | Self::CutOffTickets(_)
            | Self::Heard(_)
            | Self::Resolve(_)
            | Self::KeepTail
            | Self::Met(_)
            | Self::Successions
            | Self::MayCarry(_)
            | Self::Split(
                Step::Found(_)
                | Step::Pause(_)
                | Step::SplitOffOutright(_)
                | Step::CallOff(_)
                | Step::Inherit(..)
                | Step::Relinquish(_)
                | Step::SplitOff(_)
                | Step::Release(_),
            ) => DiskRoom::Exempt,
        }
    }
}

/// What becomes of a request that needs room in the last of the reserve.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfFull {
    Refuse,
    /// That room is kept for rollbacks, and for the catalog, so that `DROP` and `TRUNCATE` work.
    Proceed,
}

impl IfFull {
    /// For one change by itself. A lock takes no room until it spills.
    pub fn for_change(key: &Key, change: &Change) -> Self {
        match change {
            Change::Lock(_) => Self::Proceed,
            _ => Self::for_keys([key]),
        }
    }

    /// For a request that changes or locks these rows.
    pub fn for_keys<'a>(keys: impl IntoIterator<Item = &'a Key>) -> Self {
        let is_a_users = |key: &Key| key.table().0 >= Type::FIRST_FREE_OID.into();
        match keys.into_iter().any(is_a_users) {
            true => Self::Refuse,
            false => Self::Proceed,
        }
    }
}

/// Whether only what cannot be refused may be written, given the `cluster`'s room and a leader's `own` disk.
///
/// The cluster's room is as the oracles last said, and a fast writer can fill a disk before they say
/// more. So once the cluster is full, a leader also goes by its own.
pub fn is_exhausted(cluster: Room, own: &dyn Medium) -> bool {
    match cluster {
        Room::Ample | Room::Tight => false,
        Room::Full => own.is_below(Floor::Last),
        Room::Exhausted => true,
    }
}
