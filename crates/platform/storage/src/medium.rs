//! What lies beneath a store: how much room is left there, and what has rotted.

use std::ops::RangeInclusive;
use std::time::Duration;

use base::GroupId;
use serde::{Deserialize, Serialize};

use crate::{Account, DiskError, Floor};

/// That of the file system which holds a node's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

/// What a store must give up, to be rid of a file that has failed a checksum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Damage {
    /// The replicated spaces of these.
    Groups(RangeInclusive<GroupId>),
    Everything,
}

impl Damage {
    pub fn touches(&self, group: GroupId) -> bool {
        match self {
            Self::Groups(groups) => groups.contains(&group),
            Self::Everything => true,
        }
    }
}

/// How well a store's background work keeps up with its writes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Compactions {
    /// Whether any is due or under way.
    pub is_behind: bool,
    /// About how much must be rewritten before none is due.
    pub debt_bytes: u64,
    /// How many files the flushes have left in level 0, in the space that has most. A read looks in each.
    pub fresh_files: u64,
    /// How long flushes have waited for compactions, since the store was opened.
    pub flushes_stalled: Duration,
    /// How long the store has [had no room](crate::Store::has_room), since it was opened.
    pub writes_stalled: Duration,
}

pub trait Medium {
    fn compactions(&self) -> Compactions {
        Compactions::default()
    }

    /// The file system's space, as it will be once the store has flushed all that it has taken.
    fn space_once_flushed(&self) -> Option<DiskSpace>;

    fn account(&self) -> &Account;

    /// What is left for new writes, by the [`Account`].
    fn space(&self) -> Option<DiskSpace> {
        let mut space = self.space_once_flushed()?;
        space.free_bytes = (space.free_bytes).saturating_sub(self.account().claimed_bytes());
        Some(space)
    }

    /// Whether less than `floor` is left.
    fn is_below(&self, floor: Floor) -> bool {
        let floor_bytes = floor.bytes(self.account().reserve_bytes());
        self.space().is_some_and(|it| it.free_bytes < floor_bytes)
    }

    /// What scrubbing or any other read has found, in this boot or an earlier one.
    fn damage(&self) -> Option<Damage>;

    /// Keeps compaction away from the damage, until that is forgotten.
    fn isolate_damage(&self) -> Result<(), DiskError>;

    /// Its groups must have been cleared, and that flushed.
    fn drop_damaged_file(&self) -> Result<(), DiskError>;

    /// Until this is called, a store that has dropped its damaged file counts as damaged throughout.
    fn forget_damage(&self) -> Result<(), DiskError>;

    /// Moves the whole store out of the way, so that the next boot finds an empty one. This boot must end.
    fn set_aside(&self) -> Result<(), DiskError>;

    fn has_set_aside(&self) -> bool;

    /// Frees, in the background, what was set aside.
    fn drop_set_aside(&self);
}
