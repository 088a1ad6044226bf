//! The earlier versions of a transaction's own rows, which its open cursors read.
//!
//! A transaction has one uncommitted version of a row, and overwrites it. But a cursor must go on
//! seeing the rows as they were when it was opened. So its writes are numbered, by their requests at
//! this shard, and a reader says how many it is to see. Before a write overwrites what a cursor may
//! read, it files that under the row's key and its own number. A reader takes the first entry that
//! is filed above its count, or else the row as it stands. CockroachDB's intent history does the same.
//!
//! ```text
//! write 1: k = a
//!                   cursor C opens, at 1
//! write 2: k = b    files (k, 2) = a
//! write 3: k = c    files nothing: C has its entry
//!                   cursor D opens, at 3
//! write 4: k = d    files (k, 4) = c          C reads a, D reads c, a new reader d
//! ```
//!
//! An entry says what was so at a moment, and no rollback alters that: one that goes back past a
//! cursor's opening closes the cursor. So entries never change, and spill to the store in any order.
//! Nothing is filed while no cursor is open on a table that the transaction had written.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::ops::ControlFlow;
use std::sync::Arc;

use base::codec::{self, Malformed};
use base::{GroupId, Key, Slot, TxnId};
use protocol::ReadViews;
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Space};

use super::undo_log;
use crate::mvcc::uncommitted::{OwnVersion, Uncommitted};
use crate::mvcc::versions::{self, Versions};

/// A row, and the number of the write that came after the version.
type Place = (Key, u32);
pub type Entries = BTreeMap<Place, OwnVersion>;

/// A clone is cheap, and is as of its instant.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OwnHistory {
    /// Those that the store may not have. `None` until there is one, so that it allocates nothing.
    entries: Option<Arc<Entries>>,
    bytes: usize,
    /// The highest number under which anything is filed,
    last_filed: u32,
    /// and that of those in the store.
    last_stored: u32,
}

/// A transaction's own rows as they were after some of its writes.
pub struct ReadView {
    txn: TxnId,
    writes: u32,
    history: OwnHistory,
}

impl OwnHistory {
    /// Is told of each request. Forgets the entries once no open cursor is older than any.
    pub fn open(&mut self, views: Option<&ReadViews>) {
        let oldest = |it: &ReadViews| match base::planted!("forget-an-older-cursors-rows") {
            true => it.newest,
            false => it.oldest,
        };
        if self.last_filed > 0 && views.is_none_or(|it| oldest(it) >= self.last_filed) {
            *self = Self::default();
        }
    }

    pub fn file(&mut self, key: Key, write: u32, version: OwnVersion) {
        self.bytes += entry_bytes(&key, &version);
        self.last_filed = self.last_filed.max(write);
        Arc::make_mut(self.entries.get_or_insert_default()).insert((key, write), version);
    }

    /// `None` if the rows as they stand will do.
    pub fn view_after(&self, txn: TxnId, writes: u32) -> Option<ReadView> {
        (self.last_filed > writes).then(|| ReadView {
            txn,
            writes,
            history: self.clone(),
        })
    }

    /// How much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Entries to spill: as many as fit in `max_bytes`, or else one.
    pub fn next_lot(&self, max_bytes: usize) -> Entries {
        let (mut lot, mut bytes) = (Entries::new(), 0);
        for (place, version) in self.entries.iter().flat_map(|it| it.iter()) {
            bytes += entry_bytes(&place.0, version);
            if bytes > max_bytes && !lot.is_empty() {
                break;
            }
            lot.insert(place.clone(), version.clone());
        }
        lot
    }

    pub fn note_stored(&mut self, lot: &Entries) {
        let numbers = lot.keys().map(|(_, write)| *write);
        self.last_stored = numbers.fold(self.last_stored, Ord::max);
        self.retain_entries(|place| !lot.contains_key(place));
    }

    /// The entries of the slots up to `last`, and those above.
    pub fn split_at(self, last: Slot) -> [Self; 2] {
        let (mut lower, mut upper) = (self.clone(), self);
        lower.retain_entries(|(key, _)| key.slot() <= last);
        upper.retain_entries(|(key, _)| key.slot() > last);
        [lower, upper]
    }

    fn retain_entries(&mut self, is_kept: impl Fn(&Place) -> bool) {
        if let Some(entries) = self.entries.as_mut().map(Arc::make_mut) {
            entries.retain(|place, _| is_kept(place));
            let sizes = entries.iter().map(|((key, _), it)| entry_bytes(key, it));
            self.bytes = sizes.sum();
        }
    }
}

impl ReadView {
    /// Whether a lookup may go to the store.
    pub fn has_spilled(&self) -> bool {
        self.history.last_stored > self.writes && !base::planted!("miss-spilled-own-versions")
    }

    /// What the reader makes of a row, given what a new reader of its transaction would.
    pub fn of(
        &self,
        versions: Versions<'_>,
        key: &[u8],
        now: Uncommitted,
    ) -> Result<Uncommitted, DiskError> {
        Ok(match self.version(versions, &versions::key(key)?)? {
            Some(version) => now.with_own(version),
            None => now,
        })
    }

    /// What the transaction had made of the row, if it may have changed that since.
    pub fn version(
        &self,
        versions: Versions<'_>,
        key: &Key,
    ) -> Result<Option<OwnVersion>, DiskError> {
        let (after, last) = ((key.clone(), self.writes), (key.clone(), u32::MAX));
        let entries = self.history.entries.as_ref();
        let unstored = entries.and_then(|it| it.range((Excluded(after), Included(last))).next());
        let unstored = unstored.map(|((_, write), version)| (*write, version.clone()));
        let candidates = unstored.into_iter().chain(self.stored(versions, key)?);
        Ok(candidates.min_by_key(|(write, _)| *write).map(|it| it.1))
    }

    fn stored(
        &self,
        Versions { store, group }: Versions<'_>,
        key: &Key,
    ) -> Result<Option<(u32, OwnVersion)>, DiskError> {
        if !self.has_spilled() {
            return Ok(None);
        }
        let [start, end] = [self.writes + 1, u32::MAX].map(|it| stored_key(self.txn, key, it));
        let mut first = None;
        let mut take_first = |key: &[u8], value: &[u8]| {
            let write = key.last_chunk().map(|it| u32::from_be_bytes(*it));
            first = write.map(|write| codec::decode(value).map(|version| (write, version)));
            ControlFlow::Break(())
        };
        store.scan(group, Space::State, &start, Some(&end), &mut take_first)?;
        Ok(first.transpose()?)
    }
}

/// Puts some encoded [`Entries`] in the store.
pub fn store(group: GroupId, txn: TxnId, lot: &[u8], batch: &mut Batch) -> Result<(), Malformed> {
    for ((key, write), version) in codec::decode::<Entries>(lot)? {
        let (key, version) = (stored_key(txn, &key, write), codec::encode(&version));
        batch.put(group, Space::State, &[&key], &[&version]);
    }
    Ok(())
}

/// The key of `Space::State` that holds an entry. Those of one row lie together, in order.
fn stored_key(txn: TxnId, key: &Key, write: u32) -> Vec<u8> {
    let (prefix, key) = (undo_log::key_prefix(txn), key.as_bytes());
    let length = (key.len() as u64).to_be_bytes();
    [&prefix[..], &length, key, &write.to_be_bytes()].concat()
}

fn entry_bytes(key: &Key, version: &OwnVersion) -> usize {
    size_of::<(Place, OwnVersion)>() + key.as_bytes().len() + version.heap_bytes()
}
