//! Remembers which rows were lately changed by a holder of the strongest lock.
//!
//! KEY SHARE keeps out only such a holder. So at READ COMMITTED a row is stale for it only if one has
//! changed that since the snapshot. Were any newer version stale, it could lose every race, since it cannot
//! keep other writers out. Versions do not say how their rows were locked, so the leader remembers that for a while.

use std::cell::Cell;

use base::{Key, TableId, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

/// Each row takes the place of an earlier one, by its hash.
const PLACES: usize = 1 << 12;
/// Tables share this many places, by their ids.
const TABLE_PLACES: usize = 251;

pub struct Owners {
    places: Box<[Cell<Place>]>,
    /// Nothing is known of a table's commits up to this.
    unknown_through: Box<[Cell<Timestamp>]>,
}

#[derive(Clone, Copy, Default)]
struct Place {
    hash: u64,
    committed: Timestamp,
    /// The latest commit of the rows that had this place before.
    forgotten: Timestamp,
}

impl Owners {
    pub fn after(last_commit: Timestamp) -> Self {
        Self {
            places: vec![Cell::default(); PLACES].into(),
            unknown_through: vec![Cell::new(last_commit); TABLE_PLACES].into(),
        }
    }

    pub fn prefetch(&self, key: &Key) {
        base::prefetch::prefetch(self.place(key).1);
    }

    pub fn note(&self, key: &Key, committed: Timestamp) {
        let (hash, place) = self.place(key);
        place.update(|old| Place {
            hash,
            committed,
            forgotten: match old.hash == hash {
                true => old.forgotten,
                false => old.forgotten.max(old.committed),
            },
        });
    }

    /// For a commit of which it is not known how each row was locked.
    pub fn note_unknown(&self, committed: Timestamp) {
        (self.unknown_through.iter()).for_each(|it| it.update(|at| at.max(committed)));
    }

    /// The same, if that is so only of one table's rows.
    pub fn note_unknown_in(&self, table: TableId, committed: Timestamp) {
        self.unknown_in(table).update(|at| at.max(committed));
    }

    /// False only if no such holder has changed the row after `snapshot`.
    pub fn may_have_changed(&self, key: &Key, snapshot: Timestamp) -> bool {
        let (hash, place) = self.place(key);
        let place = place.get();
        place.hash == hash && place.committed > snapshot
            || place.forgotten.max(self.unknown_in(key.table()).get()) > snapshot
    }

    fn unknown_in(&self, table: TableId) -> &Cell<Timestamp> {
        &self.unknown_through[table.0 as usize % TABLE_PLACES]
    }

    fn place(&self, key: &Key) -> (u64, &Cell<Place>) {
        let hash = xxh3_64(key.as_bytes());
        (hash, &self.places[hash as usize % PLACES])
    }
}

#[cfg(test)]
mod tests {
    use base::Slot;

    use super::*;

    #[test]
    fn a_change_that_has_been_forgotten_is_never_denied() {
        let key = |number: usize| Key::new(TableId(1), &number.to_be_bytes(), Slot(0));
        let (owners, rows) = (Owners::after(Timestamp(3)), 0..4 * PLACES);
        assert!(owners.may_have_changed(&key(0), Timestamp(2)));
        assert!(!owners.may_have_changed(&key(0), Timestamp(3)));
        (rows.clone()).for_each(|it| owners.note(&key(it), Timestamp(7)));
        for row in rows.map(key) {
            assert!(owners.may_have_changed(&row, Timestamp(6)));
            assert!(!owners.may_have_changed(&row, Timestamp(7)));
        }
    }
}
