//! Moves a transaction's snapshot forward when a write meets a newer row, instead of failing it.
//!
//! If nothing that the transaction has read has changed, it could as well have begun now. That is
//! still snapshot isolation, and CockroachDB calls it a *read refresh*. Rows that it has locked cannot
//! have changed, so one that locks all that it reads never has a conflict. But a lock is lost with its
//! shard's leader, so the shards are also asked whether the transaction still holds its locks.
//!
//! A draw from a sequence may be noted too. If another has drawn since, the transaction could not have
//! had its numbers by beginning now, and they would be below those of a commit that it follows.

use std::mem;
use std::rc::Rc;

use base::{Key, KeySpan, SharedCell, SlotRange, TableId, Timestamp};
use futures_util::future::{try_join_all, try_join3};
use oracle::{CatalogEpoch, Stamp};
use protocol::{Change, OnConflict, Reads, WriteBasis};
use types::ColumnSet;
use types::sequence::Run;

use crate::cursor::Openings;
use crate::fence::{Fence, Sights};
use crate::read_set::{ReadSet, add_table_tombstones};
use crate::snapshot::Snapshot;
use crate::transaction::Reach;
use crate::{Coordinator, Counter, Reader, Transaction, TxnError};

/// What a transaction above READ COMMITTED shares with all of its readers.
#[derive(Default)]
pub struct ReadTracker {
    pub read_set: ReadSet,
    /// The snapshot, if it has been refreshed.
    pub moved_to: Option<Timestamp>,
    /// The epoch of the last fence to which a read has moved it.
    pub moved_into: CatalogEpoch,
    /// Whether it may not move, as when the client knows it and so may read at it in some other way.
    pub is_fixed: bool,
    /// The last numbers that it has drawn from each sequence.
    draws: Vec<(Counter, Run)>,
    pub reads: ReadCounts,
    pub openings: Openings,
    /// Present at the default level.
    pub sights: Option<Sights>,
}

#[derive(Clone, Copy, Default)]
pub struct ReadCounts {
    pub begun: u64,
    pub under_way: usize,
}

impl ReadCounts {
    fn begin(self) -> Self {
        Self {
            begun: self.begun + 1,
            under_way: self.under_way + 1,
        }
    }

    fn end(self) -> Self {
        Self {
            under_way: self.under_way - 1,
            ..self
        }
    }
}

impl ReadTracker {
    /// All that must be unchanged for the snapshot to move.
    pub fn to_reads(&self, snapshot: Timestamp) -> Vec<Reads> {
        let by_column = self
            .sights
            .iter()
            .flat_map(|it| it.read_set.to_reads(snapshot));
        by_column
            .chain(self.read_set.clone().into_reads(snapshot))
            .chain(self.openings.to_reads(snapshot))
            .collect()
    }

    /// If so, a newer row at `key` is taken for a conflict without a try at moving the snapshot.
    pub fn has_read_what_is_changed_by(&self, key: &Key, change: &Change) -> bool {
        self.read_set.covers(key)
            || (self.sights.as_ref()).is_some_and(|it| it.has_read_what_is_changed_by(key, change))
    }
}

/// Keeps the snapshot where it is, or at the read's fence, for as long as one read or scan is using it.
pub struct ReadUnderWay(Rc<SharedCell<ReadTracker>>, Option<Rc<Fence>>);

impl ReadUnderWay {
    fn count(&self, count: fn(ReadCounts) -> ReadCounts) {
        let reads = &mut self.0.borrow_mut().reads;
        *reads = count(*reads);
        self.1.iter().for_each(|fence| fence.count_read(count));
    }
}

impl Drop for ReadUnderWay {
    fn drop(&mut self) {
        self.count(ReadCounts::end);
    }
}

impl Snapshot {
    pub fn begin_read(&self) -> Option<ReadUnderWay> {
        let read = ReadUnderWay(self.read_tracker.clone()?, self.fence.clone());
        read.count(ReadCounts::begin);
        Some(read)
    }
}

impl Reader {
    /// The snapshot, for a client. It will not move again.
    pub fn export_snapshot(&self) -> Timestamp {
        if !base::planted!("move-an-exported-snapshot") {
            self.fix_snapshot();
        }
        self.snapshot()
    }

    /// From now on the snapshot moves only while nobody else has drawn from this sequence.
    pub fn note_draw(&self, counter: Counter, run: Run) {
        let Some(read_tracker) = &self.snapshot.read_tracker else {
            return;
        };
        let read_tracker = &mut *read_tracker.borrow_mut();
        read_tracker.reads.begun += 1;
        match (read_tracker.draws.iter_mut()).find(|(it, _)| it.key == counter.key) {
            Some((_, last)) => read_tracker.is_fixed |= !run.follows(mem::replace(last, run)),
            None => read_tracker.draws.push((counter, run)),
        }
    }

    /// From now on a write that meets a newer row is a conflict.
    pub fn fix_snapshot(&self) {
        if let Some(read_tracker) = &self.snapshot.read_tracker {
            read_tracker.borrow_mut().is_fixed = true;
        }
    }
}

impl Transaction {
    /// What the shards are to do if any of these rows is newer than the snapshot.
    pub(crate) fn on_conflict_with(&self, changes: &[(Key, Change)]) -> OnConflict {
        let may_move = |read_tracker: &ReadTracker| {
            let is_unread = |(key, change): &(Key, Change)| {
                !read_tracker.has_read_what_is_changed_by(key, change)
            };
            let is_free = || read_tracker.reads.under_way == 0 && changes.iter().any(is_unread);
            !read_tracker.is_fixed && (self.has_retry_point() || is_free())
        };
        let is_plain = self.write_basis == WriteBasis::Snapshot
            && self.reach == Reach::Rows
            && !self.snapshot.is_imported;
        match &self.snapshot.read_tracker {
            Some(read_tracker) if is_plain && may_move(&read_tracker.borrow()) => {
                OnConflict::Refresh
            }
            _ => self.on_conflict,
        }
    }

    /// Whether another has changed any row of `table` since the snapshot.
    pub async fn has_missed_changes_to(&self, table: TableId) -> Result<bool, TxnError> {
        let now = (self.shared.while_holding_locks(self.shared.oracle.now())).await?;
        let reads = Reads {
            snapshot: self.snapshot(),
            keys: Vec::new(),
            spans: vec![(SlotRange::ALL, KeySpan::table(table))],
            columns: ColumnSet::ALL,
        };
        match self.verify(&reads, now.timestamp).await {
            Err(TxnError::StaleRead(_)) => Ok(true),
            verdict => verdict.map(|()| false),
        }
    }

    /// Moves the snapshot to the present, or fails with a conflict on `stale`.
    pub(crate) async fn refresh_reads(&mut self, stale: &Key) -> Result<(), TxnError> {
        let now = (self.shared.while_holding_locks(self.shared.oracle.now())).await?;
        let suits = self.shared.may_read_at(self.id, self.catalog_epoch(), now);
        match suits.await && self.refresh_to(now).await? {
            true => Ok(()),
            false => Err(TxnError::Conflict(stale.clone())),
        }
    }

    /// Moves the snapshot to the present, and so to its epoch, if nothing that it has read has changed
    /// and `suits` agrees. That is given a transaction whose snapshot is the new one.
    pub async fn try_refresh_across_epochs<E: From<TxnError>>(
        &mut self,
        suits: impl AsyncFnOnce(&Transaction) -> Result<bool, E>,
    ) -> Result<(), E> {
        let now = self.shared.while_holding_locks(self.shared.oracle.now());
        let now = now.await.map_err(TxnError::from)?;
        if self.has_plans_in_use()
            && !(self.shared.may_read_at(self.id, self.catalog_epoch(), now)).await
        {
            return Ok(());
        }
        if suits(&Transaction::new(&self.shared, now, WriteBasis::Snapshot)).await? {
            self.refresh_to(now).await?;
        }
        Ok(())
    }

    /// Whether it could.
    async fn refresh_to(&mut self, now: Stamp) -> Result<bool, TxnError> {
        let is_free = |it: &&Rc<SharedCell<ReadTracker>>| it.borrow().reads.under_way == 0;
        let Some(read_tracker) = self.snapshot.read_tracker.as_ref().filter(is_free).cloned()
        else {
            return Ok(false);
        };
        let (mut reads, draws, reads_begun) = {
            let read_tracker = read_tracker.borrow();
            let reads = read_tracker.to_reads(self.snapshot());
            (reads, read_tracker.draws.clone(), read_tracker.reads.begun)
        };
        if now.catalog != self.snapshot.catalog {
            add_table_tombstones(&mut reads);
        }
        reads.retain(|_| !base::planted!("refresh-without-checking"));
        let check_reads = try_join_all(reads.iter().map(|it| self.verify(it, now.timestamp)));
        let check_locks = async {
            match base::planted!("refresh-with-lost-locks") {
                true => Ok(()),
                false => self.confirm_locks().await,
            }
        };
        let coordinator = Coordinator(self.shared.clone());
        let is_last_draw = async |(counter, last): (Counter, Run)| {
            Ok::<_, TxnError>(coordinator.position_of(counter).await? == last.end())
        };
        let check_draws = try_join_all(draws.into_iter().map(is_last_draw));
        let are_last_draws = match try_join3(check_reads, check_locks, check_draws).await {
            Err(TxnError::StaleRead(_)) => return Ok(false),
            verdict => verdict?.2,
        };
        let mut read_tracker = read_tracker.borrow_mut();
        if read_tracker.reads.begun != reads_begun
            || read_tracker.is_fixed
            || are_last_draws.contains(&false)
        {
            return Ok(false);
        }
        base::rare!("txn: a snapshot is refreshed");
        read_tracker.moved_to = Some(now.timestamp);
        self.snapshot.move_to(&self.shared, now);
        Ok(true)
    }
}
