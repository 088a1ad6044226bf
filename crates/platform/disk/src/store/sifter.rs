//! A thread that has RocksDB compact the stretches of keys that are largely waste: garbage, and
//! values that newer files have replaced. It also has spent segments deleted, and wide files cut.
//!
//! RocksDB compacts only where writes push it to, so a quiet node or a dropped table would keep its
//! waste for ever. Each round cuts a space into a fixed number of stretches and samples each, so
//! looking costs the same however large the store is. A dropped table may be a small part of any
//! stretch, so it is looked up by name.

use std::iter;
use std::time::{Duration, Instant};

use rocksdb::perf::{self, PerfContext, PerfMetric, PerfStatsLevel};
use rocksdb::{ColumnFamily, CompactOptions, DB, Range, ReadOptions};
use storage::Space;

use super::compaction_filters::Filter;
use super::database::Database;
use super::key::Family;
use super::segments::Reaper;
use super::wide_files;

const ROUND_EVERY: Duration = Duration::from_secs(5);
/// A store is quiet when it has not been flushed for this long.
const QUIET: Duration = Duration::from_secs(15);
/// Until then, the thread rests after each round for this many times as long as it took.
const BUSY_REST_RATIO: u32 = 10;
/// So that about one byte is rewritten, at most, for each that is freed.
const TOLERANCE: f64 = 0.5;
/// An audit wades through all the waste among the newest versions, so a quiet store keeps less.
const AUDITS_TOLERANCE: f64 = 0.15;
/// Keys that have moved to another group come all at once, and writes will never add to them. So
/// there is nothing to wait for, even if they fall just short of half.
const MOVED_TOLERANCE: f64 = 0.2;
const STRETCHES: u64 = 64;
/// Less than this is not worth rewriting a file for.
const MIN_STRETCH_BYTES: u64 = 256 << 10;
/// Stretches are cut ever finer by halving the range of keys, down to this many leading bytes.
const MAX_PREFIX_BYTES: usize = 48;
/// A stretch is spared as soon as this many keys show it not to be wasteful,
const MIN_SAMPLE_KEYS: u64 = 64;
/// and condemned only by all of its keys or this many: a row's oldest versions come first.
const MAX_SAMPLE_KEYS: u64 = 4 << 10;
/// One compaction takes no more than this, unless one stretch does, so that closing is not held up.
const MAX_RUN_BYTES: u64 = 512 << 20;
const MAX_CUTS_IN_A_ROUND: usize = 16;

pub fn go_round(database: &Database, reaper: &Reaper, is_open_after: impl Fn(Duration) -> bool) {
    perf::set_perf_stats(PerfStatsLevel::EnableCount);
    let (mut flushes, mut flushed_at) = (0, Instant::now());
    let (mut ended, mut took) = (Instant::now(), Duration::ZERO);
    while is_open_after(ROUND_EVERY) {
        reaper.reap();
        // A damaged store is about to be repaired, and a cut that read the damage would fail it.
        if database.damage.text().is_none() && !cut_wide_files(database, &is_open_after) {
            continue;
        }
        let (began, sequence) = (Instant::now(), database.rocks.latest_sequence_number());
        if sequence != flushes {
            (flushes, flushed_at) = (sequence, began);
        }
        let is_quiet = began - flushed_at >= QUIET;
        if began - ended < took * if is_quiet { 1 } else { BUSY_REST_RATIO } {
            continue;
        }
        for space in Space::ALL {
            let survey = Survey {
                rocks: &database.rocks,
                family: database.family(Family::Space(space)),
                filter: database.compaction_filters.filter(space),
                tolerance: match (space, is_quiet) {
                    (Space::Latest, true) => AUDITS_TOLERANCE,
                    _ => TOLERANCE,
                },
            };
            let runs = iter::once_with(|| survey.wasteful_runs()).flatten();
            for run in survey.dropped_tables().into_iter().chain(runs) {
                // Compacting one run takes whole files, and so may have done for the next.
                if is_open_after(Duration::ZERO) && survey.is_wasteful(&run) {
                    survey.compact(&run);
                }
            }
        }
        (ended, took) = (Instant::now(), began.elapsed());
    }
}

/// Returns whether none is left. A stretch's compaction would take all that such a file spans.
fn cut_wide_files(database: &Database, is_open_after: impl Fn(Duration) -> bool) -> bool {
    Space::ALL.into_iter().all(|space| {
        let mut tries = (0..MAX_CUTS_IN_A_ROUND).take_while(|_| is_open_after(Duration::ZERO));
        tries.any(|_| matches!(wide_files::cut_one(database, space), Ok(false)))
    })
}

type Prefix = [u8; MAX_PREFIX_BYTES];

/// The stored keys from `start`, included, to `end`, excluded.
struct Stretch {
    start: Prefix,
    end: Prefix,
    bytes: u64,
}

struct Survey<'a> {
    rocks: &'a DB,
    family: &'a ColumnFamily,
    filter: Filter,
    /// The share of waste from which a stretch is compacted.
    tolerance: f64,
}

impl Survey<'_> {
    /// What each group has of each dropped table, in pieces that one compaction may take.
    fn dropped_tables(&self) -> Vec<Stretch> {
        let mut pieces = Vec::new();
        for (group, table) in self.filter.purged_tables() {
            let name = super::key::Prefix::Space(group, Space::Latest).join(&table.0.to_be_bytes());
            let [start, end] = [0, u8::MAX].map(|filler| {
                std::array::from_fn(|place| name.get(place).copied().unwrap_or(filler))
            });
            self.cut(
                self.stretch(start, end),
                8 * name.len(),
                MAX_RUN_BYTES,
                &mut pieces,
            );
        }
        pieces.retain(|it| it.bytes >= MIN_STRETCH_BYTES);
        pieces
    }

    /// The wasteful stretches, with neighbours joined.
    fn wasteful_runs(&self) -> Vec<Stretch> {
        let whole = self.stretch([0; _], [u8::MAX; _]);
        let max_bytes = MIN_STRETCH_BYTES.max(whole.bytes / STRETCHES);
        let mut stretches = Vec::new();
        self.cut(whole, 0, max_bytes, &mut stretches);
        let (mut runs, mut run) = (Vec::new(), None::<Stretch>);
        for stretch in stretches {
            if !self.is_wasteful(&stretch) {
                runs.extend(run.take());
            } else if let Some(run) = run.as_mut().filter(|run| run.bytes < MAX_RUN_BYTES) {
                (run.end, run.bytes) = (stretch.end, run.bytes + stretch.bytes);
            } else {
                runs.extend(run.replace(stretch));
            }
        }
        runs.extend(run);
        runs.retain(|run| run.bytes >= MIN_STRETCH_BYTES);
        runs
    }

    /// Halves a stretch, whose keys agree before `bit`, until its pieces are small enough.
    fn cut(&self, whole: Stretch, bit: usize, max_bytes: u64, pieces: &mut Vec<Stretch>) {
        if whole.bytes <= max_bytes || bit == 8 * MAX_PREFIX_BYTES {
            return pieces.extend((whole.bytes > 0).then_some(whole));
        }
        let mut middle = whole.start;
        middle[bit / 8] |= 0x80 >> (bit % 8);
        for (start, end) in [(whole.start, middle), (middle, whole.end)] {
            self.cut(self.stretch(start, end), bit + 1, max_bytes, pieces);
        }
    }

    fn stretch(&self, start: Prefix, end: Prefix) -> Stretch {
        let range = [Range::new(&start, &end)];
        let bytes = self.rocks.get_approximate_sizes_cf(self.family, &range)[0];
        Stretch { start, end, bytes }
    }

    /// True as well if it has no keys: what takes up its room has been deleted.
    fn is_wasteful(&self, stretch: &Stretch) -> bool {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(stretch.end);
        options.fill_cache(false);
        let mut cursor = self.rocks.raw_iterator_cf_opt(self.family, options);
        cursor.seek(stretch.start);
        let mut counts = PerfContext::default();
        counts.reset();
        let (mut seen, mut needed, mut moved, mut is_wasteful) = (0, 0, 0, true);
        while let Some((key, value)) = cursor.item()
            && seen < MAX_SAMPLE_KEYS
            && (seen < MIN_SAMPLE_KEYS || is_wasteful)
        {
            seen += 1;
            needed += u64::from(!self.filter.drops(key, value));
            moved += u64::from(self.filter.has_moved(key));
            cursor.next();
            let passed = counts.metric(PerfMetric::InternalKeySkippedCount).max(seen);
            is_wasteful = (passed - needed) as f64 >= passed as f64 * self.tolerance
                || moved as f64 >= seen as f64 * MOVED_TOLERANCE;
        }
        cursor.status().is_ok() && is_wasteful
    }

    /// If this fails, so does the store's next write.
    fn compact(&self, run: &Stretch) {
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        let (start, end) = (Some(run.start), Some(run.end));
        (self.rocks).compact_range_cf_opt(self.family, start, end, &options);
    }
}
