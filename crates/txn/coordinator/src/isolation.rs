//! As of when a transaction reads, which is all that its isolation level decides of its reads.
//!
//! | level | its snapshot | its commit |
//! |---|---|---|
//! | READ COMMITTED | is [refreshed](Transaction::refresh) for each statement | |
//! | REPEATABLE READ | is its start, or later if all that it has read is the same then | |
//! | none named | likewise, and its reads are [no older than its locks](crate::fence) | checks that no read was [stale](crate::freshness) |
//! | SERIALIZABLE | as at REPEATABLE READ | checks that none of what it read has changed |

use std::mem;
use std::rc::Rc;

use base::{Generation, Timestamp};
use oracle::{CatalogEpoch, Stamp, Unavailable};

use crate::snapshot::{Isolation, Snapshot};
use crate::{Transaction, TxnError};

impl Transaction {
    pub fn snapshot(&self) -> Timestamp {
        self.snapshot.current()
    }

    /// Its snapshot, whatever peeks are open.
    pub(crate) fn own_snapshot(&self) -> &Snapshot {
        self.set_aside.first().unwrap_or(&self.snapshot)
    }

    pub fn catalog_epoch(&self) -> CatalogEpoch {
        self.snapshot.epoch()
    }

    pub fn isolation(&self) -> Isolation {
        self.isolation
    }

    /// Sets the level of a transaction that has yet to read or write.
    pub fn isolate(&mut self, isolation: Isolation) {
        self.isolation = isolation;
        match isolation {
            Isolation::ReadCommitted => self.work_on_newest(),
            _ => self.snapshot.read_tracker = Some(Rc::default()),
        }
    }

    /// Takes a transaction at READ COMMITTED to the default level, between two of its statements. The
    /// new snapshot has every version that it has locked or written over, so it could have begun there.
    pub async fn raise_to_default_level(&mut self) -> Result<(), TxnError> {
        assert_eq!(self.isolation, Isolation::ReadCommitted);
        self.refresh().await?;
        (self.write_basis, self.is_raised) = (crate::WriteBasis::Snapshot, true);
        self.isolate(Isolation::RepeatableRead);
        self.fence_reads(None);
        Ok(())
    }

    /// Whether any of its statements has had a snapshot of its own.
    pub fn has_been_read_committed(&self) -> bool {
        self.isolation == Isolation::ReadCommitted || self.is_raised
    }

    /// That in which its snapshot was taken.
    pub fn generation(&self) -> Generation {
        self.snapshot.generation
    }

    /// Has a transaction that has yet to read or write do so as of an earlier time.
    pub fn import_snapshot(&mut self, timestamp: Timestamp) {
        assert!(timestamp <= self.id.start(), "a snapshot is of the past");
        self.snapshot.timestamp = timestamp;
        self.snapshot.is_imported = true;
        // Its client has asked for the past, which is as good as naming a level.
        (self.snapshot.read_tracker.iter()).for_each(|it| it.borrow_mut().sights = None);
        self.snapshot.held = Some(self.shared.holds.hold(timestamp));
    }

    /// If so, its [epoch](Self::catalog_epoch) is not that of its snapshot.
    pub fn has_imported_snapshot(&self) -> bool {
        self.snapshot.is_imported
    }

    /// From now on it sees all that was acknowledged before this call. Its readers do not.
    pub async fn refresh(&mut self) -> Result<(), TxnError> {
        assert!(
            self.snapshot.read_tracker.is_none(),
            "reads are of one snapshot"
        );
        self.snapshot = self.fresh_snapshot().await?;
        Ok(())
    }

    /// The same at any level, for one that has read nothing yet.
    pub async fn move_snapshot(&mut self) -> Result<(), TxnError> {
        let fresh = self.fresh_snapshot().await?;
        let read_tracker = self.snapshot.read_tracker.take();
        (read_tracker.iter()).for_each(|it| it.borrow_mut().moved_to = None);
        self.snapshot = Snapshot {
            read_tracker,
            ..fresh
        };
        Ok(())
    }

    /// The same at any level, until [`end_peek`](Self::end_peek). Peeks may nest. What is read
    /// meanwhile is not checked at the commit, so whatever depends on it needs a lock, and it counts
    /// as read if a rollback to a savepoint releases that. Above READ COMMITTED, to change a row that
    /// only the peek shows as it is now is still a conflict. Users' code [never reads](crate::OwnReader) in one.
    pub async fn peek(&mut self) -> Result<(), TxnError> {
        let mut fresh = self.fresh_snapshot().await?;
        if self.isolation != Isolation::ReadCommitted {
            fresh.guarded_reads = self.savepoints.guarded_reads().cloned();
        }
        self.set_aside.push(mem::replace(&mut self.snapshot, fresh));
        Ok(())
    }

    pub fn end_peek(&mut self) {
        self.snapshot = self.set_aside.pop().expect("a peek has begun");
    }

    /// Ends any peeks that a statement left open when it failed, or was dropped.
    pub fn end_all_peeks(&mut self) {
        if let Some(own) = self.set_aside.drain(..).next() {
            self.snapshot = own;
        }
    }

    async fn fresh_snapshot(&self) -> Result<Snapshot, TxnError> {
        self.snapshot.check_readable()?;
        self.snapshot_from(self.shared.oracle.now()).await
    }

    pub(crate) async fn snapshot_from(
        &self,
        stamp: impl Future<Output = Result<Stamp, Unavailable>>,
    ) -> Result<Snapshot, TxnError> {
        let shared = &self.shared;
        let stamp = shared.while_holding_locks(stamp).await?;
        // A recovery may have discarded what the old one has shown.
        if !base::planted!("renew-a-discarded-snapshot") {
            self.snapshot.check_generation(shared)?;
        }
        Ok(Snapshot::held(shared, stamp))
    }
}
