//! The readers of one statement, which keep a [peek](Transaction::peek) from users' code.
//!
//! A peek's reads are never checked, so they are safe only where a lock stands behind them. The engine
//! takes such locks for its own reads. A user's function takes none, so it must read at the transaction's
//! own snapshot, where its reads are tracked. The types enforce that: a routine can be lent only an
//! [`OwnReader`], and only this module makes one.

use std::ops::Deref;
use std::rc::Rc;

use crate::snapshot::fence_state::Fence;
use crate::{Awaited, LockingReads, Opening, Reader, Transaction};

/// Reads as its transaction's isolation level promises. Above READ COMMITTED, its reads are tracked.
#[derive(Clone)]
pub struct OwnReader(Reader);

/// Dereferences to the reader for the engine's own reads, which may be a peek's.
pub struct StatementReader {
    own: OwnReader,
    /// Present if the statement runs in a peek, above READ COMMITTED.
    peek: Option<Box<Reader>>,
}

impl Transaction {
    /// For a statement that begins now. `takes_rows` says whether it locks or changes the rows that it finds.
    pub fn statement_reader(&self, takes_rows: bool) -> StatementReader {
        let present = self.reader().taking_rows(takes_rows);
        // Where no read is tracked a peek's snapshot is as good as another: at READ COMMITTED, and in
        // the transactions that the server begins for itself.
        if self.set_aside.is_empty() || self.own_snapshot().read_tracker.is_none() {
            return OwnReader(present).into();
        }
        let mut own = Reader {
            snapshot: self.own_snapshot().clone(),
            ..present.clone()
        };
        // A peek follows a lock, and at the default level no read may be older than a lock.
        if own.snapshot.with_sights(|_| ()).is_some() {
            own.snapshot.fence = Some(Fence::on_lock(self.id));
        }
        StatementReader {
            own: OwnReader(own.taking_rows(takes_rows)),
            peek: Some(present.into()),
        }
    }
}

impl StatementReader {
    /// The reader for whatever a user's expression reads or learns.
    pub fn own(&self) -> &Reader {
        &self.own.0
    }

    /// The reader for a routine that is not volatile. Its reads count among the statement's `locking` reads.
    pub fn lend(&self, locking: Option<&LockingReads>) -> OwnReader {
        locking.map_or_else(|| self.own.clone(), |it| OwnReader(it.reader(self.own())))
    }

    /// As [`Reader::open_cursor`].
    pub fn open_cursor(&mut self, awaited: Awaited) -> Option<Rc<Opening>> {
        assert!(self.peek.is_none(), "no cursor is opened in a peek");
        self.own.0.open_cursor(awaited)
    }
}

impl From<OwnReader> for StatementReader {
    fn from(own: OwnReader) -> Self {
        Self { own, peek: None }
    }
}

impl Deref for StatementReader {
    type Target = Reader;

    fn deref(&self) -> &Reader {
        self.peek.as_deref().unwrap_or(self.own())
    }
}
