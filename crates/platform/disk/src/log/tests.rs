//! The log against real folders, with files small enough to be rotated, rewritten and purged.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::time::UNIX_EPOCH;

use base::Term;
use bytes::Bytes;
use futures_lite::future::{block_on, poll_once};
use proptest::prelude::*;
use tempfile::TempDir;

use super::seal::Series;
use super::*;

const SMALL: Sizes = Sizes {
    file_bytes: 4 << 10,
    purge_above_bytes: 8 << 10,
};
const GROUP: GroupId = GroupId(16);

fn open(folder: &TempDir) -> Result<SharedLog, DiskError> {
    SharedLog::open(&folder.path().join("log"), SMALL)
}

fn close(log: SharedLog) {
    let shared = log.shared.clone();
    drop(log);
    assert!(!shared.purging.is_poisoned(), "a purge panicked");
}

fn entries(indexes: Range<u64>, term: u64) -> Vec<Entry> {
    let entry = |index| Entry {
        index,
        term: Term(term),
        data: format!("<{index} of {term}>{:300}", "").into(),
    };
    indexes.map(entry).collect()
}

fn write(log: &SharedLog, group: GroupId, change: LogChange) -> Result<(), DiskError> {
    block_on(log.write(vec![(group, change)], Durability::Buffered))
}

fn append_singly(log: &SharedLog, indexes: Range<u64>) {
    for entry in entries(indexes, 1) {
        write(log, GROUP, LogChange::Append(vec![entry])).unwrap();
    }
}

/// Reads on a new thread, since the engine keeps its last block in a thread-local that does not
/// tell one folder, or one opening, from another.
fn read_all(log: &SharedLog, group: GroupId) -> Result<Vec<Entry>, DiskError> {
    let indexes = log.recover(group)?.indexes;
    if indexes.is_empty() {
        return Ok(Vec::new());
    }
    let read = || log.read(group, indexes, usize::MAX);
    std::thread::scope(|scope| scope.spawn(read).join().unwrap())
}

fn files(folder: &TempDir) -> Vec<PathBuf> {
    let listing = fs::read_dir(folder.path().join("log")).unwrap();
    listing.map(|entry| entry.unwrap().path()).collect()
}

fn flip_a_bit_in_entry(folder: &TempDir, index: u64) {
    let text = format!("<{index} of 1>");
    for path in files(folder) {
        let bytes = fs::read(&path).unwrap();
        let mut windows = bytes.windows(text.len());
        if let Some(at) = windows.position(|window| window == text.as_bytes()) {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
        }
    }
}

#[test]
fn a_read_returns_at_least_one_entry_and_then_what_fits() {
    let folder = TempDir::new().unwrap();
    let log = open(&folder).unwrap();
    write(&log, GROUP, LogChange::Append(entries(1..9, 1))).unwrap();
    assert_eq!(log.read(GROUP, 2..9, 0).unwrap(), entries(2..3, 1));
    assert_eq!(log.read(GROUP, 2..9, 1000).unwrap(), entries(2..5, 1));
}

#[test]
fn writes_go_ahead_in_order_though_nobody_waits_for_them() {
    let folder = TempDir::new().unwrap();
    let log = open(&folder).unwrap();
    for term in 1..100 {
        let change = LogChange::Append(entries(1..3, term));
        drop(log.write(vec![(GROUP, change)], Durability::Buffered));
    }
    block_on(log.write(Vec::new(), Durability::Synced)).unwrap();
    assert_eq!(read_all(&log, GROUP).unwrap(), entries(1..3, 99));
}

#[test]
fn a_log_that_is_cut_stays_small() {
    let folder = TempDir::new().unwrap();
    let log = open(&folder).unwrap();
    for index in 1..1000 {
        append_singly(&log, index..index + 1);
        write(&log, GROUP, LogChange::CutBefore(index)).unwrap();
        // Writes do not wait for a purge, so they would outrun one whose thread is starved.
        while log.shared.is_purge_pending.load(SeqCst) {
            log.shared.files.check().unwrap();
            std::thread::yield_now();
        }
        assert!(files(&folder).len() < 15);
    }
}

/// A full cluster takes no writes, so no purge would fall due.
#[test]
fn a_long_tail_counts_in_the_size_until_it_is_cut_and_a_purge_is_asked_for() {
    let folder = TempDir::new().unwrap();
    let log = open(&folder).unwrap();
    let wait_for_the_purge = || {
        // The writer begins a purge after one write and before the next.
        (0..2).for_each(|_| log.barrier()().unwrap());
        while log.shared.is_purge_pending.load(SeqCst) {
            log.shared.files.check().unwrap();
            std::thread::yield_now();
        }
    };
    // Each fills a file, and those are too few for the engine to copy them forward.
    for first in (1..320).step_by(40) {
        let lot = entries(first..first + 40, 1);
        write(&log, GROUP, LogChange::Append(lot)).unwrap();
        wait_for_the_purge();
    }
    write(&log, GROUP, LogChange::CutBefore(320)).unwrap();
    wait_for_the_purge();
    assert!(log.size().bytes > log.size().usual_bytes);

    log.purge();
    wait_for_the_purge();
    let size = log.size();
    assert!(size.bytes <= size.usual_bytes, "{size:?}");
    assert_eq!(read_all(&log, GROUP).unwrap(), entries(320..321, 1));
}

#[test]
fn writes_and_reads_do_not_wait_for_a_purge() {
    let folder = TempDir::new().unwrap();
    let log = open(&folder).unwrap();
    let _a_long_purge = log.shared.exclude_purge();
    append_singly(&log, 1..100);
    assert_eq!(read_all(&log, GROUP).unwrap(), entries(1..100, 1));
}

/// The group keeps a long tail, as it would for a member that is down, while another is busy.
#[test]
fn entries_can_be_read_while_purges_copy_them_forward() {
    let folder = TempDir::new().unwrap();
    let (log, busy) = (open(&folder).unwrap(), GroupId(17));
    append_singly(&log, 1..60);
    for index in 60..400 {
        let changes = vec![
            (GROUP, LogChange::Append(entries(index..index + 1, 1))),
            (GROUP, LogChange::CutBefore(index - 59)),
            (
                busy,
                LogChange::Append(entries(8 * index..8 * index + 8, 1)),
            ),
            (busy, LogChange::CutBefore(8 * index)),
        ];
        let mut written = log.write(changes, Durability::Buffered);
        let kept = index - 50..index;
        while block_on(poll_once(&mut written))
            .transpose()
            .unwrap()
            .is_none()
        {
            let read = log.read(GROUP, kept.clone(), usize::MAX).unwrap();
            assert_eq!(read, entries(kept.clone(), 1));
        }
    }
    close(log);
}

#[test]
fn a_damaged_last_write_is_cut_off() {
    let folder = TempDir::new().unwrap();
    append_singly(&open(&folder).unwrap(), 1..4);
    flip_a_bit_in_entry(&folder, 3);
    let log = open(&folder).unwrap();
    assert_eq!(read_all(&log, GROUP).unwrap(), entries(1..3, 1));
}

#[test]
fn a_flipped_bit_in_any_earlier_entry_is_an_error_that_says_what_to_do() {
    for index in 1..15 {
        let folder = TempDir::new().unwrap();
        append_singly(&open(&folder).unwrap(), 1..16);
        flip_a_bit_in_entry(&folder, index);
        let read = open(&folder).and_then(|log| read_all(&log, GROUP));
        let error = read.expect_err("the damage is noticed").to_string();
        assert!(error.contains("refills from its peers"), "{error}");
    }
}

/// Zeroes 512 bytes from the start of an entry, as a page that never reached the disk would.
fn punch_a_hole_at_entry(folder: &TempDir, index: u64, suffix: &str) {
    let text = format!("<{index} of 1>");
    let has_suffix = |path: &PathBuf| path.extension().is_some_and(|it| it == suffix);
    let place = files(folder)
        .into_iter()
        .filter(has_suffix)
        .find_map(|path| {
            let at = memchr::memmem::find(&fs::read(&path).unwrap(), text.as_bytes())?;
            Some((path, at as u64))
        });
    let (path, at) = place.expect("the entry is in a file");
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0; 512], at).unwrap();
}

fn contents(folder: &TempDir) -> BTreeMap<PathBuf, Vec<u8>> {
    let read = |path: PathBuf| (path.clone(), fs::read(path).unwrap());
    files(folder).into_iter().map(read).collect()
}

#[test]
fn a_hole_before_a_later_sync_is_an_error_and_nothing_is_cut() {
    for index in 1..14 {
        let folder = TempDir::new().unwrap();
        let log = open(&folder).unwrap();
        for entry in entries(1..16, 1) {
            let changes = vec![(GROUP, LogChange::Append(vec![entry]))];
            block_on(log.write(changes, Durability::Synced)).unwrap();
        }
        close(log);
        punch_a_hole_at_entry(&folder, index, "raftlog");
        let before = contents(&folder);
        let error = open(&folder).err().expect("the damage is noticed");
        assert!(error.to_string().contains("refills from its peers"));
        assert!(contents(&folder) == before);
    }
}

#[test]
fn a_hole_among_writes_that_were_never_synced_is_a_torn_tail() {
    let folder = TempDir::new().unwrap();
    let open = || SharedLog::open(&folder.path().join("log"), Sizes::PRODUCTION).unwrap();
    let log = open();
    append_singly(&log, 1..3);
    block_on(log.write(Vec::new(), Durability::Synced)).unwrap();
    // Every write is synced while the first purge lasts.
    let is_synced = |index| {
        let before = log.shared.files.synced();
        append_singly(&log, index..index + 1);
        log.shared.files.synced() != before
    };
    let first = (3..).find(|index| !is_synced(*index)).unwrap();
    append_singly(&log, first + 1..first + 9);
    close(log);
    punch_a_hole_at_entry(&folder, first + 2, "raftlog");
    assert_eq!(read_all(&open(), GROUP).unwrap(), entries(1..first + 2, 1));
}

/// Cuts a file short in the middle of an entry, and deletes all the later ones.
fn destroy_from_entry(folder: &TempDir, index: u64) {
    let (text, mut is_past) = (format!("<{index} of 1>"), false);
    for (path, bytes) in contents(folder) {
        if is_past && seal::identify(&path).is_some() {
            fs::remove_file(path).unwrap();
        } else if let Some(at) = memchr::memmem::find(&bytes, text.as_bytes()) {
            fs::write(path, &bytes[..at]).unwrap();
            is_past = true;
        }
    }
}

#[test]
fn a_log_that_has_lost_its_end_and_all_the_seals_there_says_so_until_each_record_is_set() {
    for index in [3, 15] {
        let folder = TempDir::new().unwrap();
        let is_cut_short = || open(&folder).unwrap().recover(GROUP).unwrap().is_cut_short;
        let set_record = || {
            let record = LogChange::SetRecord("record".into());
            write(&open(&folder).unwrap(), GROUP, record).unwrap();
        };
        set_record();
        assert!(!is_cut_short());
        let log = open(&folder).unwrap();
        append_singly(&log, 1..15);
        let last = vec![(GROUP, LogChange::Append(entries(15..16, 1)))];
        block_on(log.write(last, Durability::Synced)).unwrap();
        close(log);
        destroy_from_entry(&folder, index);
        assert!(is_cut_short());
        assert!(is_cut_short());
        set_record();
        assert!(!is_cut_short());
    }
}

#[test]
fn a_hole_in_what_a_purge_has_copied_forward_is_an_error() {
    let folder = TempDir::new().unwrap();
    let (log, busy) = (open(&folder).unwrap(), GroupId(17));
    append_singly(&log, 1..3);
    let first_file = folder.path().join("log/0000000000000001.raftlog");
    let mut index = 0;
    let mut keep_busy = || {
        index += 1;
        write(&log, busy, LogChange::Append(entries(index..index + 1, 2))).unwrap();
        write(&log, busy, LogChange::CutBefore(index)).unwrap();
    };
    while first_file.exists() {
        keep_busy();
    }
    keep_busy();
    close(log);
    punch_a_hole_at_entry(&folder, 1, "rewrite");
    assert!(open(&folder).is_err());
}

#[test]
fn after_one_failed_fsync_nothing_is_ever_acknowledged() {
    let folder = TempDir::new().unwrap();
    let log = open(&folder).unwrap();
    log.shared.files.fail_next_sync();
    for _ in 0..3 {
        let error = block_on(log.write(Vec::new(), Durability::Synced)).unwrap_err();
        assert!(error.to_string().contains("fsync failed"), "{error}");
    }
}

#[test]
fn what_a_failed_fsync_left_is_written_again_at_the_next_start() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("log");
    let log = open(&folder).unwrap();
    log.shared.files.fail_next_sync();
    let changes = vec![(GROUP, LogChange::Append(entries(1..2, 1)))];
    block_on(log.write(changes, Durability::Synced)).unwrap_err();
    close(log);
    assert!(path.join("SYNC_FAILED").exists());

    let newest = fs::File::open(path.join(Series::Append.file_name(1))).unwrap();
    newest.set_modified(UNIX_EPOCH).unwrap();
    let synced = Sealer::open(&path).unwrap().search(&path).unwrap();
    Files::open(&path, synced).unwrap();
    assert!(newest.metadata().unwrap().modified().unwrap() > UNIX_EPOCH);
    assert!(!path.join("SYNC_FAILED").exists());
    assert_eq!(
        read_all(&open(&folder).unwrap(), GROUP).unwrap(),
        entries(1..2, 1)
    );
}

/// Writes until purges have deleted, reused and copied forward, and the copies fill several files.
fn purge_often(folder: &TempDir) {
    let (path, busy) = (folder.path().join("log"), GroupId(17));
    for first in (1..).step_by(10) {
        let log = open(folder).unwrap();
        for index in first..first + 10 {
            append_singly(&log, index..index + 1);
            let entries = entries(8 * index..8 * index + 8, 1);
            write(&log, busy, LogChange::Append(entries)).unwrap();
            write(&log, busy, LogChange::CutBefore(8 * index)).unwrap();
        }
        close(log);
        if seal::files(&path, Series::Rewrite).unwrap().len() > 1 {
            return;
        }
    }
}

#[test]
fn a_log_that_is_reopened_often_frees_its_files_though_one_group_keeps_old_entries() {
    let (folder, busy) = (TempDir::new().unwrap(), GroupId(17));
    append_singly(&open(&folder).unwrap(), 1..40);
    for index in 1..60 {
        let log = open(&folder).unwrap();
        write(
            &log,
            busy,
            LogChange::Append(entries(8 * index..8 * index + 8, 1)),
        )
        .unwrap();
        write(&log, busy, LogChange::CutBefore(8 * index)).unwrap();
        close(log);
    }
    let files = seal::files(&folder.path().join("log"), Series::Append).unwrap();
    assert!(files.len() < 10, "{}", files.len());
    assert_eq!(
        read_all(&open(&folder).unwrap(), GROUP).unwrap(),
        entries(1..40, 1)
    );
}

#[test]
fn a_purged_file_that_comes_back_as_zeros_is_ignored() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("log");
    purge_often(&folder);
    let log = open(&folder).unwrap();
    let whole = read_all(&log, GROUP).unwrap();
    close(log);
    let (oldest, _) = seal::files(&path, Series::Append).unwrap()[0];
    fs::write(path.join(Series::Append.file_name(oldest - 1)), [0; 4096]).unwrap();
    assert_eq!(read_all(&open(&folder).unwrap(), GROUP).unwrap(), whole);
}

#[test]
fn a_log_that_lacks_any_earlier_file_is_an_error_and_is_left_alone() {
    let folder = TempDir::new().unwrap();
    let (path, aside) = (folder.path().join("log"), folder.path().join("aside"));
    purge_often(&folder);
    let roomy = Sizes {
        purge_above_bytes: 1 << 30,
        ..SMALL
    };
    let log = SharedLog::open(&path, roomy).unwrap();
    let next = log.recover(GROUP).unwrap().indexes.end;
    append_singly(&log, next..next + 30);
    let whole = read_all(&log, GROUP).unwrap();
    close(log);

    for series in Series::ALL {
        let mut earlier = seal::files(&path, series).unwrap();
        earlier.pop();
        assert!(!earlier.is_empty());
        for (number, file) in earlier {
            fs::rename(&file, &aside).unwrap();
            let before = contents(&folder);
            let error = open(&folder).err().expect("it is missed").to_string();
            let name = series.file_name(number);
            assert!(error.contains(&format!("{name} is missing")), "{error}");
            assert!(contents(&folder) == before);
            fs::rename(&aside, &file).unwrap();
        }
    }
    assert_eq!(read_all(&open(&folder).unwrap(), GROUP).unwrap(), whole);
}

#[test]
fn the_store_flushes_nothing_that_the_log_has_failed_to_sync() {
    use storage::{Batch, Space, Store, View};

    let folder = TempDir::new().unwrap();
    let log = open(&folder).unwrap();
    let path = folder.path().join("store");
    let open_store = || crate::store::RocksStore::open(&path, 64 << 20, log.barrier()).unwrap();
    let (store, mut batch) = (open_store(), Batch::default());
    batch.put(GROUP, Space::Latest, &[b"key"], &[b"row"]);
    store.write(&batch).unwrap();
    log.shared.files.fail_next_sync();
    assert!(block_on(store.flush()).is_err());
    drop(store);
    assert_eq!(
        open_store().get(GROUP, Space::Latest, b"key").unwrap(),
        None
    );
}

#[derive(Clone, Debug)]
enum Step {
    /// Appends `count` entries, starting `back` before the end.
    Append {
        back: u64,
        count: u64,
    },
    /// Cuts all but the last `keep` entries.
    Cut {
        keep: u64,
    },
    Clear,
    Remove,
    SetRecord,
    Reopen,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        12 => (0..3u64, 1..6u64).prop_map(|(back, count)| Step::Append { back, count }),
        4 => (0..8u64).prop_map(|keep| Step::Cut { keep }),
        1 => Just(Step::Clear),
        1 => Just(Step::Remove),
        2 => Just(Step::SetRecord),
        2 => Just(Step::Reopen),
    ]
}

/// The plain twin of one group's log.
#[derive(Default)]
struct Model {
    entries: Vec<Entry>,
    record: Option<Bytes>,
}

impl Model {
    fn take(&mut self, step: &Step, serial: u64) -> Option<LogChange> {
        let last = self.entries.last();
        let end = last.map_or(3 + serial % 20, |entry| entry.index + 1);
        Some(match *step {
            Step::Append { back, count } => {
                let first = end.saturating_sub(back).max(1);
                self.entries.retain(|entry| entry.index < first);
                self.entries.extend(entries(first..first + count, serial));
                LogChange::Append(entries(first..first + count, serial))
            }
            Step::Cut { keep } => {
                let first = end.saturating_sub(keep);
                self.entries.retain(|entry| entry.index >= first);
                LogChange::CutBefore(first)
            }
            Step::Clear => {
                self.entries.clear();
                LogChange::Clear
            }
            Step::Remove => {
                *self = Self::default();
                LogChange::Remove
            }
            Step::SetRecord => {
                LogChange::SetRecord(self.record.insert(serial.to_string().into()).clone())
            }
            Step::Reopen => return None,
        })
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// One group is busy, so that the quiet ones' entries are copied forward by purges.
    #[test]
    fn the_log_matches_a_list_through_purges_and_reopenings(
        steps in prop::collection::vec((prop_oneof![6 => Just(0), 1 => 1..3u32], step()), 300),
    ) {
        let folder = TempDir::new().unwrap();
        let mut log = open(&folder).unwrap();
        let mut models = BTreeMap::<GroupId, Model>::new();
        for (serial, (group, step)) in (1..).zip(steps) {
            let group = GroupId(group);
            if let Some(change) = models.entry(group).or_default().take(&step, serial) {
                write(&log, group, change).unwrap();
                continue;
            }
            close(log);
            log = open(&folder).unwrap();
            for (group, model) in &models {
                prop_assert_eq!(log.groups().contains(group), model.record.is_some());
                prop_assert_eq!(&log.recover(*group).unwrap().record, &model.record);
                prop_assert!(!log.recover(*group).unwrap().is_cut_short);
                prop_assert_eq!(&read_all(&log, *group).unwrap(), &model.entries);
            }
        }
    }
}

#[test]
fn much_memory_makes_a_large_log_only_on_a_large_disk() {
    let mib =
        |room_gib: u64| Sizes::beside_a_store_of(16 << 30, room_gib << 30).purge_above_bytes >> 20;
    assert_eq!([1, 4, 100].map(mib), [256, 512, 1536]);
}
