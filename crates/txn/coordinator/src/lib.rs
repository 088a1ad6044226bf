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
//! The modules are in layers, and each imports only those before it:
//!
//! 1. plain data and queues, such as `write_set`, `waves` and `draws`;
//! 2. `coordinator`, which a thread's transactions share;
//! 3. `snapshot`, and then `reader` and `scan`;
//! 4. `transaction`, with the parts of its state;
//! 5. what is done with a transaction, such as `fence`, `refresh`, `savepoints`, `commit` and `blind`.
//!
//! The exception is `session_locks`: a transaction knows its session's locks, and each is held by a transaction.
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
mod confirm_locks;
mod coordinator;
mod cursor;
mod doors;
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
mod isolation;
mod load;
mod local_locks;
mod log_numbers;
mod logging;
mod marks;
mod open_writers;
mod outwait;
mod pieces;
mod predecessor;
mod read_set;
mod reader;
mod refresh;
mod retry_point;
mod savepoints;
mod scan;
mod scan_terms;
mod scatter;
mod sequence;
mod session_locks;
mod shard_progress;
mod snapshot;
mod statement;
mod statement_reader;
mod statement_tracking;
mod survey;
mod traffic;
mod transaction;
mod txn;
mod views;
mod watches;
mod waves;
mod write_set;
mod xid;
mod xid_record;
mod xmin;

pub use blind::{CommitBatch, Speculation};
pub use cancel::CancelFlag;
pub use change_log::{change_log_number, change_log_piece};
pub use commit_queue::{CommitQueue, FirstCommitQueue};
pub use coordinator::{Coordinator, Plans};
pub use doors::numbered::Pass;
pub use draws::{Additions, Counter, Dating, Drawn, Share, Wants};
pub use error::{Interruption, TxnError};
pub use fence::LockingReads;
pub use found::Found;
pub use load::Lot;
pub use local_locks::{Attend, Attendance, Inquiry, LocalLocks, Users, serve_lock_directory};
pub use oracle::{Calendar, CatalogEpoch, Stamp, TimeOfDay};
pub use predecessor::Predecessor;
pub use protocol::Jump;
pub use protocol::gc::table_tombstone;
pub use protocol::{
    Aim, Availability, Change, IfHeld, Lock, Mode, Receipt, RowFilter, Search, WriteBasis, Written,
    disks_are_full, move_marker, pack_row, packed_rows,
};
pub use reader::Reader;
pub use scan::{PageMemory, Pages};
pub use scan_terms::{Order, OwnWrites, Scan};
pub use session_locks::{Holdings, SessionLocks};
pub use snapshot::Isolation;
pub use snapshot::arrival::Arrival;
pub use snapshot::early_row::{EarlyRow, Unproven};
pub use snapshot::fence_state::FenceKind;
pub use snapshot::openings::{Awaited, Opening};
pub use statement::Statement;
pub use statement_reader::{OwnReader, StatementReader};
pub use traffic::Traffic;
pub use transaction::Transaction;
pub use transaction::open_views::ReadView;
pub use transaction::parts::{PlanInUse, RetryPoint};
pub use txn::{Txn, TxnKind};
pub use waves::crowds::MAX_REFUSALS_OUTSIDE_WAVES;
pub use write_set::outcome::{Timeouts, WriteSetCommit, WriteSetError};
pub use write_set::{AddedRows, Rank, Upserts, WriteSet};
