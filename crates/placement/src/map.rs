//! The durable facts about a cluster: its nodes and its shards.

use std::fmt;

use base::{Address, ClusterId, GroupId, NodeId, ShardId, Slot, SlotRange};
use replica::{Founding, GroupSpec, Member};
use serde::{Deserialize, Serialize};

use crate::admission::Verdict;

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

/// How a node introduces itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    pub role: Role,
    /// Where other nodes reach it.
    pub address: Address,
    /// Where clients reach it, if it is a coordinator.
    pub sql_address: Option<Address>,
}

/// A [`Profile`] that has been admitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub name: String,
    pub role: Role,
    pub address: Address,
    pub sql_address: Option<Address>,
}

impl NodeInfo {
    pub(crate) fn new(id: NodeId, profile: Profile) -> Self {
        Self {
            id,
            name: profile.name,
            role: profile.role,
            address: profile.address,
            sql_address: profile.sql_address,
        }
    }

    pub fn profile(&self) -> Profile {
        Profile {
            name: self.name.clone(),
            role: self.role,
            address: self.address.clone(),
            sql_address: self.sql_address.clone(),
        }
    }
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
    cluster: ClusterId,
    version: u64,
    /// In order of id.
    nodes: Vec<NodeInfo>,
    /// Empty until laid out. Then in slot order, covering every slot once.
    shards: Vec<ShardInfo>,
    established: bool,
}

/// A command of the map's log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Admit(Profile),
    LayOut(Vec<ShardInfo>),
    Establish,
}

impl ClusterMap {
    /// The first version, which holds only the oracles.
    pub fn founded(cluster: ClusterId, oracles: &[Profile]) -> Self {
        let ids = (1..).map(NodeId);
        let nodes = ids.zip(oracles.iter().cloned());
        Self {
            cluster,
            version: 0,
            nodes: nodes.map(|(id, node)| NodeInfo::new(id, node)).collect(),
            shards: Vec::new(),
            established: false,
        }
    }

    /// Makes `change`, unless an earlier one has overtaken it. Of two that race, the first stands.
    pub(crate) fn apply(&mut self, change: Change) {
        match change {
            Change::Admit(applicant) => {
                let Ok(Verdict::New { displaced }) = self.judge(&applicant, None) else {
                    return;
                };
                // Taken before any node leaves, so that no id is used twice.
                let id = NodeId(self.nodes.last().map_or(1, |node| node.id.0 + 1));
                self.nodes.retain(|node| !displaced.contains(node));
                self.nodes.push(NodeInfo::new(id, applicant));
            }
            Change::LayOut(shards) if self.shards.is_empty() => self.shards = shards,
            Change::Establish if !self.established => self.established = true,
            Change::LayOut(_) | Change::Establish => return,
        }
        self.version += 1;
    }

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

    /// The nodes of one role, in order of id.
    pub fn nodes_of(&self, role: Role) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// The addresses of the oracles.
    pub fn oracles(&self) -> Vec<Address> {
        let oracles = self.nodes_of(Role::Oracle);
        oracles.map(|node| node.address.clone()).collect()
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

    /// The Raft group of `shard`.
    pub fn shard_group(&self, shard: &ShardInfo) -> GroupSpec {
        let nodes = shard.replicas.iter().map(|&id| self.node(id));
        self.group(shard.id.into(), nodes)
    }

    /// One of the Raft groups that the oracle nodes hold.
    pub fn oracle_group(&self, id: GroupId) -> GroupSpec {
        self.group(id, self.nodes_of(Role::Oracle))
    }

    fn group<'a>(&self, id: GroupId, nodes: impl Iterator<Item = &'a NodeInfo>) -> GroupSpec {
        let members = nodes.map(|node| Member {
            node: node.id,
            address: node.address.clone(),
        });
        GroupSpec {
            id,
            members: members.collect(),
            founding: match self.established {
                true => Founding::Over,
                false => Founding::Allowed,
            },
        }
    }
}
