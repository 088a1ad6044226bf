//! A thread that keeps compactions within the room on the disk.
//!
//! A compaction writes all its files before it frees any, and RocksDB begins one whether or not they
//! will fit. The largest takes all of a space's fresh files and its first level, which in a store of a few
//! gigabytes is everything. So that much is claimed from the [account](storage::Account), and the first
//! level shrinks with the free space, which keeps the claim small. See journal/disk-account.md.

use std::time::Duration;

use rocksdb::properties;
use storage::{Medium, Space};

use super::database::Database;
use super::key::Family;
use super::medium::StoreFolder;

const ROUND_EVERY: Duration = Duration::from_millis(250);
/// The first level takes at most one part in this many of the free space,
const LEVELS_IN_THE_FREE_SPACE: u64 = 8;
/// or else this much.
const MIN_LEVEL_BYTES: u64 = 16 << 20;
/// RocksDB's own choices.
const USUAL_FILE_BYTES: u64 = 64 << 20;
const USUAL_COMPACTION_BYTES: u64 = 25 * USUAL_FILE_BYTES;

pub fn go_round(
    folder: &StoreFolder,
    usual_level_bytes: u64,
    is_open_after: impl Fn(Duration) -> bool,
) {
    let (database, mut claim) = (&*folder.database, folder.account.open_claim());
    let mut level_bytes = usual_level_bytes;
    while is_open_after(ROUND_EVERY) {
        let needs = Space::ALL.map(|space| next_compaction_bytes(database, space));
        claim.resize(needs.into_iter().flatten().sum());
        let Some(space) = folder.space_once_flushed() else {
            continue;
        };
        let share_bytes = (space.free_bytes / LEVELS_IN_THE_FREE_SPACE).max(MIN_LEVEL_BYTES);
        // A power of two, so that it seldom changes.
        let fitting_bytes = usual_level_bytes.min(1 << share_bytes.ilog2());
        let compaction_bytes = match fitting_bytes < usual_level_bytes {
            true => USUAL_COMPACTION_BYTES.min(fitting_bytes),
            false => USUAL_COMPACTION_BYTES,
        };
        // A failure is tried again in the next round.
        if fitting_bytes != level_bytes && resize(database, fitting_bytes, compaction_bytes).is_ok()
        {
            level_bytes = fitting_bytes;
        }
    }
}

fn resize(
    database: &Database,
    level_bytes: u64,
    compaction_bytes: u64,
) -> Result<(), rocksdb::Error> {
    let file_bytes = USUAL_FILE_BYTES.min(level_bytes / 4);
    let settings = [
        ("max_bytes_for_level_base", &*level_bytes.to_string()),
        ("target_file_size_base", &*file_bytes.to_string()),
        ("max_compaction_bytes", &*compaction_bytes.to_string()),
    ];
    Space::ALL.into_iter().try_for_each(|space| {
        (database.rocks).set_options_cf(database.family(Family::Space(space)), &settings)
    })
}

/// The size of a space's fresh files and of the level that they will be merged into, if it has any.
fn next_compaction_bytes(database: &Database, space: Space) -> Option<u64> {
    let (rocks, family) = (&database.rocks, database.family(Family::Space(space)));
    let first_level = rocks
        .property_int_value_cf(family, properties::BASE_LEVEL)
        .ok()??;
    // After two lines of headings, each has a level, its count of files, and their MiB.
    let table = rocks
        .property_value_cf(family, properties::LEVELSTATS)
        .ok()??;
    let mib_at = |level: u64| -> Option<u64> {
        let line = table.lines().nth(2 + level as usize)?;
        line.split_whitespace().nth(2)?.parse().ok()
    };
    Some((mib_at(0).filter(|it| *it > 0)? + mib_at(first_level)?) << 20)
}
