//! A data node's leaders log their resolved timestamps, for as long as anything commits anywhere, or
//! anyone reads their changes.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use base::{SlotRange, Timestamp};

use crate::leader::Leader;
use crate::machine::Command;
use crate::replica::Replica;
use crate::shards::DataNode;

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// How far past the latest known commit a shard goes on resolving. News of other shards' commits comes
/// only with heartbeats, and this bridges the pause between two.
const LINGER: Duration = Duration::from_millis(1500);

/// How far one term's resolved timestamps have spread.
#[derive(Default)]
pub struct Spreading {
    is_resolving: Cell<bool>,
    /// An index of the log, and what a copy that reaches it has resolved of which slots.
    awaited: Cell<Option<(u64, SlotRange, Timestamp)>>,
    everywhere: Cell<Option<(SlotRange, Timestamp)>>,
}

pub async fn publish(node: Rc<DataNode>, replicas: impl Fn() -> Vec<Rc<Replica>>) {
    loop {
        node.links.pause(node.settings.resolve_every).await;
        replicas().iter().for_each(|it| it.follow_readers());
        if node.bulletin.is_fenced()
            || !replicas().iter().any(|replica| replica.is_due_to_resolve())
        {
            continue;
        }
        if let Ok(now) = node.oracle.now().await {
            (replicas().iter()).for_each(|replica| replica.begin_to_resolve(now.timestamp));
        }
    }
}

impl Replica {
    fn is_due_to_resolve(&self) -> bool {
        let state = self.state.borrow();
        self.node.bulletin.want(state.last_commit);
        self.leader().is_some() && state.resolved < self.node.bulletin.wanted() + LINGER
    }

    /// `now` must have been issued.
    fn begin_to_resolve(self: &Rc<Self>, now: Timestamp) {
        let (Some(leader), Some(leader_term)) = (self.leader(), self.leader_term()) else {
            return;
        };
        if self.is_due_to_resolve() && !leader_term.spreading.is_resolving.replace(true) {
            let replica = self.clone();
            self.node.host.spawn(async move {
                let _next_time = leader
                    .within_term(pin!(replica.resolve(&leader, now)))
                    .await;
                leader_term.spreading.is_resolving.set(false);
            });
        }
    }

    async fn resolve(self: &Rc<Self>, leader: &Rc<Leader>, now: Timestamp) -> Option<()> {
        // No decision tells of what an earlier format committed, so a copy that lacks it must show.
        if self.state.borrow().resolved == Timestamp::ZERO {
            self.node
                .report_position(leader.group(), leader.leadership.applied())
                .await;
        }
        // A commit at or below `now` was prepared or marked everywhere before that was issued.
        let is_carrying = leader.carrying.is_on() && !base::planted!("resolve-past-a-mark");
        // Settling logs a lease, which counts as a change. So an idle shard that settled would never rest.
        let has_parts = self.state.borrow().oldest_prepared().is_some()
            || is_carrying && !leader.in_doubt().is_empty();
        if has_parts && !base::planted!("resolve-past-prepared-rows") {
            leader.settle_through(now).await.ok()?;
        } else if !base::planted!("resolve-though-deposed") {
            // A last copy believes its whole log. So not even an entry that never commits may claim a
            // time at which a successor had prepared something.
            leader.leadership.confirm().await.ok()?;
            if is_carrying {
                // Carried additions may have committed, though the log has yet to apply their parts.
                leader.fold_through(now).await;
            }
        }
        let heard = match has_parts {
            true => Some(leader.ask_a_known_primary(async || Ok(())).await.ok()?.1),
            false => None,
        };
        // The oracle may have gone on from a copy that lacks decisions.
        (!self.node.bulletin.is_fenced()).then_some(())?;
        if let Some(heard) = heard {
            leader.log_oracle_position(heard);
        }
        leader.log(&Command::Resolve(now)).await.ok()?;
        leader.release_carried_rows(now);
        self.readers.wake();
        self.save_tail_overflow(leader);
        Some(())
    }

    /// If this replica leads: some slots, and what each of their voters has resolved on its own disk.
    /// It lags by one call.
    pub fn resolved_everywhere(&self) -> Option<(SlotRange, Timestamp)> {
        let (leader_term, state) = (self.leader_term()?, self.state.borrow());
        let (spreading, replicas) = (&leader_term.spreading, &self.node.replicas);
        if let Some((index, slots, resolved)) = spreading.awaited.get() {
            if !replicas.is_on_every_copy(self.shard.into(), index)
                && !base::planted!("forget-history-that-a-voter-needs")
            {
                return spreading.everywhere.get();
            }
            spreading.everywhere.set(Some((slots, resolved)));
        }
        let index = replicas.applied(self.shard.into())?;
        (spreading.awaited).set(Some((index, state.holding.slots()?, state.resolved)));
        spreading.everywhere.get()
    }
}

impl DataNode {
    /// Returns once the oracle has recorded that a shard's log reaches `committed`. A copy that lacks it
    /// is then known to be behind.
    pub async fn report_position(&self, group: base::GroupId, committed: oracle::Position) {
        // Behind the fence, the oracle's record is the evidence of what the last copies lack.
        while !self.bulletin.is_fenced() && self.oracle.report(&[(group, committed)]).await.is_err()
        {
            self.host.sleep(RETRY_PAUSE).await;
        }
    }
}
