//! SQL values, the expressions over them, and the bytes that rows and keys become.
//!
//! A coordinator ships two kinds of program to a shard: a [`Selection`] reads rows and a
//! [`Mutation`] changes one. Both are built from [`Expr`]s, which the binder has already typed with
//! the tables in [`signature`].
//!
//! Invariants:
//! - Answers and errors are PostgreSQL 15's under the C collation. Arithmetic never wraps.
//! - Programs and rows may come from anywhere: a malformed one is an error, never a panic.
//! - The encodings in [`row`] and [`key`] are on disks. They grow by new tags and never change.
//!
//! This crate knows nothing of SQL's syntax, the catalog, transactions or I/O.
//!
//! To add a type, add it to [`Type`] and [`Value`] and follow the compiler through [`wire`],
//! [`row`] and [`key`]. Then list its casts, operators and functions in [`signature`].

mod aggregate;
mod constraints;
mod error;
mod expr;
mod groups;
pub mod identifier;
mod increment;
pub mod json;
pub mod key;
mod merger;
mod mutation;
mod numeric;
mod padding;
pub mod row;
mod selection;
pub mod sequence;
mod shortlist;
pub mod signature;
mod sort;
pub mod time;
mod types;
mod value;
pub mod wire;

pub use aggregate::{Aggregate, AggregateFunction, Duplicates};
pub use base::Direction;
pub use constraints::{Check, Constraints, NotNull};
pub use error::{Report, SqlError, SqlState};
pub use expr::{Arithmetic, Columns, Comparison, Expr, Function, Operation};
pub use groups::Groups;
pub use increment::{Bounds, Increment, Reservation};
pub use merger::Merger;
pub use mutation::{Action, Assignment, Echo, Mutation};
pub use numeric::{Numeric, Precision};
pub use padding::Padding;
pub use selection::{Limit, Output, Selected, Selection, Selector};
pub use sort::{Nulls, SortKey, compare_rows};
pub use types::Type;
pub use value::Value;
