//! Takes a shard back to the moment that a forced recovery has chosen.
//!
//! An elected replica does that before it starts a leader, so nothing else is logged meanwhile. The last
//! command resolves the end of the [`Gap`], which is how any successor knows that the work is done. Until
//! then, a successor begins again, and finds only what is left.

use std::rc::Rc;

use base::{GroupId, Key, SlotRange, Timestamp};
use multiraft::Deposed;
use placement::Gap;
use serde::{Deserialize, Serialize};
use storage::{Batch, Space};

use super::walk::{Cursor, Late};
use crate::machine::{Command, Replicated};
use crate::replica::{LeaderTerm, Replica};
use crate::versions::{self, RowWrite, Version};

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
    key: Key,
    stamp: Timestamp,
    replaced: Option<Version>,
    growth_bytes: i64,
}

impl From<Late> for Retraction {
    fn from(late: Late) -> Self {
        let (row, replaces) = (late.version.row, late.replaced);
        let write = RowWrite { row, replaces };
        Self {
            growth_bytes: -write.growth_bytes(&late.key),
            key: late.key,
            stamp: late.version.committed,
            replaced: write.replaces,
        }
    }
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
                self.spills.borrow_mut().drop_after(group, cut, batch);
                self.ticket_cutoff = self.ticket_cutoff.max(resumed);
                self.resolved = self.resolved.max(resumed);
            }
        }
    }
}

impl Replica {
    /// The gap that this replica must roll back before it serves. Behind a fence it may lack commits from
    /// before that gap, and so must not claim to have resolved it.
    pub fn gap_ahead(&self) -> Option<Gap> {
        let incarnation = self.node.bulletin.incarnation()?;
        let gap = incarnation.gap_ahead_of(self.state.borrow().resolved);
        gap.filter(|_| !incarnation.generation.is_fenced())
    }

    /// Rolls back, and then serves.
    pub async fn roll_back(
        self: Rc<Self>,
        leader_term: Rc<LeaderTerm>,
        slots: SlotRange,
        gap: Gap,
    ) {
        if self.log_rollback(&leader_term, slots, gap).await.is_ok() {
            self.serve(&leader_term, slots, None);
        }
    }

    async fn log_rollback(
        &self,
        leader_term: &LeaderTerm,
        slots: SlotRange,
        gap: Gap,
    ) -> Result<(), Deposed> {
        let (mut next, mut count) = (Some(Cursor::default()), 0);
        while let Some(from) = next {
            let page = self.later_than(gap.cut, slots, from).await;
            next = page.next.map(Cursor::after_rollback);
            if !page.versions.is_empty() {
                base::rare!("shard: a recovery discards versions");
                count += page.versions.len();
                let retractions = Vec::from_iter(page.versions.into_iter().map(Retraction::from));
                (leader_term.log(&Command::RollBack(Rollback::Versions(retractions)))).await?;
            }
        }
        leader_term
            .log(&Command::RollBack(Rollback::End(gap)))
            .await?;
        let (shard, cut) = (self.shard.0, gap.cut.0);
        tracing::warn!(shard, cut, versions = count, "rolled back for a recovery");
        Ok(())
    }
}
