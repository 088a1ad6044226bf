//! The one record of what a session has done that no rollback undoes.
//!
//! A statement or a transaction is retried unseen only if its client cannot tell. Whatever would
//! then be done twice, or be left done by a run that never happened, must be noted here. All else is
//! put back by `session::restore`.
//!
//! Statements nest, so each is judged by the effects since its own [`Mark`]. A procedure's COMMIT
//! rules out a retry of its CALL, but not of the statements that follow it.

use std::cell::{Cell, RefCell};

use base::Key;
use coordinator::Mode;

use crate::Cause;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Part of the block is durable, whatever becomes of the rest: a procedure has committed a write,
    /// or a replication slot has been created, moved or dropped.
    Committed,
    SetSequence,
    /// It has cancelled or ended another session.
    Signalled,
    TookSessionLock(Key, Mode),
    /// The statement that took it has failed, and has released it again.
    GaveBackSessionLock(Key, Mode),
    ReleasedSessionLock,
    /// It has read from a cursor that an earlier transaction declared WITH HOLD.
    MovedHeldCursor,
    /// A procedure has committed or rolled back, and gone on in another transaction.
    EndedTransaction,
    ImportedSnapshot,
    /// A second call may answer otherwise, or leave a gap in a sequence. That is the price of a
    /// lost race, but a statement that has lost none must not pay it.
    CalledVolatile,
}

/// Those of the open block.
#[derive(Default)]
pub struct Effects {
    tally: Cell<Tally>,
    /// While it has any, its transaction is not retried.
    session_locks: RefCell<LockCounts>,
}

/// How often the block has taken each lock for its session, since it last released one.
type LockCounts = imbl::OrdMap<(Key, Mode), usize>;

#[derive(Clone, Copy, Default)]
struct Tally {
    /// Counts the effects that must not happen twice.
    lasting: u64,
    volatile_calls: u64,
    has_committed: bool,
    /// A statement's retry puts the rows back, but a transaction's does not.
    has_moved_held_cursor: bool,
    /// A retry of the transaction would have the same snapshot, and so lose the same race.
    has_imported_snapshot: bool,
}

/// The effects up to some point in a block.
#[derive(Clone)]
pub struct Mark {
    tally: Tally,
    session_locks: LockCounts,
}

impl Effects {
    pub fn note(&self, effect: Effect) {
        let (mut tally, mut locks) = (self.tally.get(), self.session_locks.borrow_mut());
        match effect {
            Effect::Committed => (tally.lasting, tally.has_committed) = (tally.lasting + 1, true),
            Effect::SetSequence | Effect::Signalled | Effect::EndedTransaction => {
                tally.lasting += 1
            }
            Effect::ReleasedSessionLock => {
                tally.lasting += 1;
                locks.clear();
            }
            // A statement that is retried first gives back the session locks that it has taken.
            Effect::TookSessionLock(key, mode) => *locks.entry((key, mode)).or_default() += 1,
            Effect::GaveBackSessionLock(key, mode) => {
                if let Some((lock, count @ 2..)) = locks.remove_with_key(&(key, mode)) {
                    locks.insert(lock, count - 1);
                }
            }
            Effect::MovedHeldCursor => tally.has_moved_held_cursor = true,
            Effect::ImportedSnapshot => tally.has_imported_snapshot = true,
            Effect::CalledVolatile => tally.volatile_calls += 1,
        }
        self.tally.set(tally);
    }

    /// For the start of a block, or its end once the client knows of that.
    pub fn clear(&self) {
        self.tally.take();
        self.session_locks.borrow_mut().clear();
    }

    /// For a block that is between two transactions, so that no retry will go back past this point.
    pub fn clear_all_but_commits(&self) {
        let has_committed = self.has_committed();
        self.clear();
        self.tally.set(Tally {
            has_committed,
            ..Tally::default()
        });
    }

    pub fn mark(&self) -> Mark {
        Mark {
            tally: self.tally.get(),
            session_locks: self.session_locks.borrow().clone(),
        }
    }

    /// Each as often as it has been taken.
    pub fn session_locks_since(&self, mark: &Mark) -> impl Iterator<Item = (Key, Mode)> {
        let now = self.session_locks.borrow().clone();
        now.into_iter().flat_map(|(lock, count)| {
            let earlier = mark.session_locks.get(&lock).copied().unwrap_or(0);
            std::iter::repeat_n(lock, count.saturating_sub(earlier))
        })
    }

    pub fn has_committed(&self) -> bool {
        self.tally.get().has_committed
    }

    pub fn allow_statement_retry(&self, start: &Mark) -> bool {
        self.tally.get().lasting == start.tally.lasting
    }

    /// A second run of a statement whose first has succeeded.
    pub fn allow_statement_repeat(&self, start: &Mark) -> bool {
        self.allow_statement_retry(start)
            && self.tally.get().volatile_calls == start.tally.volatile_calls
    }

    pub fn allow_transaction_retry(&self, cause: Cause) -> bool {
        let tally = self.tally.get();
        let is_hopeless =
            tally.has_imported_snapshot && matches!(cause, Cause::Conflict | Cause::Redefined);
        tally.lasting == 0
            && !tally.has_moved_held_cursor
            && self.session_locks.borrow().is_empty()
            && !is_hopeless
    }
}
