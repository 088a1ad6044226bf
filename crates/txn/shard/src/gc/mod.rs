//! What a shard may let go of: old versions, tombstones and dropped tables' rows.
//!
//! Almost nothing is deleted. A shard logs its bounds, refuses whoever falls below them, and gives its
//! store a compaction filter for all that only those could have needed. In rounds, each data node
//! learns how far the bounds may rise from the safe-point services on the oracle nodes, to which
//! coordinators tell their oldest snapshots. The same rounds work out which decisions the oracle may
//! forget.
//!
//! A horizon or a cutoff that rises too soon costs someone a 72000, never a promise. Only the watermarks
//! must be true, and they are worked out from facts that stay true for ever.
//!
//! It must not know the verbs.

mod compaction_filter;
mod leaps;
mod named_holds;
mod purge;
mod rounds;
mod safe_point;
mod table_tombstones;
mod tickets;
mod watermark;

use std::time::Duration;

pub(crate) use compaction_filter::Garbage;
pub(crate) use rounds::go_round;
pub(crate) use safe_point::GetSafePoint;
pub use safe_point::serve_safe_point_service;
pub(crate) use table_tombstones::TableTombstones;
pub(crate) use tickets::TicketCutoff;

const ROUNDS_IN_RETENTION: u32 = 30;
const MIN_ROUND: Duration = Duration::from_millis(50);
const MAX_ROUND: Duration = Duration::from_secs(10);
/// Longer than a coordinator goes on trying to reach a shard.
const MAX_WRITERS_GRACE: Duration = Duration::from_secs(20);
/// Longer than a prepare waits for its turn at a shard.
const MAX_TICKET_LIFE: Duration = Duration::from_secs(60);

/// Only those of the oracle nodes count.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How far the horizon trails the oldest snapshot in use, or else the present.
    pub retention: Duration,
    /// A snapshot older than this no longer counts as in use.
    pub longest_snapshot: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            retention: Duration::from_secs(5 * 60),
            longest_snapshot: Duration::from_secs(6 * 60 * 60),
        }
    }
}

impl Settings {
    /// How far the cutoff trails likewise.
    pub fn writers_grace(&self) -> Duration {
        self.retention.min(MAX_WRITERS_GRACE)
    }

    /// How far the ticket cutoff trails the present, whatever snapshots are in use.
    pub fn ticket_life(&self) -> Duration {
        self.retention.min(MAX_TICKET_LIFE)
    }

    fn round(&self) -> Duration {
        (self.retention / ROUNDS_IN_RETENTION).clamp(MIN_ROUND, MAX_ROUND)
    }
}
