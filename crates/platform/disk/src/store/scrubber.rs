//! A thread that slowly reads all of the store's files, so that rot is found while other copies are sound.
//!
//! Most of a ledger is never read again, and so would never meet its checksums. A round starts where
//! the last boot's had got to, since that of a large store takes weeks. See journal/scrubbing.md.

use std::fs;
use std::time::{Duration, Instant};

use base::codec;
use rocksdb::ReadOptions;
use storage::DiskError;

use super::database::Database;
use super::key::Family;

/// With these, it reads at most 16 MiB a second.
const STEP_BYTES: usize = 1 << 20;
const STEP_PAUSE: Duration = Duration::from_millis(62);
/// After a round it rests this many times as long as that took, within these bounds.
const REST_RATIO: u32 = 9;
const MIN_REST: Duration = Duration::from_secs(10);
const MAX_REST: Duration = Duration::from_hours(24);
const STEPS_BETWEEN_SAVES: u64 = 1024;
const PLACE_FILE: &str = "SCRUBBED";

/// A place in [`Family::all`], and a key there.
type Place = (usize, Vec<u8>);

pub fn go_round(database: &Database, is_open_after: &dyn Fn(Duration) -> bool) {
    let file = database.path().join(PLACE_FILE);
    let saved = fs::read(&file).ok().and_then(|it| codec::decode(&it).ok());
    let (mut place, mut steps): (Place, u64) = (saved.unwrap_or_default(), 0);
    let (mut pause, mut began) = (MIN_REST, None);
    while is_open_after(pause) {
        let round = *began.get_or_insert_with(Instant::now);
        // The database notes any damage, and the node sees to it.
        (place, pause) = match step(database, place.clone()) {
            Ok(Some(next)) => (next, STEP_PAUSE),
            Err(error) if !super::damage::is_corruption(&error) => {
                tracing::warn!(%error, "the scrubber cannot read, and will try again");
                (place, MIN_REST)
            }
            Ok(None) | Err(_) => {
                began = None;
                let _if_any = fs::remove_file(&file);
                (
                    Place::default(),
                    (round.elapsed() * REST_RATIO).clamp(MIN_REST, MAX_REST),
                )
            }
        };
        steps += 1;
        if steps.is_multiple_of(STEPS_BETWEEN_SAVES) {
            let _only_a_hint = fs::write(&file, codec::encode(&place));
        }
    }
}

/// Returns where to go on, unless the round is over.
fn step(database: &Database, (number, start): Place) -> Result<Option<Place>, DiskError> {
    let Some(family) = Family::all().nth(number) else {
        return Ok(None);
    };
    let (mut options, mut bytes) = (ReadOptions::default(), 0);
    options.fill_cache(false);
    let mut keys = (database.rocks).raw_iterator_cf_opt(database.family(family), options);
    keys.seek(start);
    while let Some((key, value)) = keys.item() {
        if bytes >= STEP_BYTES {
            return Ok(Some((number, key.to_vec())));
        }
        bytes += key.len() + value.len();
        keys.next();
    }
    database.checked(keys.status())?;
    Ok(Some((number + 1, Vec::new())))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use base::GroupId;
    use futures_lite::future::block_on;
    use storage::{Batch, Damage, Space, Store, View};

    use super::super::RocksStore;
    use super::*;

    fn open(folder: &Path) -> RocksStore {
        RocksStore::open(&folder.join("store"), 64 << 20, Box::new(|| Ok(()))).unwrap()
    }

    fn save(store: &RocksStore, fill: impl FnOnce(&mut Batch)) {
        let mut batch = Batch::default();
        fill(&mut batch);
        store.write(&batch).unwrap();
        block_on(store.flush()).unwrap();
    }

    fn scrub(store: &RocksStore) -> Result<(), DiskError> {
        let mut place = Some(Place::default());
        while let Some(next) = place {
            place = step(&store.shared.database, next)?;
        }
        Ok(())
    }

    /// Writes a file for each of `groups`, flips a bit in the last, and has a scrub find that.
    fn rot(folder: &Path, groups: [u32; 3]) {
        let store = open(folder);
        for group in groups.map(GroupId) {
            let put = |batch: &mut Batch, key: u32| {
                batch.put(group, Space::Latest, &[&key.to_be_bytes()], &[&[7; 500]])
            };
            save(&store, |batch| (0..5000).for_each(|key| put(batch, key)));
        }
        scrub(&store).unwrap();
        // RocksDB writes each file at the bottom level once more, under another name.
        let rocks = &store.shared.database.rocks;
        rocks.wait_for_compact(&Default::default()).unwrap();
        let (files, prefix) = (rocks.live_files().unwrap(), groups[2].to_be_bytes());
        let its = (files.iter()).filter(|it| it.start_key.as_ref().unwrap().starts_with(&prefix));
        let newest = &its.max_by_key(|it| (-it.level, &it.name)).unwrap().name[1..];
        let path = folder.join("store").join(newest);
        let mut bytes = fs::read(&path).unwrap();
        bytes[2_000_000] ^= 1;
        fs::write(path, bytes).unwrap();
        scrub(&store).unwrap_err();
    }

    #[test]
    fn a_rotten_file_below_level_zero_costs_only_its_own_groups() {
        let (folder, group) = (tempfile::tempdir().unwrap(), GroupId(21));
        rot(folder.path(), [20, 22, 21]);
        let store = open(folder.path());
        let medium = store.medium();
        assert_eq!(medium.damage(), Some(Damage::Groups(group..=group)));
        medium.isolate_damage().unwrap();
        save(&store, |batch| batch.clear_space(group, Space::Latest));
        medium.drop_damaged_file().unwrap();
        assert_eq!(medium.damage(), Some(Damage::Everything));
        medium.forget_damage().unwrap();
        scrub(&store).unwrap();
        let has_rows = |group| {
            store
                .get(GroupId(group), Space::Latest, &[0; 4])
                .unwrap()
                .is_some()
        };
        assert_eq!([20, 21, 22].map(has_rows), [true, false, true]);
    }

    #[test]
    fn a_rotten_file_at_level_zero_costs_the_whole_store_which_is_kept_aside() {
        let folder = tempfile::tempdir().unwrap();
        rot(folder.path(), [20, 20, 20]);
        let medium = open(folder.path()).medium();
        assert_eq!(medium.damage(), Some(Damage::Everything));
        medium.set_aside().unwrap();
        drop(medium);
        let medium = open(folder.path()).medium();
        assert!(medium.damage().is_none() && medium.has_set_aside());
    }
}
