//! Splitting a shard while it serves.

mod holding;

pub use holding::{Holding, Step};
