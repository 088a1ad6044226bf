//! The cluster map: which nodes there are, and which of them hold each shard.

mod client;
mod map;
mod status;

pub use client::{Client, Unavailable};
pub use map::{ClusterMap, NodeInfo, Role, ShardInfo};
pub use status::{ClusterStatus, GroupStatus, NodeState, NodeStatus, ShardStatus};
