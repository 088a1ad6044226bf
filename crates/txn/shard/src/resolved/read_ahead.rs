//! Finds the versions that a [walk](super::walk) wants of a shard's history, by scanning where that pays.
//!
//! A walk goes through the rows in order, and asks what each late version replaced. A lookup costs some
//! thirty times as much as passing a version in a scan, even when it finds nothing, as for a new row.
//! But the history may hold an hour of versions, of which a reader wants a second's. So a stretch is
//! scanned only after enough lookups to pay for it, or if the last stretch has saved as many.

use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;

use base::{GroupId, Timestamp};
use bytes::Bytes;
use storage::{DiskError, Space, View};

use crate::mvcc::versions::{Version, Versions};

/// A stretch has this many versions for each lookup that has paid for it.
const VERSIONS_FOR_A_LOOKUP: usize = 32;
/// A stretch ends sooner if its versions average more than this.
const BYTES_FOR_A_VERSION: usize = 256;

pub struct ReadAhead<'a> {
    store: &'a dyn View,
    group: GroupId,
    /// How many lookups pay for a stretch. `None` if none is ever read.
    price: Option<usize>,
    /// How many there have been since the last was read.
    lookups: usize,
    stretch: Option<Stretch>,
}

/// All of the history from the first version of one row on.
#[derive(Default)]
struct Stretch {
    first_row: Vec<u8>,
    /// The key before which it ends, unless it reaches the end of the history.
    end: Option<Vec<u8>>,
    bytes: Vec<u8>,
    /// Each key and its value, as places in `bytes`.
    entries: Vec<[Range<usize>; 2]>,
}

impl<'a> ReadAhead<'a> {
    /// A stretch has up to `max_versions`.
    pub fn new(store: &'a dyn View, group: GroupId, max_versions: Option<usize>) -> Self {
        Self {
            store,
            group,
            price: max_versions.map(|it| it.div_ceil(VERSIONS_FOR_A_LOOKUP)),
            lookups: 0,
            stretch: None,
        }
    }

    /// As [`Versions::replaced_at`].
    pub fn replaced_at(
        &mut self,
        row: &[u8],
        stamp: Timestamp,
    ) -> Result<Option<Version>, DiskError> {
        let key = [row, &stamp.0.to_be_bytes()].concat();
        self.lookups += 1;
        // A row that has more versions than a stretch is not read again.
        let is_of_use = |it: &Stretch| it.covers(&key) || it.first_row == row;
        if let Some(price) = self.price.filter(|it| self.lookups > *it)
            && !self.stretch.as_ref().is_some_and(is_of_use)
        {
            (self.stretch, self.lookups) =
                (Some(self.read(row, price * VERSIONS_FOR_A_LOOKUP)?), 0);
        }
        let (store, group) = (self.store, self.group);
        match self.stretch.as_ref().filter(|it| it.covers(&key)) {
            Some(stretch) => stretch.get(&key).map(Version::decode).transpose(),
            None => Versions { store, group }.replaced_at(row, stamp),
        }
    }

    fn read(&self, row: &[u8], max_versions: usize) -> Result<Stretch, DiskError> {
        base::rare!("shard: a walk scans a stretch of history");
        let mut stretch = Stretch {
            first_row: row.to_vec(),
            ..Stretch::default()
        };
        let mut visit = |key: &[u8], value: &[u8]| {
            let Stretch { bytes, entries, .. } = &mut stretch;
            if entries.len() >= max_versions
                || bytes.len() + value.len() > max_versions * BYTES_FOR_A_VERSION
            {
                stretch.end = Some(key.to_vec());
                return Break(());
            }
            entries.push([key, value].map(|part| {
                bytes.extend_from_slice(part);
                bytes.len() - part.len()..bytes.len()
            }));
            Continue(())
        };
        (self.store).scan(self.group, Space::History, row, None, &mut visit)?;
        Ok(stretch)
    }
}

impl Stretch {
    fn covers(&self, key: &[u8]) -> bool {
        *self.first_row <= *key && self.end.as_deref().is_none_or(|end| key < end)
    }

    fn get(&self, key: &[u8]) -> Option<Bytes> {
        let part = |place: &Range<usize>| &self.bytes[place.clone()];
        let found = self.entries.binary_search_by(|[it, _]| part(it).cmp(key));
        Some(Bytes::copy_from_slice(part(&self.entries[found.ok()?][1])))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeMap;

    use storage::Visitor;

    use super::*;

    const GROUP: GroupId = GroupId(16);

    /// Counts the lookups, and the versions that scans pass.
    #[derive(Default)]
    struct History {
        versions: BTreeMap<Vec<u8>, Bytes>,
        gets: Cell<usize>,
        scanned: Cell<usize>,
    }

    impl View for History {
        fn get(&self, _: GroupId, _: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
            self.gets.update(|it| it + 1);
            Ok(self.versions.get(key).cloned())
        }

        fn walk(
            &self,
            stretch: storage::Stretch<'_>,
            visitor: &mut Visitor<'_>,
        ) -> Result<(), DiskError> {
            let _broken =
                (self.versions.range(stretch.start.to_vec()..)).try_for_each(|(key, value)| {
                    self.scanned.update(|it| it + 1);
                    visitor(key, value)
                });
            Ok(())
        }
    }

    /// Each of `rows` has so many old versions. Asks for the newest `wanted` of each, and checks the answers.
    /// Returns how many lookups reached the store, and how many versions were scanned.
    fn cost_of(rows: u32, versions: u64, wanted: u64) -> (usize, usize) {
        let mut history = History::default();
        for (row, stamp) in (0..rows).flat_map(|row| (1..=versions).map(move |it| (row, it))) {
            let key = [&row.to_be_bytes()[..], &stamp.to_be_bytes()].concat();
            let value = [&(stamp - 1).to_be_bytes()[..], &row.to_be_bytes()].concat();
            history.versions.insert(key, value.into());
        }
        let mut ahead = ReadAhead::new(&history, GROUP, Some(1024));
        for row in (0..rows).map(u32::to_be_bytes) {
            for stamp in (0..=versions).rev().take(wanted as usize) {
                let expected = stamp.checked_sub(1).map(|it| Version {
                    committed: Timestamp(it),
                    row: Some(Bytes::copy_from_slice(&row)),
                });
                assert_eq!(ahead.replaced_at(&row, Timestamp(stamp)).unwrap(), expected);
            }
        }
        (history.gets.get(), history.scanned.get())
    }

    #[test]
    fn a_walk_that_wants_much_of_the_history_scans_it_once_and_new_rows_cost_no_lookups() {
        let (gets, scanned) = cost_of(10_000, 3, 4);
        assert!(gets == 32 && scanned < 31_000, "{gets}, {scanned}");
        assert_eq!(cost_of(10_000, 0, 1), (32, 0));
    }

    #[test]
    fn a_walk_that_wants_little_of_the_history_scans_no_more_than_its_lookups_pay_for() {
        for (rows, versions, wanted) in [(1000, 300, 1), (3, 5000, 5000), (20, 10, 1)] {
            let (_, scanned) = cost_of(rows, versions, wanted);
            assert!(scanned <= rows as usize * wanted as usize * (VERSIONS_FOR_A_LOOKUP + 1));
        }
    }
}
