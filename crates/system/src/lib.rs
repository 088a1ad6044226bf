//! The relations in which the database describes itself. Their rows are computed, never stored.
//!
//! This crate knows nothing of queries: the ordinary executor runs those.

#[macro_use]
mod relation;

mod cluster;
mod context;

pub use context::Setting;
pub use relation::{Context, Relation};
