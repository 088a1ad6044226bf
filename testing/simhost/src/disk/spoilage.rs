//! Rot that reads run into.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use base::GroupId;
use rustc_hash::FxBuildHasher;
use storage::{DiskError, Space};

use super::{Drive, SIMULATED_FAULT};

pub(super) struct Spoilage {
    group: GroupId,
    one_in: u64,
    has_been_met: AtomicBool,
}

impl Spoilage {
    pub fn check(&self, group: GroupId, space: Space, key: &[u8]) -> Result<(), DiskError> {
        if group != self.group
            || !Space::REPLICATED.contains(&space)
            || !FxBuildHasher.hash_one(key).is_multiple_of(self.one_in)
        {
            return Ok(());
        }
        self.has_been_met.store(true, Relaxed);
        Err(DiskError(format!("a block has rotted {SIMULATED_FAULT}")))
    }
}

impl Drive {
    /// One in so many of the group's keys cannot be read, until the [rot](Self::rot) is dropped or mended.
    pub fn spoil(&self, group: GroupId, one_in: u64) {
        assert!(self.is_rotten(), "the rot comes first");
        let has_been_met = AtomicBool::new(false);
        let spoilage = Spoilage {
            group,
            one_in,
            has_been_met,
        };
        self.0.spoilage.replace(Some(spoilage.into()));
    }

    /// Whether a read has met rot since this was last asked.
    pub(crate) fn take_news_of_rot(&self) -> bool {
        (self.0.spoilage.borrow().as_ref()).is_some_and(|it| it.has_been_met.swap(false, Relaxed))
    }
}
