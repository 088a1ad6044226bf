//! The timestamp at which a transaction reads, with all that is noted of its reads there.
//!
//! It knows nothing of transactions. [`crate::isolation`] says when one takes a new snapshot.

pub(crate) mod arrival;
pub(crate) mod early_row;
pub(crate) mod fence_state;
pub(crate) mod fenced_read;
pub(crate) mod openings;
pub(crate) mod read_counts;
pub(crate) mod read_tracker;

use std::rc::{Rc, Weak};

use base::{Generation, Key, SharedCell, Timestamp};
use oracle::{CatalogEpoch, Stamp};
use types::ColumnSet;

use self::early_row::{EarlyRow, Unproven};
use self::fence_state::Fence;
use self::openings::Opening;
use self::read_tracker::ReadTracker;
use crate::column_read_set::ColumnReadSet;
use crate::coordinator::Shared;
use crate::holds::Held;
use crate::read_set::ReadSet;
use crate::{Interruption, TxnError};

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
    pub(crate) generation: Generation,
    pub is_imported: bool,
    pub(crate) held: Option<Rc<Held>>,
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
