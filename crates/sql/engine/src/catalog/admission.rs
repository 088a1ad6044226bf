//! The writer's side of a change to a table: waiting at its gate, and the check at the commit.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::{Timestamp, TxnId};
use binder::definition::{Claim, Hold};
use catalog::{Catalog, Gate, Oid, Permit, SearchPath, Terms, Version};
use coordinator::{IfHeld, Isolation, Transaction, TxnError};
use planner::Plan;

use super::news::announce_holding;
use super::stored::{CLUSTER, Entry};
use super::uses::Basis;
use super::{Author, Catalogs, Draft};
use crate::Failure;

/// How long an open transaction may go on without asking whether any privilege has been revoked.
pub const PRIVILEGE_LEASE: Duration = Duration::from_millis(100);
/// How long a revocation waits before it is acknowledged. The excess allows for clocks that drift.
const REVOCATION_WAIT: Duration = Duration::from_millis(110);

#[derive(PartialEq, Eq)]
pub enum Admission {
    Granted,
    /// The transaction now sees a later catalog.
    PlanAgain,
}

/// Why a checked commit failed.
enum Refusal {
    Txn(TxnError),
    Check(Failure),
}

impl From<TxnError> for Refusal {
    fn from(error: TxnError) -> Self {
        Self::Txn(error)
    }
}

impl Draft {
    /// Admits a statement, unless it must wait or its transaction has changed the catalog.
    pub fn admit_at_once(&mut self, plan: &Plan, path: &SearchPath, txn: &Transaction) -> bool {
        let is_admitted = !self.has_changes()
            && self.awaited(plan, txn).is_empty()
            && self.check_own_writes(plan, txn).is_ok();
        if is_admitted {
            let (catalog, path) = (plan.annex.catalog.clone(), path.clone());
            self.admit(plan, &Basis { catalog, path });
        }
        is_admitted
    }

    fn admit(&mut self, plan: &Plan, basis: &Basis) {
        self.has_read = true;
        self.note_uses(plan, basis);
        for table in &plan.written {
            if self.admitted.iter().all(|(oid, _)| *oid != table.oid) {
                self.admitted.push((table.oid, table.version));
            }
        }
    }

    /// At READ COMMITTED, a change may pass a statement that holds no row yet. What that then writes is
    /// in no new index or storage, where the next statement would look for it.
    fn check_own_writes(&self, plan: &Plan, txn: &Transaction) -> Result<(), Failure> {
        if txn.isolation() != Isolation::ReadCommitted || !txn.has_changed_rows() {
            return Ok(());
        }
        let catalog = &plan.annex.catalog;
        let mut used = (self.admitted.iter()).filter(|(oid, _)| plan.used.contains(oid));
        match used.find(|(oid, version)| !admits(catalog, *oid, *version)) {
            Some((oid, _)) => Err(Failure::concurrent_definition(catalog.table(*oid))),
            None => Ok(()),
        }
    }

    /// The definitions that it must lock before `plan` runs. One that only reads locks none.
    fn awaited(&self, plan: &Plan, txn: &Transaction) -> BTreeMap<Oid, Hold> {
        if plan.written.is_empty() && self.admitted.is_empty() && !txn.has_changed_catalog() {
            return BTreeMap::new();
        }
        let catalog = &plan.annex.catalog;
        let read = self.contested(&plan.used, catalog, txn.id()).into_iter();
        let written = plan.written.iter().map(|table| table.oid);
        let written = written.filter(|oid| self.must_hold(catalog, *oid, txn));
        let mut holds = BTreeMap::from_iter(read.map(|oid| (oid, Hold::Rely)));
        holds.extend(written.map(|oid| (oid, Hold::Write)));
        holds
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
        for (table, _) in &self.admitted {
            let gates = [*table, table.of_readers_gate()].into_iter();
            let gates = gates.filter_map(|oid| Some((oid, catalog.gate(oid)?)));
            let gates =
                Vec::from_iter(gates.filter(|(_, it)| it.is_closed && it.keeper != txn.id()));
            if !gates.is_empty() && awaited.remove(table).is_some() {
                behind.extend(gates);
            }
        }
        behind
    }

    /// Has the commit check that a statement which writes is still allowed.
    pub fn rely_on(&mut self, permit: &Rc<Permit>) {
        if !self.permits.iter().any(|it| it.is_like(permit.terms())) {
            self.permits.push(permit.terms().clone());
        }
    }

    fn must_hold(&self, catalog: &Catalog, table: Oid, txn: &Transaction) -> bool {
        // The keeper is waiting for whoever has begun to write any of its tables.
        let is_awaited = |gate: Gate| {
            let mut gates = self
                .admitted
                .iter()
                .filter_map(|(oid, _)| catalog.gate(*oid));
            !gate.is_closed && gates.any(|other| other.keeper == gate.keeper)
        };
        // One that changes the catalog keeps its tables as they are, so that a change waits for it.
        // One that has imported its snapshot may be long out of date, and should hear so at once.
        let is_needed = txn.has_imported_snapshot()
            || txn.has_changed_catalog()
            || catalog.gate(table).is_some_and(|it| !is_awaited(it));
        is_needed && !self.holds(&Claim::Object(table), Hold::Write)
    }

    /// Fails unless all that it has done may be committed on top of `committed`.
    pub fn check_admitted(&self, committed: &Rc<Catalog>) -> Result<(), Failure> {
        let outcome = self.over(committed);
        self.check_drawn(committed)?;
        let mut admitted = self.admitted.iter();
        if let Some((oid, _)) = admitted.find(|(oid, version)| !admits(&outcome, *oid, *version)) {
            return Err(Failure::concurrent_definition(outcome.table(*oid)));
        }
        check_permits(&self.permits, &outcome)?;
        self.check_uses(committed)
    }

    /// The same for a commit at this moment, which must also pass no closed gate.
    fn check_commit(&self, committed: &Rc<Catalog>, txn: TxnId) -> Result<(), Failure> {
        // A gate of its own may be left from a savepoint that was rolled back. One whose table it
        // has locked has no keeper.
        let bars = |gate: Gate| gate.is_closed && gate.keeper != txn;
        let is_shut = |oid: &Oid| {
            committed.gate(*oid).is_some_and(bars) && !self.holds(&Claim::Object(*oid), Hold::Write)
        };
        let contested = self.contested(&[], committed, txn);
        if let Some(oid) = self.relied_on().filter(is_shut).chain(contested).next()
            && !base::planted!("commit-past-a-closed-gate")
        {
            base::rare!("sql: a writer finds a gate closed at its commit");
            return Err(Failure::redefined(committed.object(oid).as_ref()));
        }
        self.check_admitted(committed)?;
        self.check_warrants(committed)
    }

    fn has_written(&self) -> bool {
        self.relied_on().next().is_some() || !self.permits.is_empty()
    }
}

pub(super) fn check_permits(permits: &[Rc<Terms>], catalog: &Rc<Catalog>) -> Result<(), Failure> {
    if base::planted!("commit-after-a-revocation") {
        return Ok(());
    }
    permits.iter().try_for_each(|permit| {
        permit
            .check(catalog)
            .map_err(|refusal| match permit.needs().are_current(catalog) {
                true => refusal.into(),
                false => Failure::concurrent_definition(None),
            })
    })
}

pub(super) fn admits(catalog: &Catalog, table: Oid, planned: Version) -> bool {
    (catalog.table(table)).is_some_and(|it| it.oldest_writer <= planned)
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
                .remove_gate(Entry::gate(database, oid), gate)
                .await?;
        }
        Ok(latest)
    }
}

impl Catalogs {
    /// Waits until no change that would fail the transaction is under way, and admits `plan` if what
    /// it uses is then as its snapshot has it.
    pub async fn admit(
        &self,
        database: Oid,
        (plan, path): (&Plan, SearchPath),
        draft: &RefCell<Draft>,
        txn: &mut Transaction,
    ) -> Result<Admission, Failure> {
        let has_changes = draft.borrow().has_changes();
        let catalog = match has_changes {
            true => self.committed(database, txn).await?,
            false => plan.annex.catalog.clone(),
        };
        let basis = Basis { catalog, path };
        draft.borrow().check_snapshot_suits(plan, &basis, txn)?;
        draft.borrow().check_own_writes(plan, txn)?;
        let mut awaited = draft.borrow().awaited(plan, txn);
        if !awaited.is_empty() {
            base::rare!("sql: a writer waits for a table's definition");
            let known = &plan.annex.catalog;
            let behind = draft.borrow().take_gates_behind(&mut awaited, known, txn);
            let mut author = Author::new(self, database, draft, txn);
            author.outwait_keepers(known, &behind).await?;
            let latest = author.pass_gates(known, &awaited).await?;
            if let Err(failure) = basis.check_plan(plan, &latest) {
                if !draft.borrow().may_move_snapshot(txn) {
                    return Err(failure);
                }
                txn.move_snapshot().await?;
                return Ok(Admission::PlanAgain);
            }
        }
        draft.borrow_mut().admit(plan, &basis);
        Ok(Admission::Granted)
    }

    /// Checks a commit that will not be checked at its timestamp. One that only locked has none. That
    /// of a change to the catalog starts an epoch, so it keeps other changes from coming in between.
    async fn check_ahead(
        &self,
        database: Oid,
        draft: &Draft,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let has_premises = draft.has_written() || draft.has_warrants() || !draft.uses.is_empty();
        if txn.has_changed_catalog() {
            let entries = draft.own.iter().flat_map(|own| own.entries.iter().copied());
            let held = Vec::from_iter([CLUSTER, database].into_iter().filter(|_| has_premises));
            announce_holding(txn, entries, &held).await?;
        }
        if has_premises {
            let (latest, _) = self.latest(database).await?;
            draft.check_commit(&latest, txn.id())?;
            // Many transactions may each have been within one share.
            draft.check_shares(&latest, self.max_weight_bytes)?;
        }
        Ok(())
    }

    /// Commits, provided that at that moment all that it has used is still as it planned for.
    pub async fn commit(
        &self,
        database: Oid,
        draft: Draft,
        mut txn: Transaction,
    ) -> Result<Option<Timestamp>, Failure> {
        let id = txn.id();
        let check = async |at_commit: &Transaction| {
            if !draft.has_written() || base::planted!("commit-under-any-schema") {
                return Ok(());
            }
            draft.check_commit(&self.committed(database, at_commit).await?, id)
        };
        if txn.has_changed_catalog() || (txn.has_only_locked() && !draft.admitted.is_empty()) {
            // Boxed, so that a plain commit stays a small future.
            Box::pin(self.check_ahead(database, &draft, &mut txn)).await?;
        }
        draft.leftovers().for_each(|it| it.note_committing());
        let check = async |at_commit: &Transaction| check(at_commit).await.map_err(Refusal::Check);
        let outcome = txn.commit_checked(check).await;
        if let (Some(own), Err(Refusal::Txn(TxnError::OutcomeUnknown))) = (&draft.own, &outcome) {
            own.log_access_changes("unknown");
        }
        let committed = match outcome {
            Ok(committed) => committed,
            Err(Refusal::Check(failure)) => return Err(failure),
            Err(Refusal::Txn(error)) => return Err(Box::pin(self.explain(database, error)).await),
        };
        draft.leftovers().for_each(|it| it.note_committed());
        if let Some(own) = &draft.own {
            own.log_access_changes("committed");
            if own.has_revoked && !base::planted!("acknowledge-a-revocation-at-once") {
                self.host.sleep(REVOCATION_WAIT).await;
            }
        }
        Ok(committed)
    }

    /// Names the row, if a serializable transaction has failed for having read one.
    async fn explain(&self, database: Oid, error: TxnError) -> Failure {
        if let TxnError::StaleRead(_) = error
            && let Ok((catalog, _)) = self.latest(database).await
        {
            let tables = Vec::from_iter(catalog.tables().cloned());
            return Failure::naming_key(&catalog, &tables, error);
        }
        error.into()
    }
}
