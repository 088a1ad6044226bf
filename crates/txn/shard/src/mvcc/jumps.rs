//! The history of a sequence's counter, which is only that of its jumps.
//!
//! ```text
//! Latest:   key          ->  last jump ++ position
//! History:  key ++ jump  ->  jump      ++ the position that it left
//! ```
//!
//! Each old version claims to have replaced itself. So no snapshot shows it, and no rollback goes back to it.

use base::{GroupId, Key, Timestamp};
use protocol::Jump;
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Space};
use types::sequence::{CounterRow, Position};

use super::versions::{RowWrite, Versions};

#[derive(Serialize, Deserialize)]
pub struct CounterMove {
    pub key: Key,
    pub write: RowWrite,
    /// The time of its last jump.
    pub jumped: Timestamp,
    /// The position that it leaves, if this is that jump.
    pub left: Option<Position>,
}

impl CounterMove {
    pub fn store(&self, group: GroupId, batch: &mut Batch) {
        self.write.commit(group, &self.key, self.jumped, batch);
        if let Some(left) = self.left
            && !base::planted!("roll-a-sequence-back")
        {
            let (key, at) = (self.key.as_bytes(), self.jumped.0.to_be_bytes());
            let left = CounterRow::at(left).encode();
            batch.put(group, Space::History, &[key, &at], &[&at, &left]);
        }
    }
}

/// The first jump of the counter at `key` that came `after` some time. Those of format 6 left no position.
pub fn next_jump(
    versions: Versions<'_>,
    key: &Key,
    mut after: Timestamp,
) -> Result<Option<Jump>, DiskError> {
    while let Some((at, left)) = versions.first_replaced_after(key.as_bytes(), after)? {
        if let Some(Ok(CounterRow { position: from, .. })) =
            left.row.as_deref().map(CounterRow::decode)
            && !base::planted!("forget-where-a-jump-began")
        {
            return Ok(Some(Jump { at, from }));
        }
        after = at;
    }
    Ok(None)
}
