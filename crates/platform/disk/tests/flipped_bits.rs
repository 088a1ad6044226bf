//! With any one bit of any file flipped, or the end of a store's file lost, a folder gives what it held or an error.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::{fs, thread};

use base::{GroupId, Term};
use disk::Folder;
use futures_lite::future::block_on;
use storage::{Batch, Durability, Entry, LogChange, Space};
use tempfile::TempDir;

const GROUP: GroupId = GroupId(16);
const FLUSHES: u8 = 3;
/// How many places are tried in each file, but for the log's and RocksDB's list of files.
const PLACES: usize = 8;

type Contents = Vec<(Vec<u8>, Vec<u8>)>;

fn fill(path: &Path) {
    let disk = disk::open(&Folder::claim(path).unwrap(), 64 << 20).unwrap();
    let log = |group, change| {
        block_on(disk.log.write(vec![(group, change)], Durability::Synced)).unwrap()
    };
    for flush in 1..=FLUSHES {
        let (index, term, data) = (flush.into(), Term(1), vec![flush].into());
        log(GROUP, LogChange::Append(vec![Entry { index, term, data }]));
        log(GROUP, LogChange::SetRecord(vec![flush].into()));
        let mut batch = Batch::default();
        for space in Space::ALL {
            batch.put(GROUP, space, &[&[flush; 12]], &[&[flush]]);
            batch.put(GROUP, space, &[&[0; 12]], &[&[flush]]);
        }
        disk.store.write(&batch).unwrap();
        block_on(disk.store.flush()).unwrap();
    }
    // Damage to the very last write looks like a crash, which the restart rule allows for.
    log(GroupId(17), LogChange::SetRecord("last".into()));
}

/// The log keeps its last block in a thread-local, which does not tell one folder from another.
fn read(path: &Path) -> Option<Contents> {
    thread::scope(|scope| scope.spawn(|| read_here(path)).join().unwrap())
}

fn read_here(path: &Path) -> Option<Contents> {
    let disk = disk::open(&Folder::claim(path).ok()?, 64 << 20).ok()?;
    let logged = disk.log.recover(GROUP).ok().filter(|it| !it.is_cut_short)?;
    let mut contents = vec![(Vec::new(), logged.record.unwrap_or_default().to_vec())];
    if !logged.indexes.is_empty() {
        let entries = disk.log.read(GROUP, logged.indexes, usize::MAX).ok()?;
        contents.push((Vec::new(), format!("{entries:?}").into_bytes()));
    }
    for space in Space::ALL {
        let keep = &mut |key: &[u8], value: &[u8]| {
            contents.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        };
        disk.store.scan(GROUP, space, &[], None, keep).ok()?;
    }
    Some(contents)
}

fn files(root: &Path, within: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut found = Vec::new();
    for entry in fs::read_dir(root.join(within)).unwrap() {
        let name = within.join(entry.unwrap().file_name());
        match root.join(&name).is_dir() {
            true => found.extend(files(root, &name)),
            false => found.push((name.clone(), fs::read(root.join(name)).unwrap())),
        }
    }
    found
}

fn assert_right_or_refused(within: &str, spoil: impl Fn(&mut Vec<u8>, usize)) {
    let sound = TempDir::new().unwrap();
    fill(sound.path());
    let files = files(sound.path(), Path::new(""));
    let (right, mut refusals) = (read(sound.path()).unwrap(), 0);
    assert_eq!(right.len(), 2 + Space::ALL.len() * usize::from(FLUSHES + 1));
    for (victim, bytes) in files.iter().filter(|it| it.0.starts_with(within)) {
        let is_list = victim.to_string_lossy().contains("MANIFEST");
        let places = match is_list {
            true => record_headers(bytes),
            false if victim.starts_with("log") => {
                Vec::from_iter(0..bytes.iter().rposition(|it| *it != 0).unwrap_or(0))
            }
            false => Vec::from_iter((0..bytes.len()).step_by(bytes.len() / PLACES + 1)),
        };
        for place in places {
            let copy = TempDir::new().unwrap();
            for (name, mut bytes) in files.clone() {
                if name == *victim {
                    spoil(&mut bytes, place);
                }
                let path = copy.path().join(name);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, bytes).unwrap();
            }
            match read(copy.path()) {
                Some(found) => assert_eq!(found, right, "{} at {place}", victim.display()),
                None => refusals += 1,
            }
        }
    }
    assert!(refusals > 0);
}

/// Each record's length and kind, which follow its checksum.
fn record_headers(list: &[u8]) -> Vec<usize> {
    let (mut places, mut start) = (Vec::new(), 0);
    while let Some(&[low, high, _]) = list.get(start + 4..start + 7) {
        places.extend(start + 4..start + 7);
        start += 7 + usize::from(u16::from_le_bytes([low, high]));
    }
    places
}

#[test]
fn a_flipped_bit_in_any_file_changes_nothing_that_is_read() {
    assert_right_or_refused("", |bytes, place| bytes[place] ^= 0x40);
}

#[test]
fn nor_does_a_file_of_the_store_that_has_lost_its_end() {
    assert_right_or_refused("store", Vec::truncate);
}
