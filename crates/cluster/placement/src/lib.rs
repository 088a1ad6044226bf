//! The cluster map: which nodes there are, and which of them hold each shard.
//!
//! The map is a Raft group of its own on the oracle nodes, each of which runs a [`MapReplica`]. Every
//! other node joins through a [`Client`], whose heartbeats keep its copy fresh. How the nodes are
//! faring is never logged: each has a [`Reporter`], and a [`Survey`] gathers what they say.
//!
//! The map says where shards should be, nodes work towards that and report how far they are, and
//! the map's leader logs the next step: the `reconciler` sees what is done, and the `balancer` plans.
//!
//! - The map is on no transaction's path.
//! - Applying a change is deterministic, so a copy catches up by applying the same changes.
//! - Only committed versions leave a map replica, and a copy never goes back to an older one.
//! - A node joins with a version that was the newest after it asked. So a deposed leader cannot
//!   tell it that a shard in use is still to be founded.
//! - A data node or oracle keeps its id, name and address until it is removed.
//! - A node is left out of a shard's holders, and a child is forgotten, only on the word of the
//!   shard's own log. No promise depends on the load, or on who is thought to be up.
//!
//! This crate knows nothing of rows, transactions or SQL, nor of what a node keeps on its disk.

mod admission;
mod balancer;
mod client;
mod diagnosis;
mod edition;
mod feed;
pub mod fuzz;
mod holdings;
mod incarnation;
mod layout;
mod map;
mod map_replica;
pub mod messages;
mod observer;
mod reconciler;
mod report;
mod room;
mod settings;
mod shard_report;
mod status;
mod survey;
mod vitals;

pub use admission::{Membership, Refusal};
pub use client::{Client, enrol};
pub use diagnosis::{Finding, Health, Prognosis, offer_old_copies};
pub use feed::Feed;
pub use holdings::{Holdings, Inventory};
pub use incarnation::{Bulletin, Gap, Incarnation};
pub use layout::{MAX_COPIES, MAX_SHARDS, REPLICAS, crowds_by_leaving};
pub use map::{
    ClusterMap, LostMaps, MIN_REGIONS, NodeInfo, OracleMembership, Profile, Regions, Role,
    ShardInfo, Split, Stage, Standing, region_of,
};
pub use map_replica::MapReplica;
pub use report::{OracleCommits, Report, Reporter};
pub use room::{Headroom, Room};
pub use settings::Settings;
pub use shard_report::{ShardReport, Timeline};
pub use status::{ClusterStatus, GroupStatus, NodeState, NodeStatus, RegionStatus, ShardStatus};
pub use storage::DiskSpace;
pub use survey::{Survey, Unavailable};
pub use vitals::{Vitals, Warning};
