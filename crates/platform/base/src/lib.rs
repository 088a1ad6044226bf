//! The words that every other crate speaks, and the [`Host`] through which they reach the world.
//!
//! Only a host touches the real clock, sockets, threads or randomness. That one rule lets the
//! production code run under the simulator. This crate knows nothing of SQL, Raft or transactions.

pub mod codec;
pub mod effort;
pub mod host;
mod ids;
mod key;
pub mod knobs;
mod limits;
pub mod network;
pub mod prefetch;
pub mod probe;
pub mod scratch;
mod signal;
mod time;
mod version;
pub mod waiting;

pub use effort::SharedCell;
pub use host::{Host, LocalFuture, Phase};
pub use ids::{
    Address, BootId, ClusterId, Generation, GroupId, KeyId, NodeId, ShardId, TableId, Term, TxnId,
};
pub use key::{Direction, Key, KeySpan, Slot, SlotRange};
pub use limits::Limits;
pub use rustc_hash::{FxHashMap as HashMap, FxHashSet as HashSet};
pub use signal::Signal;
pub use time::{Instant, Timestamp};
pub use version::{ClusterVersion, VersionRange};
