//! SQL: from a statement's text to the reads and writes of a transaction.
//!
//! A statement passes through four stages, of which the first three are crates of their own:
//! [`syntax`] makes an [`ast`], [`bind`] gives it meaning, [`plan`] decides which keys it touches
//! and what the shards will do, and `execute` carries that out. The [`Engine`] runs the stages and
//! remembers what they made, so that a statement seen before starts at the last. So does one that
//! differs from it only in the literals that `lift` takes out.
//!
//! A [`Session`] holds one connection's transaction and variables. `catalog_store` keeps each database's
//! definitions as rows, and changes them beside running writers.
//!
//! Invariants:
//! - Answers, column names, types and SQLSTATEs are PostgreSQL 15's. What is missing is refused
//!   with 0A000, by name. No clause is ever ignored.
//! - A plan is used only by transactions that see the schema from which it was made.
//! - No statement runs, and no write commits, without the privileges that it needs (`authorization`).
//! - No statement can overflow the stack, or hold more than a bounded amount of rows.
//!
//! This crate knows nothing of the client protocol, of any application's tables, or of which node
//! holds a row.

mod audit;
mod authorization;
mod effects;
mod engine;
mod execute;
mod forecast;
pub mod fuzz;
mod interface;
mod lift;
mod notices;
mod notifications;
mod prepared;
mod readiness;
mod replication;
mod route;
mod session;
mod statistics;
mod template_check;
mod temporary_owners;
mod track_record;
mod unsolicited;
mod variables;

pub use binder::{Description, ResultColumn};
pub use catalog::{POSTGRES_VERSION, Role, Verifier};
pub use catalog_store::{Image, Names, Outlook, Shield, reclaim_dropped_storage};
pub use engine::{Engine, Settings, have_one_shape};
pub use execute::{LateRows, Loader, MAX_BATCH_BYTES, MAX_BATCH_RUNS, Unexpected};
pub use failure::{Cause, Failure, own_up_to_a_commit};
pub use interface::{Audience, Invocation, Origin, RowSink, SessionState};
pub use notifications::Notification;
pub use parser::ast;
pub use planner::CommandTag;
pub use prepared::{Prepared, SimpleStatement};
pub use resources::{Charge, Memory};
pub use session::{
    Block, Checkpoint, Completion, Cursor, Described, Login, Lookahead, NamedRow, Pipeline,
    PipelineOutcome, SavepointNumber, Session, Templated, WantedNumbers,
};
pub use template_check::{TEMPLATE_DIFFERS, Templates};
pub use unsolicited::{Unsolicited, UnsolicitedQueue};
pub use variables::{Reported, Severity};
