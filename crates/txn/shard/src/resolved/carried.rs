//! What a forced recovery must know of carried commits, which a shard's log may lack.
//!
//! Behind the fence a leader neither catches up nor finishes its marks. If the cluster does not go back,
//! it catches up after the restart, as any new leader does. If the cluster goes back, the shard resolves the
//! end of the gap as it rolls back, so the rows that the oracle holds from inside that are never replayed.

use std::collections::BTreeMap;

use base::{ClusterVersion, Key, Timestamp};
use bytes::Bytes;
use oracle::Ticket;
use protocol::Effect;

use super::export::{Discard, Fate};
use crate::leader::Leader;
use crate::leader::catch_up::Logged;
use crate::machine::Command;
use crate::machine::carried::CarriedRows;
use crate::replica::Replica;
use crate::shards::DataNode;

impl DataNode {
    /// Whether the oracle may hold rows that no leader will ask for, since a recovery has given them up.
    pub fn may_have_orphaned_rows(&self) -> bool {
        let has_lost_commits =
            |it: placement::Incarnation| !it.gaps.is_empty() || it.written_off > Timestamp::ZERO;
        self.router.cluster_version() >= ClusterVersion::V8
            && self.bulletin.incarnation().is_some_and(has_lost_commits)
            && !base::planted!("keep-discarded-rows-for-ever")
    }
}

impl Replica {
    /// The oldest ticket whose commit this shard may lack without any position to show that. A leader
    /// that has not caught up cannot know which its predecessor had marked, and gives the highest.
    pub fn oldest_ticket_in_doubt(&self) -> Option<Timestamp> {
        let state = self.state.borrow();
        let has_marks = |leader: &Leader| {
            leader
                .locks
                .borrow()
                .participants()
                .any(|it| it.stage().mark().is_some())
        };
        let is_in_doubt =
            (self.leader()).is_none_or(|it| it.carrying.is_behind() || has_marks(&it));
        let unknown =
            state.may_carry() && is_in_doubt && !base::planted!("trust-a-leader-that-is-behind");
        (state.oldest_ticket().map(|it| it.0)).or(unknown.then_some(Timestamp(u64::MAX)))
    }

    /// The changes after `cut` that are not in the log, by ticket: those that the oracle holds, and those
    /// that are only marked. `None` if the oracle has not answered, or the leader is deposed.
    pub(super) async fn unlogged_changes(
        &self,
        leader: &Leader,
        cut: Timestamp,
    ) -> Option<BTreeMap<Ticket, Vec<Discard>>> {
        let (node, mut changes) = (&self.node, BTreeMap::<_, Vec<_>>::new());
        let has_carried = self.state.borrow().carried.is_some();
        let may_have_carried = has_carried || node.router.cluster_version() >= ClusterVersion::V8;
        if !may_have_carried || base::planted!("list-no-carried-rows") {
            return Some(changes);
        }
        if leader.carrying.is_on() {
            // This changes nothing, and follows any commands that it has put off.
            leader.log(&Command::MayCarry(true)).await.ok()?;
        }
        let after = cut.max(self.state.borrow().resolved);
        let mut commits = node
            .oracle
            .carried_commits(leader.slots, after)
            .await
            .ok()?;
        let logged = Logged::of(&self.state.borrow());
        commits.retain(|it| !logged.has(it.at) && !node.bulletin.is_discarded(it.at));

        let mut replaced = BTreeMap::new();
        let mut list = |ticket, rows: &[u8], committed: Option<Timestamp>| {
            let Some(rows) = node.host.or_halt(CarriedRows::decode(rows, leader.slots)) else {
                return;
            };
            if committed.is_some() || !changes.contains_key(&ticket) {
                let fate = committed.map_or(Fate::Unfinished(rows.txn.start()), Fate::Committed);
                let discard = |change| discard_of(leader, change, fate, &mut replaced);
                changes
                    .entry(ticket)
                    .or_default()
                    .extend(rows.changes.into_iter().map(discard));
            }
        };
        commits
            .iter()
            .for_each(|it| list(it.ticket, &it.rows, Some(it.at)));
        leader
            .marked_rows()
            .iter()
            .for_each(|(ticket, rows)| list(*ticket, rows, None));
        Some(changes)
    }
}

/// `replaced` has each row as the changes that have been listed so far have left it.
fn discard_of(
    leader: &Leader,
    (key, effect): (Key, Effect),
    fate: Fate,
    replaced: &mut BTreeMap<Key, Option<Bytes>>,
) -> Discard {
    let (before, after, addition) = match effect {
        Effect::Replace(after) => {
            let before = replaced.insert(key.clone(), after.clone());
            (
                before.unwrap_or_else(|| leader.latest(&key)?.row),
                after,
                None,
            )
        }
        Effect::Add(increment) => (None, None, Some(increment)),
    };
    Discard {
        key,
        fate,
        before,
        after,
        addition,
    }
}
