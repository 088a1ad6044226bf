//! Writes sorted rows in bulk, at keys that nobody has touched. See [`Load`].

use base::{ClusterVersion, Key, SlotRange, TableId, Timestamp};
use bytes::Bytes;
use futures_util::future::try_join_all;
use protocol::{Load, Refusal, Route, ToShard, packed_rows};

use crate::scatter::across_splits;
use crate::transaction::parts::Terms;
use crate::transaction::promises::Marks;
use crate::transaction::savepoint_stack::Activity;
use crate::{Coordinator, Transaction, TxnError};

/// [Packed](protocol::pack_row) rows, in the order of their keys.
#[derive(Clone)]
pub struct Lot {
    pub table: TableId,
    pub slots: SlotRange,
    pub rows: Bytes,
}

impl Lot {
    pub fn each(&self) -> impl Iterator<Item = (Key, Bytes)> {
        let key = |bytes| Key::from_bytes(bytes).expect("a key was packed");
        packed_rows(&self.rows).map(move |it| (key(it.key), self.rows.slice_ref(it.row)))
    }

    fn only(&self, mut places: Vec<u32>) -> Self {
        places.sort_unstable();
        let (all, mut rows) = ((0..).zip(packed_rows(&self.rows)), Vec::new());
        let kept = all.filter(|(place, _)| places.binary_search(place).is_ok());
        (kept.take(places.len())).for_each(|(_, it)| rows.extend_from_slice(it.whole));
        Self {
            rows: rows.into(),
            ..*self
        }
    }
}

impl Coordinator {
    /// Whether every shard takes loads, and leaves the tombstones that those must heed.
    pub fn may_load(&self) -> bool {
        self.0.router.cluster_version() >= ClusterVersion::V8
    }

    /// Those of each shard, in order, as far as it knows.
    pub fn slots_by_shard(&self) -> Vec<SlotRange> {
        (self.0.router.routes(SlotRange::ALL).map(|it| it.slots)).collect()
    }
}

impl Transaction {
    /// Writes the rows whose keys have no lock or version, and have had no version `since` then.
    /// Returns the others, which are for ordinary changes to settle. That may be all of them.
    pub async fn load(&mut self, lots: &[Lot], since: Timestamp) -> Result<Vec<Lot>, TxnError> {
        self.check_settled()?;
        // A rollback to a savepoint needs an undo record of each row.
        if self.savepoints.in_force().is_some()
            || !self.may_wait()
            || self.shared.router.cluster_version() < ClusterVersion::V8
        {
            return Ok(lots.to_vec());
        }
        self.savepoints.activity = Activity::Writing;
        (self.terms, self.has_changed_rows) = (Terms::default(), true);
        // No promise covers a spill.
        self.marks = Marks::Forgone;
        lots.iter().try_for_each(|it| self.note_table(it.table))?;
        self.join_shards_of(lots).await?;
        let left = try_join_all(lots.iter().map(|it| self.load_lot(it, since))).await;
        let left = self
            .snapshot
            .check_generation(&self.shared)
            .and(left.map_err(TxnError::from))?;
        self.savepoints.activity = Activity::Settled;
        Ok(left)
    }

    /// Makes a write of nothing wherever it has made none.
    async fn join_shards_of(&mut self, lots: &[Lot]) -> Result<(), Refusal> {
        loop {
            let routes = lots
                .iter()
                .flat_map(|it| self.shared.router.routes(it.slots));
            let mut new = Vec::from_iter(routes.filter(|it| self.progress.get(it.slots).is_none()));
            new.dedup();
            if new.is_empty() {
                return Ok(());
            }
            self.enlist(new.iter().map(|it| it.slots));
            let shares = new.into_iter().map(|it| (it, Vec::new())).collect();
            drop(self.write_shares(self.snapshot(), shares, None).await?);
        }
    }

    async fn load_lot(&self, lot: &Lot, since: Timestamp) -> Result<Lot, Refusal> {
        let router = &self.shared.router;
        let send = |route: Route| {
            let (caller, rows) = (self.caller(route.slots), lot.rows.clone());
            let verb = Load {
                caller,
                since,
                rows,
            };
            async move { router.call(&ToShard { route, verb }).await }
        };
        let left = across_splits(|| try_join_all(router.routes(lot.slots).map(send))).await?;
        Ok(lot.only(left.concat()))
    }
}
