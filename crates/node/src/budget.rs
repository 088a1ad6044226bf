//! Divides a node's memory among the parts that can grow.
//!
//! Of what a busy data node has to spare, a third goes to the store and its row cache, and three sevenths
//! to locked rows. The rest is for the copies that followers keep of prepared rows, and for the allocator's
//! slack. Nothing is taken until it is needed. `bench/memory` checks the sum.

use crate::Settings;

/// What a busy data node takes besides: code, stacks, frames, and its logs' indexes and caches.
const FIXED_BYTES: usize = 112 << 20;
/// Transactions spill long before this, so on a large node the store and the row cache share the surplus.
const MAX_LOCKED_BYTES: usize = 1 << 30;

pub struct Budget {
    /// For the store's write buffers and cache together.
    pub store_bytes: usize,
    pub settings: Settings,
}

impl Budget {
    /// The least memory that leaves room for ordinary work.
    pub const MIN_BYTES: usize = 256 << 20;

    pub fn of(memory_bytes: usize) -> Self {
        let spare_bytes = memory_bytes.max(Self::MIN_BYTES) - FIXED_BYTES;
        let mut settings = Settings::default();
        let surplus_bytes = (spare_bytes / 7 * 3).saturating_sub(MAX_LOCKED_BYTES);
        settings.shard.max_locked_bytes = spare_bytes / 7 * 3 - surplus_bytes;
        settings.rows.max_bytes = spare_bytes / 9 + surplus_bytes / 2;
        // Any node has room for two of the largest writes.
        settings.shard.max_waiting_bytes = (spare_bytes / 2).max(256 << 20);
        // These are for each of a node's several replicas, and gain nothing from being larger.
        let replica = &mut settings.replica;
        replica.cache_bytes = replica.cache_bytes.min(memory_bytes / 256);
        replica.max_unapplied_bytes = replica.max_unapplied_bytes.min(memory_bytes / 64);
        // A coordinator has neither store nor locks. Small needs may take a quarter more than this.
        settings.sql.max_held_bytes = spare_bytes / 2;
        settings.sql.max_all_held_bytes = spare_bytes / 3 * 2;
        settings.sql.max_catalog_bytes = spare_bytes / 3;
        Self {
            store_bytes: spare_bytes / 9 * 2 + surplus_bytes / 2,
            settings,
        }
    }
}
