//! The one record of what a session has done that no rollback undoes.
//!
//! A statement or a transaction is retried unseen only if its client cannot tell. Whatever would
//! then be done twice, or be left done by a run that never happened, must be noted here.

use std::cell::Cell;

use crate::Cause;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    SetSequence,
    /// It has created, advanced or dropped a replication slot.
    ChangedSlot,
    /// It has cancelled or ended another session.
    Signalled,
    TookSessionLock,
    /// The statement that took it has failed, and has released it again.
    GaveBackSessionLock,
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

#[derive(Default)]
pub struct Effects(Cell<Forbidden>);

/// The retries that the effects so far rule out.
#[derive(Clone, Copy, Default)]
struct Forbidden {
    statement: bool,
    /// A second run of a statement whose first has succeeded.
    repeat: bool,
    transaction: bool,
    /// While it has any that it has taken, its transaction is not retried either.
    session_locks: u64,
    /// A retry of the transaction would have the same snapshot, and so lose the same race.
    later_snapshot: bool,
}

impl Effects {
    pub fn note(&self, effect: Effect) {
        let mut forbidden = self.0.get();
        match effect {
            Effect::SetSequence
            | Effect::ChangedSlot
            | Effect::Signalled
            | Effect::ReleasedSessionLock
            | Effect::MovedHeldCursor
            | Effect::EndedTransaction => {
                (forbidden.statement, forbidden.transaction) = (true, true);
            }
            // A statement that is retried first releases the session locks that it has taken.
            Effect::TookSessionLock => forbidden.session_locks += 1,
            Effect::GaveBackSessionLock => forbidden.session_locks -= 1,
            Effect::ImportedSnapshot => forbidden.later_snapshot = true,
            Effect::CalledVolatile => forbidden.repeat = true,
        }
        self.0.set(forbidden);
    }

    pub fn begin_block(&self) {
        self.0.take();
    }

    /// What earlier statements have done is no bar to retrying this one.
    pub fn begin_statement(&self) {
        self.0.update(|forbidden| Forbidden {
            statement: false,
            repeat: false,
            ..forbidden
        });
    }

    /// How many locks the transaction has taken for its session.
    pub fn session_locks(&self) -> u64 {
        self.0.get().session_locks
    }

    pub fn allow_statement_retry(&self) -> bool {
        !self.0.get().statement
    }

    pub fn allow_statement_repeat(&self) -> bool {
        self.allow_statement_retry() && !self.0.get().repeat
    }

    pub fn allow_transaction_retry(&self, cause: Cause) -> bool {
        let forbidden = self.0.get();
        let is_hopeless =
            forbidden.later_snapshot && matches!(cause, Cause::Conflict | Cause::Redefined);
        !forbidden.transaction && forbidden.session_locks == 0 && !is_hopeless
    }
}
