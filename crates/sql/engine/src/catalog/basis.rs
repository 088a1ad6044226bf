//! A statement reads rows only under definitions that they suit.
//!
//! A transaction that has changed the catalog, or has followed another's extension of a table, sees
//! the latest definitions, though its snapshot may be older. Its statements may then use nothing
//! that others have changed in between, beyond extending it.

use std::rc::Rc;

use catalog::{Catalog, Depth, Meaning, Oid, Relation, SearchPath};
use coordinator::Transaction;
use planner::Plan;

use super::Draft;
use super::premises::check_meaning;
use crate::Failure;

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
            Some(oid) => Err(Failure::unseen_rows(plan.annex.catalog.table(*oid))),
            None => Ok(()),
        }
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
