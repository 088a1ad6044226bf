//! Keeps each compaction small, by letting no file below level 0 span much of the next level.
//!
//! To compact a file, RocksDB rewrites all that it overlaps in the next level, and frees nothing until it
//! has finished. It cuts its own files so that this stays within `max_compaction_bytes`. But it puts an
//! ingested file as deep as it can, uncut, so a flush of a few rows could have the whole store rewritten:
//!
//! ```text
//! level 5   [a . . . . . . . . . . . . . . z]      a wide file, of 1 MiB
//! level 6   [a-c][d-f][g-k][l-o][p-r][s-v][w-z]    300 MiB
//! ```
//!
//! Our binding has no call to choose a file's level, or to cut one. So both are done with a *marker*: a
//! tombstone, within the file's range, for a key that does not exist. It changes nothing that can be read,
//! but it enters at level 0 and passes through every level.
//!
//! - A flush's file cannot be put below a marker, so it stays in level 0 until a compaction cuts it.
//! - A compaction that takes a marker into a wide file's level rewrites that file, cut to size. Files
//!   become wide when the limit shrinks with the free space, or [bulk files](super::bulk) slip beneath them.

use rocksdb::{BottommostLevelCompaction, CompactOptions};
use storage::Space;

use super::database::Database;
use super::key::Family;
use super::layout::{Layout, Span};

/// A file is cut again only once it is this many times too wide, since the limit moves in steps of two.
const TOLERANCE: u64 = 2;

/// For a flush's files, which are about to be ingested. Has each that would be wide go to level 0.
pub fn keep_in_level_zero(
    database: &Database,
    files: &[(Space, Span)],
) -> Result<(), rocksdb::Error> {
    // A marker is read before it is written, and a read that met the damage would fail the flush.
    if database.damage.text().is_some() {
        return Ok(());
    }
    let stored = database.rocks.live_files()?;
    for (space, span) in files {
        if Layout::of(*space, &stored).could_be_wide(span, database.max_compaction_bytes()) {
            database.put_marker(*space, &span.first)?;
            // After a crash the file is ingested with no span known, so its marker must be durable.
            (database.rocks).flush_cf(database.family(Family::Space(*space)))?;
        }
    }
    Ok(())
}

/// Has RocksDB cut one of a space's wide files into narrow ones. Returns whether there was any.
pub fn cut_one(database: &Database, space: Space) -> Result<bool, rocksdb::Error> {
    let layout = Layout::of(space, &database.rocks.live_files()?);
    let Some(wide) = layout.wide_file(TOLERANCE * database.max_compaction_bytes()) else {
        return Ok(false);
    };
    let marker = database.put_marker(space, &wide.first)?;
    let mut options = CompactOptions::default();
    options.set_exclusive_manual_compaction(false);
    options.set_bottommost_level_compaction(BottommostLevelCompaction::Skip);
    let family = database.family(Family::Space(space));
    (database.rocks).compact_range_cf_opt(family, Some(&marker), Some(&marker), &options);
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use base::GroupId;
    use futures_lite::future::block_on;
    use storage::{Batch, Store, View};

    use super::super::RocksStore;
    use super::super::compaction_room::{Limits, room_for, start_compacting};
    use super::super::patrol::Patrol;
    use super::*;

    const SPACE: Space = Space::Latest;
    const MIB: u64 = 1 << 20;
    /// Each has one file of 1.5 MiB at the bottom level.
    const GROUPS: std::ops::Range<u32> = 20..44;
    const ROWS: u32 = 3000;
    /// For a disk that has room for a third of the store.
    const TIGHT: Limits = Limits {
        level_bytes: 16 * MIB,
        compaction_bytes: 4 * MIB,
    };

    /// A store that has been loaded in order of key, and whose patrols are stopped.
    fn loaded_store(folder: &tempfile::TempDir) -> RocksStore {
        let mut store = RocksStore::open(folder.path(), 512 << 20, Box::new(|| Ok(()))).unwrap();
        let shared = Arc::get_mut(&mut store.shared).unwrap();
        shared._patrols = [(); 3].map(|()| Patrol::start("idle", |_| {}).unwrap());
        for group in GROUPS {
            let mut batch = Batch::default();
            (0..ROWS).for_each(|row| {
                batch.put(GroupId(group), SPACE, &[&row.to_be_bytes()], &[&[7; 500]])
            });
            store.write(&batch).unwrap();
        }
        block_on(store.flush()).unwrap();
        store
    }

    /// Flushes a small file that spans every group. Its first key is followed by the one that a marker tries first.
    fn touch_every_group(store: &RocksStore) {
        let mut batch = Batch::default();
        for group in GROUPS.map(GroupId) {
            batch.put(group, SPACE, &[&[0; 4]], &[b"new"]);
            batch.put(group, SPACE, &[&[0; 5]], &[b"next"]);
        }
        store.write(&batch).unwrap();
        block_on(store.flush()).unwrap();
    }

    fn assert_no_row_is_lost(store: &RocksStore) {
        for group in GROUPS.map(GroupId) {
            let get = |key: &[u8]| store.get(group, SPACE, key).unwrap().unwrap();
            assert_eq!([get(&[0; 4]), get(&[0; 5])], ["new", "next"]);
            assert!((1..ROWS).all(|row| get(&row.to_be_bytes()).len() == 500));
        }
    }

    fn files_at(level: i32, database: &Database) -> BTreeSet<String> {
        let files = database.rocks.live_files().unwrap().into_iter();
        let family = Family::Space(SPACE).name();
        files
            .filter(|it| it.level == level && it.column_family_name == family)
            .map(|it| it.name)
            .collect()
    }

    #[test]
    fn a_flush_that_spans_the_store_stays_in_level_zero() {
        let folder = tempfile::tempdir().unwrap();
        let store = loaded_store(&folder);
        let database = &store.shared.database;
        TIGHT.apply(database).unwrap();
        touch_every_group(&store);
        assert_eq!(files_at(5, database), BTreeSet::new());
        assert!(room_for(2, database).unwrap() < 4 * MIB);
        assert_no_row_is_lost(&store);
    }

    #[test]
    fn a_flush_into_a_damaged_store_places_no_marker() {
        let folder = tempfile::tempdir().unwrap();
        let store = loaded_store(&folder);
        let database = &store.shared.database;
        TIGHT.apply(database).unwrap();
        database
            .damage
            .consider(&"Corruption: block checksum mismatch");
        touch_every_group(&store);
        assert_eq!([0, 5].map(|level| files_at(level, database).len()), [0, 1]);
        assert_no_row_is_lost(&store);
    }

    #[test]
    fn a_store_that_is_opened_on_a_tight_disk_cuts_a_wide_file_before_it_compacts() {
        let folder = tempfile::tempdir().unwrap();
        let store = loaded_store(&folder);
        let database = &store.shared.database;
        touch_every_group(&store);
        assert!(room_for(2, database).unwrap() > 32 * MIB);
        let usual = Limits {
            level_bytes: 32 * MIB,
            ..TIGHT
        };
        start_compacting(database, usual, 20 * MIB).unwrap();
        assert!(room_for(2, database).unwrap() <= 20 * MIB);
        assert_no_row_is_lost(&store);
    }

    #[test]
    fn a_wide_file_has_room_claimed_until_it_is_cut_and_cutting_rewrites_little() {
        let folder = tempfile::tempdir().unwrap();
        let store = loaded_store(&folder);
        let database = &store.shared.database;
        let roomy = Limits {
            compaction_bytes: 1024 * MIB,
            ..TIGHT
        };
        roomy.apply(database).unwrap();
        touch_every_group(&store);
        assert_eq!([0, 5].map(|level| files_at(level, database).len()), [0, 1]);
        assert!(room_for(2, database).unwrap() > 32 * MIB);

        TIGHT.apply(database).unwrap();
        let bottom = files_at(6, database);
        assert!(cut_one(database, SPACE).unwrap());
        assert!(!cut_one(database, SPACE).unwrap());
        assert!(bottom.difference(&files_at(6, database)).count() <= 4);
        assert!(room_for(2, database).unwrap() < 14 * MIB);
        assert_no_row_is_lost(&store);
    }
}
