//! Assembles an oracle, a data node or a coordinator, on a real host or a simulated one.
//!
//! [`start`] runs a node; [`Admin`] founds a cluster and looks after it. Nodes start in any order,
//! and each waits for as long as it takes, saying what for.
//!
//! - A disk is checked against the node and its cluster before anything is written to it.
//! - A node's identity is synced before any of its replicas opens.
//! - A cluster is founded only by `init`, and only if all three oracles say that they have none.
//! - Coordinators serve only once the cluster is established, and from then on no Raft group may
//!   start afresh.
//!
//! This crate knows how the parts fit together, and nothing of how any of them works.

mod admin;
mod assembly;
mod bootstrap_record;
mod budget;
mod config;
mod cores;
mod cutoff;
mod follower;
mod format_mark;
mod founding;
mod front;
pub mod fuzz;
mod histories;
mod holdings;
mod identity;
mod incarnation;
mod mailbox;
mod old_copies;
mod older_cluster;
mod oracle_membership;
mod positions;
mod quarantine;
mod register;
mod repair;
mod saved_map;
mod slowness;
mod statistics_peers;
mod stop;
mod void_tickets;

pub use admin::{
    Access, AccessError, Admin, Archive, Drain, Finalized, InitError, InitOptions, LastCopy, Later,
    Loss, Objection, Progress, RecoverError, RecoveryPlan, RegionsError, SpareError, SplitError,
    SplitOrder, Spread, UpgradeError, VouchError, check_region_names,
};
pub use assembly::{Node, start};
pub use budget::{Budget, Share};
pub use config::{Config, Settings, StartError};
pub use engine::Names;
pub use front::{ClientKind, Front, Headcount};
pub use older_cluster::{OlderCluster, refuse_older_cluster};
pub use oracle::CarriedStatistics;
pub use placement::{
    ClusterStatus, GroupStatus, Health, MIN_REGIONS, NodeState, NodeStatus, Refusal, RegionStatus,
    Role, ShardStatus, Standing, Unavailable,
};
pub use shard::{Discard, Fate};
