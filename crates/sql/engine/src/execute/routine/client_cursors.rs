//! Lets routines fetch from the cursors that their client has declared, or has itself fetched from.
//!
//! Such a cursor goes only forward, and keeps no row that it has given. So while any statement may be
//! retried, each use of one is logged with what would take it back. A held cursor outlives a transaction
//! that its client is told to run again, so the uses of those are logged until it has been answered.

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
    held_uses: Rc<HeldUses>,
}

/// Weak, since a client closes a cursor by dropping it.
type HeldUses = RefCell<Vec<(Weak<dyn ClientCursor>, Reversal)>>;

/// How far the log had got when a statement began. It is kept for as long as any of these is.
pub struct LogPlace {
    log: (Rc<Log>, usize),
    held_uses: (Rc<HeldUses>, usize),
}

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
        Some(LogPlace {
            log: (log, length),
            held_uses: (self.held_uses.clone(), self.held_uses.borrow().len()),
        })
    }

    /// Whether a retry may go back to just where `cursor` now is, and not only to an earlier place.
    pub(super) fn needs_bookmark(&self, cursor: &Rc<dyn ClientCursor>) -> bool {
        self.log.borrow().upgrade().is_some_and(|log| {
            let uses = &log.uses.borrow()[log.last_start.get()..];
            !uses.iter().rev().any(|it| Rc::ptr_eq(&it.0, cursor))
        })
    }

    pub(super) fn note(&self, cursor: Rc<dyn ClientCursor>, reversal: Reversal) {
        if cursor.has_outlasted_transaction() {
            (self.held_uses.borrow_mut()).push((Rc::downgrade(&cursor), reversal));
        } else if let Some(log) = self.log.borrow().upgrade() {
            log.uses.borrow_mut().push((cursor, reversal));
        }
    }

    /// For an answer, a commit or a savepoint, since what those rows led to may now stand, and for a
    /// rollback, which leaves a cursor where it is.
    pub fn settle_held(&self) {
        self.held_uses.take();
    }

    pub fn add_to_footprint(&self, footprint: &mut base::prefetch::Footprint) {
        footprint.add_shared(&self.held_uses);
    }

    /// The client has moved this one itself, and goes on from what it has seen.
    pub fn settle(&self, cursor: &dyn ClientCursor) {
        (self.held_uses.borrow_mut()).retain(|it| !std::ptr::addr_eq(it.0.as_ptr(), cursor));
    }

    /// Puts back the rows that routines have taken from held cursors, and that are not settled.
    pub fn take_back_held(&self) {
        take_back_since(&self.held_uses, 0);
    }
}

fn take_back_since(uses: &HeldUses, start: usize) {
    let mut uses = uses.borrow_mut();
    let start = start.min(uses.len());
    for (cursor, reversal) in uses.drain(start..).rev() {
        if let Some(cursor) = cursor.upgrade() {
            reversal.apply_to(&*cursor);
        }
    }
}

impl Reversal {
    /// A cursor whose fetch has failed stays unable to give rows.
    fn apply_to(self, cursor: &dyn ClientCursor) {
        match self {
            Self::Close(loan) => cursor.take_back(loan),
            Self::Fetch {
                rows,
                bookmark,
                was_on_a_row,
            } => {
                if let Ok(mut loan) = cursor.lend() {
                    loan.position -= rows.as_slice().len() as u64;
                    loan.is_on_a_row = was_on_a_row;
                    loan.rows.go_back(rows.into_iter().collect(), bookmark);
                    cursor.take_back(loan);
                }
            }
            Self::Impossible => {}
        }
    }
}

impl LogPlace {
    pub fn can_be_restored(&self) -> bool {
        let (uses, held_uses) = (self.log.0.uses.borrow(), self.held_uses.0.borrow());
        let of_held = held_uses.iter().skip(self.held_uses.1).map(|it| &it.1);
        let mut reversals = uses[self.log.1..].iter().map(|it| &it.1).chain(of_held);
        !reversals.any(|it| matches!(it, Reversal::Impossible))
    }

    pub fn restore(&self) {
        let (log, start) = &self.log;
        log.last_start.set(*start);
        for (cursor, reversal) in log.uses.borrow_mut().drain(*start..).rev() {
            reversal.apply_to(&*cursor);
        }
        take_back_since(&self.held_uses.0, self.held_uses.1);
    }
}
