//! The durable facts about a cluster: its nodes and its shards.

use std::fmt;

use base::{Address, ClusterId, NodeId, ShardId, Slot, SlotRange};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Oracle,
    Data,
    Coordinator,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Oracle => "oracle",
            Self::Data => "data",
            Self::Coordinator => "coordinator",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub name: String,
    pub role: Role,
    /// Where other nodes reach it.
    pub address: Address,
    /// Where clients reach it, if it is a coordinator.
    pub sql_address: Option<Address>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardInfo {
    pub id: ShardId,
    pub slots: SlotRange,
    /// The first is the preferred leader.
    pub replicas: Vec<NodeId>,
}

/// One version of the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub(crate) cluster: ClusterId,
    pub(crate) version: u64,
    /// In order of id.
    pub(crate) nodes: Vec<NodeInfo>,
    /// Empty until laid out. Then in slot order, covering every slot once.
    pub(crate) shards: Vec<ShardInfo>,
    pub(crate) established: bool,
}

impl ClusterMap {
    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// Grows with each change.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn nodes(&self) -> &[NodeInfo] {
        &self.nodes
    }

    /// The node that this map names as `id`, for instance among a shard's replicas.
    pub fn node(&self, id: NodeId) -> &NodeInfo {
        let place = self.nodes.binary_search_by_key(&id, |node| node.id);
        &self.nodes[place.expect("the map lists every node that it names")]
    }

    /// The shards in slot order. There are none until the cluster is laid out.
    pub fn shards(&self) -> &[ShardInfo] {
        &self.shards
    }

    /// The shard that holds `slot`. The cluster must be laid out.
    pub fn shard_for(&self, slot: Slot) -> &ShardInfo {
        &self.shards[self.shards.partition_point(|shard| shard.slots.last < slot)]
    }

    /// Whether every Raft group has had a leader. Nothing is served before that, and no group
    /// starts afresh after it.
    pub fn is_established(&self) -> bool {
        self.established
    }
}
