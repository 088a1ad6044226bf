//! A running transaction: its snapshot, and how far it has got at each shard.

use std::collections::BTreeMap;
use std::rc::Rc;

use base::{Key, ShardId, Slot, Timestamp, TxnId};
use bytes::Bytes;
use futures_util::future::try_join_all;
use oracle::{CatalogEpoch, Stamp};
use shard::protocol::{
    Caller, Change, Finish, Footing, Found, Outcome, Progress, Reach, Read, Write, Written,
};

use tokio::sync::oneshot;

use crate::coordinator::Shared;
use crate::doubts::Verdicts;
use crate::{Pages, Scan, TxnError};

/// The most keys in one read, so that the reply stays well within a frame.
const MAX_READ_KEYS: usize = 1024;

/// Dropping a transaction, even in the middle of a call, rolls it back. After an error, that is all
/// that can be done with it.
pub struct Transaction {
    pub(crate) shared: Rc<Shared>,
    pub(crate) id: TxnId,
    snapshot: Timestamp,
    /// The first of its runs.
    pub(crate) seniority: TxnId,
    pub(crate) footing: Footing,
    pub(crate) catalog: CatalogEpoch,
    pub(crate) progress: BTreeMap<ShardId, Progress>,
    /// Where its decision will be logged: with the first row that it changed.
    pub(crate) home: Option<Slot>,
    pub(crate) reach: Reach,
    /// The transaction of which this is a rerun, and a line whose dropping ends that one.
    pub(crate) predecessor: Option<(TxnId, oneshot::Sender<()>)>,
    /// What its shards are told when it is dropped. `None` while that is for the home to say.
    pub(crate) outcome: Option<Outcome>,
}

impl Transaction {
    pub(crate) fn new(shared: &Rc<Shared>, start: Stamp, footing: Footing) -> Self {
        let (id, snapshot) = (TxnId(start.timestamp), start.timestamp);
        if footing == Footing::Snapshot {
            shared.holds.snapshots.borrow_mut().insert(id, snapshot);
        }
        Self {
            shared: shared.clone(),
            id,
            snapshot,
            seniority: id,
            footing,
            catalog: start.catalog,
            progress: BTreeMap::new(),
            home: None,
            reach: Reach::Rows,
            predecessor: None,
            outcome: Some(Outcome::Aborted),
        }
    }

    pub fn snapshot(&self) -> Timestamp {
        self.snapshot
    }

    /// Has a transaction that has yet to read or write do so as of an earlier time.
    pub fn import_snapshot(&mut self, snapshot: Timestamp) {
        assert!(snapshot <= self.id.start(), "a snapshot is of the past");
        self.snapshot = snapshot;
        (self.shared.holds.snapshots.borrow_mut()).insert(self.id, snapshot);
    }

    /// If so, its [epoch](Self::catalog_epoch) is not that of its snapshot.
    pub fn has_imported_snapshot(&self) -> bool {
        self.snapshot != self.id.start()
    }

    pub fn catalog_epoch(&self) -> CatalogEpoch {
        self.catalog
    }

    /// Makes its commit start a new [`CatalogEpoch`].
    pub fn changes_catalog(&mut self) {
        self.reach = Reach::Catalog;
    }

    pub fn has_changed_catalog(&self) -> bool {
        matches!(self.reach, Reach::Catalog)
    }

    /// The row at each key, if there is one.
    pub async fn get(&self, keys: &[Key]) -> Result<Vec<Option<Bytes>>, TxnError> {
        let mut rows = Vec::with_capacity(keys.len());
        for keys in keys.chunks(MAX_READ_KEYS) {
            let (shares, order) = self.by_shard(keys.iter().cloned(), Key::slot);
            let reads = shares.iter().map(|(shard, keys)| self.read(*shard, keys));
            let found = in_order(try_join_all(reads).await?, &order);
            let doubts = found.iter().filter_map(|found| match found {
                Found::Certain(_) => None,
                Found::InDoubt(doubt) => Some(doubt),
            });
            let verdicts = Verdicts::ask(&self.shared.router, self.snapshot(), doubts).await?;
            for found in found {
                rows.push(match found {
                    Found::Certain(row) => row,
                    Found::InDoubt(doubt) => verdicts.settle(doubt)?,
                });
            }
        }
        Ok(rows)
    }

    async fn read(&self, shard: ShardId, keys: &[Key]) -> Result<Vec<Found>, TxnError> {
        let mut found = Vec::new();
        while found.len() < keys.len() {
            let (caller, keys) = (self.caller(shard), keys[found.len()..].to_vec());
            found.extend(
                self.shared
                    .router
                    .call(shard, Read { caller, keys })
                    .await?,
            );
        }
        Ok(found)
    }

    pub fn scan(&self, scan: Scan) -> Pages {
        Pages::new(self, scan)
    }

    /// Makes the changes, at all their shards at once, and says what each did.
    pub async fn write(&mut self, changes: Vec<(Key, Change)>) -> Result<Vec<Written>, TxnError> {
        let slots: Vec<_> = changes.iter().map(|(key, _)| key.slot()).collect();
        let (shares, order) = self.by_shard(changes, |(key, _)| key.slot());
        let shards: Vec<_> = shares.iter().map(|(shard, _)| *shard).collect();
        self.enlist(&shards);
        let writes = shares.into_iter().map(|(shard, changes)| {
            let (caller, footing) = (self.caller(shard), self.footing);
            self.shared.router.call(
                shard,
                Write {
                    caller,
                    footing,
                    predecessor: self.predecessor.as_ref().map(|(txn, _)| *txn),
                    seniority: self.seniority,
                    changes,
                },
            )
        });
        let (progress, written): (Vec<_>, _) = try_join_all(writes).await?.into_iter().unzip();
        self.progress.extend(shards.into_iter().zip(progress));

        let written = in_order(written, &order);
        let changed = written.iter().position(|row| *row != Written::Unmatched);
        self.home = self.home.or(changed.map(|place| slots[place]));
        Ok(written)
    }

    /// Tells its shards that it has ended, as dropping it would. It is then good only for a rerun.
    pub fn release(&mut self) {
        let shards = self.shared.writers.borrow_mut().remove(&self.id);
        if let (Some(shards), Some(outcome)) = (shards, self.outcome) {
            for shard in shards {
                let txn = self.id;
                self.shared.router.send(shard, Finish { txn, outcome });
            }
        }
    }

    pub(crate) fn caller(&self, shard: ShardId) -> Caller {
        Caller {
            txn: self.id,
            snapshot: self.snapshot(),
            progress: self.progress.get(&shard).copied(),
        }
    }

    /// Notes where locks may be taken, before any is.
    pub(crate) fn enlist(&self, shards: &[ShardId]) {
        let mut writers = self.shared.writers.borrow_mut();
        let enlisted = writers.entry(self.id).or_default();
        enlisted.extend(shards.iter().filter(|new| !self.progress.contains_key(new)));
    }

    /// Deals items into a share for each shard, and says which share each went to.
    pub(crate) fn by_shard<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        slot: impl Fn(&T) -> Slot,
    ) -> (Vec<(ShardId, Vec<T>)>, Vec<usize>) {
        let (mut shares, mut places) = (Vec::new(), BTreeMap::new());
        let order = items.into_iter().map(|item| {
            let shard = self.shared.router.shard_for(slot(&item));
            let place = *places.entry(shard).or_insert_with(|| {
                shares.push((shard, Vec::new()));
                shares.len() - 1
            });
            shares[place].1.push(item);
            place
        });
        let order = order.collect();
        (shares, order)
    }
}

/// Undoes [`Transaction::by_shard`] for the shards' answers.
fn in_order<T>(answers: Vec<Vec<T>>, order: &[usize]) -> Vec<T> {
    let mut answers: Vec<_> = answers.into_iter().map(Vec::into_iter).collect();
    let next = |share: &usize| answers[*share].next().expect("a shard answers every item");
    order.iter().map(next).collect()
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if self.footing == Footing::Snapshot {
            self.shared.holds.snapshots.borrow_mut().remove(&self.id);
        }
        self.release();
    }
}
