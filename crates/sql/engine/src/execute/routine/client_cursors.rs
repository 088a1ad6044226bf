//! Lets routines fetch from the cursors that their client has declared, or has itself fetched from.
//!
//! Such a cursor goes only forward, and keeps no row that it has given. So while any statement may be
//! retried, each use of one is logged with what would take it back.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use types::SqlError;

use super::Rows;
use crate::ResultColumn;
use crate::execute::{Bookmark, Unfetched};

pub trait ClientCursor {
    fn columns(&self) -> &[ResultColumn];
    fn has_outlasted_transaction(&self) -> bool;
    /// It can give no rows until it has the loan back.
    fn lend(&self) -> Result<Loan, SqlError>;
    fn take_back(&self, loan: Loan);
    /// Frees its name, unless it is given its loan back.
    fn close(&self);
    fn is_closed(&self) -> bool;
}

pub struct Loan {
    pub rows: Unfetched,
    /// How many rows it has given.
    pub position: u64,
    pub is_on_a_row: bool,
}

/// How to take back one use of a cursor.
pub(super) enum Reversal {
    Fetch {
        rows: Rows,
        bookmark: Option<Bookmark>,
        was_on_a_row: bool,
    },
    Close(Loan),
    Impossible,
}

#[derive(Default)]
struct Log {
    uses: RefCell<Vec<(Rc<dyn ClientCursor>, Reversal)>>,
    /// How many there were when a statement last began, or began again.
    last_start: Cell<usize>,
}

#[derive(Default)]
pub struct ClientCursors {
    named: RefCell<Vec<(String, Weak<dyn ClientCursor>)>>,
    log: RefCell<Weak<Log>>,
}

/// How far the log had got when a statement began. It is kept for as long as any of these is.
pub struct LogPlace(Rc<Log>, usize);

impl ClientCursors {
    pub fn add(&self, name: &str, cursor: Weak<dyn ClientCursor>) {
        let mut named = self.named.borrow_mut();
        named.retain(|(_, it)| it.strong_count() > 0);
        named.push((name.to_owned(), cursor));
    }

    pub(super) fn find(&self, name: &str) -> Option<Rc<dyn ClientCursor>> {
        let named = self.named.borrow();
        let mut namesakes = named.iter().rev().filter(|it| it.0 == name);
        (namesakes.find_map(|it| it.1.upgrade())).filter(|it| !it.is_closed())
    }

    /// `None` if the client has no cursors.
    pub fn place(&self) -> Option<LogPlace> {
        (self.named.borrow().iter()).find(|it| it.1.strong_count() > 0)?;
        let log = self.log.borrow().upgrade().unwrap_or_default();
        self.log.replace(Rc::downgrade(&log));
        let length = log.uses.borrow().len();
        log.last_start.set(length);
        Some(LogPlace(log, length))
    }

    /// Whether a retry may go back to just where `cursor` now is, and not only to an earlier place.
    pub(super) fn needs_bookmark(&self, cursor: &Rc<dyn ClientCursor>) -> bool {
        self.log.borrow().upgrade().is_some_and(|log| {
            let uses = &log.uses.borrow()[log.last_start.get()..];
            !uses.iter().rev().any(|it| Rc::ptr_eq(&it.0, cursor))
        })
    }

    pub(super) fn note(&self, cursor: Rc<dyn ClientCursor>, reversal: Reversal) {
        if let Some(log) = self.log.borrow().upgrade() {
            log.uses.borrow_mut().push((cursor, reversal));
        }
    }
}

impl LogPlace {
    pub fn can_be_restored(&self) -> bool {
        let log = self.0.uses.borrow();
        !(log[self.1..].iter()).any(|it| matches!(it.1, Reversal::Impossible))
    }

    pub fn restore(&self) {
        self.0.last_start.set(self.1);
        for (cursor, reversal) in self.0.uses.borrow_mut().drain(self.1..).rev() {
            match (reversal, cursor.lend()) {
                (Reversal::Close(loan), _) => cursor.take_back(loan),
                (
                    Reversal::Fetch {
                        rows,
                        bookmark,
                        was_on_a_row,
                    },
                    Ok(mut loan),
                ) => {
                    loan.position -= rows.as_slice().len() as u64;
                    loan.is_on_a_row = was_on_a_row;
                    loan.rows.go_back(rows.into_iter().collect(), bookmark);
                    cursor.take_back(loan);
                }
                _ => unreachable!("a statement is retried only if its fetches can be taken back"),
            }
        }
    }
}
