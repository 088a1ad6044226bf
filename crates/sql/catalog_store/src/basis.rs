//! A statement reads rows only under definitions that they suit.
//!
//! A transaction that has changed the catalog, or has followed another's extension of a table, sees
//! the latest definitions, though its snapshot may be older. Its statements may then use nothing
//! that others have changed in between, beyond extending it.

use std::rc::Rc;

use base::TxnId;
use binder::definition::AccessChange;
use catalog::{Catalog, Depth, Index, Meaning, Oid, Relation, SearchPath, Table};
use coordinator::{CatalogEpoch, Plans, Stamp, Transaction};
use failure::Failure;
use futures_util::future::LocalBoxFuture;
use planner::Plan;

use super::premises::{Occasion, check_meaning};
use super::{Catalogs, Draft};

/// What gives a statement's objects their meaning.
pub struct Basis {
    pub catalog: Rc<Catalog>,
    pub path: SearchPath,
}

impl Basis {
    /// Fails unless `plan`, were it bound in `later`, would suit the rows that this is the basis of.
    pub(super) fn check_plan(&self, plan: &Plan, later: &Catalog) -> Result<(), Failure> {
        for &oid in &plan.used {
            let then = self.meaning_of(oid, Depth::Definition);
            check_meaning(oid, then.as_deref(), later)?;
            let Some((then, now)) = self.catalog.table(oid).zip(later.table(oid)) else {
                continue;
            };
            let is_written = plan.written.iter().any(|it| it.oid == oid);
            let has_moved = then.id != now.id && !base::planted!("follow-a-table-to-new-storage");
            if has_moved || (is_written && then.version < now.only_extended_since()) {
                return Err(Failure::concurrent_definition(Some(then)));
            }
        }
        Ok(())
    }

    pub(super) fn meaning_of(&self, oid: Oid, depth: Depth) -> Option<Rc<Meaning>> {
        self.catalog.meaning_of(oid, depth, &self.path).map(Rc::new)
    }
}

impl Draft {
    /// `basis` is that of the statement's snapshot, without the transaction's own changes.
    pub(super) fn check_snapshot_suits(
        &self,
        plan: &Plan,
        basis: &Basis,
        txn: &Transaction,
    ) -> Result<(), Failure> {
        let Some(own) = &self.own else { return Ok(()) };
        if let Some(view) = self.view_in(txn)
            && !base::planted!("read-old-rows-under-a-new-definition")
        {
            basis.check_plan(plan, &view.committed)?;
        }
        match plan.used.iter().find(|oid| own.newer_rows.contains(*oid)) {
            Some(oid) => Err(Failure::unseen_rows(plan.plan_context.catalog.table(*oid))),
            None => Ok(()),
        }
    }

    /// The same of a routine that a running statement has come to call.
    pub fn check_snapshot_suits_routine(&self, oid: Oid, txn: &Transaction) -> Result<(), Failure> {
        if let Some(view) = self.view_in(txn)
            && let Some(now) = view.committed.routine(oid)
            && !view.then.routine(oid).is_some_and(|it| it.is_like(now))
        {
            return Err(Failure::redefined_as(now.kind.word(), &now.name));
        }
        Ok(())
    }

    /// The same of an index that a running statement has come to name.
    pub fn check_snapshot_suits_index(&self, index: Oid) -> Result<(), Failure> {
        let Some(view) = self.view() else {
            return Ok(());
        };
        match (view.then.relation(index), view.committed.relation(index)) {
            (Some(Relation::Index(then, _)), Some(Relation::Index(now, _)))
                if then.id == now.id =>
            {
                Ok(())
            }
            (Some(Relation::Index(table, _)), _) => {
                Err(Failure::concurrent_definition(Some(table)))
            }
            _ => Ok(()),
        }
    }
}

impl Plans for Catalogs {
    fn suit<'a>(
        &'a self,
        txn: TxnId,
        epoch: CatalogEpoch,
        later: Stamp,
    ) -> LocalBoxFuture<'a, bool> {
        let later = self.coordinator.begin_at(later);
        let verdict = async move {
            let later = &later;
            let (database, draft) = self.sessions.draft_of(txn)?;
            let view = draft.view().filter(|it| it.epoch >= epoch);
            let seen = match view {
                Some(view) => view.committed.clone(),
                None => self.loaded(database, epoch)?,
            };
            let now = self.committed(database, later).await.ok()?;
            // A cursor may have been planned before the transaction went on from its snapshot's catalog.
            let versions = |oid| {
                seen.table(oid)
                    .into_iter()
                    .chain(view.and_then(|it| it.then.table(oid)))
            };
            let catalogs = [Some(&seen), view.map(|it| &it.then)].into_iter().flatten();
            let unread =
                (catalogs.filter(|_| draft.premises.may_read_any_table)).flat_map(|it| it.tables());
            let mut tables = draft.premises.read().flat_map(versions).chain(unread);
            let is_stored_alike = |old: &Rc<Table>| {
                now.table(old.oid).is_some_and(|new| {
                    let is_kept =
                        |index: &Index| new.index(index.oid).is_some_and(|it| it.id == index.id);
                    new.id == old.id && old.indexes.iter().all(is_kept)
                })
            };
            // The statement has been authorized, and must not see what was stored after a revocation.
            let roles = seen.cluster().roles().map(|it| it.oid);
            let mut guarded = draft.premises.read().chain(roles).chain([database]);
            let is_revoked =
                |oid| AccessChange::between(&seen, &now, oid).is_some_and(|it| it.is_revocation);
            Some(
                tables.all(is_stored_alike)
                    && !guarded.any(is_revoked)
                    && draft.check(&now, Occasion::Advance).is_ok(),
            )
        };
        Box::pin(async { verdict.await == Some(true) })
    }
}
