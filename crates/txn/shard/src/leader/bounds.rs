//! A leader raises its shard's [`Bounds`], and refuses whoever falls below them.

use base::{Timestamp, TxnId};
use multiraft::Deposed;
use protocol::Refusal;

use super::Leader;
use crate::machine::Command;
use crate::mvcc::bounds::Bounds;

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
