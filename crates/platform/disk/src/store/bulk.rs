//! Rows that arrive in bulk and in order, as a snapshot's do.
//!
//! In a flush's one file they would be written by one thread, and then compacted through every level.
//! But a group whose new rows all follow its stored ones overlaps nothing. So it gets a file of its own,
//! which is written beside the others and which RocksDB puts straight at the bottom. See journal/refills.md.

use std::fs::File;
use std::path::Path;
use std::thread;

use base::GroupId;
use parking_lot::Mutex;
use rocksdb::{DBCompressionType, ReadOptions, properties};
use storage::Space;

use super::backlog::Layers;
use super::draft::{Draft, Outcome, TableFile};
use super::key::{Family, Prefix};
use super::merge::{self, Merge};

const SPACE: Space = Space::Latest;
const FAMILY: Family = Family::Space(SPACE);
const EXTENSION: &str = "bulk-";
/// Less is not worth a file.
const MIN_BYTES: usize = 1 << 20;
const MAX_THREADS: usize = 4;
/// Those threads outrun the disk, and the log's sync waits behind whatever they have queued there.
const MAX_UNSYNCED_BYTES: usize = 2 << 20;
/// About the size from which compaction would compress the bottom level.
const COMPRESS_ABOVE_BYTES: u64 = 16 << 30;

/// Such files must be taken in apart from the rest, which may span them.
pub fn is_bulk(path: &Path) -> bool {
    (path.extension()).is_some_and(|it| it.as_encoded_bytes().starts_with(EXTENSION.as_bytes()))
}

/// Returns the groups whose newest versions it has written.
pub fn write(draft: &Draft<'_>, groups: &[Layers]) -> Outcome<Vec<GroupId>> {
    let chosen = choose(draft, groups);
    let (rocks, mut options) = (&draft.database.rocks, draft.tuning.family(FAMILY));
    let stored = rocks.property_int_value_cf(
        draft.database.family(FAMILY),
        properties::LIVE_SST_FILES_SIZE,
    )?;
    let is_small = stored < Some(COMPRESS_ABOVE_BYTES);
    if is_small {
        options.set_compression_per_level(&[DBCompressionType::None]);
    }
    let write_one = |layers: &Layers| -> Outcome {
        let name = format!("{}.{EXTENSION}{}", FAMILY.name(), layers.group);
        let (path, prefix) = (draft.folder.join(name), Prefix::Space(layers.group, SPACE));
        let (mut file, mut unsynced_bytes) = (TableFile::new(path.clone(), &options), 0);
        for update in Merge::all(&layers.runs[SPACE as usize]) {
            file.add(prefix, update)?;
            unsynced_bytes += update.size().bytes;
            if unsynced_bytes >= MAX_UNSYNCED_BYTES {
                unsynced_bytes = 0;
                File::open(&path)?.sync_data()?;
            }
        }
        match is_small {
            true => file.finish_cached(),
            false => file.finish().map(drop),
        }
    };
    let queue = Mutex::new(chosen.iter());
    let next = || queue.lock().next();
    let work =
        || (std::iter::from_fn(next).try_for_each(|it| write_one(it))).map_err(|it| it.to_string());
    share_out(MAX_THREADS.min(chosen.len()), thread::Builder::new, work)?;
    Ok(chosen.iter().map(|it| it.group).collect())
}

/// Runs `work` here, and on up to `threads - 1` others. The system may refuse those, which costs only time.
fn share_out(
    threads: usize,
    builder: fn() -> thread::Builder,
    work: impl Fn() -> Result<(), String> + Sync,
) -> Result<(), String> {
    thread::scope(|scope| {
        let start = |_| builder().spawn_scoped(scope, &work).ok();
        let helpers = Vec::from_iter((1..threads).map_while(start));
        let own = work();
        let theirs = (helpers.into_iter()).map(|it| it.join().expect("a panic ends the process"));
        theirs.chain([own]).collect()
    })
}

/// Small groups go along with the large. A file that they shared could reach the bottom level too, and
/// bar it to every group between them.
fn choose<'a>(draft: &Draft<'_>, groups: &'a [Layers]) -> Vec<&'a Layers> {
    let is_arriving = |layers: &Layers| {
        let runs = &layers.runs[SPACE as usize];
        (merge::clears(runs) || merge::size_bytes(runs) >= MIN_BYTES) && only_appends(draft, layers)
    };
    match groups.iter().any(is_arriving) {
        true => groups.iter().filter(|it| only_appends(draft, it)).collect(),
        false => Vec::new(),
    }
}

fn only_appends(draft: &Draft<'_>, layers: &Layers) -> bool {
    let runs = &layers.runs[SPACE as usize];
    let Some(first) = Merge::all(runs).next() else {
        return false;
    };
    let from = if merge::clears(runs) { &[] } else { first.key };
    is_vacant(draft, Prefix::Space(layers.group, SPACE), from)
}

/// Whether RocksDB is quickly seen to have no key there, `from` this one on.
pub fn is_vacant(draft: &Draft<'_>, prefix: Prefix, from: &[u8]) -> bool {
    let [start, end] = prefix.bounds((from, None));
    let mut options = ReadOptions::default();
    options.set_iterate_upper_bound(&end[..]);
    // Deleted keys overlap too, and may be many.
    options.set_max_skippable_internal_keys(1);
    let mut stored =
        (draft.database.rocks).raw_iterator_cf_opt(draft.database.family(prefix.family()), options);
    stored.seek(start);
    !stored.valid() && stored.status().is_ok()
}

#[cfg(test)]
mod tests {
    use futures_lite::future::block_on;
    use storage::{Batch, Store, View};

    use super::super::RocksStore;
    use super::*;

    #[test]
    fn bulk_files_are_all_written_though_the_system_refuses_every_thread() {
        let refused = || thread::Builder::new().stack_size(1 << 60);
        assert!(refused().spawn(|| ()).is_err());
        let files = Mutex::new(0..10);
        let work = || {
            files.lock().by_ref().for_each(drop);
            Ok(())
        };
        share_out(MAX_THREADS, refused, work).unwrap();
        assert!(files.lock().is_empty());
    }

    #[test]
    fn snapshots_skip_compaction_though_other_groups_are_written_and_a_clearing_still_counts() {
        let folder = tempfile::tempdir().unwrap();
        let store = RocksStore::open(folder.path(), 256 << 20, Box::new(|| Ok(()))).unwrap();
        let flush = |mut batch: Batch, keys: std::ops::Range<u32>| {
            for (group, keys) in [(20, 0..1), (21, keys.clone()), (22, keys), (23, 0..1)] {
                keys.for_each(|it| {
                    batch.put(GroupId(group), SPACE, &[&it.to_be_bytes()], &[&[7; 500]])
                });
            }
            store.write(&batch).unwrap();
            block_on(store.flush()).unwrap();
        };
        let clearing = || {
            let mut batch = Batch::default();
            batch.clear_space(GroupId(21), SPACE);
            batch
        };
        flush(clearing(), 0..1);
        (0..4).for_each(|lot| flush(Batch::default(), (lot * 3000).max(1)..(lot + 1) * 3000));
        let files = store.shared.database.rocks.live_files().unwrap();
        let at_the_bottom = files
            .iter()
            .filter(|it| it.level == 6 && it.column_family_name == Family::Space(SPACE).name());
        assert_eq!(at_the_bottom.map(|it| it.num_entries).sum::<u64>(), 24_002);
        // A rewrite would have left a file of the same rows, but with no sequence numbers.
        let rocks = &store.shared.database.rocks;
        (rocks.wait_for_compact(&rocksdb::WaitForCompactOptions::default())).unwrap();
        let family = store.shared.database.family(FAMILY);
        let listing = rocks.property_value_cf(family, properties::SSTABLES);
        let listing = listing.unwrap().unwrap();
        assert!(!listing.contains("[0 .. 0]"), "{listing}");

        flush(clearing(), 12_000..15_000);
        let has = |(group, key): (u32, u32)| {
            store
                .get(GroupId(group), SPACE, &key.to_be_bytes())
                .unwrap()
                .is_some()
        };
        assert_eq!(
            [(21, 5), (21, 12_000), (22, 5)].map(has),
            [false, true, true]
        );
    }
}
