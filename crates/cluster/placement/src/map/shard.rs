//! What the map says of one shard: where it should be, and what is under way.
//!
//! These are aims. The truth about a shard's members and slots is in its own log.

use base::{NodeId, ShardId, SlotRange};
use multiraft::{ReplicaStatus, Wait};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardInfo {
    pub id: ShardId,
    pub slots: SlotRange,
    /// Its replica set: the nodes that should hold it. The first is the preferred leader.
    pub replicas: Vec<NodeId>,
    /// The replica set's version, which is zero for the one that founded the group.
    pub replica_set: u64,
    /// The newest version that the group is known to have reached.
    pub reached: u64,
    /// The nodes of the replica sets since that one which are not in the newest. They may be members.
    pub leaving: Vec<NodeId>,
}

impl ShardInfo {
    pub(crate) fn new(id: ShardId, slots: SlotRange, replicas: Vec<NodeId>) -> Self {
        Self {
            id,
            slots,
            replicas,
            replica_set: 0,
            reached: 0,
            leaving: Vec::new(),
        }
    }

    pub fn is_moving(&self) -> bool {
        self.reached < self.replica_set
    }

    /// Every node that is or may become a member, the preferred leader first.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.replicas.iter().chain(&self.leaving).copied()
    }

    pub fn is_held_by(&self, node: NodeId) -> bool {
        self.holders().any(|holder| holder == node)
    }

    /// Whether every holder's disk is empty, lacks commits, or dates from before the shard last moved,
    /// given their `replicas`. None can vote, and none waits for another holder, so no time will bring a leader.
    pub(crate) fn has_outrun_its_disks(&self, replicas: &[&ReplicaStatus]) -> bool {
        let lacks_commits = (replicas.iter()).any(|it| it.waiting == Some(Wait::CommitsLost));
        // A copy that was opened since its node joined has not been told of those commits.
        let is_untold = |it: &ReplicaStatus| lacks_commits && it.waiting == Some(Wait::CatchingUp);
        let waits_in_vain = |replica: &ReplicaStatus| match &replica.waiting {
            Some(Wait::DataLost | Wait::CommitsLost | Wait::Witness) => true,
            Some(Wait::Answers(nodes)) => !nodes.iter().any(|it| self.is_held_by(*it)),
            _ => false,
        };
        replicas.len() == self.holders().count()
            && (replicas.iter()).all(|it| !it.can_vote && waits_in_vain(it) || is_untold(it))
    }

    /// Sets a new aim, whether or not the last was reached.
    pub(super) fn aim_at(&mut self, replicas: Vec<NodeId>) {
        let leaving = self.holders().filter(|node| !replicas.contains(node));
        self.leaving = leaving.collect();
        self.replicas = replicas;
        self.replica_set += 1;
    }
}

/// A shard that is handing the upper part of its slots to a new one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub parent: ShardId,
    /// With the slots that it will hold. The map lists them as the parent's until the split ends.
    /// Its replica set does not change before then.
    pub child: ShardInfo,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The child's group may start afresh, and nothing is copied to it.
    Founding,
    /// The parent may split at any moment, unknown to the map.
    Copying,
    /// The parent is asked to log that it never will, unless it already has split.
    CallingOff,
}
