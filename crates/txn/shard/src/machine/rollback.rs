//! The log commands by which a forced recovery takes a shard back, and how a replica applies them.

use base::{GroupId, Key, Timestamp};
use placement::Gap;
use serde::{Deserialize, Serialize};
use storage::{Batch, Space};

use super::Replicated;
use crate::mvcc::versions::{self, Version};

#[derive(Serialize, Deserialize)]
pub enum Rollback {
    /// Each row's newest version comes first.
    Versions(Vec<Retraction>),
    /// Drops every prepared part, and every spill that had not committed by the cut.
    End(Gap),
}

/// Takes back the newest version of a row.
#[derive(Serialize, Deserialize)]
pub struct Retraction {
    pub key: Key,
    pub stamp: Timestamp,
    pub replaced: Option<Version>,
    pub growth_bytes: i64,
}

/// Marks the version of a sequence that `setval` has stamped `at`, which would otherwise pass for an
/// insert. The mark says that the version replaced itself, and goes as any history does.
pub fn spare(group: GroupId, key: &Key, at: Timestamp, batch: &mut Batch) {
    if at > Timestamp::ZERO && !base::planted!("roll-a-sequence-back") {
        let at = at.0.to_be_bytes();
        batch.put(group, Space::History, &[key.as_bytes(), &at], &[&at]);
    }
}

impl Replicated {
    pub fn roll_back(&mut self, group: GroupId, step: Rollback, batch: &mut Batch) {
        match step {
            Rollback::Versions(retractions) => {
                for it in retractions {
                    self.holding.sizes.grow(it.key.table(), it.growth_bytes);
                    versions::take_back(group, &it.key, it.stamp, it.replaced, batch);
                }
            }
            Rollback::End(Gap { cut, resumed }) => {
                self.take_parts();
                self.tail = None;
                self.spills.borrow_mut().drop_after(group, cut, batch);
                self.ticket_cutoff = self.ticket_cutoff.max(resumed);
                self.resolved = self.resolved.max(resumed);
            }
        }
    }
}
