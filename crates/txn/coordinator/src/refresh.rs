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
use protocol::{Change, Footing, OnConflict, Reach, Reads};
use types::sequence::Run;

use crate::notes::Notes;
use crate::{Coordinator, Counter, Reader, Transaction, TxnError};

/// What a transaction above READ COMMITTED shares with all of its readers.
#[derive(Default)]
pub struct ReadSet {
    pub notes: Notes,
    /// The snapshot, if it has been refreshed.
    pub moved_to: Option<Timestamp>,
    /// Whether it may not move, as when the client knows it and so may read at it in some other way.
    pub is_fixed: bool,
    /// The last numbers that it has drawn from each sequence.
    draws: Vec<(Counter, Run)>,
    reads_begun: u64,
    reads_under_way: usize,
}

/// Keeps the snapshot where it is, for as long as one read or scan is using it.
pub struct ReadUnderWay(Rc<SharedCell<ReadSet>>);

impl Drop for ReadUnderWay {
    fn drop(&mut self) {
        self.0.borrow_mut().reads_under_way -= 1;
    }
}

impl Reader {
    pub(crate) fn begin_read(&self) -> Option<ReadUnderWay> {
        let shared = self.snapshot.read_set.as_ref()?;
        let mut read_set = shared.borrow_mut();
        read_set.reads_begun += 1;
        read_set.reads_under_way += 1;
        Some(ReadUnderWay(shared.clone()))
    }

    /// The snapshot, for a client. It will not move again.
    pub fn export_snapshot(&self) -> Timestamp {
        if !base::planted!("move-an-exported-snapshot") {
            self.fix_snapshot();
        }
        self.snapshot()
    }

    /// From now on the snapshot moves only while nobody else has drawn from this sequence.
    pub fn note_draw(&self, counter: Counter, run: Run) {
        let Some(read_set) = &self.snapshot.read_set else {
            return;
        };
        let read_set = &mut *read_set.borrow_mut();
        read_set.reads_begun += 1;
        match (read_set.draws.iter_mut()).find(|(it, _)| it.key == counter.key) {
            Some((_, last)) => read_set.is_fixed |= !run.follows(mem::replace(last, run)),
            None => read_set.draws.push((counter, run)),
        }
    }

    /// From now on a write that meets a newer row is a conflict.
    pub fn fix_snapshot(&self) {
        if let Some(read_set) = &self.snapshot.read_set {
            read_set.borrow_mut().is_fixed = true;
        }
    }
}

impl Transaction {
    /// What the shards are to do if any of these rows is newer than the snapshot.
    pub(crate) fn on_conflict_with(&self, changes: &[(Key, Change)]) -> OnConflict {
        let may_move = |read_set: &ReadSet| {
            let is_unread = |(key, _): &(Key, Change)| !read_set.notes.covers(key);
            !read_set.is_fixed && read_set.reads_under_way == 0 && changes.iter().any(is_unread)
        };
        let is_plain = self.footing == Footing::Snapshot
            && self.reach == Reach::Rows
            && !self.snapshot.is_imported;
        match &self.snapshot.read_set {
            Some(read_set) if is_plain && may_move(&read_set.borrow()) => OnConflict::Refresh,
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
        };
        match self.verify(&reads, now.timestamp).await {
            Err(TxnError::StaleRead(_)) => Ok(true),
            verdict => verdict.map(|()| false),
        }
    }

    /// Moves the snapshot to the present, or fails with a conflict on `stale`.
    pub(crate) async fn refresh_reads(&mut self, stale: &Key) -> Result<(), TxnError> {
        let conflict = || TxnError::Conflict(stale.clone());
        let read_set = self.snapshot.read_set.clone().ok_or_else(conflict)?;
        let now = (self.shared.while_holding_locks(self.shared.oracle.now())).await?;
        let (notes, draws, reads_begun) = {
            let read_set = read_set.borrow();
            // Another epoch may have other tables, or other rows in them.
            if now.catalog != self.snapshot.catalog || read_set.reads_under_way > 0 {
                return Err(conflict());
            }
            (
                read_set.notes.clone(),
                read_set.draws.clone(),
                read_set.reads_begun,
            )
        };
        let reads = notes.into_reads(self.snapshot());
        let check_reads = async {
            match &reads {
                Some(reads) if !base::planted!("refresh-without-checking") => {
                    self.verify(reads, now.timestamp).await
                }
                _ => Ok(()),
            }
        };
        let check_locks = async {
            match base::planted!("refresh-with-lost-locks") {
                true => Ok(()),
                false => self.confirm_locks().await,
            }
        };
        let coordinator = Coordinator(self.shared.clone());
        let check_draw =
            async |(counter, last): (Counter, Run)| match coordinator.position_of(counter).await?
                == last.end()
            {
                true => Ok(()),
                false => Err(conflict()),
            };
        let check_draws = try_join_all(draws.into_iter().map(check_draw));
        match try_join3(check_reads, check_locks, check_draws).await {
            Err(TxnError::StaleRead(_)) => return Err(conflict()),
            verdict => _ = verdict?,
        }
        let mut read_set = read_set.borrow_mut();
        if read_set.reads_begun != reads_begun || read_set.is_fixed {
            return Err(conflict());
        }
        base::rare!("txn: a snapshot is refreshed");
        read_set.moved_to = Some(now.timestamp);
        self.snapshot.move_to(&self.shared, now);
        Ok(())
    }
}
