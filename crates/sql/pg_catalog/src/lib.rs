//! The relations and functions by which the database describes itself: `pg_catalog`,
//! `information_schema` and `ledgerline`.
//!
//! A [`Relation`] has columns like any table's, and rows that are computed, never stored. Most are
//! computed from a [`Mirror`], which is a catalog as one connection sees it.
//!
//! Invariants:
//! - Names, columns and OIDs are PostgreSQL 15's, and every row is true of Ledgerline. The catalog
//!   of a feature that is missing is empty, and what is not known is null.
//! - Whatever is printed as SQL means, when read back, what the catalog holds.
//!
//! This crate never sees a query: the ordinary executor runs those. It does no I/O.

#[macro_use]
mod relation;

mod cell;
mod class;
mod cluster;
mod deparse;
mod functions;
mod information_schema;
mod mirror;
mod pg_catalog;
mod rows;
mod session;
mod statistics;
mod type_names;

pub use cluster::{Cluster, NodeRow, ShardRow};
pub use deparse::show_key;
pub use mirror::{Mirror, Mirrors};
pub use pg_catalog::event_triggers::Change;
pub use pg_catalog::replication::{SlotReader, SlotRow, published_tables};
pub use relation::{Positions, Relation, Source};
pub use rows::Rows;
pub use session::{OpenCursor, Setting};
pub use statistics::{Need, Observed, Sessions};

type Row = Vec<types::Value>;

/// The schema that shows the cluster.
pub const OWN_SCHEMA: &str = "ledgerline";

/// A search path with `$user` replaced.
pub fn path_for_user(path: impl Iterator<Item = String>, user: &str) -> std::rc::Rc<[String]> {
    let expand = |name| match name == "$user" {
        // The first role is named as our own schema is, whose tables must not hide its user's.
        true => (user != OWN_SCHEMA).then(|| user.to_owned()),
        false => Some(name),
    };
    path.filter_map(expand).collect()
}
