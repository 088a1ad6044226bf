//! The relations in which the database describes itself. Their rows are computed, never stored.
//!
//! This crate knows nothing of queries: the ordinary executor runs those.

mod cluster;

pub use cluster::View;
