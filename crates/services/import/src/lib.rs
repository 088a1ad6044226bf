//! Moves one database from a live PostgreSQL into a cluster. It runs in the operator's process, and
//! is an ordinary SQL client of both.
//!
//! ```text
//! source: slot ── pgoutput ──> feed ──> changes (netted by key) ──> follow ──> cluster
//!         snapshot ── COPY, in chunks ──────────────────────────────> copy ──> cluster
//! ```
//!
//! Invariants:
//! - All progress is stored in the imported database, in the transaction that makes it (`state`). So
//!   any process may be killed at any moment.
//! - The *position* is an LSN of the source. Every transaction that committed below it is in the
//!   cluster. Once the copy is complete, no other is, and only then may applications connect.
//! - The slot is confirmed only up to a position that has been stored.
//! - At most one side takes applications' writes (`guard`). A side is opened only after the other has
//!   been closed and drained.
//! - Before either side is opened, the source is shown to have all that it had (`continuity`).
//! - A password is never put in an argument, an error or a server's log.

mod apply;
mod changes;
mod check;
mod continuity;
mod copy;
mod cutover;
mod database;
mod definitions;
mod dump;
mod endpoint;
mod feed;
mod follow;
mod guard;
mod obstacles;
mod ordering;
mod pgoutput;
mod removal;
mod retry;
mod roles;
mod routines;
mod run;
mod sequences;
mod settings;
mod snapshot;
mod sql;
mod standbys;
mod state;
mod status;
mod subscriber_limits;
mod tables;
mod verify;
mod views;
mod way_back;

pub use check::{Finding, Severity};
pub use cutover::{CutoverOptions, Undone};
pub use endpoint::{Endpoint, FAREWELL};
pub use state::Phase;
pub use verify::Comparison;

/// A position in PostgreSQL's write-ahead log.
type Lsn = u64;

/// The name of the schema, on either side, that holds the importer's own objects.
const SCHEMA: &str = "ledgerline_import";

/// One database's move. Each verb of the command is a method.
pub struct Import<'a> {
    pub source: Endpoint,
    /// The cluster's coordinators, with the name that the database has there.
    pub cluster: Endpoint,
    /// How many connections to each side copy or compare rows at once.
    pub jobs: usize,
    pub report: &'a dyn Fn(Progress),
}

/// What the operator is told while a verb runs.
pub enum Progress {
    /// In pages of the source's tables.
    Copying {
        done: u64,
        total: u64,
    },
    Step(String),
    Warning(String),
}

impl Import<'_> {
    fn tell(&self, step: impl Into<String>) {
        (self.report)(Progress::Step(step.into()));
    }

    fn warn(&self, warning: impl Into<String>) {
        (self.report)(Progress::Warning(warning.into()));
    }
}
