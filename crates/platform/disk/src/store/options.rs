//! RocksDB's settings, all derived from one figure: the store's share of the node's memory.
//!
//! A third is for the runs: those being flushed, and as many again. The rest is the block cache,
//! which also holds indexes and filters. Those are cut into blocks too, so that only the few of the
//! freshest files must stay in memory, however much is stored. Nothing is allocated until it is used.

use std::ops::RangeInclusive;
use std::path::Path;
use std::{fs, thread};

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BlockBasedTablePinningTier, Cache, DBCompressionType,
    DataBlockIndexType, LogLevel, Options,
};
use rustix::process::{Resource, getrlimit};
use storage::Space;

use super::key::Family;

/// A node that restarts must apply again what it had not flushed.
const MAX_FLUSH_BYTES: usize = 256 << 20;
/// Less of a group's history is not worth a file of its own.
const MIN_SEGMENT_BYTES: usize = 1 << 20;
/// How many compactions may run at once. RocksDB runs more than one only when it is behind.
const CONCURRENT_COMPACTIONS: RangeInclusive<usize> = 2..=8;
const PROCESSORS_FOR_A_COMPACTION: usize = 4;
/// Room is [claimed](super::compaction_room) for each, which a small disk cannot spare.
const DISK_BYTES_FOR_A_COMPACTION: u64 = 32 << 30;
/// RocksDB's own choices, which hold while the disk has plenty of room.
pub const USUAL_FILE_BYTES: u64 = 64 << 20;
pub const USUAL_COMPACTION_BYTES: u64 = 25 * USUAL_FILE_BYTES;
const FILTER_BITS_PER_KEY: f64 = 10.0;
/// Large blocks make for small indexes, which stay in the processor's cache.
const BLOCK_BYTES: usize = 16 << 10;
const INDEX_BLOCK_BYTES: usize = 32 << 10;
/// How many fresh files are compacted together. More cost less to compact, and more to read.
const FILES_IN_A_COMPACTION: i32 = 8;
/// The same for the newest versions, whose filters and row cache keep most reads away from the files.
const ROW_FILES_IN_A_COMPACTION: i32 = 24;
/// Each level is this many times the one above. With random keys, a byte is rewritten about half as many
/// times at each level. See journal/written-bytes.md.
const LEVEL_GROWTH: f64 = 4.0;
/// The first level holds this many flushes' worth. Fresh files are compacted sooner if they outgrow it.
const FLUSHES_IN_THE_FIRST_LEVEL: usize = 16;
const MAX_FIRST_LEVEL_BYTES: usize = 2 << 30;
const MIN_FIRST_LEVEL_BYTES: usize = 256 << 20;
/// Files are written out in steps, so that the log's fsync never queues behind a whole one.
const SYNC_STEP_BYTES: u64 = 1 << 20;
/// RocksDB writes a warning to its own log for each file that it takes in.
const MAX_INFO_LOG_BYTES: usize = 8 << 20;
/// With so many descriptors, every table file is kept open, which spares reads a look in RocksDB's cache of them.
const AMPLE_OPEN_FILES: usize = 1 << 19;

/// How many table files may be open. The other half of the process's descriptors are for the log, for links, and
/// for files that are being written. The limit is read each time, since an operator may change it.
fn max_open_files() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.map_or(usize::MAX, |limit| limit as usize) / 2
}

/// How many segments all groups may have. One read may hold all of a group's open, so they must fit well within the rest.
pub fn max_segments() -> usize {
    max_open_files() / 2
}

pub struct Tuning {
    cache: Cache,
    /// How much gathers in runs before it is flushed.
    pub flush_bytes: usize,
    pub min_segment_bytes: usize,
    pub concurrent_compactions: usize,
    /// Whether the store is larger than the disk's free space, so that some compaction might not fit.
    /// It is then opened with compactions paused.
    pub is_tight: bool,
}

fn concurrent_compactions(processors: usize, disk_bytes: u64) -> usize {
    let fitting = (disk_bytes / DISK_BYTES_FOR_A_COMPACTION) as usize;
    (processors / PROCESSORS_FOR_A_COMPACTION)
        .min(fitting)
        .clamp(
            *CONCURRENT_COMPACTIONS.start(),
            *CONCURRENT_COMPACTIONS.end(),
        )
}

impl Tuning {
    pub fn new(memory_bytes: usize) -> Self {
        let flush_bytes = (memory_bytes / 6).min(MAX_FLUSH_BYTES);
        let any_block_size = 0;
        Self {
            cache: Cache::new_hyper_clock_cache(memory_bytes - 2 * flush_bytes, any_block_size),
            flush_bytes,
            min_segment_bytes: MIN_SEGMENT_BYTES.min(flush_bytes / 128),
            concurrent_compactions: *CONCURRENT_COMPACTIONS.start(),
            is_tight: false,
        }
    }

    /// For this machine, and the disk on which a store's folder is or will be.
    pub fn fit_to_machine(mut self, path: &Path) -> Self {
        let disk = path.ancestors().find_map(|it| rustix::fs::statvfs(it).ok());
        let [disk_bytes, free_bytes] = disk.map_or([0, u64::MAX], |it| {
            [it.f_blocks, it.f_bavail].map(|blocks| blocks.saturating_mul(it.f_frsize))
        });
        let files = fs::read_dir(path).into_iter().flatten();
        let sizes = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len()));
        self.is_tight = sizes.sum::<u64>() > free_bytes;
        let processors = thread::available_parallelism().map_or(1, usize::from);
        self.concurrent_compactions = concurrent_compactions(processors, disk_bytes);
        self
    }

    /// While the disk has plenty of room.
    pub fn first_level_bytes(&self) -> u64 {
        (FLUSHES_IN_THE_FIRST_LEVEL * self.flush_bytes)
            .clamp(MIN_FIRST_LEVEL_BYTES, MAX_FIRST_LEVEL_BYTES) as u64
    }

    pub fn database(&self) -> Options {
        let mut options = Options::default();
        options.create_if_missing(true);
        options.create_missing_column_families(true);
        options.set_paranoid_checks(true);
        options.set_avoid_unnecessary_blocking_io(true);
        // RocksDB keeps a quarter of its jobs, and at least one, for flushes of its own.
        let flushes = 1 + usize::from(self.concurrent_compactions > 6);
        options.set_max_background_jobs((self.concurrent_compactions + flushes) as i32);
        options.set_max_file_opening_threads(1);
        if let files @ ..AMPLE_OPEN_FILES = max_open_files() {
            options.set_max_open_files(files as i32);
        }
        options.set_bytes_per_sync(SYNC_STEP_BYTES);
        options.set_log_level(LogLevel::Warn);
        options.set_keep_log_file_num(2);
        options.set_max_log_file_size(MAX_INFO_LOG_BYTES);
        options.set_stats_dump_period_sec(0);
        options
    }

    /// For a family, and the files that compaction makes in it.
    pub fn family(&self, family: Family) -> Options {
        use DBCompressionType::{None, Snappy};

        let mut options = Options::default();
        options.set_level_zero_file_num_compaction_trigger(match family {
            Family::Space(Space::Latest) => ROW_FILES_IN_A_COMPACTION,
            _ => FILES_IN_A_COMPACTION,
        });
        options.set_max_bytes_for_level_multiplier(LEVEL_GROWTH);
        options.set_disable_auto_compactions(self.is_tight);
        options.set_max_bytes_for_level_base(self.first_level_bytes());
        // It is never filled. But a fresh file that is much larger has no filter pinned in memory.
        options.set_write_buffer_size(MAX_FLUSH_BYTES);
        // By default RocksDB rewrites every file after 30 days. The sifter already compacts whatever is
        // wasteful, and the scrubber finds damage, so that would only take time and room.
        options.set_periodic_compaction_seconds(0);
        options.set_ttl(0);
        options.set_compression_per_level(&[None, Snappy]);
        if let Family::Segments = family {
            options.set_disable_auto_compactions(true);
            // Or a file that is taken in twice would go to level 0, where none can be deleted.
            options.set_level_compaction_dynamic_level_bytes(false);
        }
        let mut table = self.table(family);
        table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        table.set_partition_filters(true);
        table.set_metadata_block_size(INDEX_BLOCK_BYTES);
        options.set_block_based_table_factory(&table);
        options
    }

    /// For the files that a flush makes. Every read looks in each, so their filters are in one piece.
    pub fn fresh_file(&self, family: Family) -> Options {
        let mut options = Options::default();
        options.set_compression_type(DBCompressionType::None);
        options.set_block_based_table_factory(&self.table(family));
        options
    }

    fn table(&self, family: Family) -> BlockBasedOptions {
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&self.cache);
        table.set_block_size(BLOCK_BYTES);
        table.set_cache_index_and_filter_blocks(true);
        table.set_top_level_index_pinning_tier(BlockBasedTablePinningTier::All);
        table.set_unpartitioned_pinning_tier(BlockBasedTablePinningTier::FlushAndSimilar);
        if matches!(family, Family::Space(Space::Latest | Space::State)) {
            table.set_bloom_filter(FILTER_BITS_PER_KEY, false);
            table.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
        }
        table
    }
}

#[cfg(test)]
mod tests {
    use super::super::database::Database;
    use super::*;

    #[test]
    fn compactions_follow_the_processors_unless_the_disk_is_small() {
        let machines = [(2, 1 << 40), (16, 1 << 40), (128, 1 << 40), (128, 1 << 30)];
        assert_eq!(
            machines.map(|(cores, disk)| concurrent_compactions(cores, disk)),
            [2, 4, 8, 2]
        );
    }

    #[test]
    fn no_file_is_rewritten_only_for_its_age() {
        let folder = tempfile::tempdir().unwrap();
        let _open = Database::open(folder.path(), &Tuning::new(64 << 20)).unwrap();
        let paths = fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
        let newest = paths
            .filter(|it| it.to_string_lossy().contains("OPTIONS-"))
            .max();
        let options = fs::read_to_string(newest.unwrap()).unwrap();
        for family in Family::all() {
            let heading = format!("[CFOptions \"{}\"]", family.name());
            let section = options
                .split_once(&heading)
                .unwrap()
                .1
                .split("\n[")
                .next()
                .unwrap();
            for setting in ["periodic_compaction_seconds=0", "ttl=0"] {
                assert!(
                    section.lines().any(|it| it.trim() == setting),
                    "{heading} lacks {setting}"
                );
            }
        }
    }
}
