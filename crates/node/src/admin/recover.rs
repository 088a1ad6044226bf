//! Brings back every group that has lost its majority for good, from the best copy that is left.
//!
//! 1. The map comes first, since data nodes need it to start. It takes in the newest version that any
//!    running node has, in memory or on its disk, and the lost nodes are evicted. If the oracles have
//!    already gone on without that version, the two are merged (`lost_maps`).
//! 2. Every node is fenced, so that no client is served (`fence`). If replicas may have diverged, the
//!    silent data nodes are evicted first, and each shard is given one history (`suspects`).
//! 3. Each shard's last copy goes on alone. The oracle's comes last, since only the shards know which
//!    timestamps have been used.
//! 4. If a last copy was behind, the later commits are written to a file, and the operator is asked
//!    again (`moment`).
//! 5. The oracles and data nodes restart into a new incarnation, in which each shard discards those
//!    commits before it serves.
//!
//! Each round acts on a fresh survey, so the command may be interrupted and run again.
//! A round has three parts: `diagnosis` reads the survey, `plan` decides, and `execution` acts.

mod calendar;
mod diagnosis;
mod error;
mod execution;
mod export;
mod fence;
mod fork;
mod lost_maps;
mod moment;
mod overlap;
mod plan;
mod suspects;

pub use self::error::RecoverError;
pub use self::export::Archive;
pub use self::moment::{Later, Loss};
pub use self::plan::{LastCopy, RecoveryPlan};
