//! How much memory the locked rows take, for each transaction and for the node as a whole, and
//! how much the writes take that wait for a lock.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use base::Key;
use types::{SqlError, SqlState};

use crate::mvcc::versions::RowWrite;

/// A transaction no larger than this makes room for others only among very many of its like.
pub const SMALL_BYTES: usize = 64 << 10;
/// One no larger than this never does.
pub const TINY_BYTES: usize = 4 << 10;
/// Only very wide rows make a transaction this large before it has spilled.
const WIDE_BYTES: usize = 2 << 20;
/// A write no larger than this may always wait for a lock,
const SMALL_WRITE_BYTES: usize = 16 << 10;
/// and one no larger than this until those that wait are half over their bound.
const MEDIUM_WRITE_BYTES: usize = 1 << 20;
/// About what a lock costs in memory, beyond its key and its rows.
const LOCK_BYTES: usize = 256;

/// About how much memory a locked and changed row takes.
pub fn row_cost(key: &Key, write: &RowWrite) -> usize {
    LOCK_BYTES + key.as_bytes().len() + write.size_bytes()
}

/// About how much memory some row locks take. Each key is held by its lock, and in its holder's list.
pub fn row_locks_cost(count: usize, key_bytes: usize) -> usize {
    2 * (LOCK_BYTES * count + key_bytes)
}

/// The totals of one data node.
#[derive(Default)]
pub struct NodeFootprint {
    totals: Rc<Totals>,
    /// The size of all the writes that are waiting for a lock.
    waiting_bytes: Cell<usize>,
    max_locked_bytes: usize,
    max_waiting_bytes: usize,
}

#[derive(Default)]
struct Totals {
    /// The sum of all the participants' footprints.
    locked_bytes: Cell<usize>,
    /// The part of that sum which is changed rows.
    unspilled_bytes: Cell<usize>,
    /// And the part that small transactions hold.
    small_bytes: Cell<usize>,
}

impl NodeFootprint {
    pub fn new(max_locked_bytes: usize, max_waiting_bytes: usize) -> Self {
        Self {
            max_locked_bytes,
            max_waiting_bytes,
            ..Self::default()
        }
    }

    pub fn locked_bytes(&self) -> usize {
        self.totals.locked_bytes.get()
    }

    pub fn unspilled_bytes(&self) -> usize {
        self.totals.unspilled_bytes.get()
    }

    pub fn small_bytes(&self) -> usize {
        self.totals.small_bytes.get()
    }
}

/// A waiting write's share of its node's total, which it gives back when dropped.
pub struct WaitingWrite<'a> {
    node: &'a NodeFootprint,
    bytes: usize,
}

impl<'a> WaitingWrite<'a> {
    /// Fails a large write if those that already wait leave it no room.
    pub fn admit(node: &'a NodeFootprint, bytes: usize) -> Result<Self, SqlError> {
        let (held_bytes, limit_bytes) = (node.waiting_bytes.get(), node.max_waiting_bytes);
        let reserve_bytes = usize::from(bytes <= MEDIUM_WRITE_BYTES) * limit_bytes / 2;
        if bytes > SMALL_WRITE_BYTES && held_bytes + bytes > limit_bytes + reserve_bytes {
            let detail =
                format!("The writes that wait at a data node may hold {limit_bytes} bytes.");
            return Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
                .with_detail(detail)
                .with_hint("Lock the row before you write very large values to it."));
        }
        node.waiting_bytes.set(held_bytes + bytes);
        Ok(Self { node, bytes })
    }
}

impl Drop for WaitingWrite<'_> {
    fn drop(&mut self) {
        self.node.waiting_bytes.update(|held| held - self.bytes);
    }
}

/// One transaction's share of its node's total, which it gives back when dropped.
#[derive(Default)]
pub struct Footprint {
    bytes: Cell<usize>,
    /// Those of its node, once it has grown.
    totals: OnceCell<Rc<Totals>>,
    /// Whether it is of rows that could spill.
    is_of_rows: bool,
}

impl Footprint {
    /// One for rows that could spill.
    pub fn of_rows() -> Self {
        Self {
            bytes: Cell::default(),
            totals: OnceCell::new(),
            is_of_rows: true,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    pub fn grow(&self, node: &NodeFootprint, bytes: usize) {
        self.totals.get_or_init(|| node.totals.clone());
        self.resize(self.bytes.get() + bytes);
    }

    #[inline]
    fn resize(&self, bytes: usize) {
        let Some(totals) = self.totals.get() else {
            return;
        };
        let if_small = |bytes| if bytes <= SMALL_BYTES { bytes } else { 0 };
        let before = self.bytes.replace(bytes);
        totals.locked_bytes.update(|held| held - before + bytes);
        (totals.small_bytes).update(|held| held - if_small(before) + if_small(bytes));
        if self.is_of_rows {
            totals.unspilled_bytes.update(|held| held - before + bytes);
        }
    }

    pub fn is_small(&self) -> bool {
        self.bytes.get() <= SMALL_BYTES
    }

    /// Whether it has reached `limit_bytes`, or should make room for others.
    pub fn is_too_large(&self, node: &NodeFootprint, limit_bytes: usize) -> bool {
        let is_crowded = || node.locked_bytes() > node.max_locked_bytes;
        self.bytes.get() >= limit_bytes || (!self.is_small() && is_crowded())
    }

    /// Fails a writer of very wide rows, if so many are waiting to spill that the node has no room.
    pub fn check_room(&self, node: &NodeFootprint) -> Result<(), SqlError> {
        let limit_bytes = node.max_locked_bytes / 2 * 3;
        if self.bytes.get() <= WIDE_BYTES || node.locked_bytes() <= limit_bytes {
            return Ok(());
        }
        let detail = format!("A data node may hold {limit_bytes} bytes of uncommitted rows.");
        Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
            .with_detail(detail)
            .with_hint("Write fewer very wide rows at once."))
    }

    pub fn clear(&self) {
        self.resize(0);
    }
}

impl Drop for Footprint {
    fn drop(&mut self) {
        self.clear();
    }
}
