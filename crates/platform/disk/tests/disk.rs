//! The folder and the store, against real files.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::{fs, io};

use base::GroupId;
use disk::{Folder, FolderError};
use futures_lite::future::block_on;
use proptest::prelude::*;
use storage::{Batch, Disk, DiskError, Space, View};
use tempfile::TempDir;

const GROUP: GroupId = GroupId(16);

fn open(path: &Path) -> Result<Disk, DiskError> {
    disk::open(&Folder::claim(path).unwrap(), 64 << 20)
}

fn put(disk: &Disk, space: Space, key: &str, value: &str) {
    let mut batch = Batch::default();
    batch.put(GROUP, space, &[key.as_bytes()], &[value.as_bytes()]);
    disk.store.write(&batch).unwrap();
}

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

fn scan(view: &dyn View, group: GroupId, space: Space) -> Result<Rows, DiskError> {
    let mut rows = Vec::new();
    view.scan(group, space, &[], None, &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    })?;
    Ok(rows)
}

/// Every file within `folder`, and its length.
fn list(folder: &Path) -> io::Result<BTreeMap<PathBuf, u64>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.path().is_dir() {
            files.extend(list(&entry.path())?);
        } else {
            files.insert(entry.path(), entry.metadata()?.len());
        }
    }
    Ok(files)
}

/// What a killed process would leave behind: a copy during which no compaction changed a file.
fn copy(from: &Path, to: &Path) {
    let attempt = || -> io::Result<bool> {
        fs::remove_dir_all(to)?;
        fs::create_dir(to)?;
        let files = list(from)?;
        for file in files.keys() {
            let copy = to.join(file.strip_prefix(from).unwrap());
            fs::create_dir_all(copy.parent().unwrap())?;
            fs::copy(file, copy)?;
        }
        Ok(list(from)? == files)
    };
    assert!((0..1000).any(|_| attempt().unwrap_or(false)));
}

#[test]
fn a_folder_in_use_names_its_holder_and_is_free_once_released() {
    let folder = TempDir::new().unwrap();
    let claim = Folder::claim(folder.path()).unwrap();
    let refusal = Folder::claim(folder.path()).unwrap_err().to_string();
    assert!(refusal.contains(&format!("in use by pid {}\n", std::process::id())));
    drop(claim);
    Folder::claim(folder.path()).unwrap();
}

#[test]
fn a_folder_of_other_files_is_refused_and_left_alone() {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("thesis.tex"), "").unwrap();
    let refusal = Folder::claim(folder.path());
    assert!(matches!(refusal, Err(FolderError::Foreign(_))));
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn a_folder_of_another_format_is_refused() {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("FORMAT"), "ledgerline folder, format 99").unwrap();
    let refusal = Folder::claim(folder.path());
    assert!(matches!(refusal, Err(FolderError::Format { .. })));
}

#[test]
fn a_folder_of_the_first_format_is_refused_untouched_and_nobody_is_told_to_empty_it() {
    let folder = TempDir::new().unwrap();
    let mark = folder.path().join("FORMAT");
    fs::write(&mark, "ledgerline folder, format 1\n").unwrap();
    let refusal = Folder::claim(folder.path()).unwrap_err().to_string();
    assert!(
        refusal.contains("pg_dump") && !refusal.contains("empty"),
        "{refusal}"
    );
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    assert_eq!(fs::read(mark).unwrap(), b"ledgerline folder, format 1\n");
}

#[test]
fn a_folder_of_an_earlier_format_is_taken_up_and_marked_so_that_its_own_version_refuses_it() {
    for format in 2..=6 {
        let folder = TempDir::new().unwrap();
        let mark = folder.path().join("FORMAT");
        let earlier = format!("ledgerline folder, format {format}\n");
        let in_use = Folder::claim(folder.path()).unwrap();
        fs::write(&mark, &earlier).unwrap();
        let refusal = Folder::claim(folder.path());
        assert!(matches!(refusal, Err(FolderError::InUse { .. })));
        assert_eq!(fs::read_to_string(&mark).unwrap(), earlier);
        drop(in_use);
        let claimed = Folder::claim(folder.path()).unwrap();
        assert_eq!(fs::read_to_string(&mark).unwrap(), earlier);
        disk::open(&claimed, 64 << 20).unwrap();
        assert_eq!(fs::read(mark).unwrap(), b"ledgerline folder, format 7\n");
    }
}

#[test]
fn a_crash_keeps_what_was_flushed_in_every_space() {
    let (folder, remains) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let disk = open(folder.path()).unwrap();
    for space in Space::ALL {
        put(&disk, space, "key", "flushed");
    }
    block_on(disk.store.flush()).unwrap();
    for space in Space::ALL {
        put(&disk, space, "key", "buffered");
    }
    copy(folder.path(), remains.path());

    let disk = open(remains.path()).unwrap();
    for space in Space::ALL {
        let value = disk.store.get(GROUP, space, b"key").unwrap();
        assert_eq!(value.unwrap(), "flushed");
    }
}

#[test]
fn a_scan_keeps_to_its_bounds_and_stops_when_told() {
    let folder = TempDir::new().unwrap();
    let disk = open(folder.path()).unwrap();
    for key in ["a", "b", "c", "d"] {
        put(&disk, Space::Latest, key, key);
    }
    let visit = |start: &str, end: &str, last: &str| {
        let mut seen = Vec::new();
        let (start, end) = (start.as_bytes(), Some(end.as_bytes()));
        let scanned = (disk.store).scan(GROUP, Space::Latest, start, end, &mut |key, _| {
            seen.extend(disk.store.get(GROUP, Space::Latest, key).unwrap().unwrap());
            if key == last.as_bytes() {
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        });
        scanned.map(|()| seen).unwrap()
    };
    assert_eq!(visit("b", "d", "z"), b"bc");
    assert_eq!(visit("a", "z", "b"), b"ab");
    assert_eq!(visit("d", "b", "z"), b"");
}

#[test]
fn a_flipped_bit_in_the_store_is_an_error_and_never_data() {
    let folder = TempDir::new().unwrap();
    let disk = open(folder.path()).unwrap();
    put(&disk, Space::Latest, "alice", "balance=100");
    block_on(disk.store.flush()).unwrap();
    drop(disk);
    for entry in fs::read_dir(folder.path().join("store")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(11).position(|text| text == b"balance=100") {
            bytes[at + 8] ^= 8;
            fs::write(path, bytes).unwrap();
        }
    }

    let disk = open(folder.path()).unwrap();
    let error = disk.store.get(GROUP, Space::Latest, b"alice").unwrap_err();
    assert!(error.to_string().contains("refills from its peers"));
    assert!(scan(&*disk.store, GROUP, Space::Latest).is_err());
}

/// The plain twin of the store.
type Model = BTreeMap<(GroupId, Space, Vec<u8>), Vec<u8>>;

const GROUPS: [GroupId; 2] = [GroupId(255), GroupId(256)];
const KEYS: [&[u8]; 4] = [&[], &[0], &[7], &[255, 255]];

fn assert_matches(views: [&dyn View; 2], model: &Model) {
    let groups = GROUPS.into_iter().zip(views);
    for ((group, view), space) in groups.flat_map(|it| Space::ALL.map(|space| (it, space))) {
        let mut rows = Rows::new();
        for key in KEYS {
            let expected = model.get(&(group, space, key.to_vec()));
            let found = view.get(group, space, key).unwrap();
            assert_eq!(found.as_deref(), expected.map(Vec::as_slice));
            rows.extend(expected.map(|value| (key.to_vec(), value.clone())));
        }
        assert_eq!(scan(view, group, space).unwrap(), rows);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn the_store_and_its_frozen_views_match_a_map(
        batches in prop::collection::vec(
            prop::collection::vec((0..2usize, 0..4usize, 0..4usize, any::<u8>()), 0..12),
            20,
        ),
    ) {
        let folder = TempDir::new().unwrap();
        let disk = open(folder.path()).unwrap();
        let (mut model, mut views) = (Model::new(), Vec::new());
        for changes in batches {
            let mut batch = Batch::default();
            for &(group, space, key, action) in &changes {
                let (group, space, key) = (GROUPS[group], Space::ALL[space], KEYS[key]);
                if action < 30 {
                    batch.clear_space(group, space);
                    model.retain(|(g, s, _), _| (*g, *s) != (group, space));
                } else if action < 70 {
                    batch.delete(group, space, &[key]);
                    model.remove(&(group, space, key.to_vec()));
                } else {
                    batch.put(group, space, &[key], &[&[action]]);
                    model.insert((group, space, key.to_vec()), vec![action]);
                }
            }
            disk.store.write(&batch).unwrap();
            if changes.len() % 3 == 0 {
                block_on(disk.store.flush()).unwrap();
            }
            assert_matches([&*disk.store; 2], &model);
            views.push((GROUPS.map(|it| disk.store.freeze(it)), model.clone()));
        }
        for (view, then) in views {
            assert_matches([&*view[0], &*view[1]], &then);
        }
        block_on(disk.store.flush()).unwrap();
        drop(disk);
        assert_matches([&*open(folder.path()).unwrap().store; 2], &model);
    }
}

const SPREAD_KEYS: u16 = 500;

/// Batch number `round` of a long run: it says its number, and rewrites or deletes a few of the keys.
fn draw_round(model: &mut Model, round: u16) -> Batch {
    let mut batch = Batch::default();
    for step in 0..8 {
        let mixed = (u32::from(round) * 8 + step).wrapping_mul(0x9e37_79b9) >> 8;
        let key = ((mixed >> 2) as u16 % SPREAD_KEYS).to_be_bytes();
        let space = [Space::Latest, Space::History][step as usize % 2];
        if mixed.is_multiple_of(4) {
            batch.delete(GROUP, space, &[&key]);
            model.remove(&(GROUP, space, key.to_vec()));
        } else {
            let value = round.to_be_bytes().repeat(mixed as usize % 1024);
            batch.put(GROUP, space, &[&key], &[&value]);
            model.insert((GROUP, space, key.to_vec()), value);
        }
    }
    batch.put(GROUP, Space::State, &[b"round"], &[&round.to_be_bytes()]);
    batch
}

fn assert_matches_spread(view: &dyn View, model: &Model) {
    for space in [Space::Latest, Space::History] {
        let rows = model.iter().filter(|((_, it, _), _)| *it == space);
        let rows = rows.map(|((.., key), value)| (key.clone(), value.clone()));
        assert!(scan(view, GROUP, space).unwrap().into_iter().eq(rows));
        for key in (0..SPREAD_KEYS).map(u16::to_be_bytes) {
            let (found, expected) = (view.get(GROUP, space, &key), (GROUP, space, key.to_vec()));
            assert!(found.unwrap().as_deref() == model.get(&expected).map(Vec::as_slice));
        }
    }
}

/// A few dozen rounds fill a run, and they come faster than runs are merged.
#[test]
fn reads_and_frozen_views_match_a_map_while_full_buffers_wait_their_turn() {
    let folder = TempDir::new().unwrap();
    let disk = open(folder.path()).unwrap();
    let (mut model, mut views) = (Model::new(), Vec::new());
    for round in 1..=12_000 {
        disk.store.write(&draw_round(&mut model, round)).unwrap();
        if round % 301 == 0 {
            assert_matches_spread(&*disk.store, &model);
        } else if round % 499 == 0 {
            views.push((disk.store.freeze(GROUP), model.clone()));
        }
    }
    for (view, then) in views {
        assert_matches_spread(&*view, &then);
    }
}

#[test]
fn a_crash_amid_full_buffers_leaves_whole_batches_and_all_that_was_flushed() {
    for (flushed, last) in [(1, 30), (200, 200), (205, 400)] {
        let (folder, remains) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let disk = open(folder.path()).unwrap();
        let (mut model, mut flush) = (Model::new(), None);
        for round in 1..=last {
            disk.store.write(&draw_round(&mut model, round)).unwrap();
            if round == flushed {
                flush = Some(disk.store.flush());
            }
        }
        block_on(flush.unwrap()).unwrap();
        copy(folder.path(), remains.path());

        let disk = open(remains.path()).unwrap();
        let kept = disk.store.get(GROUP, Space::State, b"round").unwrap();
        let kept = u16::from_be_bytes(kept.unwrap()[..].try_into().unwrap());
        assert!(kept >= flushed);
        let mut model = Model::new();
        (1..=kept).for_each(|round| drop(draw_round(&mut model, round)));
        assert_matches_spread(&*disk.store, &model);
    }
}

/// RocksDB takes a snapshot numbered zero for no snapshot at all.
#[test]
fn a_view_frozen_after_the_very_first_flush_outlasts_compaction() {
    let folder = TempDir::new().unwrap();
    let disk = open(folder.path()).unwrap();
    put(&disk, Space::Latest, "alice", "100");
    block_on(disk.store.flush()).unwrap();
    let view = disk.store.freeze(GROUP);
    let mut batch = Batch::default();
    batch.delete(GROUP, Space::Latest, &[b"alice"]);
    // More files than the store takes before it waits for compaction.
    for _ in 0..50 {
        disk.store.write(&batch).unwrap();
        block_on(disk.store.flush()).unwrap();
    }
    let seen = view.get(GROUP, Space::Latest, b"alice").unwrap();
    assert_eq!(seen.unwrap(), "100");
}
