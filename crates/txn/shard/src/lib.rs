//! A data node's half of a transaction: row versions, locks, prepared rows and watches.
//!
//! A shard's leader judges each request against what it holds in memory and in the store, and logs
//! only the conclusion. Replicas apply the log blindly. The `protocol` crate lists what can be asked, and
//! `verbs` has a file for each request.
//!
//! The lower layers are `mvcc`, `locks` and `machine`, in that order. Each knows only those before it.
//! Above them are `leader`, `verbs`, `split`, `gc`, `resolved` and `changes`, which the data node puts together.
//!
//! Invariants:
//! - A row has one uncommitted write, its lock holder's, or else any number of additions that
//!   succeed in any order. Its versions are written in the order of their timestamps.
//! - No two transactions hold a row in modes that conflict, unless they are of one session.
//! - A version bears its commit timestamp, or else the start of a large transaction that `mvcc::spills`
//!   accounts for. What one transaction holds of a node's memory is bounded.
//! - Nothing is answered at a snapshot above the leader's lease, no watch is promised beyond it,
//!   and no prepare is acknowledged until the oracle has passed every earlier leader's lease.
//! - Only the very next leader to serve takes up what a leader hands over.
//! - A prepared row is finished only on the oracle's word, or on that of a coordinator which has not
//!   asked the oracle for a commit and never will.
//! - Nothing is answered at a snapshot below the horizon, and nothing is prepared below the cutoffs.
//! - A slot is served by at most one shard, whose own log says so. Slots never come back to it.
//! - A sequence's row is outside all of that: it is overwritten in place, and no snapshot reads it.
//! - A command that is logged holds about a spill's worth, and then at most one row and the version
//!   that it replaces. So it fits in a frame.
//! - Every request may arrive twice, or late.
//!
//! This crate knows nothing of tables, SQL or clients.

mod changes;
mod deadlock;
mod disk_room;
mod dispatch;
mod fused_batch;
pub mod fuzz;
pub mod gc;
mod history;
pub mod inspect;
mod inspection;
#[cfg(test)]
mod layering;
mod leader;
mod locks;
mod machine;
mod mvcc;
mod page_turns;
mod reliance;
mod replica;
mod resolved;
mod shards;
mod split;
mod surveys;
mod verbs;
mod waiters;
mod wide_rows;

use std::time::Duration;

pub use deadlock::serve_deadlock_detector;
pub use history::History;
pub use mvcc::versions::{Version, Versions};
pub use reliance::{
    primaries_met, reliance_of, resolved_in_logs, resolved_on_disk, tickets_in_doubt,
};
pub use resolved::{AskDiscards, AskToResolve, Bookmark, Discard, DiscardPage, Fate};
pub use resolved::{AskSetAside, AskSetAsideDiscards, CopyName, NoteListed, SetAside};
pub use shards::{Shards, forced_recovery_commands};

#[derive(Clone, Debug)]
pub struct Settings {
    /// How far past a snapshot a lease reaches. A leader that follows a crash waits out between
    /// half and all of that. A shard that is read logs two leases in that time.
    pub lease: Duration,
    /// The pause between a shard's resolved timestamps, while anything commits.
    pub resolve_every: Duration,
    /// A transaction spills its rows or its undo log at a shard whenever they take this much memory,
    pub spill_bytes: usize,
    /// or sooner, unless it is small, while all of a node's locked rows take more than this,
    pub max_locked_bytes: usize,
    /// or its changed rows more than this. A node that is stopping must log those within seconds.
    /// So undo logs spill too while all that is locked takes more, and small transactions do if they
    /// alone do.
    pub max_unspilled_bytes: usize,
    /// A large write is refused if, with it, those that wait for locks would take more than this.
    pub max_waiting_bytes: usize,
    /// Beyond this much a transaction's row locks give way to range locks.
    pub max_note_bytes: usize,
    /// A row takes no more additions while those that are not yet stored take this much memory.
    pub max_escrow_bytes: usize,
    /// A write of this many rows, in order, reads them in one pass.
    pub preview_rows: usize,
    /// While more than this many wait for a row,
    pub max_crowd: usize,
    /// whoever has seen others served for this long is refused.
    pub crowd_timeout: Duration,
    /// A page of a scan ends when it has examined this many rows,
    pub page_rows: usize,
    /// or passed this many locks,
    pub page_locks: usize,
    /// or gathered this much. A write also ends once it has this much to send back.
    pub page_bytes: usize,
    /// A shard that splits sends its child lots of about this size,
    pub lot_bytes: usize,
    /// and starts afresh if this much is waiting. Writers must then keep to its pace.
    pub max_backlog_bytes: usize,
    /// A shard whose changes are being read keeps this much of the latest in memory.
    pub max_tail_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            lease: Duration::from_millis(200),
            resolve_every: Duration::from_millis(250),
            spill_bytes: 1 << 20,
            max_locked_bytes: 1 << 30,
            max_unspilled_bytes: 64 << 20,
            max_waiting_bytes: 1 << 30,
            max_note_bytes: 32 << 20,
            max_escrow_bytes: 1 << 20,
            preview_rows: 64,
            max_crowd: 64,
            crowd_timeout: Duration::from_secs(2),
            page_rows: 256 << 10,
            page_locks: 4096,
            page_bytes: 512 << 10,
            lot_bytes: 128 << 10,
            max_backlog_bytes: 64 << 20,
            max_tail_bytes: 32 << 20,
        }
    }
}
