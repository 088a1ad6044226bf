//! What a planner knows of a table's rows.
//!
//! A shard passes over its share once, and keeps a [`Sample`]. A coordinator puts those of several shards
//! together as a [`Profile`], and from that works out the [`Distribution`] of any column or expression
//! when it is first wanted. No answer ever depends on any of this.

mod distribution;
mod profile;
mod sample;
mod sketch;

pub use distribution::Distribution;
pub use profile::{Profile, TableStatistics};
pub use sample::{Sample, Sampler};
