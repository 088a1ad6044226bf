//! The two rules that stand in for the locks which PostgreSQL's readers take.
//!
//! 1. A statement reads rows only under the definitions that they were written for. A transaction
//!    that has changed the catalog sees the latest definitions, though its snapshot may be older.
//!    Its statements may then use nothing that others have changed in between.
//! 2. A transaction that writes, locks rows or changes the catalog commits only if all that its
//!    statements used still means the same, and nobody is in the middle of changing it.
//!
//! Both compare committed catalogs. What the transaction has changed itself it has locked, so that
//! stays as it was in them.

use std::rc::Rc;

use binder::definition::{Claim, Hold};
use catalog::{Catalog, Meaning, Oid, Relation, SearchPath};
use coordinator::Transaction;
use planner::Plan;

use super::Draft;
use super::admission::admits;
use crate::Failure;

/// What gives a statement's objects their meaning.
pub struct Basis {
    /// That of the statement's snapshot, without the transaction's own changes.
    pub catalog: Rc<Catalog>,
    pub path: SearchPath,
}

/// What an object meant when a transaction first used it. At READ COMMITTED each may be of another
/// catalog, so this keeps none.
pub struct Used {
    meaning: Option<Meaning>,
    path: SearchPath,
}

impl Used {
    fn check(&self, oid: Oid, later: &Catalog) -> Result<(), Failure> {
        if later.keeps_meaning(self.meaning.as_ref(), oid, &self.path) {
            return Ok(());
        }
        Err(match &self.meaning {
            Some(then) => Failure::redefined_as(then.kind, &then.name),
            None => Failure::redefined(later.object(oid).as_ref()),
        })
    }
}

impl Basis {
    /// Fails unless `later` has all that `plan` uses as this has it.
    pub(super) fn check_plan(&self, plan: &Plan, later: &Catalog) -> Result<(), Failure> {
        plan.used
            .iter()
            .try_for_each(|oid| self.use_of(*oid).check(*oid, later))?;
        let mut written = (plan.written.iter()).filter_map(|it| self.catalog.table(it.oid));
        match written.find(|it| !admits(later, it.oid, it.version)) {
            Some(table) => Err(Failure::concurrent_definition(Some(table))),
            None => Ok(()),
        }
    }

    fn use_of(&self, oid: Oid) -> Used {
        Used {
            meaning: self.catalog.meaning_of(oid, &self.path),
            path: self.path.clone(),
        }
    }
}

impl Draft {
    /// The first rule.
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

    pub(super) fn note_uses(&mut self, plan: &Plan, basis: &Basis) {
        for oid in &plan.used {
            if !self.uses.contains_key(oid) {
                let used = basis.use_of(*oid);
                if used.meaning.as_ref().is_some_and(Meaning::is_whole) {
                    self.used_bytes += basis.catalog.weight_of(*oid);
                }
                self.uses.insert(*oid, used.into());
            }
        }
    }

    /// The second rule, but for changes that are under way.
    pub(super) fn check_uses(&self, committed: &Catalog) -> Result<(), Failure> {
        if base::planted!("commit-whatever-was-read") {
            return Ok(());
        }
        (self.uses.iter()).try_for_each(|(oid, used)| used.check(*oid, committed))
    }

    /// Those of the relations that it has used, and of `more`, which another is changing.
    pub(super) fn contested(&self, more: &[Oid], catalog: &Catalog, txn: base::TxnId) -> Vec<Oid> {
        if !catalog.has_gates() || base::planted!("commit-whatever-was-read") {
            return Vec::new();
        }
        let is_contested = |oid: &Oid| {
            // Under its lock, a gate can only be one whose keeper has gone.
            (catalog.gate(oid.of_readers_gate())).is_some_and(|gate| gate.keeper != txn)
                && !self.holds(&Claim::Object(*oid), Hold::Rely)
        };
        let used = self.uses.keys().chain(more).copied();
        used.filter(is_contested).collect()
    }
}
