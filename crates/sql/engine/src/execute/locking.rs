//! A statement that both takes explicit locks and reads, at the default level.
//!
//! What it reads must hold after its last lock, whichever came first (`coordinator::LockingReads`). Two
//! things are exempt, as at READ COMMITTED. One is its search for the rows to lock, which must come
//! first. The other is the locks that its own writes take, or nobody could store the sum of a busy table.
//!
//! An explicit lock that its function takes counts for the reads that follow it. Any earlier one may be
//! the search for what to lock. Triggers belong to its writes.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::rc::Rc;

use base::Key;
use catalog::Catalog;
use coordinator::{FenceKind, LockingReads, Mode, OwnReader, Reader, Transaction};
use planner::{PlanContext, Purpose};

use super::Context;
use crate::session::definition_fence::{check_columns, staleness_of};
use crate::{Cause, Failure};

#[derive(Default)]
pub struct Locking {
    reads: LockingReads,
    /// Whether it has asked for a lock itself, and not only through a function.
    has_own_lock: Cell<bool>,
    /// The session locks that it has taken, and has yet to tell its client of.
    session_locks: RefCell<Vec<(Key, Mode)>>,
}

impl Locking {
    pub fn of(plan_context: &PlanContext, txn: &Transaction) -> Option<Box<Self>> {
        let may_lock = plan_context.takes_explicit_locks || plan_context.reentry.happens;
        (may_lock && txn.has_fences()).then(Box::default)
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

    /// What a routine that is not volatile reads with, and the catalog in which it is bound.
    pub(super) fn lend_snapshot(&self) -> (Option<OwnReader>, Rc<Catalog>) {
        let run = self.run;
        let locking = run.locking.as_ref().map(|it| &it.reads);
        let catalog = run.lent_catalog.as_ref().unwrap_or(&run.catalog);
        (
            run.reader.as_ref().map(|it| it.lend(locking)),
            catalog.clone(),
        )
    }

    /// For each lock that it has just been given or refused.
    pub(super) fn note_explicit_lock(&self) {
        self.session_state.calls.count_explicit_lock();
        (self.run.locking.as_ref()).inspect(|it| it.has_own_lock.set(true));
        self.fence_later_reads();
    }

    pub(super) fn fence_later_reads(&self) {
        if let (Some(locking), Some(reader)) = (&self.run.locking, &self.run.reader) {
            locking.reads.note_lock(reader);
        }
    }

    pub(super) fn note_untold_session_lock(&self, key: &Key, mode: Mode) {
        if let Some(locking) = &self.run.locking {
            locking.session_locks.borrow_mut().push((key.clone(), mode));
        }
    }

    /// The outcome of a statement, or of one fetch from it, unless a read of it is older than a lock.
    pub(super) async fn check_reads_after_locks<T>(
        &self,
        mut outcome: Result<T, Failure>,
    ) -> Result<T, Failure> {
        if tells_of_reads(&outcome)
            && !self.run.is_speculative()
            && (!self.run.plan_context.partitioned.is_empty() || self.lends_locking_reads())
            && let Err(failure) =
                Box::pin(self.at_each_fence(async |kind| self.check_partitions(kind).await)).await
        {
            outcome = Err(failure);
        }
        let outcome = self.check_definitions_after_locks(outcome).await;
        match &self.run.locking {
            Some(locking) => Box::pin(self.conclude_locking(locking, outcome)).await,
            None => outcome,
        }
    }

    /// Makes a check of definitions. Failing it at the arrival fence only leaves the transaction stale.
    async fn at_each_fence(
        &self,
        check: impl AsyncFn(FenceKind) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        check(FenceKind::Lock).await?;
        if let Err(failure) = check(FenceKind::Arrival).await {
            self.run.reader()?.mark_stale(staleness_of(&failure));
        }
        Ok(())
    }

    /// The statement's reader, with its fence of this kind for a read of this purpose.
    fn reader_at(&self, kind: FenceKind, purpose: Purpose) -> Result<Cow<'_, Reader>, Failure> {
        let reader = self.run.reader()?;
        Ok(match kind {
            FenceKind::Lock => self.fenced(reader, purpose),
            FenceKind::Arrival => Cow::Borrowed(reader),
        })
    }

    /// Whether what its routines have read must hold after its last lock too.
    fn lends_locking_reads(&self) -> bool {
        self.run.locking.is_some() && self.run.plan_context.reentry.lends_snapshot
    }

    /// Which partitions a table has is part of what is read of it. The plan has that from the snapshot,
    /// and a check of the rows that were read cannot tell that there are now others to read.
    async fn check_partitions(&self, kind: FenceKind) -> Result<(), Failure> {
        let (then, mut read) = (&self.run.catalog, self.run.plan_context.partitioned.clone());
        if self.lends_locking_reads() {
            let draft = self.session_state.draft.borrow();
            let used = draft.relations_read().filter_map(|oid| then.table(oid));
            read.extend(
                used.filter(|it| it.partitioning.is_some())
                    .map(|it| (it.oid, Purpose::Read)),
            );
        }
        for (table, purpose) in read {
            let reader = self.reader_at(kind, purpose)?;
            let Some(later) = reader.in_epoch_of_fence(kind).await? else {
                continue;
            };
            let database = self.session_state.database_oid;
            let now = self.executor.catalogs.committed(database, &later).await?;
            let now = self.session_state.draft.borrow().over(&now);
            let partitions =
                |it: &Catalog| Vec::from_iter(it.descendants(table).iter().map(|it| it.oid));
            if partitions(then) != partitions(&now) {
                return Err(Failure::concurrent_definition(then.table(table)));
            }
        }
        Ok(())
    }

    /// The outcome, unless something that it has learned of definitions is older than a lock.
    pub(super) async fn check_definitions_after_locks<T>(
        &self,
        outcome: Result<T, Failure>,
    ) -> Result<T, Failure> {
        let (labels, failure) = (&self.run.plan_context.labels, outcome.as_ref().err());
        let minds_labels =
            labels.are_listed || failure.is_some_and(|it| labels.may_explain(&it.error));
        let lists_columns = !self.run.plan_context.listed_tables.is_empty();
        if (minds_labels || lists_columns || !self.run.kept.catalog_reads.is_empty())
            && !self.run.is_speculative()
            && tells_of_reads(&outcome)
        {
            let check = async |kind| self.check_definitions(kind, minds_labels).await;
            Box::pin(self.at_each_fence(check)).await?;
        }
        outcome
    }

    async fn check_definitions(&self, kind: FenceKind, minds_labels: bool) -> Result<(), Failure> {
        let reader = self.reader_at(kind, Purpose::Read)?;
        let Some(later) = reader.in_later_epoch_of_fence(kind).await? else {
            return Ok(());
        };
        let (catalogs, database) = (&self.executor.catalogs, self.session_state.database_oid);
        let now = catalogs.committed(database, &later).await?;
        check_columns(&self.run.plan_context, &now)?;
        if !minds_labels && self.run.kept.catalog_reads.is_empty() {
            return Ok(());
        }
        let draft = self.session_state.draft.borrow().clone();
        let (listed, now) = (draft.listed(&self.run.catalog), draft.over(&now));
        let then = listed.as_ref().unwrap_or(&self.run.catalog);
        if minds_labels {
            self.check_labels(&now)?;
        }
        match then.is_like(&now) {
            true => Ok(()),
            false => self.check_catalog_reads(&now),
        }
    }

    async fn conclude_locking<T>(
        &self,
        locking: &Locking,
        mut outcome: Result<T, Failure>,
    ) -> Result<T, Failure> {
        if tells_of_reads(&outcome)
            && locking.has_own_lock.get()
            && let Err(error) = locking.reads.check(self.run.reader()?).await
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

/// An error may come of what was read, as an answer does.
fn tells_of_reads<T>(outcome: &Result<T, Failure>) -> bool {
    outcome.as_ref().err().is_none_or(Failure::is_of_data)
}
