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
use oracle::Stamp;
use protocol::{Change, OnConflict, Reads, WriteBasis};
use types::ColumnSet;
use types::sequence::Run;

use crate::read_set::add_table_tombstones;
use crate::snapshot::Snapshot;
use crate::snapshot::read_tracker::{ReadTracker, ReadUnderWay};
use crate::transaction::parts::Reach;
use crate::{Coordinator, Counter, Reader, Transaction, TxnError};

impl Snapshot {
    pub fn begin_read(&self) -> Option<ReadUnderWay> {
        let read_tracker = self.read_tracker.clone()?;
        Some(ReadUnderWay::begin(read_tracker, self.fence.clone()))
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
