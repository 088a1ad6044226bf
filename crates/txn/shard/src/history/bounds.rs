//! The three timestamps below which a shard no longer answers for things.

use base::{Timestamp, TxnId};
use multiraft::Deposed;
use protocol::Refusal;
use serde::{Deserialize, Serialize};

use crate::leader::Leader;
use crate::machine::Command;

/// Each only ever rises. A leader heeds them from when it proposes them, and a store only once
/// they are committed, so nothing is dropped that any leader, now or later, would rely on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// No snapshot below this is served. A version goes once its successor is below it.
    pub horizon: Timestamp,
    /// No transaction that began below this may prepare here.
    pub cutoff: Timestamp,
    /// No transaction that began below this is prepared anywhere, or ever will be, so what shards
    /// have stored of its locks may go.
    pub watermark: Timestamp,
}

impl Bounds {
    #[must_use]
    pub fn raised_to(self, other: Self) -> Self {
        Self {
            horizon: self.horizon.max(other.horizon),
            cutoff: self.cutoff.max(other.cutoff),
            watermark: self.watermark.max(other.watermark),
        }
    }
}

impl Leader {
    /// Raises the bounds at once, and resolves when that is logged.
    pub fn advance(&self, to: Bounds) -> impl Future<Output = Result<(), Deposed>> + use<> {
        self.bounds.update(|bounds| bounds.raised_to(to));
        self.log(&Command::Advance(to))
    }

    /// Whatever has been read at `snapshot` before this succeeds was whole.
    pub fn check_horizon(&self, snapshot: Timestamp) -> Result<(), Refusal> {
        let is_discarded = self.node.bulletin.is_discarded(snapshot);
        if snapshot >= self.bounds.get().horizon && !is_discarded
            || base::planted!("read-below-the-horizon")
        {
            return Ok(());
        }
        base::rare!("shard: a snapshot is below the horizon");
        Err(Refusal::TooOld)
    }

    /// What `txn` proposes in the same instant as this succeeds is logged before any higher cutoff.
    pub fn check_cutoff(&self, txn: TxnId) -> Result<(), Refusal> {
        if txn.start() >= self.bounds.get().cutoff {
            return Ok(());
        }
        base::rare!("shard: a writer is below the cutoff");
        Err(Refusal::TooOld)
    }
}
