//! What a snapshot keeps so that no read is older than a lock. [`crate::fence`] has the protocol.

use std::cell::Cell;
use std::rc::Rc;

use base::{HashSet, Key, Timestamp, TxnId};
use oracle::Stamp;
use protocol::Change;
use tokio::sync::OnceCell;
use types::{Action, ColumnSet};

use super::arrival::Freshness;
use super::read_counts::ReadCounts;
use crate::TxnError;
use crate::column_read_set::ColumnReadSet;
use crate::coordinator::Shared;
use crate::shard_progress::ShardProgress;

/// What a fence follows, which decides what becomes of a read that cannot be held to it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FenceKind {
    /// A sight. The read fails.
    Lock,
    /// The arrival of a statement. The read is as of the snapshot, and its transaction is stale.
    Arrival,
}

/// A time after some sights, or after a statement's arrival, which is chosen when it is first needed.
pub struct Fence {
    pub(crate) txn: TxnId,
    pub(crate) kind: FenceKind,
    /// Of an arrival fence: the lock fence before it, to which its reads are held even if they are stale.
    pub(crate) lock_fence: Option<Rc<Fence>>,
    stamp: OnceCell<Stamp>,
    /// Whether the oracle has been asked for that, so that it may be older than a later statement.
    is_requested: Cell<bool>,
    /// Whether the earlier reads have been gathered, to check them for a move here.
    pub(crate) has_begun_a_move: Cell<bool>,
    /// Whether the one attempt to move the snapshot here has succeeded.
    pub(crate) has_moved: OnceCell<bool>,
    /// Of the reads behind it. They hold at its timestamp, so they do not keep the snapshot from there.
    pub(crate) reads: Cell<ReadCounts>,
}

/// The part of a read set that only the default level has.
#[derive(Default)]
pub struct Sights {
    /// What its readers have read. The rest of the read set has only what its writes have.
    pub read_set: ColumnReadSet,
    /// Whether it has had one since its last fence was raised.
    pub(crate) has_new: bool,
    /// Its locked rows are in no read set, so the snapshot may move only if it still has these locks.
    pub(crate) progress: ShardProgress,
    /// Rows that it will hold to its end, and that its snapshot therefore shows as they are.
    pub(crate) held: HashSet<Key>,
    /// See [`Reader::ignore_found_rows_of`](crate::Reader::ignore_found_rows_of).
    pub(crate) ignores_found_rows: HashSet<base::TableId>,
    /// Where the snapshot is being moved to, or last was.
    pub(crate) destination: Timestamp,
    pub freshness: Freshness,
}

impl Fence {
    fn new(txn: TxnId, kind: FenceKind, lock_fence: Option<Rc<Self>>) -> Rc<Self> {
        Rc::new(Self {
            txn,
            kind,
            lock_fence,
            stamp: OnceCell::new(),
            is_requested: Cell::new(false),
            has_begun_a_move: Cell::new(false),
            has_moved: OnceCell::new(),
            reads: Cell::default(),
        })
    }

    pub(crate) fn on_lock(txn: TxnId) -> Rc<Self> {
        Self::new(txn, FenceKind::Lock, None)
    }

    pub(crate) fn on_arrival(txn: TxnId, lock_fence: Option<Rc<Self>>) -> Rc<Self> {
        Self::new(txn, FenceKind::Arrival, lock_fence)
    }

    pub(crate) fn is_requested(&self) -> bool {
        self.is_requested.get()
    }

    pub(crate) fn has_begun_a_move(&self) -> bool {
        self.has_begun_a_move.get()
    }

    pub(crate) fn has_failed_to_move(&self) -> bool {
        self.has_moved.get() == Some(&false)
    }

    pub fn count_read(&self, count: impl FnOnce(ReadCounts) -> ReadCounts) {
        self.reads.update(count);
    }

    pub(crate) async fn stamp(&self, shared: &Shared) -> Result<Stamp, TxnError> {
        self.is_requested.set(true);
        let now = || shared.while_holding_locks(shared.oracle.now());
        Ok(*self.stamp.get_or_try_init(now).await?)
    }
}

impl Sights {
    /// Whether any shard has answered a write or a lock of the transaction's.
    pub fn has_locks(&self) -> bool {
        self.progress.iter().next().is_some()
    }

    /// Whether `change` is all but certain to conflict if its row is newer than the snapshot.
    pub fn has_read_what_is_changed_by(&self, key: &Key, change: &Change) -> bool {
        let Some(read) = self.read_set.columns_at(key) else {
            return false;
        };
        match change {
            _ if read == ColumnSet::ALL => true,
            Change::Mutate(mutation, _) => match &mutation.action {
                Action::Update { assignments, .. } => {
                    read.overlaps(assignments.iter().map(|it| it.column).collect())
                }
                Action::Delete => false,
            },
            Change::Lock(_) | Change::Put(_) | Change::Remove(_) => false,
            Change::Insert(_) | Change::InsertOrFind(..) => true,
        }
    }
}
