//! Divides a node's memory among the parts that can grow.
//!
//! On a data node, two fifths go to the store and two fifths to locked rows. The last fifth is for
//! the copies that followers keep of prepared rows, for logs, and for the allocator's slack. Nothing
//! is taken until it is needed.

use crate::Settings;

/// What a process takes before it has any work: code, stacks and the like.
const FIXED_BYTES: usize = 32 << 20;

pub struct Budget {
    /// For the store's write buffers and cache together.
    pub store_bytes: usize,
    pub settings: Settings,
}

impl Budget {
    pub fn of(memory_bytes: usize) -> Self {
        let fifth = memory_bytes.saturating_sub(FIXED_BYTES) / 5;
        let mut settings = Settings::default();
        settings.shard.max_locked_bytes = 2 * fifth;
        // These are for each of a node's several replicas, and gain nothing from being larger.
        let replica = &mut settings.replica;
        replica.cache_bytes = replica.cache_bytes.min(memory_bytes / 256);
        replica.max_unapplied_bytes = replica.max_unapplied_bytes.min(memory_bytes / 64);
        // A coordinator has neither store nor locks.
        settings.sql.max_held_bytes = 2 * fifth;
        Self {
            store_bytes: 2 * fifth,
            settings,
        }
    }
}
