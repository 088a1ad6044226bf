//! The store under a low limit on open files. That limit is the whole process's, so this has a program to itself.

use std::path::Path;

use base::GroupId;
use disk::Folder;
use futures_lite::future::block_on;
use rustix::process::{Resource, getrlimit, setrlimit};
use storage::{Batch, Disk, Space};
use tempfile::TempDir;

const GROUPS: u32 = 40;
const VALUE: [u8; 16 << 10] = [7; 16 << 10];

fn open(path: &Path) -> Disk {
    disk::open(&Folder::claim(path).unwrap(), 8 << 20).unwrap()
}

fn limit_open_files(most: u64) {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = Some(most);
    setrlimit(Resource::Nofile, limit).unwrap();
}

fn key(stamp: u64) -> Vec<u8> {
    [b"row", &stamp.to_be_bytes()[..]].concat()
}

/// Gives every group enough history for a segment, and flushes.
fn add_history(disk: &Disk, stamp: u64) {
    let mut batch = Batch::default();
    for group in (0..GROUPS).map(GroupId) {
        batch.put(group, Space::History, &[&key(stamp)], &[&VALUE]);
    }
    disk.store.write(&batch).unwrap();
    block_on(disk.store.flush()).unwrap();
}

#[test]
fn a_store_keeps_within_a_limit_that_is_lowered_under_it_or_is_below_its_count_of_files() {
    let folder = TempDir::new().unwrap();
    let disk = open(folder.path());
    limit_open_files(800);
    (1..=24).for_each(|stamp| add_history(&disk, stamp));
    drop(disk);

    limit_open_files(192);
    let disk = open(folder.path());
    add_history(&disk, 25);
    for group in (0..GROUPS).map(GroupId) {
        for stamp in 1..=25 {
            let value = disk.store.get(group, Space::History, &key(stamp)).unwrap();
            assert_eq!(value.as_deref(), Some(&VALUE[..]));
        }
    }
}
