//! SQL values, the expressions over them, and the bytes that rows and keys become.
//!
//! A coordinator ships two kinds of program to a shard: a [`Selection`] reads rows and a
//! [`Mutation`] changes one. Both are built from [`Expr`]s, which the binder has already typed with
//! the tables in [`signature`].
//!
//! Invariants:
//! - Answers and errors are PostgreSQL 15's under the locale C or C.UTF-8. Arithmetic never wraps.
//! - Programs and rows may come from anywhere: a malformed one is an error, never a panic.
//! - The encodings in [`row`] and [`key`] are on disks. They grow by new tags and never change.
//!
//! This crate knows nothing of SQL's syntax, the catalog, transactions or I/O.
//!
//! To add a type, add it to [`Type`] and [`Value`] and follow the compiler through [`wire`],
//! [`row`] and [`key`]. Then list its casts in [`signature`], and its functions in `library`.

mod aggregate;
mod composite;
mod constraints;
mod effort;
mod error;
mod expr;
mod float;
mod groups;
pub mod identifier;
mod increment;
mod inet;
mod join;
pub mod json;
pub mod key;
mod label_name;
mod library;
mod locale;
mod lsn;
mod merger;
mod modifier;
mod mutation;
mod numeric;
pub mod packed;
mod padding;
pub mod row;
mod search;
mod selection;
pub mod sequence;
mod shortlist;
pub mod signature;
mod sort;
pub mod statistics;
pub mod terms;
pub mod time;
mod totals;
mod types;
mod value;
mod vintage;
pub mod wire;
mod xid_snapshot;

pub use aggregate::{Accumulator, Aggregate, AggregateFunction, Duplicates, Spread};
pub use base::Direction;
pub use composite::{Array, Dimension, Field, Record};
pub use constraints::{Check, Constraints, NotNull};
pub use effort::{Held, check_sendable};
pub use error::{Provenance, Report, SqlError, SqlState};
pub use expr::{
    Advice, Advisory, Arithmetic, Columns, Comparison, Expr, Guarded, Inquiry, OnceId, Operation,
    Replication, RoutineCall, Service, Sharing, Statistic, Test, Volatility,
};
pub use float::Float;
pub use groups::Groups;
pub use increment::{Bounds, Increment, Reservation};
pub use inet::Inet;
pub use join::{Join, JoinKind};
pub use label_name::LabelName;
pub use library::declaration::Pattern;
pub use library::placement::remainder as partition_remainder;
pub use library::{Function, Rows};
pub use locale::{Collation, Locale};
pub use lsn::Lsn;
pub use merger::Merger;
pub use modifier::Modifier;
pub use mutation::{Action, Assignment, Echo, Mutation};
pub use numeric::Numeric;
pub use padding::Padding;
pub use row::ColumnSet;
pub use selection::{Limit, Output, Selected, Selection, Selector};
pub use sort::{Nulls, SortKey, compare_rows};
pub use types::{Category, Element, Type};
pub use value::{Caseless, Label, Padded, Value};
pub use vintage::Vintage;
pub use xid_snapshot::XidSnapshot;
