//! What a batch does to rows, as a change feed would tell of it.

use base::Key;
use bytes::Bytes;
use catalog::Oid;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// One row's insert, update or delete.
#[derive(Clone, Serialize, Deserialize)]
pub struct RowEvent {
    pub table: Oid,
    pub old: Option<Bytes>,
    pub new: Option<Bytes>,
    /// The keys that it gives up, of the table and of its unique indexes.
    pub frees: Vec<Key>,
    pub takes: Vec<Key>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Events {
    pub rows: Vec<RowEvent>,
    /// How many [moves](RowEvent::is_move), of this batch or of earlier ones, it completes.
    pub arrivals: usize,
    pub unlogged: UnloggedWrites,
}

/// What has been done to each table of which no change log tells.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UnloggedWrites(SmallVec<[(Oid, KeyChanges); 4]>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct KeyChanges {
    pub takes: bool,
    pub frees: bool,
}

impl RowEvent {
    /// Whether it is an update whose new keys are taken among its write's [arrivals](super::Effects).
    pub fn is_move(&self) -> bool {
        self.old.is_some() && !self.takes.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        let rows = self.old.iter().chain(&self.new).map(Bytes::len);
        let keys = self.frees.iter().chain(&self.takes);
        let keys = keys.map(|it| size_of::<Key>() + it.heap_bytes());
        size_of::<Self>() + rows.chain(keys).sum::<usize>()
    }
}

impl Events {
    pub(super) fn append(&mut self, other: Self) {
        let Self {
            rows,
            arrivals,
            unlogged,
        } = other;
        self.rows.extend(rows);
        self.arrivals += arrivals;
        self.unlogged.append(&unlogged);
    }
}

impl UnloggedWrites {
    pub fn note(&mut self, table: Oid, changes: KeyChanges) {
        match self.0.binary_search_by_key(&table, |it| it.0) {
            Ok(place) => {
                self.0[place].1.takes |= changes.takes;
                self.0[place].1.frees |= changes.frees;
            }
            Err(place) => self.0.insert(place, (table, changes)),
        }
    }

    pub fn append(&mut self, other: &Self) {
        other
            .iter()
            .for_each(|(table, changes)| self.note(table, changes));
    }

    pub fn contains(&self, table: Oid) -> bool {
        self.0.binary_search_by_key(&table, |it| it.0).is_ok()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Oid, KeyChanges)> {
        self.0.iter().copied()
    }
}
