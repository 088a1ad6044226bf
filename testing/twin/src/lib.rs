//! Puts the same random queries to Ledgerline and to PostgreSQL, and compares what they answer:
//! the columns' names, types and modifiers, the rows, and the SQLSTATE of any error.
//!
//! A [`Round`] is some tables and some queries over them, all drawn from one seed. A [`History`] is
//! one table, and some definitions and writes. [`Evaluations`] count calls, and choose among tied rows.
//!
//! Invariants:
//! - A query has one right answer. Whatever depends on the order of rows is given a total order,
//!   floats stay exact, and nothing can fail at run time unless the query is marked as [`Risk`]y.
//! - A query that could not be judged is counted apart, never as agreement.
//!
//! This crate knows nothing of Ledgerline but that it speaks PostgreSQL's protocol.

mod answer;
mod dice;
mod generate;
mod once;
mod outcome;
mod trial;
mod writes;

pub use generate::{Question, Risk, Round};
pub use once::Evaluations;
pub use trial::{Difference, Pair, Tally};
pub use writes::History;
