//! How a large transaction's writes leave memory.
//!
//! Once its locks at a shard take too much, it *spills*: its rows go through the log into the store
//! as ordinary versions, but stamped with its own start, which is no commit's timestamp. What such a
//! version means is looked up in [`Spills`]. While the transaction is open it is a lock, and then a
//! prepared row. Afterwards it counts from the commit timestamp.
//!
//! So a commit changes one entry, however many rows there are, and they are never stamped again:
//! when the horizon has passed the commit, every snapshot is above both timestamps, and the entry is
//! forgotten. Only a rollback visits the rows a second time.
//!
//! At READ COMMITTED the version that a spill replaces may be newer than the spill's stamp.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use base::codec::Malformed;
use base::{GroupId, Key, KeySpan, Timestamp, TxnId, codec};
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Space, View};

use super::prefixes::{SPILL, UNDO_BYTES};
use super::versions::{self, Version};

/// A span's ends keep no more of a key, so that a list of spans stays short enough to log.
const MAX_SPAN_END_BYTES: usize = 128;

/// What the store and the log each add to a row that is put back, apart from its key.
const UNDO_OVERHEAD_BYTES: usize = 64;
/// A log reuses its files, so one shard's rollback makes it grow by no more than about this.
const MAX_LOG_GROWTH_BYTES: u64 = 512 << 20;

/// The transactions whose starts stand on a shard's versions. Every change is also put in the store
/// at once, and says how things are rather than how they change, so that it bears repeating.
#[derive(Default)]
pub struct Spills {
    /// With a span for each table, outside which it has no rows.
    pub open: BTreeMap<TxnId, Vec<KeySpan>>,
    /// Shared with the scans that are under way.
    pub committed: Arc<BTreeMap<TxnId, Timestamp>>,
    pub last_commit: Timestamp,
    /// What undoing each open one would write to the store. It is a sum, which does not bear repeating,
    /// so it is saved only with the rest of the shard's state.
    undo_bytes: BTreeMap<TxnId, u64>,
    /// The part of `undo_bytes` that is for going back to a savepoint. It is never saved, so after a
    /// restart that part stays claimed until its transaction ends.
    rewind_bytes: BTreeMap<TxnId, u64>,
}

/// What the store says of one transaction.
#[derive(Serialize, Deserialize)]
enum Record {
    Open(Vec<KeySpan>),
    Committed(Timestamp),
}

#[derive(Serialize, Deserialize)]
pub struct Undo {
    pub txn: TxnId,
    pub rows: Vec<Restoration>,
    /// Where the rest of its rows are.
    pub rest: Vec<KeySpan>,
}

#[derive(Serialize, Deserialize)]
pub struct Restoration {
    pub key: Key,
    pub old: Option<Version>,
    pub growth_bytes: i64,
}

impl Spills {
    pub fn load(store: &dyn View, group: GroupId) -> Result<Self, DiskError> {
        let mut records = Vec::new();
        let mut collect = |_: &[u8], record: &[u8]| {
            records.push(codec::decode(record));
            ControlFlow::Continue(())
        };
        let (start, end) = ([SPILL], [SPILL + 1]);
        store.scan(group, Space::State, &start, Some(&end), &mut collect)?;
        let mut spills = Self::default();
        for record in records {
            let (txn, record) = record?;
            spills.note(txn, record);
        }
        if !spills.open.is_empty()
            && !base::planted!("forget-a-rollbacks-room")
            && let Some(saved) = store.get(group, Space::State, &[UNDO_BYTES])?
        {
            spills.undo_bytes = codec::decode(&saved)?;
            (spills.undo_bytes).retain(|txn, _| spills.open.contains_key(txn));
        }
        Ok(spills)
    }

    pub fn save_undo_bytes(&self, group: GroupId, batch: &mut Batch) {
        batch.put(
            group,
            Space::State,
            &[&[UNDO_BYTES]],
            &[&codec::encode(&self.undo_bytes)],
        );
    }

    pub fn is_open(&self, txn: TxnId) -> bool {
        self.open.contains_key(&txn)
    }

    pub fn has_committed(&self, txn: TxnId) -> bool {
        self.committed.contains_key(&txn)
    }

    /// Where an open one's rows lie.
    pub fn spans_of(&self, txn: TxnId) -> &[KeySpan] {
        self.open.get(&txn).map_or(&[], Vec::as_slice)
    }

    /// Whether `txn` is open, and the key lies among its rows.
    pub fn may_have(&self, txn: TxnId, key: &Key) -> bool {
        (self.spans_of(txn).iter()).any(|span| span.contains(key.as_bytes()))
    }

    /// Oldest first.
    pub fn open(&self) -> impl Iterator<Item = TxnId> {
        self.open.keys().copied()
    }

    /// When a version with this stamp committed, given that it has.
    pub fn commit_of(&self, stamp: Timestamp) -> Timestamp {
        self.committed.get(&TxnId(stamp)).copied().unwrap_or(stamp)
    }

    /// Forgets commits that every snapshot shows. The store's compaction filter drops their records.
    pub fn forget(&mut self, horizon: Timestamp) {
        while (self.committed.first_key_value()).is_some_and(|(_, at)| *at < horizon) {
            base::rare!("shard: a spill's commit is forgotten");
            Arc::make_mut(&mut self.committed).pop_first();
        }
    }

    /// Below what the stamps on versions may be taken at their word, given the horizon.
    pub fn hold_back(&self, horizon: Timestamp) -> Timestamp {
        let oldest = [self.open.keys().next(), self.committed.keys().next()];
        let starts = oldest.into_iter().flatten().map(|txn| txn.start());
        let starts = starts.filter(|_| !base::planted!("sift-under-a-spill"));
        starts.fold(horizon, Ord::min)
    }

    /// Notes that `txn` has spilled these rows.
    pub fn cover<'a>(
        &mut self,
        group: GroupId,
        txn: TxnId,
        keys: impl Iterator<Item = &'a Key>,
        batch: &mut Batch,
    ) {
        let mut spans = self.open.remove(&txn).unwrap_or_default();
        keys.for_each(|key| widen(&mut spans, key));
        self.set(group, txn, Record::Open(spans), batch);
    }

    /// Notes that undoing `txn` would have to put back this row of `old_bytes`.
    pub fn owe(&mut self, txn: TxnId, key: &Key, old_bytes: usize) {
        *self.undo_bytes.entry(txn).or_default() += undo_cost(key, old_bytes);
    }

    /// Notes that going back to a savepoint would spill these rows of `txn`'s again, at these sizes.
    pub fn owe_a_rewind<'a>(&mut self, txn: TxnId, rows: impl Iterator<Item = (&'a Key, usize)>) {
        let bytes: u64 = rows.map(|(key, bytes)| undo_cost(key, bytes)).sum();
        *self.undo_bytes.entry(txn).or_default() += bytes;
        *self.rewind_bytes.entry(txn).or_default() += bytes;
    }

    /// Notes that the savepoints for which `txn` was owed room are gone.
    pub fn forgive_rewinds(&mut self, txn: TxnId) {
        let bytes = self.rewind_bytes.remove(&txn).unwrap_or(0);
        (self.undo_bytes.entry(txn)).and_modify(|owed| *owed = owed.saturating_sub(bytes));
    }

    /// The room on disk that it would take to undo all that are open. Their rows go through the log too.
    pub fn rollback_bytes(&self) -> u64 {
        let stored_bytes: u64 = self.undo_bytes.values().sum();
        stored_bytes + stored_bytes.min(MAX_LOG_GROWTH_BYTES)
    }

    pub fn commit(&mut self, group: GroupId, txn: TxnId, at: Timestamp, batch: &mut Batch) {
        self.set(group, txn, Record::Committed(at), batch);
    }

    pub fn undo(&mut self, group: GroupId, undo: Undo, batch: &mut Batch) {
        let (txn, rest) = (undo.txn, undo.rest);
        let owed_bytes = self.undo_bytes.entry(txn).or_default();
        for Restoration { key, old, .. } in undo.rows {
            let old_row = old.as_ref().and_then(|it| it.row.as_deref());
            *owed_bytes =
                owed_bytes.saturating_sub(undo_cost(&key, old_row.map_or(0, <[u8]>::len)));
            versions::take_back(group, &key, txn.start(), old, batch);
        }
        if rest.is_empty() {
            self.close(txn);
            batch.delete(group, Space::State, &[&record_key(txn)]);
        } else {
            self.set(group, txn, Record::Open(rest), batch);
        }
    }

    /// Drops the records of all that had not committed by `cut`. Their rows must be gone.
    pub fn drop_after(&mut self, group: GroupId, cut: Timestamp, batch: &mut Batch) {
        let late = Arc::make_mut(&mut self.committed).extract_if(.., |_, at| *at > cut);
        self.undo_bytes.clear();
        self.rewind_bytes.clear();
        let open = std::mem::take(&mut self.open).into_keys();
        for txn in open.chain(late.map(|(txn, _)| txn)) {
            batch.delete(group, Space::State, &[&record_key(txn)]);
        }
    }

    /// The keys and values by which a store says all this.
    pub fn records(&self) -> impl Iterator<Item = ([u8; 9], Vec<u8>)> {
        let open = (self.open.iter()).map(|(txn, spans)| (*txn, Record::Open(spans.clone())));
        let committed = (self.committed.iter()).map(|(txn, at)| (*txn, Record::Committed(*at)));
        (open.chain(committed)).map(|stored| (record_key(stored.0), codec::encode(&stored)))
    }

    /// Follows a change that is copied into the store from another shard's.
    pub fn mirror(
        &mut self,
        space: Space,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), Malformed> {
        match (record_of(key).filter(|_| space == Space::State), value) {
            (Some(txn), Some(value)) => self.note(txn, codec::decode::<(TxnId, _)>(value)?.1),
            (Some(txn), None) => self.close(txn),
            (None, _) => {}
        }
        Ok(())
    }

    fn set(&mut self, group: GroupId, txn: TxnId, record: Record, batch: &mut Batch) {
        let stored = codec::encode(&(txn, &record));
        batch.put(group, Space::State, &[&record_key(txn)], &[&stored]);
        self.note(txn, record);
    }

    fn close(&mut self, txn: TxnId) {
        self.open.remove(&txn);
        self.undo_bytes.remove(&txn);
        self.rewind_bytes.remove(&txn);
    }

    fn note(&mut self, txn: TxnId, record: Record) {
        match record {
            Record::Open(spans) => drop(self.open.insert(txn, spans)),
            Record::Committed(at) => {
                self.close(txn);
                Arc::make_mut(&mut self.committed).insert(txn, at);
                self.last_commit = self.last_commit.max(at);
            }
        }
    }
}

/// A row is put back among the newest versions, and deleted from the history.
fn undo_cost(key: &Key, old_bytes: usize) -> u64 {
    (UNDO_OVERHEAD_BYTES + 2 * key.as_bytes().len() + old_bytes) as u64
}

/// Who committed and when, if this key and value of `Space::State` record a spill's commit.
pub fn commit_in(key: &[u8], value: &[u8]) -> Option<(TxnId, Timestamp)> {
    match key.starts_with(&[SPILL]).then(|| codec::decode(value))? {
        Ok((txn, Record::Committed(at))) => Some((txn, at)),
        Ok((_, Record::Open(_))) | Err(_) => None,
    }
}

/// Whose record a key of `Space::State` holds, if anyone's.
pub fn record_of(key: &[u8]) -> Option<TxnId> {
    let start = key.strip_prefix(&[SPILL])?.try_into().ok()?;
    Some(TxnId(Timestamp(u64::from_be_bytes(start))))
}

fn record_key(txn: TxnId) -> [u8; 9] {
    let mut key = [SPILL; 9];
    key[1..].copy_from_slice(&txn.start().0.to_be_bytes());
    key
}

/// Widens the span of the key's table to take it in.
pub fn widen(spans: &mut Vec<KeySpan>, key: &Key) {
    let (table, key) = (key.table().0.to_be_bytes(), key.as_bytes());
    let prefix = &key[..key.len().min(MAX_SPAN_END_BYTES)];
    let place = spans.iter().position(|it| it.start.starts_with(&table));
    let place = place.unwrap_or_else(|| {
        let (start, end) = (prefix.to_vec(), Vec::new());
        spans.push(KeySpan { start, end });
        spans.len() - 1
    });
    let KeySpan { start, end } = &mut spans[place];
    if key < &start[..] {
        prefix.clone_into(start);
    }
    if key >= &end[..] && prefix.len() < key.len() {
        *end = KeySpan::starting_with(prefix.to_vec()).end;
    } else if key >= &end[..] {
        key.clone_into(end);
        end.push(0);
    }
}
