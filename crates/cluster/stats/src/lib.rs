//! What the coordinators are doing, and what they have done: the facts behind `pg_stat_activity`,
//! its kin and the metrics.
//!
//! ```text
//! Activity ---- counts, at the end of each transaction ----> Recorder
//! one for a session                                          one for a thread
//!                                                               ^
//! a query, or a scrape -- Topic --> each coordinator's Threads -+  and their Findings are merged
//! ```
//!
//! Invariants:
//! - Counting takes no lock, allocates nothing and hashes no text, once a statement has been seen.
//!   Whoever asks pays: each thread copies out its own figures between two of its tasks.
//! - Nothing is stored. A coordinator's counts start from zero when it does.
//!
//! This crate knows nothing of SQL or of privileges. Roles, databases and tables are only numbers.

mod activity;
mod counts;
mod findings;
mod gather;
mod histogram;
pub mod locks;
mod pid;
mod recorder;
mod reruns;
mod statement;
mod traffic;
mod writers;

pub use activity::{Activity, Client, Ending, Outcome, SlowLog};
pub use counts::{DatabaseCounts, Load, RelationCounts, StatementCounts};
pub use findings::{Findings, SessionRow, Signal, State, Topic};
pub use gather::{Peers, Threads};
pub use histogram::Histogram;
pub use pid::Pid;
pub use recorder::Recorder;
pub use statement::{Footprint, Scope, Statement, StatementKey, WriteKind};
pub use traffic::{AskTraffic, Traffic};
pub use writers::{AskOpenDraws, CommittedWriters};
