//! The cluster as an operator sees it.

use std::fmt;

use base::{Address, ClusterId, ClusterVersion, NodeId, ShardId, SlotRange, Term};
use serde::{Deserialize, Serialize};

use crate::{DiskSpace, Role, Standing, Warning};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// `None` until the cluster is founded.
    pub cluster: Option<ClusterId>,
    /// `None` until the cluster is founded.
    pub cluster_version: Option<ClusterVersion>,
    /// Whether founding has finished.
    pub established: bool,
    /// How near its disks are to full.
    #[serde(default)]
    pub room: crate::Room,
    pub nodes: Vec<NodeStatus>,
    /// The group that issues timestamps. Its leader is the primary.
    pub oracle: GroupStatus,
    /// The group that keeps the cluster map.
    pub map: GroupStatus,
    pub shards: Vec<ShardStatus>,
    /// In order of preference. Empty unless the cluster is stretched over regions.
    #[serde(default)]
    pub regions: Vec<RegionStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionStatus {
    pub name: String,
    /// Whether the cluster would keep every commit, and go on serving by itself, if the region failed now.
    pub can_be_lost: bool,
    /// How many Raft groups would then be left without a majority.
    pub groups_at_risk: usize,
    /// Whether a coordinator is running elsewhere.
    pub has_coordinator_elsewhere: bool,
    /// How many of its nodes are running, and how many it has.
    pub nodes_up: usize,
    pub nodes: usize,
    /// How many shards are led from it.
    pub leaders: usize,
    /// Whether it has the oracle that issues timestamps.
    pub primary: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// `None` until the node is admitted.
    pub id: Option<NodeId>,
    pub name: String,
    pub role: Role,
    pub address: Address,
    pub sql_address: Option<Address>,
    /// Where it serves its metrics, if it does and can be heard.
    pub http_address: Option<Address>,
    pub zone: Option<String>,
    /// The release that it runs, if it can be heard.
    pub release: Option<String>,
    /// The cluster versions that it supports.
    pub versions: Option<base::VersionRange>,
    /// That of its folder.
    pub format: Option<ClusterVersion>,
    pub state: NodeState,
    /// Never [`Standing::Removed`]: such a node is not shown.
    pub standing: Standing,
    /// What it waits for, in plain words.
    pub waiting: Option<String>,
    /// Why it avoids leading though it is up, in plain words that follow its name.
    pub sick: Option<String>,
    /// The nodes that are running, and that it cannot reach directly, by name.
    pub cannot_reach: Vec<String>,
    pub warnings: Vec<Warning>,
    pub disk: Option<DiskSpace>,
    /// Whether it is the oracle that issues timestamps.
    pub primary: bool,
    /// How many shards it holds a replica of.
    pub replicas: usize,
    /// How many shards it leads.
    pub leaders: usize,
    /// The size of the shards that it holds.
    pub bytes: u64,
    /// The load on the shards that it leads.
    pub requests_per_second: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Up,
    /// Running, but it has yet to join, or one of its replicas has yet to take part.
    Waiting,
    /// Stopped or out of reach.
    Down,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub id: ShardId,
    pub slots: SlotRange,
    /// While it moves, its replicas are both those that are arriving and those that are leaving.
    pub group: GroupStatus,
    /// About how much its rows' newest versions take, in one copy.
    pub bytes: u64,
    pub requests_per_second: u64,
    /// The move that is under way, in plain words.
    pub moving: Option<String>,
    /// The split that is under way, in plain words.
    pub splitting: Option<String>,
}

/// One Raft group, with its nodes by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub replicas: Vec<String>,
    pub leader: Option<String>,
    /// The highest term that any replica reports.
    pub term: Option<Term>,
    /// Why it has no leader, or no rows, and what an operator can do, in plain words.
    pub waiting: Option<String>,
    /// The replicas that have lost their votes by staying silent, and have yet to regain them.
    pub demoted: Vec<String>,
}

impl NodeStatus {
    pub fn region(&self) -> Option<&str> {
        crate::region_of(self.zone.as_deref())
    }
}

impl fmt::Display for NodeState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Up => "up",
            Self::Waiting => "waiting",
            Self::Down => "down",
        })
    }
}
