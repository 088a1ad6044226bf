//! A cursor that PL/pgSQL has opened. Its query is evaluated as it is fetched, and so with the rights
//! and settings of whoever fetches. It keeps the rows that it has come to, and can move either way.

use std::cell::Cell;
use std::mem;
use std::rc::{Rc, Weak};

use types::{SqlError, SqlState};

use super::outcome::Outcome;
use super::{Nest, Rows, Unstarted};
use crate::execute::{Bookmark, Held, Reading, SavepointNumber};
use crate::{Failure, ResultColumn};

pub(super) struct Cursor {
    pub outcome: Outcome,
    /// Its statement, if that is to run at its first fetch.
    unstarted: Option<Rc<Unstarted>>,
    /// The row that it is on, counted from 1. It may be just before the first, or just after the last.
    pub position: usize,
    pub opened_after: SavepointNumber,
    /// Set while it is being read, and for good if that fails.
    is_taken: bool,
    /// Counts the reads of its query that have failed, or have had an effect which a retry would undo
    /// and not have again. No statement that has made such a read is retried.
    lasting_reads: u64,
    /// Shared by the statements that have begun since its query was last read, and may be retried.
    next_read: Weak<FirstRead>,
    /// Its query once that has ended, if a retry may go back into it.
    ended: Option<Box<Reading>>,
    has_bookmarks: bool,
}

/// How many rows a cursor had before a statement first read its query, and where that query then was.
type FirstRead = Cell<Option<(usize, Bookmark)>>;

/// A [`Cursor`] as a statement found it.
pub(super) struct Place {
    position: usize,
    lasting_reads: u64,
    first_read: Rc<FirstRead>,
    unstarted: Option<Rc<Unstarted>>,
}

/// What a client is given of a [`Cursor`]: the rows that it has yet to come to.
pub enum Remainder {
    Read(Held),
    Unread(Box<Reading>),
    Unstarted(Rc<Unstarted>),
}

impl Cursor {
    pub fn new(outcome: Outcome) -> Self {
        Self {
            outcome,
            unstarted: None,
            position: 0,
            opened_after: SavepointNumber::default(),
            is_taken: false,
            lasting_reads: 0,
            next_read: Weak::new(),
            ended: None,
            has_bookmarks: false,
        }
    }

    pub fn unstarted(statement: Rc<Unstarted>) -> Self {
        let outcome = Outcome::described_by(&statement.description);
        Self {
            unstarted: Some(statement),
            ..Self::new(outcome)
        }
    }

    pub fn place(&mut self) -> Place {
        let first_read = self.next_read.upgrade().unwrap_or_default();
        self.next_read = Rc::downgrade(&first_read);
        Place {
            position: self.position,
            lasting_reads: self.lasting_reads,
            first_read,
            unstarted: self.unstarted.clone(),
        }
    }

    pub fn can_go_back_to(&self, place: &Place) -> bool {
        self.lasting_reads == place.lasting_reads
    }

    /// Rows whose making had no effects are kept, and given again.
    pub fn go_back_to(&mut self, place: &Place) {
        (self.position, self.next_read) = (place.position, Rc::downgrade(&place.first_read));
        if let Some(statement) = &place.unstarted {
            (self.unstarted, self.is_taken) = (Some(statement.clone()), false);
            self.outcome.rows = Rows::default();
        }
        if let Some((count, bookmark)) = place.first_read.take() {
            let reading = self.outcome.unread.take().or(self.ended.take());
            let reading = self
                .outcome
                .unread
                .insert(reading.expect("no read has failed"));
            reading.go_back_to(bookmark);
            self.outcome.rows.truncate(count);
        }
    }

    /// How many rows it must read to have `count`.
    fn lacks(&self, name: &str, count: i64) -> Result<u64, SqlError> {
        if self.is_taken {
            let message = format!("portal \"{name}\" cannot be run");
            return Err(SqlError::new(
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                message,
            ));
        }
        let missing = count.saturating_sub(self.outcome.rows.as_slice().len() as i64);
        Ok(self
            .outcome
            .unread
            .as_ref()
            .map_or(0, |_| missing.max(0) as u64))
    }

    fn begin_read(&mut self) -> Option<(Box<Reading>, Rows)> {
        let mut reading = self.outcome.unread.take()?;
        (self.is_taken, self.lasting_reads) = (true, self.lasting_reads + 1);
        if let Some(first_read) = mem::take(&mut self.next_read).upgrade()
            && let Some(bookmark) = reading.bookmark()
        {
            first_read.set(Some((self.outcome.rows.as_slice().len(), bookmark)));
            self.has_bookmarks = true;
        }
        Some((reading, mem::take(&mut self.outcome.rows)))
    }

    fn end_read(&mut self, reading: Box<Reading>, rows: Rows, has_ended: bool) {
        self.lasting_reads -= u64::from(!reading.has_made_a_lasting_read());
        (self.outcome.rows, self.is_taken) = (rows, false);
        match has_ended {
            true => self.ended = self.has_bookmarks.then_some(reading),
            false => self.outcome.unread = Some(reading),
        }
    }

    pub fn into_remainder(self) -> Option<(Vec<ResultColumn>, Remainder)> {
        let columns = self.outcome.columns().filter(|_| !self.is_taken)?.to_vec();
        if let Some(statement) = self.unstarted {
            return Some((columns, Remainder::Unstarted(statement)));
        }
        let (rows, share) = self.outcome.rows.after(self.position);
        let Some(mut reading) = self.outcome.unread else {
            return Some((columns, Remainder::Read(Held::new(rows, share))));
        };
        reading.put_back(rows);
        Some((columns, Remainder::Unread(reading)))
    }
}

impl Nest<'_> {
    /// Reads on until the cursor has as many rows as are `needed` from its position, or has no more.
    pub(super) async fn read_cursor(
        &mut self,
        name: &str,
        needed: impl FnOnce(i64) -> i64,
    ) -> Result<(), Failure> {
        let cursor = self.session_state.calls.cursor(name)?;
        let is_just_opened = self.just_opened.take().is_some_and(|it| it == name);
        if cursor.borrow().unstarted.is_some() {
            self.catch_up().await?;
            let statement = cursor.borrow_mut().unstarted.take().expect("none has run");
            cursor.borrow_mut().is_taken = true;
            let rows = (statement.run(self.executor, self.session_state, self.txn)).await?;
            let cursor = &mut *cursor.borrow_mut();
            (cursor.outcome.rows, cursor.is_taken) = (rows, false);
        }
        let needed = needed(cursor.borrow().position as i64);
        let missing @ 1.. = cursor.borrow().lacks(name, needed)? else {
            return Ok(());
        };
        // This may lose a race, which must not harm the cursor.
        self.catch_up().await?;
        let Some((mut reading, rows)) = cursor.borrow_mut().begin_read() else {
            return Ok(());
        };
        if is_just_opened {
            reading.extend_opening();
        }
        let mut sink = self.collector();
        sink.rows = rows;
        let fetching = (self.executor).fetch(
            &mut reading,
            missing,
            (self.session_state, self.txn),
            &mut sink,
        );
        let count = Box::pin(fetching).await?;
        cursor
            .borrow_mut()
            .end_read(reading, sink.rows, count < missing);
        Ok(())
    }
}
