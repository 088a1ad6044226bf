//! Old versions in files that are written once, never compacted, and dropped whole.
//!
//! A segment is what one flush added to one group's history, under a number of its own. So its file
//! overlaps no other, and RocksDB leaves it alone. A group's segments cover disjoint spans of time.
//!
//! ```text
//! segments:           |-- 17 --|-- 29 --|    |-- 41 --|      dropped as the horizon passes their ends
//! Space::History:   . .       .        . . . .       .       compacted, and sifted key by key
//! ```
//!
//! Other keys stay *loose* in the space's own family: those of a small flush, and those that bear no
//! later time than the files have already. A loose key hides the same one in a segment. A segment
//! from which a key is deleted is written afresh.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use base::{GroupId, Timestamp, codec};
use parking_lot::Mutex;
use rocksdb::ReadOptions;
use serde::{Deserialize, Serialize};
use storage::{DiskError, Space};

use super::database::Database;
use super::key::{Family, Prefix, stamp_of};

pub const MANIFEST_KEY: &[u8] = b"segments";

/// Stored by each flush that changes it. A file that it does not list is of no use.
#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    pub next_number: u64,
    pub groups: BTreeMap<GroupId, Arc<Segments>>,
}

/// One group's.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Segments {
    /// No key of the group's history in any file, loose or not, bears a later time.
    pub newest: Timestamp,
    /// Oldest first. The file of one that is all garbage may be gone.
    pub list: Vec<Arc<Segment>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Segment {
    pub number: u64,
    /// Its keys bear times above this, and up to `newest`.
    pub after: Timestamp,
    pub newest: Timestamp,
}

impl Segment {
    pub fn prefix(&self) -> Prefix {
        Prefix::Segment(self.number)
    }
}

impl Segments {
    pub fn covering(&self, stamp: Timestamp) -> Option<&Segment> {
        let segment = self
            .list
            .get(self.list.partition_point(|it| it.newest < stamp))?;
        (segment.after < stamp).then_some(segment)
    }
}

impl Manifest {
    /// A store of format 4 or earlier has none, and only loose keys.
    pub fn read(database: &Database) -> Result<Self, DiskError> {
        let stored = (database.rocks).get_cf(database.family(Family::Manifest), MANIFEST_KEY);
        if let Some(bytes) = database.checked(stored)? {
            return Ok(codec::decode(&bytes)?);
        }
        let (mut manifest, mut options) = (Self::default(), ReadOptions::default());
        options.fill_cache(false);
        let history = database.family(Family::Space(Space::History));
        let mut keys = database.rocks.raw_iterator_cf_opt(history, options);
        keys.seek_to_first();
        while let Some((group, key)) = keys.key().and_then(<[u8]>::split_first_chunk) {
            let segments = manifest.groups.entry(GroupId(u32::from_be_bytes(*group)));
            let segments = Arc::make_mut(segments.or_default());
            segments.newest = segments.newest.max(stamp_of(key));
            keys.next();
        }
        database.checked(keys.status()).map(|()| manifest)
    }
}

/// Deletes the files of segments that are all garbage, or that no list has any more.
pub struct Reaper {
    database: Arc<Database>,
    /// Those of the stored manifest, which keep their segments alive.
    listed: Mutex<Vec<Arc<Segments>>>,
    files: Mutex<BTreeMap<u64, (GroupId, Weak<Segment>)>>,
}

impl Reaper {
    /// Deletes whatever a crash has left unlisted.
    pub fn open(database: Arc<Database>, manifest: &Manifest) -> Result<Self, DiskError> {
        let (listed, files) = Default::default();
        let reaper = Self {
            database,
            listed,
            files,
        };
        reaper.note_stored(manifest);
        let mut first = 0;
        for &listed in reaper.files.lock().keys().chain([&manifest.next_number]) {
            if first < listed {
                reaper.delete([first, listed])?;
            }
            first = listed + 1;
        }
        Ok(reaper)
    }

    pub fn note_stored(&self, manifest: &Manifest) {
        for (group, segments) in &manifest.groups {
            let files = segments
                .list
                .iter()
                .map(|it| (it.number, (*group, Arc::downgrade(it))));
            self.files.lock().extend(files);
        }
        *self.listed.lock() = manifest.groups.values().cloned().collect();
    }

    /// If this fails, so does the store's next flush.
    pub fn reap(&self) {
        self.files.lock().retain(|&number, (group, segment)| {
            let horizon = self.database.compaction_filters.history_horizon(*group);
            let is_needed = segment.upgrade().is_some_and(|it| it.newest >= horizon);
            is_needed || self.delete([number, number + 1]).is_err()
        });
    }

    fn delete(&self, numbers: [u64; 2]) -> Result<(), DiskError> {
        let [start, end] = numbers.map(|number| Prefix::Segment(number).join(&[]));
        let family = self.database.family(Family::Segments);
        (self.database).checked(
            self.database
                .rocks
                .delete_file_in_range_cf(family, start, end),
        )
    }
}
