//! A statement that both takes explicit locks and reads, at the default level.
//!
//! What it reads must hold after its last lock, whichever came first (`coordinator::LockingReads`). Two
//! things are exempt, as at READ COMMITTED. One is its search for the rows to lock, which must come
//! first. The other is the locks that its own writes take, or nobody could store the sum of a busy table.

use std::borrow::Cow;
use std::cell::RefCell;

use base::Key;
use coordinator::{LockingReads, Mode, Reader, Transaction};
use planner::{PlanContext, Purpose};

use super::Context;
use crate::{Cause, Failure};

#[derive(Default)]
pub struct Locking {
    reads: LockingReads,
    /// The session locks that it has taken, and has yet to tell its client of.
    session_locks: RefCell<Vec<(Key, Mode)>>,
}

impl Locking {
    pub fn of(plan_context: &PlanContext, txn: &Transaction) -> Option<Box<Self>> {
        (plan_context.takes_explicit_locks && txn.has_fences()).then(Box::default)
    }
}

impl Context<'_> {
    /// `reader`, as it must be to read for this purpose.
    pub(super) fn fenced<'r>(&self, reader: &'r Reader, purpose: Purpose) -> Cow<'r, Reader> {
        match &self.run.locking {
            Some(locking) if purpose == Purpose::Read => Cow::Owned(locking.reads.reader(reader)),
            _ => Cow::Borrowed(reader),
        }
    }

    /// For each lock that it has just been given or refused.
    pub(super) fn note_explicit_lock(&self) {
        (self.run.locking.as_ref()).inspect(|it| it.reads.note_lock(&self.run.reader));
    }

    pub(super) fn note_untold_session_lock(&self, key: &Key, mode: Mode) {
        if let Some(locking) = &self.run.locking {
            locking.session_locks.borrow_mut().push((key.clone(), mode));
        }
    }

    /// The outcome of a statement, or of one fetch from it, unless a read of it is older than a lock.
    pub(super) async fn check_reads_after_locks<T>(
        &self,
        outcome: Result<T, Failure>,
    ) -> Result<T, Failure> {
        match &self.run.locking {
            Some(locking) => Box::pin(self.conclude_locking(locking, outcome)).await,
            None => outcome,
        }
    }

    async fn conclude_locking<T>(
        &self,
        locking: &Locking,
        mut outcome: Result<T, Failure>,
    ) -> Result<T, Failure> {
        if outcome.is_ok()
            && let Err(error) = locking.reads.check(&self.run.reader).await
        {
            outcome = Err(error.into());
        }
        let session_locks = locking.session_locks.take();
        // A conflict leaves no trace. Its client would take these again, and release them only once.
        if (outcome.as_ref()).is_err_and(|it| it.cause == Cause::Conflict) {
            self.session_state.give_back_locks(session_locks).await?;
        }
        outcome
    }
}
