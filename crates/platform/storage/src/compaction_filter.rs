//! How keys that nobody needs any more leave the store, without a write for each.

use base::{TableId, Timestamp};

use crate::Space;

/// Says which of a group's keys are garbage. The store drops them as and when it suits it.
///
/// Garbage may vanish at any moment, from frozen views too, and stay gone after a crash that
/// loses earlier batches. It may also linger for ever. So a compaction filter acts only on what its
/// group has committed, and a reader must make sure, *after* reading, that it depended on no garbage.
pub trait CompactionFilter: Send + Sync {
    /// Called on any thread, for keys of [`Space::REPLICATED`]. Dropping a key uncovers none of its
    /// earlier values.
    fn drops(&self, space: Space, key: &[u8], value: &[u8]) -> bool;

    /// Whether a key is dropped because another group has taken it over. Its value is then no
    /// part of history, since that group may yet take it back.
    fn has_moved(&self, _space: Space, _key: &[u8]) -> bool {
        false
    }

    /// It drops every key of [`Space::History`] that bears an earlier time than this.
    fn history_horizon(&self) -> Timestamp {
        Timestamp::ZERO
    }

    /// Whether it drops a whole table's rows. Its successor will not, once the store shows none of them.
    fn purges(&self, _table: TableId) -> bool {
        false
    }

    /// The tables that it [purges](Self::purges), so that a store can free their room without a search.
    fn purged_tables(&self) -> Vec<TableId> {
        Vec::new()
    }
}
