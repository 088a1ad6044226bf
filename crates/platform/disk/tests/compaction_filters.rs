//! Garbage leaves real files, with no write to push them out.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use base::{GroupId, TableId, Timestamp};
use disk::Folder;
use futures_lite::future::block_on;
use storage::{Batch, CompactionFilter, Disk, Space};
use tempfile::TempDir;

const SIFTED: GroupId = GroupId(16);
const SPARED: GroupId = GroupId(17);
const ROWS: u32 = 100_000;
const KEPT: std::ops::Range<u32> = 0..ROWS / 10;
const TIMEOUT: Duration = Duration::from_secs(120);

/// Drops all but the first keys, so that the start of a file says nothing of its middle.
struct AllButTheFirst;

impl CompactionFilter for AllButTheFirst {
    fn drops(&self, _: Space, key: &[u8], _: &[u8]) -> bool {
        !KEPT.contains(&u32::from_be_bytes(key.try_into().unwrap()))
    }
}

/// Two keys in five have gone to another group.
struct TwoInFive;

impl CompactionFilter for TwoInFive {
    fn drops(&self, space: Space, key: &[u8], _: &[u8]) -> bool {
        self.has_moved(space, key)
    }

    fn has_moved(&self, _: Space, key: &[u8]) -> bool {
        u32::from_be_bytes(key.try_into().unwrap()) % 5 < 2
    }
}

fn fill(disk: &Disk, group: GroupId, rows: u32) {
    fill_space(disk, group, Space::Latest, rows);
}

fn fill_space(disk: &Disk, group: GroupId, space: Space, rows: u32) {
    let mut noise = u64::from(group.0);
    let mut word = || {
        noise = noise
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        noise.to_be_bytes()
    };
    for row in 0..rows {
        let mut batch = Batch::default();
        let value = [(); 16].map(|()| word()).concat();
        batch.put(group, space, &[&row.to_be_bytes()], &[&value]);
        disk.store.write(&batch).unwrap();
    }
    block_on(disk.store.flush()).unwrap();
}

fn count(disk: &Disk, group: GroupId) -> u32 {
    let mut count = 0;
    let mut visit = |_: &[u8], _: &[u8]| {
        count += 1;
        ControlFlow::Continue(())
    };
    (disk.store.scan(group, Space::Latest, &[], None, &mut visit)).unwrap();
    count
}

fn table_bytes(path: &Path) -> u64 {
    let entries = fs::read_dir(path).unwrap().flatten();
    let size = |entry: fs::DirEntry| match entry.path() {
        path if path.is_dir() => table_bytes(&path),
        path if path.extension() == Some("sst".as_ref()) => {
            entry.metadata().map_or(0, |it| it.len())
        }
        _ => 0,
    };
    entries.map(size).sum()
}

fn await_shrinking(path: &Path, to_bytes: u64) {
    let deadline = Instant::now() + TIMEOUT;
    while table_bytes(path) > to_bytes {
        assert!(Instant::now() < deadline, "{} bytes", table_bytes(path));
        sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_quiet_store_gives_back_the_room_of_one_groups_garbage() {
    let folder = TempDir::new().unwrap();
    let disk = disk::open(&Folder::claim(folder.path()).unwrap(), 64 << 20).unwrap();
    fill(&disk, SIFTED, ROWS);
    fill(&disk, SPARED, ROWS / 5);
    let full = table_bytes(folder.path());

    disk.store.sift(SIFTED, Arc::new(AllButTheFirst));
    await_shrinking(folder.path(), full / 3);
    assert!(count(&disk, SIFTED) >= KEPT.end);
    assert_eq!(count(&disk, SPARED), ROWS / 5);
}

struct Dropped(TableId);

impl CompactionFilter for Dropped {
    fn drops(&self, _: Space, key: &[u8], _: &[u8]) -> bool {
        key.starts_with(&self.0.0.to_be_bytes())
    }

    fn purged_tables(&self) -> Vec<TableId> {
        vec![self.0]
    }
}

#[test]
fn a_dropped_table_goes_though_it_is_too_small_a_part_of_the_store_for_sampling_to_find() {
    const TABLES: u64 = 256;
    const TABLE_ROWS: u32 = 400;
    let folder = TempDir::new().unwrap();
    let disk = disk::open(&Folder::claim(folder.path()).unwrap(), 256 << 20).unwrap();
    for table in 0..TABLES {
        let (mut batch, mut value) = (Batch::default(), [0; 800]);
        for row in 0..TABLE_ROWS {
            fastrand::fill(&mut value);
            batch.put(
                SIFTED,
                Space::Latest,
                &[&table.to_be_bytes(), &row.to_be_bytes()],
                &[&value],
            );
        }
        disk.store.write(&batch).unwrap();
    }
    block_on(disk.store.flush()).unwrap();

    disk.store.sift(SIFTED, Arc::new(Dropped(TableId(101))));
    let deadline = Instant::now() + TIMEOUT;
    while count(&disk, SIFTED) != (TABLES as u32 - 1) * TABLE_ROWS {
        assert!(Instant::now() < deadline);
        sleep(Duration::from_millis(200));
    }
}

#[test]
fn a_quiet_store_gives_back_the_room_of_deleted_local_keys() {
    let folder = TempDir::new().unwrap();
    let disk = disk::open(&Folder::claim(folder.path()).unwrap(), 64 << 20).unwrap();
    fill_space(&disk, SIFTED, Space::Local, ROWS);
    let full = table_bytes(folder.path());

    let mut batch = Batch::default();
    (1..ROWS).for_each(|row| batch.delete(SIFTED, Space::Local, &[&row.to_be_bytes()]));
    disk.store.write(&batch).unwrap();
    block_on(disk.store.flush()).unwrap();
    await_shrinking(folder.path(), full / 10);
    assert!(
        disk.store
            .get(SIFTED, Space::Local, &[0; 4])
            .unwrap()
            .is_some()
    );
}

#[test]
fn a_quiet_store_gives_back_the_room_of_a_cleared_group() {
    let folder = TempDir::new().unwrap();
    let disk = disk::open(&Folder::claim(folder.path()).unwrap(), 64 << 20).unwrap();
    fill(&disk, SIFTED, ROWS);
    fill(&disk, SPARED, ROWS / 5);
    let full = table_bytes(folder.path());

    let mut batch = Batch::default();
    batch.clear_space(SIFTED, Space::Latest);
    disk.store.write(&batch).unwrap();
    block_on(disk.store.flush()).unwrap();
    await_shrinking(folder.path(), full / 3);
    assert_eq!(count(&disk, SPARED), ROWS / 5);
}

#[test]
fn a_quiet_store_gives_back_the_room_of_values_that_newer_files_have_replaced() {
    let folder = TempDir::new().unwrap();
    let disk = disk::open(&Folder::claim(folder.path()).unwrap(), 256 << 20).unwrap();
    fill(&disk, SPARED, ROWS);
    let once = table_bytes(folder.path());
    fill(&disk, SPARED, ROWS / 2);
    fill(&disk, SPARED, ROWS / 4);
    await_shrinking(folder.path(), once + once / 10);
    assert_eq!(count(&disk, SPARED), ROWS);
}

/// Among old versions, so little waste of any other kind would be left for good.
#[test]
fn keys_that_have_moved_are_dropped_though_they_are_less_than_half() {
    let folder = TempDir::new().unwrap();
    let disk = disk::open(&Folder::claim(folder.path()).unwrap(), 64 << 20).unwrap();
    fill_space(&disk, SIFTED, Space::History, ROWS);
    let full = table_bytes(folder.path());

    disk.store.sift(SIFTED, Arc::new(TwoInFive));
    await_shrinking(folder.path(), full * 3 / 4);
}

/// It names no key, so only whole segments can go.
struct Horizon(u64);

impl CompactionFilter for Horizon {
    fn drops(&self, _: Space, _: &[u8], _: &[u8]) -> bool {
        false
    }

    fn history_horizon(&self) -> Timestamp {
        Timestamp(self.0)
    }
}

#[test]
fn a_segment_goes_whole_once_the_horizon_has_passed_its_end() {
    let folder = TempDir::new().unwrap();
    let open = || disk::open(&Folder::claim(folder.path()).unwrap(), 64 << 20).unwrap();
    let disk = open();
    for stamps in [1..=1000, 1001..=2000, 2001..=3000_u64] {
        let mut batch = Batch::default();
        for (stamp, group) in stamps.flat_map(|it| [(it, SIFTED), (it, SPARED)]) {
            batch.put(
                group,
                Space::History,
                &[b"row", &stamp.to_be_bytes()],
                &[&[7; 1000]],
            );
        }
        disk.store.write(&batch).unwrap();
        block_on(disk.store.flush()).unwrap();
    }
    let full = table_bytes(folder.path());
    let oldest = |disk: &Disk| {
        let first = |group| {
            disk.store
                .first_replaced_after(group, b"row", Timestamp::ZERO)
        };
        [SIFTED, SPARED].map(|group| first(group).unwrap().unwrap().0.0)
    };

    disk.store.sift(SIFTED, Arc::new(Horizon(2000)));
    await_shrinking(folder.path(), full * 9 / 10);
    assert_eq!(oldest(&disk), [1001, 1]);
    drop(disk);
    assert_eq!(oldest(&open()), [1001, 1]);
}
