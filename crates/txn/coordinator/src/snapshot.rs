//! As of when a transaction reads, which is all that its isolation level decides of its reads.
//!
//! | level | its snapshot | its commit |
//! |---|---|---|
//! | READ COMMITTED | is [refreshed](Transaction::refresh) for each statement | |
//! | REPEATABLE READ | is its start, or later if all that it has read is the same then | |
//! | none named | likewise, and its reads are [no older than its locks](crate::fence) | checks that no read was [stale](crate::freshness) |
//! | SERIALIZABLE | as at REPEATABLE READ | checks that none of what it read has changed |

use std::mem;
use std::rc::{Rc, Weak};

use base::{Generation, Key, SharedCell, Timestamp};
use oracle::{CatalogEpoch, Stamp, Unavailable};
use types::ColumnSet;

use crate::column_read_set::ColumnReadSet;
use crate::coordinator::Shared;
use crate::cursor::Opening;
use crate::early::{EarlyRow, Unproven};
use crate::fence::Fence;
use crate::holds::Held;
use crate::read_set::ReadSet;
use crate::refresh::ReadTracker;
use crate::{Interruption, Transaction, TxnError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Isolation {
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

#[derive(Clone)]
pub struct Snapshot {
    pub timestamp: Timestamp,
    /// That of its timestamp, unless it is imported.
    pub catalog: CatalogEpoch,
    generation: Generation,
    pub is_imported: bool,
    held: Option<Rc<Held>>,
    pub read_tracker: Option<Rc<SharedCell<ReadTracker>>>,
    /// Where reads are noted that are in no read set: those of a peek, if a rollback to a savepoint
    /// could release their locks.
    pub guarded_reads: Option<Rc<SharedCell<ReadSet>>>,
    /// What its reads must not be older than. Only one with a read set has any.
    pub fence: Option<Rc<Fence>>,
    /// What its reads must not be newer than, if it is a cursor's.
    pub opening: Option<Rc<Opening>>,
    /// Whether its statement locks or changes the rows that it finds.
    pub takes_rows: bool,
    /// Where its reads are noted a second time, for [`LockingReads`](crate::LockingReads).
    pub statement_read_set: Option<Rc<SharedCell<ColumnReadSet>>>,
    /// Alive while its statement is running early, and so has no timestamp to read at.
    pub unproven: Weak<Unproven>,
    pub early_row: Option<Rc<EarlyRow>>,
}

impl Snapshot {
    /// One that keeps no history, for a transaction that reads nothing.
    pub fn unheld(stamp: Stamp) -> Self {
        Self {
            timestamp: stamp.timestamp,
            catalog: stamp.catalog,
            generation: stamp.generation,
            is_imported: false,
            held: None,
            read_tracker: None,
            guarded_reads: None,
            fence: None,
            opening: None,
            takes_rows: false,
            statement_read_set: None,
            unproven: Weak::new(),
            early_row: None,
        }
    }

    pub fn held(shared: &Shared, stamp: Stamp) -> Self {
        let held = Some(shared.holds.hold(stamp.timestamp));
        Self {
            held,
            ..Self::unheld(stamp)
        }
    }

    /// Becomes a later snapshot, with the same read set.
    pub fn move_to(&mut self, shared: &Shared, stamp: Stamp) {
        let read_tracker = self.read_tracker.take();
        *self = Self::held(shared, stamp);
        self.read_tracker = read_tracker;
    }

    /// Its timestamp, or the one that it has since moved to.
    pub fn current(&self) -> Timestamp {
        let moved_to = self
            .read_tracker
            .as_ref()
            .and_then(|it| it.borrow().moved_to);
        moved_to.unwrap_or(self.timestamp)
    }

    /// That of its [`current`](Self::current) timestamp.
    pub fn epoch(&self) -> CatalogEpoch {
        let moved_into = self.read_tracker.as_ref().map(|it| it.borrow().moved_into);
        moved_into.map_or(self.catalog, |it| it.max(self.catalog))
    }

    pub fn is_proven(&self) -> bool {
        self.unproven.strong_count() == 0
    }

    pub fn check_readable(&self) -> Result<(), TxnError> {
        match self.is_proven() {
            true => Ok(()),
            false => Err(TxnError::Interrupted(Interruption::NeedsSnapshot)),
        }
    }

    /// Must succeed after a shard has answered at this snapshot, before any use is made of the answer.
    /// A shard that has commits of a later generation has said so by then.
    pub fn check_generation(&self, shared: &Shared) -> Result<(), TxnError> {
        shared.check_generation(self.generation)
    }

    pub fn note_keys<'a>(&self, keys: impl IntoIterator<Item = &'a Key> + Clone) {
        let add = |read_set: &mut ReadSet| {
            keys.clone()
                .into_iter()
                .for_each(|key| read_set.add_key(key))
        };
        self.note_columns(ColumnSet::ALL, add);
    }

    /// Only the default level goes by `columns`. At the others, any change to a row that was read counts.
    pub fn note_columns(&self, columns: ColumnSet, add: impl Fn(&mut ReadSet)) {
        if let Some(statement_read_set) = &self.statement_read_set {
            statement_read_set.borrow_mut().add(columns, &add);
        }
        if let Some(read_tracker) = &self.read_tracker {
            let read_tracker = &mut *read_tracker.borrow_mut();
            match &mut read_tracker.sights {
                Some(sights) => sights.read_set.add(columns, add),
                None => add(&mut read_tracker.read_set),
            }
        } else if let Some(guarded_reads) = &self.guarded_reads {
            let mut read_set = guarded_reads.borrow_mut();
            read_set.has_seen_past_snapshot = true;
            add(&mut read_set);
        }
    }
}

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
    /// only the peek shows as it is now is still a conflict.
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
