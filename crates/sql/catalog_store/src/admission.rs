//! Lets a statement run: it waits at the gates that would fail its commit, follows the changes that
//! it can, and has its premises recorded.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use binder::definition::{Claim, Hold};
use catalog::{Catalog, Gate, Oid, SearchPath};
use coordinator::{IfHeld, Isolation, Transaction, Txn};
use failure::Failure;
use planner::Plan;

use super::basis::Basis;
use super::premises::Intent;
use super::stored::Entry;
use super::{Author, Catalogs, Draft, Occasion};

#[derive(PartialEq, Eq)]
pub enum Admission {
    Granted,
    /// The transaction now sees a later catalog.
    PlanAgain,
}

/// What has become of a plan once no change to its relations is under way.
enum Fitness {
    Fit,
    PlanAgain,
    /// They have changed, and its transaction cannot follow.
    Outdated(Failure),
}

impl Draft {
    fn admit(&mut self, plan: &Plan, path: &SearchPath, basis: Option<&Basis>) {
        let (catalog, path) = (plan.plan_context.catalog.clone(), path.clone());
        self.has_read = true;
        self.premises.note(plan, &Basis { catalog, path }, basis);
    }

    /// Whether its statements see another catalog than that of its snapshot.
    fn sees_its_own(&self) -> bool {
        self.has_changes() || self.view().is_some()
    }

    /// Whether any statement of the transaction has been admitted to write a table.
    pub fn has_written_any_table(&self) -> bool {
        self.premises.has_written_any()
    }

    fn writes_with(&self, plan: &Plan, txn: &dyn Txn) -> bool {
        !plan.written.is_empty() || self.premises.has_written_any() || txn.has_changed_catalog()
    }

    /// At READ COMMITTED, a change may pass a statement that holds no row yet. What that then writes is
    /// in no new index or storage, where the next statement would look for it.
    fn check_own_writes(&self, plan: &Plan, txn: &dyn Txn) -> Result<(), Failure> {
        match (txn.as_live())
            .is_some_and(|it| it.has_been_read_committed() && it.has_changed_rows())
        {
            true => self.premises.check_written_for(plan),
            false => Ok(()),
        }
    }

    /// Takes out of `awaited` the tables that it has written, and returns the gates that have since closed.
    fn take_gates_behind(
        &self,
        awaited: &mut BTreeMap<Oid, Hold>,
        catalog: &Catalog,
        txn: &Transaction,
    ) -> Vec<(Oid, Gate)> {
        let mut behind = Vec::new();
        if txn.has_changed_catalog() || base::planted!("queue-behind-the-next-keeper") {
            return behind;
        }
        for table in self.premises.written() {
            let gates = [table, table.of_readers_gate()].into_iter();
            let gates = gates.filter_map(|oid| Some((oid, catalog.gate(oid)?)));
            let gates =
                Vec::from_iter(gates.filter(|(_, it)| it.is_closed && it.keeper != txn.id()));
            if !gates.is_empty() && awaited.remove(&table).is_some() {
                behind.extend(gates);
            }
        }
        behind
    }
}

impl Author<'_> {
    /// Waits for whoever is changing these relations, and keeps them as the returned catalog has them.
    pub async fn pass_gates(
        &mut self,
        known: &Catalog,
        holds: &BTreeMap<Oid, Hold>,
    ) -> Result<Rc<Catalog>, Failure> {
        let (catalogs, database) = (self.catalogs, self.database);
        let claims = holds.iter().map(|(oid, hold)| (Claim::Object(*oid), *hold));
        let claims: BTreeMap<_, _> = claims.collect();
        self.hold(known, &claims, |_| (IfHeld::Wait, None)).await?;
        let (latest, _) = catalogs.latest(database).await?;
        let writers = holds.iter().filter(|(_, hold)| **hold >= Hold::Write);
        let readers = holds.keys().map(|oid| oid.of_readers_gate());
        let gates = writers.map(|(oid, _)| *oid).chain(readers);
        let gates = gates.filter_map(|oid| Some((oid, latest.gate(oid)?)));
        // No gate's keeper could have let us have that lock, unless it is gone.
        for (oid, gate) in gates.filter(|(_, gate)| gate.keeper != self.txn.id()) {
            base::rare!("sql: a writer takes away an abandoned gate");
            catalogs
                .remove_gate(Entry::gate(database, oid), gate, Some(self.txn))
                .await?;
        }
        Ok(latest)
    }
}

impl Catalogs {
    /// Has changes wait for `txn`, for whatever its `draft` comes to rely on.
    pub fn note_holder(&self, draft: &RefCell<Draft>, txn: &Transaction, intent: Intent) {
        draft.borrow_mut().note_holder(txn.id(), intent);
        self.attendance.note_use();
    }

    /// Admits a statement, if that takes no wait and no look at another catalog.
    pub fn admit_at_once(
        &self,
        (plan, path): (&Plan, &SearchPath),
        draft: &mut Draft,
        txn: &dyn Txn,
    ) -> bool {
        let is_admitted = !draft.sees_its_own()
            && !self.must_look_ahead(plan, draft, txn)
            && self
                .awaited(plan, draft, &plan.plan_context.catalog, txn)
                .is_empty()
            && draft.check_own_writes(plan, txn).is_ok();
        if is_admitted {
            draft.admit(plan, path, None);
        }
        is_admitted
    }

    /// Waits until no change that would fail the transaction is under way, and admits `plan` if what
    /// it uses is then as its snapshot has it.
    pub async fn admit(
        &self,
        database: Oid,
        (plan, path): (&Plan, SearchPath),
        draft: &RefCell<Draft>,
        txn: &mut Transaction,
    ) -> Result<Admission, Failure> {
        let basis = self.basis_of(database, (plan, path), draft, txn).await?;
        draft.borrow().check_snapshot_suits(plan, &basis, txn)?;
        draft.borrow().check_own_writes(plan, txn)?;
        match self
            .await_changes(database, (plan, &basis), draft, txn)
            .await?
        {
            Fitness::Fit => {
                draft.borrow_mut().admit(plan, &basis.path, Some(&basis));
                Ok(Admission::Granted)
            }
            Fitness::PlanAgain => Ok(Admission::PlanAgain),
            // At the default level it goes on to the changed tables, if its snapshot can move.
            Fitness::Outdated(failure) if txn.has_fences() && !txn.has_changed_catalog() => {
                let epoch = txn.catalog_epoch();
                Box::pin(self.refresh_across_epochs(database, draft, txn)).await?;
                let has_moved = txn.catalog_epoch() != epoch;
                has_moved.then_some(Admission::PlanAgain).ok_or(failure)
            }
            Fitness::Outdated(failure) => Err(failure),
        }
    }

    /// Admits a query that a routine has bound in its caller's catalog, which the transaction no longer sees.
    /// At READ COMMITTED it has its caller's snapshot too, and that suits the catalog.
    pub async fn admit_lent(
        &self,
        database: Oid,
        (plan, path): (&Plan, SearchPath),
        draft: &RefCell<Draft>,
        txn: &Transaction,
    ) -> Result<(), Failure> {
        let reads = !plan.used.is_empty() || plan.plan_context.reads_definitions;
        if reads && txn.isolation() != Isolation::ReadCommitted {
            let catalog = self.committed(database, txn).await?;
            let basis = Basis { catalog, path };
            draft.borrow().check_snapshot_suits(plan, &basis, txn)?;
            draft.borrow_mut().admit(plan, &basis.path, Some(&basis));
        }
        Ok(())
    }

    /// Waits as [`admit`](Self::admit) does, for a write that is only being described. It fails only if it is run.
    pub async fn admit_description(
        &self,
        database: Oid,
        (plan, path): (&Plan, SearchPath),
        draft: &RefCell<Draft>,
        txn: &mut Transaction,
    ) -> Result<Admission, Failure> {
        let basis = self.basis_of(database, (plan, path), draft, txn).await?;
        match self
            .await_changes(database, (plan, &basis), draft, txn)
            .await?
        {
            Fitness::Fit | Fitness::Outdated(_) => Ok(Admission::Granted),
            Fitness::PlanAgain => Ok(Admission::PlanAgain),
        }
    }

    /// Whether this thread has heard of a later catalog than that of `plan`, whose gates matter to it.
    pub fn must_look_ahead(&self, plan: &Plan, draft: &Draft, txn: &dyn Txn) -> bool {
        (draft.writes_with(plan, txn) || draft.waits_to_read())
            && txn.as_live().is_some()
            && draft.is_behind(self.coordinator.likely_catalog(), txn)
    }

    /// The catalog of the statement's snapshot, without the transaction's own changes.
    async fn basis_of(
        &self,
        database: Oid,
        (plan, path): (&Plan, SearchPath),
        draft: &RefCell<Draft>,
        txn: &Transaction,
    ) -> Result<Basis, Failure> {
        let sees_its_own = draft.borrow().sees_its_own();
        let catalog = match sees_its_own {
            true => self.committed(database, txn).await?,
            false => plan.plan_context.catalog.clone(),
        };
        Ok(Basis { catalog, path })
    }

    /// If the plan is fit, nothing has been awaited since that was found.
    async fn await_changes(
        &self,
        database: Oid,
        (plan, basis): (&Plan, &Basis),
        draft: &RefCell<Draft>,
        txn: &mut Transaction,
    ) -> Result<Fitness, Failure> {
        let must_look_ahead = self.must_look_ahead(plan, &draft.borrow(), txn);
        let mut known = match must_look_ahead {
            true => self.last_heard_of(database).await?,
            false => plan.plan_context.catalog.clone(),
        };
        let mut has_waited = false;
        loop {
            let mut awaited = self.awaited(plan, &draft.borrow(), &known, txn);
            if awaited.is_empty() {
                break;
            }
            base::rare!("sql: a writer waits for a table's definition");
            let behind = draft.borrow().take_gates_behind(&mut awaited, &known, txn);
            let mut author = Author::new(self, database, draft, txn);
            author.outwait_keepers(&known, &behind).await?;
            (known, has_waited) = (author.pass_gates(&known, &awaited).await?, true);
        }
        let is_stale = |then: &Rc<catalog::Table>| {
            let is_own = draft.borrow().has_changed(then.oid);
            !is_own
                && known
                    .table(then.oid)
                    .is_none_or(|now| !now.admits(then.version))
        };
        let is_stale = plan.written.iter().any(is_stale);
        if !is_stale && (!has_waited || Rc::ptr_eq(&known, &basis.catalog)) {
            return Ok(Fitness::Fit);
        }
        if draft.borrow().may_move_snapshot(txn) {
            txn.move_snapshot().await?;
            return Ok(Fitness::PlanAgain);
        }
        if let Err(failure) = basis.check_plan(plan, &known) {
            return Ok(Fitness::Outdated(failure));
        }
        if !is_stale {
            return Ok(Fitness::Fit);
        }
        base::rare!("sql: a writer follows the extension of a table");
        let mut followed = draft.borrow().clone();
        self.rebase(database, &mut followed, txn).await?;
        draft.replace(followed);
        Ok(Fitness::PlanAgain)
    }

    /// Moves `txn`'s snapshot to the present, if all that it has read and relied on still holds.
    pub async fn refresh_across_epochs(
        &self,
        database: Oid,
        draft: &RefCell<Draft>,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let suits = async |later: &Transaction| {
            let committed = self.committed(database, later).await?;
            Ok(draft.borrow().check(&committed, Occasion::Advance).is_ok())
        };
        txn.try_refresh_across_epochs(suits).await
    }

    /// The definitions that a transaction must lock before `plan` runs, by the gates in `catalog`.
    fn awaited(
        &self,
        plan: &Plan,
        draft: &Draft,
        catalog: &Catalog,
        txn: &dyn Txn,
    ) -> BTreeMap<Oid, Hold> {
        let used = plan.used.iter().copied();
        if !draft.writes_with(plan, txn) {
            let used = used.filter(|_| draft.waits_to_read());
            let locked = self.contested(draft, used, catalog, txn);
            let locked = locked.filter(|(_, gate)| gate.awaits_readers);
            return locked.map(|(oid, _)| (oid, Hold::Rely)).collect();
        }
        let read = self.contested(draft, draft.premises.read().chain(used), catalog, txn);
        let mut holds = BTreeMap::from_iter(read.map(|(oid, _)| (oid, Hold::Rely)));
        let must_hold = |table: &Oid| {
            // One that changes the catalog keeps its tables as they are, so that a change waits for it.
            // One that has imported its snapshot may be long out of date, and should hear so at once.
            let is_needed = txn.has_imported_snapshot()
                || txn.has_changed_catalog()
                || (catalog.gate(*table))
                    .is_some_and(|it| !self.sessions.lets_pass(draft, it, catalog));
            is_needed && !draft.holds(&Claim::Object(*table), Hold::Write)
        };
        let written = plan.written.iter().map(|table| table.oid);
        holds.extend(written.filter(must_hold).map(|oid| (oid, Hold::Write)));
        holds
    }

    /// Those of `read` that another is changing without waiting for `txn`, each with its readers' gate.
    pub(super) fn contested(
        &self,
        draft: &Draft,
        read: impl Iterator<Item = Oid>,
        catalog: &Catalog,
        txn: &dyn Txn,
    ) -> impl Iterator<Item = (Oid, Gate)> {
        let has_gates = catalog.has_gates() && !base::planted!("commit-whatever-was-read");
        let read = read.take_while(move |_| has_gates);
        let gated = read.filter_map(|oid| Some((oid, catalog.gate(oid.of_readers_gate())?)));
        // Under its lock, a gate can only be one whose keeper has gone.
        gated.filter(move |(oid, gate)| {
            !txn.is_named(gate.keeper)
                && !draft.holds(&Claim::Object(*oid), Hold::Rely)
                && !self.sessions.lets_pass(draft, *gate, catalog)
        })
    }
}
