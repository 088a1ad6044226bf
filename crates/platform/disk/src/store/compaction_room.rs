//! A thread that keeps compactions within the room on the disk.
//!
//! A compaction writes all its files before it frees any, and RocksDB begins one whether or not they
//! will fit. So room for the largest that could begin is claimed from the [account](storage::Account).
//! To keep that claim small, the first level and the limit on a compaction shrink with the free space,
//! and no file is left [too wide](super::wide_files). See journal/disk-account.md.

use std::cmp::Reverse;
use std::time::Duration;

use rocksdb::properties;
use storage::{DiskError, Medium, Space};

use super::database::Database;
use super::key::Family;
use super::layout::Layout;
use super::medium::StoreFolder;
use super::options::{USUAL_COMPACTION_BYTES, USUAL_FILE_BYTES};

const ROUND_EVERY: Duration = Duration::from_millis(250);
/// The first level, and the input of a deeper compaction, take at most one part in this many of the free space,
const SHARES_OF_THE_FREE_SPACE: u64 = 8;
/// or else this much.
const MIN_SHARE_BYTES: u64 = 16 << 20;
const MAX_CUTS_AT_OPENING: usize = 64;

/// The settings that decide how large a compaction can be.
#[derive(Clone, Copy, PartialEq)]
pub struct Limits {
    /// The size of the level into which level 0 is compacted.
    pub level_bytes: u64,
    /// How much of the next level one file may overlap.
    pub compaction_bytes: u64,
}

impl Limits {
    /// Those that hold while the disk has plenty of room.
    pub fn usual(level_bytes: u64) -> Self {
        Self {
            level_bytes,
            compaction_bytes: USUAL_COMPACTION_BYTES,
        }
    }

    fn within(self, free_bytes: u64) -> Self {
        // A power of two, so that it seldom changes.
        let share_bytes = 1
            << (free_bytes / SHARES_OF_THE_FREE_SPACE)
                .max(MIN_SHARE_BYTES)
                .ilog2();
        Self {
            level_bytes: self.level_bytes.min(share_bytes),
            compaction_bytes: self.compaction_bytes.min(share_bytes),
        }
    }

    pub fn apply(self, database: &Database) -> Result<(), rocksdb::Error> {
        let file_bytes = USUAL_FILE_BYTES.min(self.level_bytes / 4);
        let settings = [
            ("max_bytes_for_level_base", &*self.level_bytes.to_string()),
            ("target_file_size_base", &*file_bytes.to_string()),
            ("max_compaction_bytes", &*self.compaction_bytes.to_string()),
        ];
        // First, since a smaller first level lets a flush's file land deeper.
        database.set_max_compaction_bytes(self.compaction_bytes);
        Space::ALL.into_iter().try_for_each(|space| {
            (database.rocks).set_options_cf(database.family(Family::Space(space)), &settings)
        })
    }
}

/// Lets a store that was opened with compactions paused begin to compact, once it has no file so wide that its
/// compaction would not fit in `free_bytes`. Returns the limits that are then in force.
pub fn start_compacting(
    database: &Database,
    usual: Limits,
    free_bytes: u64,
) -> Result<Limits, DiskError> {
    let limits = usual.within(free_bytes);
    if limits != usual {
        database.checked(limits.apply(database))?;
    }
    // A damaged store is about to be repaired, and a cut that read the damage would fail it.
    for space in Space::ALL
        .into_iter()
        .filter(|_| database.damage.text().is_none())
    {
        for _ in 0..MAX_CUTS_AT_OPENING {
            let fits = claim_bytes(database).is_none_or(|bytes| bytes <= free_bytes);
            if fits || !database.checked(super::wide_files::cut_one(database, space))? {
                break;
            }
        }
    }
    let compacted = Family::all().filter(|it| !matches!(it, Family::Segments));
    database
        .pause_compactions(compacted, false)
        .map(|()| limits)
}

pub fn go_round(
    folder: &StoreFolder,
    [usual, mut limits]: [Limits; 2],
    is_open_after: impl Fn(Duration) -> bool,
) {
    let (database, mut claim) = (&*folder.database, folder.account.open_claim());
    let mut claimed_for = None;
    while is_open_after(ROUND_EVERY) {
        // A large store has too many files to list needlessly. Any failure is tried again in the next round.
        let versions = Some(
            Space::ALL.map(|it| database.property(it, properties::CURRENT_SUPER_VERSION_NUMBER)),
        );
        if versions != claimed_for
            && let Some(bytes) = claim_bytes(database)
        {
            claim.resize(bytes);
            claimed_for = versions;
        }
        if let Some(space) = folder.space_once_flushed()
            && let fitting = usual.within(space.free_bytes)
            && fitting != limits
            && fitting.apply(database).is_ok()
        {
            limits = fitting;
        }
    }
}

/// The room that the largest compactions would take, at any level, if as many as can run at once began now.
fn claim_bytes(database: &Database) -> Option<u64> {
    room_for(database.concurrent_compactions, database)
}

pub fn room_for(compactions: usize, database: &Database) -> Option<u64> {
    let (files, mut sizes) = (database.rocks.live_files().ok()?, Vec::new());
    for space in Space::ALL {
        let base_level = database.property(space, properties::BASE_LEVEL)?;
        sizes.extend(Layout::of(space, &files).compaction_sizes(base_level as usize));
    }
    sizes.sort_unstable_by_key(|bytes| Reverse(*bytes));
    Some(sizes.iter().take(compactions).sum())
}
