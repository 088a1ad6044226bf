//! What a shard may let go of: old versions, tombstones, decisions and dropped tables' rows.
//!
//! Nothing is deleted. A shard logs its [`Bounds`], refuses whoever falls below them, and gives its
//! store a sieve for all that only those could have needed.

mod bounds;
mod sieve;

pub use bounds::Bounds;
pub use sieve::Leftovers;
