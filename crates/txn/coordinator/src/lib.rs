//! The coordinator's half of a transaction: reads at a snapshot, and two-phase commit over shards.
//!
//! That is REPEATABLE READ, which keeps a `read_set` so that it can `refresh` its snapshot.
//! At the default level a `fence` also keeps its reads from being older than its locks, and
//! `freshness` keeps it from acting on a read that was out of date when its client asked.
//! READ COMMITTED takes a snapshot for each statement, and SERIALIZABLE checks its read set at its commit.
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
//! Nothing here is durable. This crate knows nothing of SQL or tables, and never retries anything.

mod acks;
mod begin;
mod blind;
mod cancel;
mod change_log;
mod column_read_set;
mod commit;
mod commit_driver;
mod commit_queue;
mod coordinator;
mod cursor;
mod draw_queue;
mod draws;
mod early;
mod epochs;
mod error;
mod fence;
mod found;
mod freshness;
mod gathering;
mod holds;
mod in_doubt;
mod in_order;
mod inspect;
mod load;
mod local_locks;
mod log_numbers;
mod logging;
mod marks;
mod outwait;
mod pieces;
mod predecessor;
mod read_set;
mod reader;
mod refresh;
mod retry_point;
mod savepoints;
mod scan;
mod scatter;
mod sequence;
mod session_locks;
mod shard_progress;
mod snapshot;
mod statement;
mod survey;
mod traffic;
mod transaction;
mod txn;
mod views;
mod watches;
mod xid;

pub use blind::{
    AddedRows, CommitBatch, MAX_REFUSALS_OUTSIDE_WAVES, Rank, Speculation, Timeouts, Upserts,
    WriteSet, WriteSetCommit, WriteSetError,
};
pub use cancel::CancelFlag;
pub use change_log::{change_log_number, change_log_piece};
pub use commit_queue::{CommitQueue, FirstCommitQueue};
pub use coordinator::{Coordinator, Plans};
pub use cursor::{Awaited, Opening};
pub use draws::{Additions, Counter, Dating, Drawn, Share, Wants};
pub use early::{EarlyRow, Unproven};
pub use epochs::PlanInUse;
pub use error::{Interruption, TxnError};
pub use fence::{FenceKind, LockingReads};
pub use found::Found;
pub use freshness::Arrival;
pub use load::Lot;
pub use local_locks::{Attend, Attendance, Inquiry, LocalLocks, Users, serve_lock_directory};
pub use oracle::{CatalogEpoch, Stamp};
pub use predecessor::Predecessor;
pub use protocol::Jump;
pub use protocol::gc::table_tombstone;
pub use protocol::{
    Aim, Availability, Change, IfHeld, Lock, Mode, Receipt, RowFilter, Search, WriteBasis, Written,
    disks_are_full, move_marker, pack_row, packed_rows,
};
pub use reader::Reader;
pub use retry_point::RetryPoint;
pub use scan::{Order, OwnWrites, Pages, Scan};
pub use session_locks::{Holdings, SessionLocks};
pub use snapshot::Isolation;
pub use statement::Statement;
pub use traffic::Traffic;
pub use transaction::Transaction;
pub use txn::{Txn, TxnKind};
pub use views::ReadView;
