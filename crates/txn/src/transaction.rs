//! A running transaction: its snapshot, and how far it has got at each shard.

use std::mem;
use std::rc::Rc;
use std::time::Duration;

use base::{Key, Slot, SlotRange, TableId, Timestamp, TxnId};
use bytes::Bytes;
use futures_util::future::try_join_all;
use oracle::{CatalogEpoch, Stamp};
use shard::protocol::{
    Caller, Change, Finish, Footing, Found, OnConflict, Outcome, Reach, Read, Refusal, Route,
    ToShard, Write, Written,
};

use smallvec::SmallVec;
use tokio::sync::oneshot;

use crate::coordinator::Shared;
use crate::deal::{across_splits, deal, in_order};
use crate::doubts::{Verdicts, rereading};
use crate::footholds::Footholds;
use crate::{OwnWrites, Pages, Scan, TxnError};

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
    on_conflict: OnConflict,
    lock_timeout: Option<Duration>,
    pub(crate) footing: Footing,
    pub(crate) catalog: CatalogEpoch,
    pub(crate) progress: Footholds,
    /// Where its decision will be logged: with the first row that it changed.
    pub(crate) home: Option<Slot>,
    pub(crate) reach: Reach,
    written_tables: SmallVec<[TableId; 4]>,
    /// The transaction of which this is a rerun, and a line whose dropping ends that one.
    pub(crate) predecessor: Option<(TxnId, oneshot::Sender<()>)>,
    /// What its shards are told when it is dropped. `None` while that is for the home to say.
    pub(crate) outcome: Option<Outcome>,
}

impl Transaction {
    pub(crate) fn new(shared: &Rc<Shared>, start: Stamp, footing: Footing) -> Self {
        let (id, snapshot) = (TxnId(start.timestamp), start.timestamp);
        if footing != Footing::Blind {
            shared.holds.snapshots.borrow_mut().insert(id, snapshot);
        }
        Self {
            shared: shared.clone(),
            id,
            snapshot,
            seniority: id,
            on_conflict: OnConflict::Rerun,
            lock_timeout: None,
            footing,
            catalog: start.catalog,
            progress: Footholds::default(),
            home: None,
            reach: Reach::Rows,
            written_tables: SmallVec::new(),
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

    /// Whether a table that its imported snapshot shows was dropped before it began, so that what
    /// it wrote there would be lost. Only the first write to a table needs to ask.
    pub async fn began_after_drop_of(&mut self, table: TableId) -> Result<bool, TxnError> {
        if self.written_tables.contains(&table) {
            return Ok(false);
        }
        let imported = mem::replace(&mut self.snapshot, self.id.start());
        let grave = self.get(&[shard::history::grave(table).0]).await;
        self.snapshot = imported;
        Ok(grave?[0].is_some())
    }

    pub fn catalog_epoch(&self) -> CatalogEpoch {
        self.catalog
    }

    /// Notes that it will not be run again, whatever it meets.
    pub fn forgo_rerun(&mut self) {
        self.on_conflict = OnConflict::Fail;
    }

    /// Has its changes wait for each row and then work on the newest version, as at READ COMMITTED.
    pub fn work_on_newest(&mut self) {
        self.footing = Footing::Newest;
    }

    pub fn set_lock_timeout(&mut self, timeout: Option<Duration>) {
        self.lock_timeout = timeout;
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
            rows.extend(rereading(|| self.get_some(keys)).await?);
        }
        Ok(rows)
    }

    async fn get_some(&self, keys: &[Key]) -> Result<Vec<Option<Bytes>>, TxnError> {
        let found = across_splits(|| self.read_all(keys)).await?;
        let doubts = found.iter().filter_map(|found| match found {
            Found::Certain(_) => None,
            Found::InDoubt(doubt) => Some(doubt),
        });
        let (known, router) = (Verdicts::default(), &self.shared.router);
        let verdicts = known.on(doubts, router, self.snapshot()).await?;
        let settle = |found| match found {
            Found::Certain(row) => Ok(row),
            Found::InDoubt(doubt) => verdicts.settle(doubt),
        };
        found.into_iter().map(settle).collect()
    }

    async fn read_all(&self, keys: &[Key]) -> Result<Vec<Found>, Refusal> {
        let (shares, order) = deal(&self.shared.router, keys.iter().cloned(), Key::slot);
        let reads = shares.iter().map(|(route, keys)| self.read(*route, keys));
        Ok(in_order(try_join_all(reads).await?, &order))
    }

    async fn read(&self, route: Route, keys: &[Key]) -> Result<Vec<Found>, Refusal> {
        let mut found = Vec::new();
        while found.len() < keys.len() {
            let (caller, keys) = (self.caller(route.slots), keys[found.len()..].to_vec());
            let verb = Read { caller, keys };
            found.extend(self.shared.router.call(&ToShard { route, verb }).await?);
        }
        Ok(found)
    }

    /// What a scan of `table` must show, for it to show all that has been written so far.
    pub fn own_writes_to(&self, table: TableId) -> OwnWrites {
        match self.written_tables.contains(&table) {
            true => OwnWrites::Seen,
            false => OwnWrites::Ignored,
        }
    }

    pub fn scan(&self, scan: Scan) -> Pages {
        Pages::new(self, scan)
    }

    /// Makes the changes, at all their shards at once, and says what each did.
    pub async fn write(&mut self, changes: Vec<(Key, Change)>) -> Result<Vec<Written>, TxnError> {
        let slots: Vec<_> = changes.iter().map(|(key, _)| key.slot()).collect();
        for (key, _) in &changes {
            if !self.written_tables.contains(&key.table()) {
                self.written_tables.push(key.table());
            }
        }
        let written = self.write_all(changes).await?;
        let changed = written.iter().position(Written::has_changed_row);
        self.home = self.home.or(changed.map(|place| slots[place]));
        Ok(written)
    }

    async fn write_all(&mut self, changes: Vec<(Key, Change)>) -> Result<Vec<Written>, Refusal> {
        let (router, slot) = (&self.shared.router, |(key, _): &(Key, Change)| key.slot());
        let (mut shares, mut order) = deal(router, changes, slot);
        self.enlist(shares.iter().map(|(route, _)| route.slots));
        loop {
            let writes: Vec<_> = shares.into_iter().map(|it| self.to_write(it)).collect();
            let routes = writes.iter().map(|write| write.route);
            match try_join_all(writes.iter().map(|write| router.call(write))).await {
                Err(Refusal::Ceded(_)) => {}
                answers => {
                    let written = routes.zip(answers?).map(|(route, (progress, written))| {
                        self.progress.set(route.slots, progress);
                        written
                    });
                    return Ok(in_order(written, &order));
                }
            }
            base::rare!("txn: a write is dealt again after a split");
            let pieces: Vec<_> = routes.flat_map(|it| router.routes(it.slots)).collect();
            let changes = in_order(writes.into_iter().map(|write| write.verb.changes), &order);
            (shares, order) = deal(router, changes, slot);
            // Both halves may have counted this write, so both must be seen to.
            for piece in pieces {
                if shares.iter().all(|(route, _)| *route != piece)
                    && !base::planted!("deal-a-write-to-one-half")
                {
                    shares.push((piece, Vec::new()));
                }
            }
        }
    }

    fn to_write(&self, (route, changes): (Route, Vec<(Key, Change)>)) -> ToShard<Write> {
        let verb = Write {
            caller: self.caller(route.slots),
            footing: self.footing,
            predecessor: self.predecessor.as_ref().map(|(txn, _)| *txn),
            seniority: self.seniority,
            on_conflict: self.on_conflict,
            lock_timeout: self.lock_timeout,
            changes,
        };
        ToShard { route, verb }
    }

    /// Tells its shards that it has ended, as dropping it would. It is then good only for a rerun.
    pub fn release(&mut self) {
        let enlisted = self.shared.writers.borrow_mut().remove(&self.id);
        if let (Some(enlisted), Some(outcome)) = (enlisted, self.outcome) {
            let (router, txn) = (&self.shared.router, self.id);
            for route in enlisted.into_iter().flat_map(|slots| router.routes(slots)) {
                router.send(route, Finish { txn, outcome });
            }
        }
    }

    pub(crate) fn caller(&self, slots: SlotRange) -> Caller {
        Caller {
            txn: self.id,
            snapshot: self.snapshot(),
            progress: self.progress.get(slots),
        }
    }

    /// Notes where locks may be taken, before any is.
    pub(crate) fn enlist(&self, ranges: impl Iterator<Item = SlotRange>) {
        let mut writers = self.shared.writers.borrow_mut();
        let enlisted = writers.entry(self.id).or_default();
        enlisted.extend(ranges.filter(|new| self.progress.get(*new).is_none()));
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if self.footing != Footing::Blind {
            self.shared.holds.snapshots.borrow_mut().remove(&self.id);
        }
        self.release();
    }
}
