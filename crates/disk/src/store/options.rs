//! RocksDB's settings, all derived from one figure: the store's share of the node's memory.
//!
//! The block cache, which also holds indexes and filters, has whatever the write buffers are not
//! using. The three busy spaces may each fill four of those, which at worst is all of it. Nothing is
//! allocated until it is used.

use rocksdb::{
    BlockBasedOptions, BlockBasedTablePinningTier, Cache, DBCompressionType, DataBlockIndexType,
    LogLevel, Options, WriteBufferManager,
};
use storage::Space;

const BUSY_SPACES: usize = 3;
const MAX_WRITE_BUFFERS: i32 = 4;
/// One flush and two compactions.
const BACKGROUND_JOBS: i32 = 3;
const FILTER_BITS_PER_KEY: f64 = 10.0;
/// The share of a write buffer given to its filter.
const BUFFER_FILTER_RATIO: f64 = 0.02;
/// A stalled write stops the node's whole thread, heartbeats included, so compaction may fall
/// this many files behind before RocksDB slows writes, and twice as many before it stops them.
const SLOW_WRITES_AT_LEVEL_0_FILES: i32 = 64;
/// Files are written out in steps, so that the log's fsync never queues behind a whole one.
const SYNC_STEP_BYTES: u64 = 1 << 20;

pub struct Tuning {
    cache: Cache,
    buffers: WriteBufferManager,
    write_buffer_bytes: usize,
}

impl Tuning {
    pub fn new(memory_bytes: usize) -> Self {
        let cache = Cache::new_lru_cache(memory_bytes);
        let may_stall = false;
        Self {
            buffers: WriteBufferManager::new_write_buffer_manager_with_cache(
                memory_bytes,
                may_stall,
                cache.clone(),
            ),
            cache,
            write_buffer_bytes: std::env::var("PACE_BUF").map_or(memory_bytes / BUSY_SPACES / MAX_WRITE_BUFFERS as usize, |it| it.parse::<usize>().unwrap() << 20),
        }
    }

    pub fn database(&self) -> Options {
        let mut options = Options::default();
        options.create_if_missing(true);
        options.create_missing_column_families(true);
        options.set_write_buffer_manager(&self.buffers);
        options.set_atomic_flush(true);
        options.set_paranoid_checks(true);
        options.set_allow_concurrent_memtable_write(false);
        options.set_avoid_unnecessary_blocking_io(true);
        options.set_max_background_jobs(BACKGROUND_JOBS);
        options.set_max_file_opening_threads(1);
        options.set_bytes_per_sync(SYNC_STEP_BYTES);
        options.set_log_level(LogLevel::Warn);
        options.set_keep_log_file_num(2);
        options.set_stats_dump_period_sec(0);
        options
    }

    pub fn family(&self, space: Space) -> Options {
        use DBCompressionType::{None, Snappy};

        let mut options = Options::default();
        options.set_write_buffer_size(self.write_buffer_bytes);
        options.set_max_write_buffer_number(MAX_WRITE_BUFFERS);
        options.set_level_zero_slowdown_writes_trigger(SLOW_WRITES_AT_LEVEL_0_FILES);
        options.set_level_zero_stop_writes_trigger(2 * SLOW_WRITES_AT_LEVEL_0_FILES);
        // The top two levels are rewritten too often to be worth compressing.
        options.set_compression_per_level(&[None, None, Snappy]);

        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&self.cache);
        table.set_cache_index_and_filter_blocks(true);
        table.set_unpartitioned_pinning_tier(BlockBasedTablePinningTier::All);
        if matches!(space, Space::Latest | Space::State) {
            table.set_bloom_filter(FILTER_BITS_PER_KEY, false);
            table.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
            options.set_memtable_whole_key_filtering(true);
            options.set_memtable_prefix_bloom_ratio(BUFFER_FILTER_RATIO);
        }
        options.set_block_based_table_factory(&table);
        options
    }
}
