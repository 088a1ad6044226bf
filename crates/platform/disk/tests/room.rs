//! What a store is bound to write counts against its disk.

use std::thread::sleep;
use std::time::{Duration, Instant};

use base::GroupId;
use disk::Folder;
use futures_lite::future::block_on;
use storage::{Batch, Space};
use tempfile::TempDir;

#[test]
fn room_is_claimed_for_compacting_the_fresh_files() {
    let folder = TempDir::new().unwrap();
    let disk = disk::open(&Folder::claim(folder.path()).unwrap(), 256 << 20).unwrap();
    // Four files of 4 MB, which overlap and have no key in common.
    for file in 0..4_u8 {
        let mut batch = Batch::default();
        for key in (0..4000_u32).map(u32::to_be_bytes) {
            batch.put(GroupId(16), Space::Latest, &[&key, &[file]], &[&[7; 1000]]);
        }
        disk.store.write(&batch).unwrap();
        block_on(disk.store.flush()).unwrap();
    }
    let deadline = Instant::now() + Duration::from_secs(120);
    while disk.store.medium().account().claimed_bytes() < 15_000_000 {
        assert!(Instant::now() < deadline);
        sleep(Duration::from_millis(50));
    }
}
