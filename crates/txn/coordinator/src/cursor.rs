//! Keeps from a cursor every commit that follows its opening.
//!
//! A cursor reads at its transaction's snapshot, which may [move](crate::refresh) while no read is under
//! way. What it will read is not known ahead, so each read is checked as it is made:
//!
//! ```text
//!  opening       snapshot
//!     |-------------|--- A      A was the same at the opening:  the cursor gives it
//!                               otherwise:  a conflict, since no one snapshot has both
//! ```
//!
//! A cursor that awaits its first fetch is spared that conflict where it can be. If its keys are known,
//! the snapshot moves only if those are unchanged. If not, a statement that only reads moves the snapshot
//! only when it must.
//!
//! A queue's cursor takes whichever rows are free, and others are always changing those. So its search
//! is not checked, and it passes over the rows that it would not have found at its opening.

use std::collections::BTreeSet;
use std::rc::{Rc, Weak};

use base::{Key, Timestamp, TxnId};
use bytes::Bytes;
use futures_util::future::{try_join, try_join_all};
use protocol::{Reads, Refusal, Written};
use types::ColumnSet;

use crate::coordinator::Shared;
use crate::read_set::ReadSet;
use crate::snapshot::Snapshot;
use crate::snapshot::openings::{Awaited, Opening, Openings};
use crate::{Reader, Transaction, TxnError};

impl Opening {
    pub(crate) fn is_before(&self, timestamp: Timestamp) -> bool {
        self.is_dated.get() && self.timestamp.get() < timestamp
    }

    fn date(&self, timestamp: Timestamp) {
        self.timestamp.update(|it| it.max(timestamp));
        self.is_dated.set(true);
    }

    /// Dates it at the present. `reader` is the cursor's.
    pub async fn date_now(&self, reader: &Reader) -> Result<(), TxnError> {
        let shared = &reader.shared;
        let now = async { Ok(shared.while_holding_locks(shared.oracle.now()).await?) };
        let (now, newest) = try_join(now, reader.snapshot.newest_shown(shared)).await?;
        self.date(newest.max(now.timestamp));
        Ok(())
    }

    /// Makes the next fetch part of the opening, which nothing else may have followed.
    pub fn extend(&self) {
        self.is_dated.set(false);
    }

    /// Dates it, if this fetch was part of it.
    pub async fn end_fetch(&self, reader: &Reader, has_read_all: bool) -> Result<(), TxnError> {
        self.awaited.take();
        match self.is_dated.get() {
            true => {}
            false if has_read_all => self.date(reader.snapshot()),
            false => self.date(reader.snapshot.newest_shown(&reader.shared).await?),
        }
        Ok(())
    }
}

impl Reader {
    /// For a statement that locks or changes the rows that it finds. No cursor puts off a move for it.
    #[must_use]
    pub fn taking_rows(mut self, takes_rows: bool) -> Self {
        self.snapshot.takes_rows = takes_rows;
        self
    }

    /// Makes this the reader of a cursor. Gives `None` at READ COMMITTED, or if it is another
    /// cursor's reader, whose date it then keeps.
    pub fn open_cursor(&mut self, awaited: Awaited) -> Option<Rc<Opening>> {
        let snapshot = &mut self.snapshot;
        let read_tracker =
            (snapshot.read_tracker.as_ref()).filter(|_| snapshot.opening.is_none())?;
        let opening = Rc::new(Opening {
            timestamp: snapshot.current().into(),
            is_dated: false.into(),
            is_of_a_queue: matches!(awaited, Awaited::FreeRows),
            awaited: awaited.into(),
        });
        let Openings(all) = &mut read_tracker.borrow_mut().openings;
        all.retain(|it| it.strong_count() > 0);
        all.push(Rc::downgrade(&opening));
        snapshot.opening = Some(opening.clone());
        Some(opening)
    }

    /// Whether this is the reader of a queue's cursor, and the snapshot has moved past its opening.
    pub fn is_past_opening_of_queue(&self) -> bool {
        (self.snapshot.opening.as_ref())
            .is_some_and(|it| it.is_of_a_queue && it.is_before(self.snapshot()))
    }

    /// If so, what was at `keys` when the cursor was opened.
    pub async fn rows_at_opening_of_queue(
        &self,
        keys: &[Key],
    ) -> Result<Option<Vec<Option<Bytes>>>, TxnError> {
        let is_passed = |_: &_| self.is_past_opening_of_queue();
        let Some(opening) = self.snapshot.opening.as_ref().filter(is_passed) else {
            return Ok(None);
        };
        let mut earlier = self.clone().untracked();
        earlier.snapshot.timestamp = opening.timestamp.get();
        Box::pin(earlier.get(keys)).await.map(Some)
    }

    /// Fails if this is a cursor's reader, and the rows that it has just locked tell of a later commit.
    /// At the default level a locked row may have newer values, as in PostgreSQL, but may not be new.
    /// A queue's cursor passes over one that is.
    pub async fn check_locked(
        &self,
        keys: &[Key],
        written: &mut [Written],
    ) -> Result<(), TxnError> {
        if let Some(rows) = self.rows_at_opening_of_queue(keys).await? {
            let new = written
                .iter_mut()
                .zip(rows)
                .filter(|(_, row)| row.is_none());
            new.for_each(|(written, _)| *written = Written::Skipped);
            return Ok(());
        }
        let (snapshot, now) = (&self.snapshot, self.snapshot());
        if !snapshot
            .opening
            .as_ref()
            .is_some_and(|it| it.is_before(now))
        {
            return Ok(());
        }
        let is_default_level = snapshot.with_sights(|_| ()).is_some();
        let columns = match is_default_level {
            true => ColumnSet::NONE,
            false => ColumnSet::ALL,
        };
        let counts = |it: &Written| match it {
            Written::Locked(_) => true,
            Written::Skipped => false,
            _ => !is_default_level,
        };
        let locked = keys.iter().zip(&*written).filter(|(_, it)| counts(it));
        let extent = |read_set: &mut ReadSet| locked.for_each(|(key, _)| read_set.add_key(key));
        Box::pin(snapshot.check_since_opening(&self.shared, now, columns, extent)).await
    }
}

impl Snapshot {
    /// Whether a cursor of its transaction is open, and is to show nothing as late as `timestamp`.
    pub(crate) fn has_cursor_before(&self, timestamp: Timestamp) -> bool {
        self.read_tracker.as_ref().is_some_and(|read_tracker| {
            let Openings(all) = &read_tracker.borrow().openings;
            (all.iter().filter_map(Weak::upgrade)).any(|it| it.is_before(timestamp))
        })
    }

    /// Fails if a cursor has just read what was otherwise at its opening.
    pub async fn check_cursors_read(
        &self,
        shared: &Shared,
        columns: ColumnSet,
        extent: impl FnOnce(&mut ReadSet),
    ) -> Result<(), TxnError> {
        if self.opening.as_ref().is_none_or(|it| it.is_of_a_queue) {
            return Ok(());
        }
        Box::pin(async {
            let read_at = self.newest_shown(shared).await?;
            (self.check_since_opening(shared, read_at, columns, extent)).await
        })
        .await
    }

    async fn check_since_opening(
        &self,
        shared: &Shared,
        read_at: Timestamp,
        columns: ColumnSet,
        extent: impl FnOnce(&mut ReadSet),
    ) -> Result<(), TxnError> {
        let Some(opening) = self.opening.as_ref().filter(|it| it.is_before(read_at)) else {
            return Ok(());
        };
        let mut read_set = ReadSet::default();
        extent(&mut read_set);
        let Some(reads) = read_set.into_reads(opening.timestamp.get()) else {
            return Ok(());
        };
        if base::planted!("show-a-cursor-later-commits") {
            return Ok(());
        }
        // A shard passes over the rows that its asker has written, and those may have been newer.
        let stranger = TxnId(read_at);
        let checks = Vec::from_iter(exactly(columns).map(|columns| Reads {
            columns,
            ..reads.clone()
        }));
        let verify = |reads| shared.router.verify(stranger, reads, read_at);
        let verdict = try_join_all(checks.iter().map(verify)).await;
        self.check_generation(shared)?;
        match verdict {
            Ok(_) => Ok(()),
            Err(Refusal::Conflict(key)) => Err(TxnError::Conflict(key)),
            Err(refusal) => Err(refusal.into()),
        }
    }
}

/// Sets that add up to `columns`, and that a shard compares by value. Given all columns at once, it would
/// object to any later version, even one that follows the read.
fn exactly(columns: ColumnSet) -> impl Iterator<Item = ColumnSet> {
    let sets = match columns == ColumnSet::ALL {
        true => ColumnSet::HALVES.to_vec(),
        false => vec![columns],
    };
    sets.into_iter()
}

impl Transaction {
    /// Whether others may have changed what a cursor awaits.
    pub async fn has_outdated_cursor(&self) -> Result<bool, TxnError> {
        let Some(read_tracker) = &self.snapshot.read_tracker else {
            return Ok(false);
        };
        let mut tables = BTreeSet::new();
        for awaited in (read_tracker.borrow().openings).awaited_before(Timestamp(u64::MAX)) {
            let Awaited::Tables(own) = awaited else {
                return Ok(true);
            };
            tables.extend(own);
        }
        for table in tables {
            if self.has_missed_changes_to(table).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
