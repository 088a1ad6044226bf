//! Sizes a node to its machine, and divides its memory among the parts that can grow.
//!
//! Of the first GiB for each of a busy data node's cores, a third goes to the store and its row cache,
//! and three sevenths to locked rows. The rest is for the copies that followers keep of prepared rows,
//! and for the allocator's slack. Of any more, the store and the cache get two thirds. Nothing is taken
//! until it is needed. `bench/memory` checks the sum.

use std::num::NonZeroU8;

use crate::{Role, Settings};

/// What a busy data node takes besides: code, stacks, frames, and its logs' indexes and caches.
const FIXED_BYTES: usize = 112 << 20;
/// The memory for which the documented limits hold. By default a data node has this for each core.
const USUAL_BYTES: usize = 1 << 30;
/// Each of a coordinator's threads has its own catalogs and plans.
const BYTES_PER_CLIENT_THREAD: usize = 256 << 20;
/// About as many cores as one thread can carry the links of.
const MAX_CORES: usize = 8;
const MAX_CLIENT_THREADS: usize = 16;
/// The rows that an oracle carries in a second, for each processor. A rented machine's disk and network
/// grow with its processors. The oracle carries less if they turn out to be slower.
const CARRIED_BYTES_PER_PROCESSOR: u64 = 16 << 20;
/// More than one machine's transfers need. Carrying won there at every load that was tried.
const MAX_CARRIED_BYTES_PER_SECOND: u64 = 128 << 20;

/// A machine, or the part of one that a node may count on.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub processors: usize,
    pub memory_bytes: usize,
}

impl Share {
    /// What each of several `nodes` gets. Memory is a ceiling that few reach, so none is pinched.
    #[must_use]
    pub fn among(self, nodes: usize) -> Self {
        Self {
            processors: self.processors.div_ceil(nodes),
            memory_bytes: (self.memory_bytes / nodes).max(self.memory_bytes.min(USUAL_BYTES)),
        }
    }

    /// The budget of a node that may have been told its memory, its threads, both or neither. It has
    /// no more than `max_threads` unless it was told.
    ///
    /// Unless its memory is given, clients can make it hold only [`USUAL_BYTES`] for each thread. Only a
    /// data node that sizes itself takes more, for its caches.
    pub fn budget(
        self,
        role: Role,
        (memory_bytes, threads): (Option<usize>, Option<NonZeroU8>),
        max_threads: NonZeroU8,
    ) -> Budget {
        let most_bytes = memory_bytes.unwrap_or(self.memory_bytes_for(role));
        let has_large_caches = role == Role::Data && threads.is_none();
        let threads = threads.unwrap_or(self.threads_for(role, most_bytes).min(max_threads));
        let usual_bytes = most_bytes.min(usize::from(threads.get()) * USUAL_BYTES);
        let mut budget = Budget::of(memory_bytes.unwrap_or(usual_bytes), threads);
        if has_large_caches {
            let surplus_bytes = most_bytes - budget.memory_bytes;
            budget.memory_bytes = most_bytes;
            budget.settings.rows.max_bytes += surplus_bytes / 5 * 2;
            budget.store_bytes += surplus_bytes / 3;
        }
        if role == Role::Oracle {
            self.size_carrying(&mut budget);
        }
        budget
    }

    /// Rows are held for about a third of a second, and none is taken on once half of their room is used.
    fn size_carrying(self, budget: &mut Budget) {
        let settings = &mut budget.settings.oracle;
        settings.max_held_bytes = budget.memory_bytes as u64 / 4;
        settings.carried_bytes_per_second = (self.processors as u64 * CARRIED_BYTES_PER_PROCESSOR)
            .min(MAX_CARRIED_BYTES_PER_SECOND)
            .min(settings.max_held_bytes / 2);
    }

    /// It leaves room for a burst, for the system's cache of files, and for a node of each other role.
    fn memory_bytes_for(self, role: Role) -> usize {
        let ample_bytes = match role {
            Role::Data => self.memory_bytes / 2,
            Role::Coordinator => self.memory_bytes / 8,
            Role::Oracle => 0,
        };
        ample_bytes.max(self.memory_bytes.clamp(Budget::MIN_BYTES, USUAL_BYTES))
    }

    /// Links, commit queues, the disk and the kernel need the other processors.
    fn threads_for(self, role: Role, memory_bytes: usize) -> NonZeroU8 {
        let (most, bytes_each, processors) = match role {
            Role::Data => (MAX_CORES, USUAL_BYTES, self.processors / 2),
            Role::Coordinator => (
                MAX_CLIENT_THREADS,
                BYTES_PER_CLIENT_THREAD,
                self.processors * 3 / 4,
            ),
            Role::Oracle => return NonZeroU8::MIN,
        };
        let threads = most.min(memory_bytes / bytes_each).min(processors);
        NonZeroU8::new(threads as u8).unwrap_or(NonZeroU8::MIN)
    }
}

pub struct Budget {
    pub memory_bytes: usize,
    /// For the store's write buffers and cache together.
    pub store_bytes: usize,
    pub settings: Settings,
}

impl Budget {
    /// The least memory that leaves room for ordinary work.
    pub const MIN_BYTES: usize = 256 << 20;

    fn of(memory_bytes: usize, threads: NonZeroU8) -> Self {
        let spare_bytes = memory_bytes.max(Self::MIN_BYTES) - FIXED_BYTES;
        let cores = usize::from(threads.get());
        let surplus_bytes = memory_bytes.saturating_sub(cores * USUAL_BYTES) / 3;
        let store_bytes = spare_bytes / 3 + surplus_bytes;
        let mut settings = Settings {
            threads,
            ..Settings::default()
        };
        settings.rows.max_bytes = spare_bytes / 9 + surplus_bytes / 3 * 2;
        // These are for each core.
        let (shard, core_bytes) = (&mut settings.shard, (spare_bytes - store_bytes) / cores);
        shard.max_locked_bytes = core_bytes / 14 * 9;
        shard.max_tail_bytes = shard.max_tail_bytes.min(core_bytes / 16);
        // Any core has room for two of the largest writes.
        shard.max_waiting_bytes = (core_bytes / 4 * 3).max(256 << 20);
        // These are for each of a node's several replicas, and gain nothing from being larger.
        let replica = &mut settings.replica;
        replica.cache_bytes = replica.cache_bytes.min(memory_bytes / cores / 256);
        replica.max_unapplied_bytes = replica.max_unapplied_bytes.min(memory_bytes / cores / 64);
        // The index of the log takes about 100 bytes for each entry.
        replica.max_kept_entries = memory_bytes / cores / 16 / 100;
        // A coordinator has neither store nor locks. Small needs may take a quarter more than this.
        settings.sql.max_held_bytes = spare_bytes / 2;
        settings.sql.max_all_held_bytes = spare_bytes / 3 * 2;
        settings.scan_pages_bytes = spare_bytes / 7;
        settings.sql.max_catalog_bytes = spare_bytes / 3;
        Self {
            memory_bytes,
            store_bytes: store_bytes - settings.rows.max_bytes,
            settings,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn defaults(processors: usize, memory_mib: usize, role: Role) -> (u8, usize) {
        let share = Share {
            processors,
            memory_bytes: memory_mib << 20,
        };
        let budget = share.budget(role, (None, None), NonZeroU8::MAX);
        (budget.settings.threads.get(), budget.memory_bytes >> 20)
    }

    #[test]
    fn unless_memory_is_given_only_the_caches_grow_with_the_machine() {
        let share = Share {
            processors: 2,
            memory_bytes: 64 << 30,
        };
        let budget = |role, told| share.budget(role, told, NonZeroU8::MAX);
        let limits = |Budget { settings, .. }| {
            (settings.shard.max_locked_bytes, settings.sql.max_held_bytes)
        };
        let usual = limits(budget(Role::Data, (Some(USUAL_BYTES), None)));
        assert_eq!(limits(budget(Role::Data, (None, None))), usual);
        assert_eq!(limits(budget(Role::Coordinator, (None, None))), usual);
        assert!(limits(budget(Role::Data, (Some(8 << 30), None))) > usual);
        assert!(budget(Role::Data, (None, None)).settings.rows.max_bytes > 12 << 30);
        assert_eq!(
            budget(Role::Data, (None, Some(NonZeroU8::MIN))).memory_bytes,
            USUAL_BYTES
        );
    }

    #[test]
    fn a_node_fits_its_machine() {
        assert_eq!(defaults(2, 2048, Role::Data), (1, 1024));
        assert_eq!(defaults(2, 2048, Role::Coordinator), (1, 1024));
        assert_eq!(defaults(64, 512, Role::Data), (1, 512));
        assert_eq!(defaults(8, 32 << 10, Role::Data), (4, 16 << 10));
        assert_eq!(defaults(64, 256 << 10, Role::Data), (8, 128 << 10));
        assert_eq!(defaults(64, 256 << 10, Role::Coordinator), (16, 16 << 10));
        assert_eq!(defaults(64, 256 << 10, Role::Oracle), (1, 1024));
    }

    #[test]
    fn an_oracle_carries_as_much_as_its_processors_and_its_memory_suit() {
        let carrying = |processors, memory_mib: usize| {
            let share = Share {
                processors,
                memory_bytes: memory_mib << 20,
            };
            let budget = share.budget(Role::Oracle, (None, None), NonZeroU8::MAX);
            let oracle = budget.settings.oracle;
            [oracle.carried_bytes_per_second, oracle.max_held_bytes].map(|it| it >> 20)
        };
        assert_eq!(carrying(1, 2048), [16, 256]);
        assert_eq!(carrying(4, 16 << 10), [64, 256]);
        assert_eq!(carrying(64, 256 << 10), [128, 256]);
        assert_eq!(carrying(64, 256), [32, 64]);
    }

    #[test]
    fn the_store_and_the_locks_of_all_cores_leave_some_memory_over() {
        for (memory_mib, threads) in [(256, 1), (256, 4), (1024, 1), (4096, 4), (20_000, 4)] {
            let budget = Budget::of(memory_mib << 20, NonZeroU8::new(threads).unwrap());
            let locked_bytes = budget.settings.shard.max_locked_bytes * usize::from(threads);
            assert!(
                budget.store_bytes + budget.settings.rows.max_bytes + locked_bytes
                    < (memory_mib << 20) / 8 * 7
            );
        }
    }
}
