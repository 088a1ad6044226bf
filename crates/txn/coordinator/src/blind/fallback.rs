//! Chooses what becomes of a write set that a shard has refused. It has left no trace by then.
//!
//! The engine's `route` has chosen the fast path by the statements alone. This has what only a commit
//! can learn: that a row is missing, or that others are using it.

use protocol::Refusal;

use crate::write_set::WriteSet;
use crate::write_set::outcome::WriteSetError;

pub enum Fallback {
    /// It is [run in order](super::in_order), and so waits for its locks and reports its first error.
    InOrder,
    /// Its session is told this, and runs it again.
    Return(WriteSetError),
}

pub fn choose(write_set: &WriteSet, refusal: &Refusal) -> Fallback {
    Fallback::Return(match refusal {
        // Only a snapshot can vouch that a row is missing, so it takes the plain route.
        Refusal::Unmatched => WriteSetError::Mispredicted,
        // It draws again. Once that is common at its row, it does so in a [wave](crate::waves).
        Refusal::Busy if write_set.is_backdated() => WriteSetError::Overtaken,
        // Its numbers would be stale once it had waited.
        _ if write_set.is_backdated() => WriteSetError::NeedsSnapshot,
        // In order, a batch could deadlock where its client could not. It is tried in halves.
        _ if write_set.is_batch() && !base::planted!("queue-as-a-group") => {
            WriteSetError::NeedsSnapshot
        }
        _ => return Fallback::InOrder,
    })
}
