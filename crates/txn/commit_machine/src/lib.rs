//! The coordinator's side of two-phase commit, as a state machine: events go in, and actions come out.
//!
//! Every commit is one [`Commit`], whether its transaction came whole or a statement at a time, alone,
//! in a batch or in a wave. The oracle is the log of decisions, as in Omid.
//!
//! ```text
//! coordinator                 shards                    oracle
//!      |---- Prepare(ticket) --->| log the writes          |
//!      |<--- a promise ----------|                         |
//!      |---- Decision(ticket) ---------------------------->| check, stamp and log, in one step
//!      |<--- a verdict ------------------------------------|
//!      |---- Finish(ticket) ---->| stamp and unlock        |
//! ```
//!
//! A shard may instead *mark* the rows in its leader's memory, and send them with its promise. They are
//! then *carried* in the oracle's record, and the shard logs them after the commit. If the oracle declines
//! to carry them, the shards prepare after all, under the same ticket.
//!
//! Invariants:
//! - The oracle is asked to commit only once every written slot has a promise. A reader that passed one
//!   of the rows before that had its snapshot already, so the commit is above it. A later reader meets
//!   the prepared row, and asks the oracle.
//! - Once a commit has been asked for, only the oracle's record says how the transaction ended. A
//!   refusal is no record, since an earlier copy of the request may still succeed. Without a record the
//!   outcome is unknown, and the shards are told nothing.
//! - The same holds of a proxy, once other transactions may rely on its locks.
//! - Every outcome names its ticket, and a shard ignores any other's.
//!
//! This crate has no clock, sends nothing and never waits. `coordinator` performs its actions, and
//! `testing/model` runs it in every interleaving of a small case.

mod machine;
mod messages;
mod neighbours;
mod slots;

pub use machine::{Action, Commit, Doubt, Ending, Event, Loan, Premises, Terms};
pub use messages::{Finish, Mark, Outcome, Prepared, Promise};
pub use neighbours::Neighbours;
