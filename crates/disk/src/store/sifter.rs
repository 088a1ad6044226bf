//! A thread that has RocksDB compact the stretches of keys that are mostly leftovers.
//!
//! RocksDB compacts only where writes push it to, so a quiet node or a dropped table would keep its
//! leftovers for ever. Each round cuts a space into a fixed number of stretches and samples each,
//! so looking costs the same however large the store is. Compacting only what is at least half
//! leftovers costs, for each byte freed, at most one byte rewritten.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rocksdb::{ColumnFamily, CompactOptions, DB, Range, ReadOptions};
use storage::Space;

use super::database::Database;
use super::sieves::Filter;

const ROUND_EVERY: Duration = Duration::from_secs(5);
/// After each round the thread rests for this many times as long as it took.
const REST_RATIO: u32 = 10;
const STRETCHES: u64 = 64;
/// Less than this is not worth rewriting a file for.
const MIN_STRETCH_BYTES: u64 = 256 << 10;
/// Stretches are cut ever finer by halving the range of keys, down to this many leading bytes.
const MAX_PREFIX_BYTES: usize = 48;
/// A stretch is spared as soon as this many keys show it to be mostly alive,
const MIN_SAMPLE_KEYS: usize = 64;
/// and condemned only by all of its keys or this many: a row's oldest versions come first.
const MAX_SAMPLE_KEYS: usize = 16 << 10;
/// One compaction takes no more than this, unless one stretch does, so that closing is not held up.
const MAX_RUN_BYTES: u64 = 512 << 20;

/// Dropping it waits for the compaction under way.
pub struct Sifter(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Sifter {
    pub fn start(database: Arc<Database>) -> io::Result<Self> {
        let (line, closed) = mpsc::channel();
        let is_open_after = move |rest| closed.recv_timeout(rest) == Err(RecvTimeoutError::Timeout);
        let thread = thread::Builder::new().name("sifter".into()).spawn(move || {
            let mut rest = ROUND_EVERY;
            while is_open_after(rest) {
                let began = Instant::now();
                for space in Space::REPLICATED {
                    let survey = Survey::of(&database, space);
                    let runs = survey.runs_of_leftovers().into_iter();
                    runs.take_while(|_| is_open_after(Duration::ZERO))
                        .for_each(|run| survey.compact(&run));
                }
                rest = ROUND_EVERY.max(began.elapsed() * REST_RATIO);
            }
        });
        Ok(Self(Some((line, thread?))))
    }
}

impl Drop for Sifter {
    fn drop(&mut self) {
        if let Some((line, thread)) = self.0.take() {
            drop(line);
            drop(thread.join());
        }
    }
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
}

impl<'a> Survey<'a> {
    fn of(database: &'a Database, space: Space) -> Self {
        Self {
            rocks: &database.rocks,
            family: database.family(space),
            filter: database.sieves.filter(space),
        }
    }

    /// The stretches that are mostly leftovers, with neighbours joined.
    fn runs_of_leftovers(&self) -> Vec<Stretch> {
        let whole = self.stretch([0; _], [u8::MAX; _]);
        let max_bytes = MIN_STRETCH_BYTES.max(whole.bytes / STRETCHES);
        let mut stretches = Vec::new();
        self.cut(whole, 0, max_bytes, &mut stretches);
        let (mut runs, mut run) = (Vec::new(), None::<Stretch>);
        for stretch in stretches {
            if !self.is_mostly_leftovers(&stretch) {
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
    fn is_mostly_leftovers(&self, stretch: &Stretch) -> bool {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(stretch.end);
        options.fill_cache(false);
        let mut cursor = self.rocks.raw_iterator_cf_opt(self.family, options);
        cursor.seek(stretch.start);
        let (mut seen, mut leftovers) = (0, 0);
        while let Some((key, value)) = cursor.item()
            && seen < MAX_SAMPLE_KEYS
            && (seen < MIN_SAMPLE_KEYS || 2 * leftovers >= seen)
        {
            seen += 1;
            leftovers += usize::from(self.filter.drops(key, value));
            cursor.next();
        }
        cursor.status().is_ok() && 2 * leftovers >= seen
    }

    /// If this fails, so does the store's next write.
    fn compact(&self, run: &Stretch) {
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        let (start, end) = (Some(run.start), Some(run.end));
        (self.rocks).compact_range_cf_opt(self.family, start, end, &options);
    }
}
