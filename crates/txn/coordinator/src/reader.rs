//! Reads rows as of one snapshot, whatever its transaction goes on to do.

use std::rc::Rc;

use base::{Key, ShardId, Slot, SlotRange, TableId, Timestamp, TxnId};
use bytes::Bytes;
use futures_util::future::try_join_all;
use protocol::{Caller, Found, Read, Refusal, Route, ToShard};
use smallvec::SmallVec;
use types::ColumnSet;

use crate::coordinator::Shared;
use crate::in_doubt::{Verdicts, rereading};
use crate::read_set::ReadSet;
use crate::scatter::{across_splits, in_order, piece_length, scatter};
use crate::shard_progress::ShardProgress;
use crate::snapshot::Snapshot;
use crate::snapshot::fenced_read::FencedRead;
use crate::traffic::Meter;
use crate::{OwnWrites, TxnError};

/// The most keys in one read, so that the reply stays well within a frame.
const MAX_READ_KEYS: usize = 1024;

/// It shows what its transaction had written when it was made. It may show later writes too, unless
/// a [view](crate::Transaction::keep_view) is kept for it.
#[derive(Clone)]
pub struct Reader {
    pub(crate) shared: Rc<Shared>,
    pub(crate) txn: TxnId,
    pub(crate) snapshot: Snapshot,
    pub(crate) meter: Meter,
    pub(crate) progress: ShardProgress,
    pub(crate) written_tables: SmallVec<[TableId; 4]>,
}

/// The row at each of some keys, if there is one.
type Rows = Vec<Option<Bytes>>;

/// A read by key, of which only these columns will be used.
struct KeyRead<'a> {
    reader: &'a Reader,
    keys: &'a [Key],
    columns: ColumnSet,
}

impl FencedRead<Rows> for KeyRead<'_> {
    fn at(&mut self, timestamp: Timestamp) -> impl Future<Output = Result<Rows, TxnError>> {
        let (reader, keys) = (self.reader, self.keys);
        rereading(move || reader.get_some(keys, timestamp))
    }

    fn note_extent(&self, _: Option<&Rows>, read_set: &mut ReadSet) {
        self.keys.iter().for_each(|it| read_set.add_key(it));
    }

    fn are_alike(&self, one: &Rows, other: &Rows) -> bool {
        let mut pairs = one.iter().zip(other);
        pairs.all(|(one, other)| self.columns.are_alike(one.as_deref(), other.as_deref()))
    }
}

impl Reader {
    pub fn txn(&self) -> TxnId {
        self.txn
    }

    pub fn snapshot(&self) -> Timestamp {
        self.snapshot.current()
    }

    /// Whether its statement is [running early](crate::Transaction::run_early), and so may be run again.
    pub fn is_early(&self) -> bool {
        !self.snapshot.is_proven()
    }

    /// What this one reads is not in the read set, and shows none of its transaction's writes.
    #[must_use]
    pub fn detached(mut self) -> Self {
        self.written_tables.clear();
        self.untracked()
    }

    /// What this one reads is not in the read set, so no outcome may rest on it.
    #[must_use]
    pub fn untracked(mut self) -> Self {
        self.snapshot.timestamp = self.snapshot();
        (self.snapshot.read_tracker, self.snapshot.fence) = (None, None);
        self.snapshot.opening = None;
        self
    }

    /// The row at each key, if there is one.
    pub async fn get(&self, keys: &[Key]) -> Result<Vec<Option<Bytes>>, TxnError> {
        self.get_columns(keys, ColumnSet::ALL).await
    }

    /// The same, for a caller that will use only these columns. The others may be of a later version.
    pub async fn get_columns(
        &self,
        keys: &[Key],
        columns: ColumnSet,
    ) -> Result<Vec<Option<Bytes>>, TxnError> {
        self.snapshot.check_readable()?;
        let (_under_way, mut rows) = (self.snapshot.begin_read(), Vec::with_capacity(keys.len()));
        for keys in keys.chunks(MAX_READ_KEYS) {
            let read = &mut KeyRead {
                reader: self,
                keys,
                columns,
            };
            let found = match self.snapshot.fence {
                None => self.snapshot.read_fenced(&self.shared, columns, read).await,
                Some(_) => Box::pin(self.get_behind_fence(read)).await,
            };
            self.snapshot.check_generation(&self.shared)?;
            rows.extend(found?);
        }
        Ok(rows)
    }

    /// Rows that the transaction holds need no check, and a few others may need no second round trip.
    async fn get_behind_fence(&self, read: &mut KeyRead<'_>) -> Result<Rows, TxnError> {
        let (snapshot, keys, columns) = (&self.snapshot, read.keys, read.columns);
        let extent = |read_set: &mut ReadSet| keys.iter().for_each(|it| read_set.add_key(it));
        let rows = if snapshot.holds_all(keys) {
            read.at(self.snapshot()).await?
        } else if let Some(rows) = self.get_if_newest(keys).await? {
            snapshot.note_columns(columns, extent);
            rows
        } else {
            return snapshot.read_fenced(&self.shared, columns, read).await;
        };
        (snapshot.check_cursors_read(&self.shared, columns, extent)).await?;
        Ok(rows)
    }

    async fn get_some(&self, keys: &[Key], at: Timestamp) -> Result<Vec<Option<Bytes>>, TxnError> {
        if let ([key], Some(early)) = (keys, &self.snapshot.early_row)
            && early.key == *key
        {
            return Ok(vec![early.row.clone()]);
        }
        let found = across_splits(|| self.read_all(keys, at)).await?;
        let in_doubt = found.iter().filter_map(|found| match found {
            Found::Certain(_) => None,
            Found::InDoubt(doubt) => Some(doubt),
        });
        let (known, oracle) = (Verdicts::default(), &self.shared.oracle);
        let verdicts = known.on(in_doubt, oracle, at).await?;
        let settle = |found| match found {
            Found::Certain(row) => Ok(row),
            Found::InDoubt(doubt) => verdicts.settle(doubt),
        };
        found.into_iter().map(settle).collect()
    }

    async fn read_all(&self, keys: &[Key], at: Timestamp) -> Result<Vec<Found>, Refusal> {
        let (shares, order) = scatter(&self.shared.router, keys.to_vec(), Key::slot);
        let reads = shares
            .iter()
            .map(|(route, keys)| self.read(*route, keys, at));
        Ok(in_order(try_join_all(reads).await?, &order))
    }

    async fn read(&self, route: Route, keys: &[Key], at: Timestamp) -> Result<Vec<Found>, Refusal> {
        let own_writes = |key: &Key| self.own_writes_to(key.table());
        let mut found = Vec::new();
        while let rest @ [first, ..] = &keys[found.len()..] {
            let mut caller = self.caller(route.slots, own_writes(first));
            caller.snapshot = at;
            let alike = (rest.iter()).take_while(|key| own_writes(key) == own_writes(first));
            let sizes = alike.map(|key| key.as_bytes().len());
            let keys = rest[..piece_length(sizes, self.shared.host.limits().piece_bytes)].to_vec();
            let _trip = self.meter.leave_for([route.shard]);
            let verb = Read { caller, keys };
            found.extend(self.shared.router.call(&ToShard { route, verb }).await?);
        }
        Ok(found)
    }

    /// What a scan of `table` must show, for it to show all that had been written.
    pub fn own_writes_to(&self, table: TableId) -> OwnWrites {
        match self.written_tables.contains(&table) {
            true => OwnWrites::Seen,
            false => OwnWrites::Ignored,
        }
    }

    /// The shards that hold this slot, or all of them.
    pub fn shards(&self, slot: Option<Slot>) -> Vec<ShardId> {
        let routes = self
            .shared
            .router
            .routes(slot.map_or(SlotRange::ALL, SlotRange::only));
        routes.map(|route| route.shard).collect()
    }

    pub(crate) fn caller(&self, slots: SlotRange, own_writes: OwnWrites) -> Caller {
        Caller {
            txn: self.txn,
            snapshot: self.snapshot(),
            progress: (self.progress.get(slots)).filter(|_| own_writes == OwnWrites::Seen),
        }
    }
}
