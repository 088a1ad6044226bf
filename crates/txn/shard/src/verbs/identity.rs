//! Whether the row at a key is still the one that a statement's snapshot has there.
//!
//! An addition to a reservable column lands on the newest version, and must not pay another row. Versions do
//! not say which row they are of, so two kinds of marker at companion keys do: one that
//! [a move](move_marker) leaves, and one that an insert leaves when it takes a deleted row's key.

use base::Key;
use protocol::{Change, Refusal, move_marker, replacement_marker};

use super::write::Writer;
use crate::mvcc::versions::Version;

impl Writer<'_> {
    /// Whether an update has moved a row away from `key` since the snapshot.
    pub(super) fn has_moved(&self, key: &Key) -> bool {
        self.is_marked(&move_marker(key))
    }

    /// Whether a row has been inserted at `key` since the snapshot, where another had been.
    pub(super) fn is_replaced(&self, key: &Key) -> bool {
        self.is_marked(&replacement_marker(key))
    }

    fn is_marked(&self, marker: &Key) -> bool {
        let latest = self.leader.latest(marker);
        let committed = latest.and_then(|it| self.leader.beneath_spill(marker, it));
        committed.is_some_and(|it| self.is_after_snapshot(&it))
    }

    /// Whether an insert would succeed a deleted row at `key`, which the transaction holds.
    /// `stored` is the newest version that the store has.
    pub(super) fn is_vacated(&self, key: &Key, stored: Option<&Version>) -> bool {
        if let Some(own) = self.leader.locks.borrow().write(self.caller.txn, key) {
            return own.row.is_none() && own.replaces.is_some();
        }
        let unstored = self.leader.latest_unstored(key);
        (unstored.as_ref().or(stored)).is_some_and(|it| it.row.is_none() && !self.is_unseen(it))
    }

    /// This comes before the insert, since an insert could not be repeated after a handover.
    pub(super) async fn mark_replacement(&self, key: &Key) -> Result<(), Refusal> {
        base::rare!("shard: an insert takes the key of a deleted row");
        let marker = replacement_marker(key);
        (self.change(&marker, Change::Put(None), || None).await).map(drop)
    }
}
