//! Multi-version concurrency control: how rows and their versions are stored, and which of them a
//! snapshot shows.
//!
//! It knows only the protocol's messages and the store. It must not know locks, the log or the leader.

pub mod bounds;
pub mod jumps;
pub mod part;
pub mod prefixes;
pub mod spills;
pub mod uncommitted;
pub mod versions;
pub mod visibility;
