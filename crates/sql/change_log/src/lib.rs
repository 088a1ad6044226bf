//! Writes a transaction's change log: its own account of what it did to the tables that feeds may give.
//!
//! ```text
//! row changes ------> writes --> order ------------+--> Txn::log_change --> changefeed
//!                                frees each key    |    stores the records          replays them
//!                                before its reuse  |
//! DDL and TRUNCATE --> definitions ----------------+
//! ```
//!
//! Invariants:
//! - A subscriber can apply the records one at a time, with its unique constraints in force.
//! - Each write is either logged, or noted as unlogged in the transaction's [`catalog_store::Draft`],
//!   whose check at the commit fails the transaction if a feed would then be wrong.
//! - Memory is bounded: changes that wait for their turn go to temporary files.
//!
//! This crate knows nothing of sessions, and runs no plan.

mod definitions;
mod order;
mod precedence;
mod spilled;
mod statement;
mod writes;

pub use definitions::{log_definitions, log_truncation};
pub use order::EventOrder;
pub use statement::StatementLog;
pub use writes::{Mutations, boundary, log_blind};
