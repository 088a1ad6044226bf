//! The writer's side of a change to a table: waiting at its gate, and the check at the commit.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::Timestamp;
use bind::definition::{Claim, Hold};
use schema::{Catalog, Gate, Oid, Permit, Table, Version};
use txn::{IfHeld, Isolation, Transaction, TxnError};

use super::news::announce;
use super::stored::Entry;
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
    /// Admits a statement that was planned under `catalog` and writes `tables`, unless it must wait.
    pub fn admit_at_once(
        &mut self,
        catalog: &Catalog,
        tables: &[Rc<Table>],
        txn: &Transaction,
    ) -> bool {
        let is_free = |table: &Rc<Table>| !self.must_hold(catalog, table.oid, txn);
        let is_admitted = tables.iter().all(is_free);
        if is_admitted {
            self.admit(tables);
        }
        is_admitted
    }

    fn admit(&mut self, tables: &[Rc<Table>]) {
        self.has_read = true;
        for table in tables {
            if self.admitted.iter().all(|(oid, _)| *oid != table.oid) {
                self.admitted.push((table.oid, table.version));
            }
        }
    }

    /// Has the commit check that a statement which writes is still allowed.
    pub fn rely_on(&mut self, permit: &Rc<Permit>) {
        if !self.permits.iter().any(|it| it.is_like(permit)) {
            self.permits.push(permit.clone());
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
        // A commit that changes the catalog is not checked, so it must keep its tables as they are.
        // One that has imported its snapshot may be long out of date, and should hear so at once.
        let is_needed = txn.has_imported_snapshot()
            || txn.has_changed_catalog()
            || catalog.gate(table).is_some_and(|it| !is_awaited(it));
        is_needed && !self.holds(&Claim::Object(table), Hold::Write)
    }

    /// Fails unless all that it has written may be committed under `catalog`.
    pub(super) fn check_admitted(
        &self,
        catalog: &Rc<Catalog>,
        isolation: Isolation,
    ) -> Result<(), Failure> {
        self.check_drawn(catalog)?;
        let mut admitted = self.admitted.iter();
        match admitted.find(|(oid, version)| !admits(catalog, *oid, *version, isolation)) {
            None => check_permits(&self.permits, catalog),
            Some((oid, _)) => Err(Failure::concurrent_definition(catalog.table(*oid))),
        }
    }

    fn has_written(&self) -> bool {
        self.relied_on().next().is_some() || !self.permits.is_empty()
    }
}

pub(super) fn check_permits(permits: &[Rc<Permit>], catalog: &Rc<Catalog>) -> Result<(), Failure> {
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

fn admits(catalog: &Catalog, table: Oid, planned: Version, isolation: Isolation) -> bool {
    // At the other levels PostgreSQL too lets a writer go by a snapshot from before the lock.
    let minds_locks = isolation == Isolation::ReadCommitted;
    catalog.table(table).is_some_and(|it| {
        it.oldest_writer <= planned && (it.last_locked <= planned || !minds_locks)
    })
}

impl Author<'_> {
    /// Waits for whoever is changing `relations`, and keeps them as the returned catalog has them.
    pub async fn pass_gates(
        &mut self,
        known: &Catalog,
        relations: &[Oid],
    ) -> Result<Rc<Catalog>, Failure> {
        let (catalogs, database) = (self.catalogs, self.database);
        let claims = relations
            .iter()
            .map(|oid| (Claim::Object(*oid), Hold::Write));
        let claims: BTreeMap<_, _> = claims.collect();
        self.hold(known, &claims, |_| IfHeld::Wait).await?;
        let (latest, _) = catalogs.latest(database).await?;
        let gated = relations
            .iter()
            .filter_map(|oid| Some((*oid, latest.gate(*oid)?)));
        // No gate's keeper could have let us have that lock, unless it is gone.
        for (oid, gate) in gated.filter(|(_, gate)| gate.keeper != self.txn.id()) {
            base::rare!("sql: a writer takes away an abandoned gate");
            catalogs
                .remove_gate(Entry::gate(database, oid), gate)
                .await?;
        }
        Ok(latest)
    }
}

impl Catalogs {
    /// Waits until no change to `tables` is under way.
    pub async fn admit(
        &self,
        database: Oid,
        (known, tables): (&Catalog, &[Rc<Table>]),
        draft: &RefCell<Draft>,
        txn: &mut Transaction,
    ) -> Result<Admission, Failure> {
        base::rare!("sql: a writer waits for a table's definition");
        let mut author = Author::new(self, database, draft, txn);
        let oids = Vec::from_iter(tables.iter().map(|it| it.oid));
        let latest = author.pass_gates(known, &oids).await?;
        let latest = draft.borrow().over(&latest);
        let Some(changed) = tables
            .iter()
            .find(|it| !admits(&latest, it.oid, it.version, author.txn.isolation()))
        else {
            draft.borrow_mut().admit(tables);
            return Ok(Admission::Granted);
        };
        let is_read_committed = author.txn.isolation() == Isolation::ReadCommitted;
        if !is_read_committed && !author.may_move_snapshot() {
            return Err(Failure::concurrent_definition(Some(changed)));
        }
        author.txn.move_snapshot().await?;
        Ok(Admission::PlanAgain)
    }

    /// Commits, provided that at that moment its tables still take what it has written.
    pub async fn commit(
        &self,
        database: Oid,
        draft: Draft,
        mut txn: Transaction,
    ) -> Result<Option<Timestamp>, Failure> {
        let (id, isolation) = (txn.id(), txn.isolation());
        let check = async |at_commit: &Transaction| {
            if !draft.has_written() || base::planted!("commit-under-any-schema") {
                return Ok(());
            }
            let catalog = self.committed(database, at_commit).await?;
            // A gate of its own is left from a savepoint that was rolled back, and is being removed.
            let bars = |gate: Gate| gate.is_closed && gate.keeper != id;
            let is_shut = |oid: &Oid| catalog.gate(*oid).is_some_and(bars);
            if let Some(oid) = draft.relied_on().find(is_shut)
                && !base::planted!("commit-past-a-closed-gate")
            {
                base::rare!("sql: a writer finds a gate closed at its commit");
                return Err(Failure::concurrent_definition(catalog.table(oid)));
            }
            draft.check_admitted(&catalog, isolation)
        };
        if txn.has_changed_catalog() && (draft.has_written() || draft.has_warrants()) {
            // Its locks keep its tables as they are now, which need not be as its snapshot has them.
            let (latest, _) = Box::pin(self.latest(database)).await?;
            let outcome = draft.over(&latest);
            draft.check_admitted(&outcome, isolation)?;
            draft.check_warrants(&latest, &outcome)?;
        }
        if let Some(own) = &draft.own {
            // Boxed, so that a plain commit stays a small future.
            Box::pin(announce(&mut txn, own.entries.iter().copied())).await?;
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
            if own.has_revoked() && !base::planted!("acknowledge-a-revocation-at-once") {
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
