//! The coordinator's half of a transaction: reads at a snapshot, and two-phase commit over shards.
//!
//! That is REPEATABLE READ, which keeps `notes` of what it read so that it can `refresh` its snapshot.
//! At the default level a `fence` also keeps its reads from being older than its locks.
//! READ COMMITTED takes a snapshot for each statement, and SERIALIZABLE checks its notes at its commit.
//!
//! Invariants:
//! - A statement has its snapshot before it reads or locks anything, and only a shard answers for a row.
//! - The oracle is asked to commit only after every shard has answered its prepare. So the commit is
//!   above every snapshot that could have seen the old rows.
//! - A client is told of a commit only once the oracle has logged it.
//! - Once a commit has been asked for, only the oracle's record says how the transaction ended.
//!   Without one the outcome is unknown, and nothing is rolled back.
//! - Whatever a session commits while it has advisory locks was guarded by them without a break.
//! - A read settles each prepared row that it meets with the oracle, and waits for no coordinator.
//!
//! Nothing here is durable. This crate knows nothing of SQL or tables, and never reruns anything.

mod acks;
mod blind;
mod cancel;
mod column_notes;
mod commit;
mod coordinator;
mod deal;
mod desk;
mod doubts;
mod ending;
mod epochs;
mod error;
mod fence;
mod footholds;
mod found;
mod holds;
mod local_locks;
mod notes;
mod outwait;
mod pieces;
mod reader;
mod refresh;
mod savepoints;
mod scan;
mod sequence;
mod session_locks;
mod snapshot;
mod statement;
mod traffic;
mod transaction;
mod views;
mod watches;

pub use blind::{Blind, BlindCommit, BlindError, Patience, Upserts};
pub use cancel::CancelFlag;
pub use coordinator::Coordinator;
pub use desk::Desk;
pub use epochs::Plans;
pub use error::{Interruption, TxnError};
pub use fence::LockingReads;
pub use found::Found;
pub use local_locks::{Attend, Attendance, Inquiry, LocalLocks, Users, serve_lock_directory};
pub use oracle::CatalogEpoch;
pub use protocol::{
    Aim, Availability, Change, Footing, IfHeld, Lock, Mode, RowFilter, Search, Written, move_marker,
};
pub use reader::Reader;
pub use scan::{Order, OwnWrites, Pages, Scan};
pub use sequence::Counter;
pub use session_locks::SessionLocks;
pub use shard::history::grave;
pub use snapshot::Isolation;
pub use statement::Statement;
pub use traffic::Traffic;
pub use transaction::Transaction;
pub use views::ReadView;
