//! What statements are run in, in place of a transaction, when their changes are only to be gathered.

use crate::write_set::WriteSet;

/// It has no timestamp and no way to reach a shard, so it cannot read. Whatever would need either must
/// ask its [`Txn`](crate::Txn) for a live transaction, and is refused.
pub struct Speculation {
    pub write_set: WriteSet,
    /// How many are in force. They are only counted, since no gathered change can be taken back.
    pub(crate) savepoints: usize,
}

impl From<WriteSet> for Speculation {
    fn from(write_set: WriteSet) -> Self {
        Self {
            write_set,
            savepoints: 0,
        }
    }
}
