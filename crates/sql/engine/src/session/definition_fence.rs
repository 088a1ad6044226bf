//! At the default level, no definition that a statement goes by is older than a lock before it.
//!
//! Two instances of a program may each take a lock, look for a table, and migrate if it is missing.
//! The second must find it, though its snapshot is older and its coordinator has heard of no change.
//! The timestamp of the statement's fence tells of the epoch. If that is a later one, the snapshot
//! moves there, or what the statement goes by is the same in both, or it is a conflict.

use catalog::{Catalog, Object};
use catalog_store::{Admission, Catalogs, check_meaning};
use coordinator::{FenceKind, Interruption, Transaction, TxnError};
use planner::{Plan, PlanContext};
use types::{SqlError, SqlState};

use crate::{Failure, SessionState};

/// What is held to a fence.
#[derive(Clone, Copy)]
pub(crate) enum Subject<'a> {
    Plan(&'a Plan),
    /// A statement that could not be bound, with this error.
    Unbound(&'a SqlError),
    /// Something that any definition might bear on.
    Unknown,
}

impl SessionState {
    /// Whether `plan` must be [held to the fence](Self::hold_to_fence). That takes a timestamp,
    /// which a read would take anyway. So a mere lock is spared it, and so is a writer, since its
    /// commit checks every definition that it has used.
    pub(crate) fn must_hold_to_fence(&self, plan: &Plan, txn: &Transaction) -> bool {
        let it = &plan.plan_context;
        let only_locks = !it.locked.is_empty() && !it.reentry.happens;
        let writes = || !plan.written.is_empty() || self.draft.borrow().has_written_any_table();
        txn.is_behind_a_fence()
            && (it.reads_definitions || !(plan.used.is_empty() || only_locks || writes()))
    }

    /// `may_replan` is false in a routine that must keep to its caller's catalog.
    pub(crate) async fn hold_to_fence(
        &self,
        subject: Subject<'_>,
        may_replan: bool,
        catalogs: &Catalogs,
        txn: &mut Transaction,
    ) -> Result<Admission, Failure> {
        let Some(later) = txn.reader().in_epoch_of_fence(FenceKind::Lock).await? else {
            return Ok(Admission::Granted);
        };
        let (database, epoch) = (self.database_oid, txn.catalog_epoch());
        let (then, now) = (
            catalogs.committed(database, txn).await?,
            catalogs.committed(database, &later).await?,
        );
        let is_all_alike = || then.is_like(&now);
        let verdict = match subject {
            Subject::Plan(_) if !(self.draft.borrow()).is_behind(later.catalog_epoch(), txn) => {
                Ok(())
            }
            Subject::Plan(plan) => {
                let now = self.draft.borrow().over(&now);
                let needs = plan.permit.needs();
                needs.resolved.iter().try_for_each(|(oid, it)| {
                    match needs.lists_columns && !now.keeps_shape(it, *oid) {
                        true => Err(Failure::redefined_as(it.kind, &it.name)),
                        false => check_meaning(*oid, Some(it), &now),
                    }
                })
            }
            Subject::Unbound(error) if is_still_missing(error, &then, &now) => Ok(()),
            _ if is_all_alike() => Ok(()),
            _ => Err(Failure::concurrent_definition(None)),
        };
        // A reader of the system catalogs moves if it can. Otherwise its lookups are checked at its end.
        let had_better_move = || {
            may_replan
                && matches!(subject, Subject::Plan(it) if it.plan_context.reads_definitions)
                && !is_all_alike()
        };
        if verdict.is_ok() && !had_better_move() {
            return Ok(Admission::Granted);
        }
        self.refresh_across_epochs(catalogs, txn).await?;
        match txn.catalog_epoch() == epoch {
            true => verdict.map(|()| Admission::Granted),
            false => Ok(Admission::PlanAgain),
        }
    }

    /// Moves the snapshot if it can, when this coordinator has heard of a column that `plan` would leave out.
    /// If it cannot, or has not heard, the statement's end [checks for that](check_columns) at its fences.
    pub(crate) async fn follow_added_columns(
        &self,
        plan: &Plan,
        catalogs: &Catalogs,
        txn: &mut Transaction,
    ) -> Result<Admission, Failure> {
        let epoch = txn.catalog_epoch();
        // An audit must not fail for a fence, and the statement's end will meet the same outage.
        if let Ok(Some(later)) = txn.reader().in_epoch_of_fence(FenceKind::Arrival).await
            && let Ok(now) = catalogs.committed(self.database_oid, &later).await
            && check_columns(&plan.plan_context, &now).is_err()
        {
            self.refresh_across_epochs(catalogs, txn).await?;
        }
        Ok(match txn.catalog_epoch() == epoch {
            true => Admission::Granted,
            false => Admission::PlanAgain,
        })
    }

    /// For a statement that could not be bound. Gives back its `failure`, unless it should be bound again.
    pub(crate) async fn excuse_by_fence(
        &self,
        failure: Failure,
        catalogs: &Catalogs,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        if failure.cause != crate::Cause::Refused {
            return Err(failure);
        }
        let unbound = Subject::Unbound(&failure.error);
        if txn.is_behind_a_fence()
            && self.hold_to_fence(unbound, true, catalogs, txn).await? == Admission::PlanAgain
        {
            return Ok(());
        }
        self.note_failure_to_bind(&failure.error, catalogs, txn)
            .await;
        Err(failure)
    }

    /// An error such as "relation does not exist" is a read of the catalog, which a client or a handler
    /// can act on. So it leaves the transaction stale, if a definition that came before its statement
    /// might have prevented it.
    pub(crate) async fn note_failure_to_bind(
        &self,
        error: &SqlError,
        catalogs: &Catalogs,
        txn: &Transaction,
    ) {
        let (reader, database) = (txn.reader(), self.database_oid);
        let check = async {
            let Some(later) = reader.in_epoch_of_fence(FenceKind::Arrival).await? else {
                return Ok(());
            };
            let (then, now) = (
                catalogs.committed(database, txn).await?,
                catalogs.committed(database, &later).await?,
            );
            match now.objects().any(|it| may_prevent(error, it, &then)) {
                true => Err(Failure::concurrent_definition(None)),
                false => Ok(()),
            }
        };
        if let Err(failure) = check.await {
            reader.mark_stale(staleness_of(&failure));
        }
    }
}

/// Which columns a table has is part of what a `*` or a whole row reads. Fails if such a table has more in `now`.
pub(crate) fn check_columns(plan_context: &PlanContext, now: &Catalog) -> Result<(), Failure> {
    let (then, listed) = (&plan_context.catalog, &plan_context.listed_tables);
    let mut versions = listed
        .iter()
        .filter_map(|it| then.table(*it).zip(now.table(*it)));
    match versions.find(|(then, now)| now.columns.len() > then.columns.len()) {
        Some((grown, _)) => Err(Failure::concurrent_definition(Some(grown))),
        None => Ok(()),
    }
}

/// Whether `error` says that a relation does not exist, and all that is new since `then` has other names.
fn is_still_missing(error: &SqlError, then: &Catalog, now: &Catalog) -> bool {
    let is_unchanged = |old: &Object| now.object(old.oid()).as_ref() == Some(old);
    error.state == SqlState::UNDEFINED_TABLE
        && then.cluster() == now.cluster()
        && then.objects().all(is_unchanged)
        && !now.objects().any(|it| may_prevent(error, it, then))
}

/// Whether a statement that got `error` in the catalog `then` might be bound, given `object` as it is now.
/// A new object can only supply a name that was missing.
fn may_prevent(error: &SqlError, object: &Object, then: &Catalog) -> bool {
    match (then.object(object.oid()), object) {
        (None, Object::Extension(_)) => true,
        (None, new) => error.message.contains(new.name()),
        (Some(Object::Table(old)), Object::Table(new)) => {
            (old.schema, &old.name, &old.columns) != (new.schema, &new.name, &new.columns)
                // ON CONFLICT and GROUP BY can ask for a key.
                || old.all_indexes().count() != new.all_indexes().count() && needs_a_key(error)
        }
        (Some(old), new) => old != *new,
    }
}

fn needs_a_key(error: &SqlError) -> bool {
    [
        SqlState::INVALID_COLUMN_REFERENCE,
        SqlState::UNDEFINED_OBJECT,
        SqlState::GROUPING_ERROR,
    ]
    .contains(&error.state)
}

/// What a transaction's writes will get, once a check of definitions at its arrival fence has failed so.
pub(crate) fn staleness_of(failure: &Failure) -> TxnError {
    match failure.is_of_an_outage() {
        true => TxnError::Interrupted(Interruption::ShardUnavailable),
        false => TxnError::ActsOnStaleRead,
    }
}
