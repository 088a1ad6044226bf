//! Takes a shard back to the moment that a forced recovery has chosen.
//!
//! An elected replica does that before it starts a leader, so nothing else is logged meanwhile. The last
//! command resolves the end of the [`Gap`], which is how any successor knows that the work is done. Until
//! then, a successor begins again, and finds only what is left.

use std::rc::Rc;

use base::SlotRange;
use multiraft::Deposed;
use placement::Gap;

use super::extents;
use super::walk::{Cursor, Late};
use crate::machine::Command;
use crate::machine::rollback::{Retraction, Rollback};
use crate::mvcc::versions::{RowWrite, Versions};
use crate::replica::{LeaderTerm, Replica};

const EXTENTS_AT_ONCE: usize = 1024;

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

    async fn log_extents(
        &self,
        leader_term: &LeaderTerm,
        scope: (SlotRange, Gap),
    ) -> Result<(), Deposed> {
        let (node, group, mut from) = (&self.node, self.shard.into(), Vec::new());
        loop {
            let frozen = node.store.freeze(group);
            let read = move || {
                let store = &*frozen;
                let next =
                    || extents::note_next(Versions { store, group }, scope, &mut from).transpose();
                let page: Result<Vec<_>, _> =
                    std::iter::from_fn(next).take(EXTENTS_AT_ONCE).collect();
                page.map(|page| (page, from))
            };
            let (page, rest) = node.host.or_halt(node.host.offload(read).await);
            let mut entries = Vec::from_iter(page.iter().map(|it| leader_term.log(it)));
            match entries.pop() {
                Some(last) => last.await?,
                None => return Ok(()),
            }
            from = rest;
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
        if !base::planted!("roll-back-to-an-earlier-counter") {
            self.log_extents(leader_term, (slots, gap)).await?;
        }
        leader_term
            .log(&Command::RollBack(Rollback::End(gap)))
            .await?;
        let (shard, cut) = (self.shard.0, gap.cut.0);
        tracing::warn!(shard, cut, versions = count, "rolled back for a recovery");
        Ok(())
    }
}
