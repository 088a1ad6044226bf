//! The rows of *carried* commits, which ride in the oracle's record until their shards have logged them.
//!
//! ```text
//! a leader takes over      the oracle declines every earlier leader's promises from then on,
//!        |                 and hands back the rows that those leaders may not have logged
//! it promises rows         they are committed with the decision, in one command
//!        |
//! it logs them, later      and reports its resolved timestamp, up to which they are dropped
//! ```
//!
//! The rows are opaque bytes here. Only their slots, their ticket and their timestamp are known.

mod held;
mod slot_map;
mod tenures;

use base::{GroupId, Limits, SlotRange, Timestamp};
use bytes::Bytes;
use multiraft::Position;
use serde::{Deserialize, Serialize};

pub use self::held::HeldRows;
pub use self::tenures::Tenures;
use crate::{Ticket, Unavailable};

/// The most bytes of rows that one decision may carry. More is [declined](crate::Verdict::Declined).
pub const MAX_CARRIED_BYTES: usize = 32 << 10;
/// The most that is sent or logged beside one shard's rows.
pub const MAX_PART_OVERHEAD_BYTES: usize = 48;

/// [`MAX_CARRIED_BYTES`], or less where frames are small.
pub fn max_carried_bytes(limits: Limits) -> usize {
    MAX_CARRIED_BYTES.min(limits.frame_bytes / 8)
}

/// Says which leader of which slots is speaking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tenure {
    pub shard: GroupId,
    /// A committed entry of the shard's log, of this leader's own term.
    pub position: Position,
    /// All the slots that the shard held at that entry.
    pub slots: SlotRange,
}

/// One shard's writes, which its leader has only in memory.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Carried {
    pub tenure: Tenure,
    pub rows: Bytes,
}

/// One shard's writes in a transaction that has committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedCommit {
    pub ticket: Ticket,
    pub at: Timestamp,
    /// The slots of the leader that promised the rows. After a split, some may be another shard's.
    pub slots: SlotRange,
    pub rows: Bytes,
}

/// Why a leader has not been given its slots' carried commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoTakeover {
    #[error("{}", Unavailable)]
    Unavailable,
    /// Rows that this leader lacks may have been dropped on its successor's word, so it must never serve.
    #[error("a later leader has taken over the shard's slots")]
    Superseded,
}

impl From<Unavailable> for NoTakeover {
    fn from(_: Unavailable) -> Self {
        Self::Unavailable
    }
}

/// What one oracle has seen of carried commits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CarriedStatistics {
    /// The rows that shards have yet to report as logged.
    pub held_bytes: u64,
    /// These three count what this process has decided as the primary.
    pub commits: u64,
    pub declined_for_budget: u64,
    pub declined_for_takeover: u64,
}
