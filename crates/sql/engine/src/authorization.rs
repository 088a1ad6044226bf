//! Chooses the catalog under which a statement's [`Permit`] is judged, and keeps from a client the
//! values that it may not read.
//!
//! A plan's permit carries its verdict under the plan's own catalog, which is all that a new
//! transaction needs. An open one may have been overtaken by a revocation, and two rules meet that:
//! - Whatever it has written is judged again at its commit timestamp, if the epoch has moved by
//!   then (`catalog::admission`). That depends on no clock.
//! - Its view of privileges is a lease. Once that is [`PRIVILEGE_LEASE`] old, the next statement
//!   asks the oracle for the epoch. A revocation is acknowledged only when every lease from before
//!   its commit has run out. That stops reads too, provided that clocks run at nearly the same rate.
//!
//! An imported snapshot gives no lease at all, so it is always judged by today's privileges.
//!
//! A grant does not reach into the past. Whatever a statement reads, it must also have been allowed
//! to read as of its snapshot, whether that is imported or its transaction's own.

use std::rc::Rc;

use base::Instant;
use catalog::{Actor, Catalog, Extent, Needs, Object, Oid, Permit, Privileges, Use};
use catalog_store::{Admission, Catalogs, PRIVILEGE_LEASE};
use coordinator::{CatalogEpoch, Isolation, Transaction, Txn};
use types::{Provenance, SqlError, SqlState};

use crate::{Failure, SessionState};

/// The `schema_oid` that marks a refusal as a routine's own. No schema has that OID, and only an error about a
/// constraint has any other use for the field.
const RAISED_BY_A_ROUTINE: Option<u32> = Some(0);

/// Marks the error of a `RAISE`, so that its message stays out of the log of refusals.
pub(crate) fn mark_as_raised(mut error: SqlError) -> SqlError {
    if error.state == SqlState::INSUFFICIENT_PRIVILEGE {
        error.schema_oid = RAISED_BY_A_ROUTINE;
    }
    error
}

/// What a session knows about privileges, beyond its transaction's snapshot.
#[derive(Default)]
pub struct Clearance {
    /// The transaction knows of every revocation that had committed by this moment.
    confirmed_at: Option<Instant>,
    /// The catalog that the last renewal of the lease found.
    renewed: Option<(CatalogEpoch, Rc<Catalog>)>,
    /// The catalog by which the latest statement was judged.
    judge: Option<Rc<Catalog>>,
    /// That of its snapshot, if that is another.
    past: Option<Rc<Catalog>>,
}

/// When a statement's plan was chosen.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Planned {
    /// Under the catalog that its transaction now sees.
    JustNow,
    /// When its cursor was opened, or in the catalog that its routine's caller has lent.
    Earlier,
}

impl Clearance {
    /// Starts a transaction's lease. Its snapshot must be asked for after `now`.
    pub fn start(&mut self, now: Instant) {
        (self.confirmed_at, self.renewed) = (Some(now), None);
    }

    /// Notes that what runs next is not the statement that was last judged.
    pub fn forget_judge(&mut self) {
        (self.judge, self.past) = (None, None);
    }

    /// For a session that is between transactions, and may stay so through any number of migrations.
    pub fn forget_catalogs(&mut self) {
        self.forget_judge();
        if self.renewed.is_some() {
            self.expire();
        }
    }

    /// Has the next statement renew the lease.
    pub fn expire(&mut self) {
        (self.confirmed_at, self.renewed) = (None, None);
    }
}

impl SessionState {
    /// Fails with 42501 unless a statement may run in `txn`, both by today's privileges and by those of its
    /// snapshot. Every statement that can read passes through here.
    pub(crate) async fn authorize(
        &self,
        permit: &Permit,
        planned: Planned,
        catalogs: &Catalogs,
        txn: &mut dyn Txn,
    ) -> Result<Admission, Failure> {
        self.authorize_today(permit, planned, catalogs, txn).await?;
        self.authorize_snapshot(permit, catalogs, txn).await
    }

    /// Judges by today's privileges alone. That is enough only for a fetch from a cursor, whose query was
    /// [authorized](Self::authorize) when it was opened.
    pub(crate) async fn authorize_today(
        &self,
        permit: &Permit,
        planned: Planned,
        catalogs: &Catalogs,
        txn: &dyn Txn,
    ) -> Result<(), Failure> {
        if self.calls.is_at_top() {
            self.draft.borrow_mut().begin_statement();
        }
        let confirmed_at = self.clearance.borrow().confirmed_at;
        if txn.write_set().is_some() && base::planted!("authorize-no-blind-write") {
            return Ok(());
        }
        let has_own_snapshot = txn.isolation() == Isolation::ReadCommitted;
        let is_fresh = planned == Planned::JustNow && has_own_snapshot
            || confirmed_at.is_some_and(|then| catalogs.now() < then + PRIVILEGE_LEASE)
            || base::planted!("keep-the-snapshots-privileges");
        if is_fresh && self.judge(permit, planned, txn).is_ok() {
            return Ok(());
        }
        // A refusal is checked too, since a grant is acknowledged without waiting for any lease.
        Box::pin(self.renew(catalogs, txn)).await?;
        self.judge(permit, planned, txn).map_err(|refusal| {
            let judge = self.clearance.borrow().judge.clone();
            match judge.is_some_and(|it| !permit.needs().are_current(&it))
                && !txn.has_imported_snapshot()
            {
                true => Failure::concurrent_definition(None),
                false => refusal.into(),
            }
        })
    }

    /// The same for a statement that follows its template. Its commit will confirm the plan's catalog.
    pub(crate) fn authorize_blind(&self, permit: &Permit) -> Result<(), SqlError> {
        if base::planted!("authorize-no-blind-write") {
            return Ok(());
        }
        let mut clearance = self.clearance.borrow_mut();
        clearance.past = None;
        permit.check(clearance.judge.insert(permit.catalog().clone()))
    }

    async fn renew(&self, catalogs: &Catalogs, txn: &dyn Txn) -> Result<(), Failure> {
        let asked_at = catalogs.now();
        let (catalog, epoch) = catalogs.latest(self.database_oid).await?;
        let draft = self.draft.borrow().clone();
        if draft.is_behind(epoch, txn) && !base::planted!("go-by-an-evicted-draft") {
            // Its own copy of a role or a table would hide a revocation that has evicted it.
            draft.still_over(&catalog, txn).await?;
        }
        let mut clearance = self.clearance.borrow_mut();
        (clearance.confirmed_at, clearance.renewed) = (Some(asked_at), Some((epoch, catalog)));
        Ok(())
    }

    fn judge(&self, permit: &Permit, planned: Planned, txn: &dyn Txn) -> Result<(), SqlError> {
        let (draft, mut clearance) = (self.draft.borrow(), self.clearance.borrow_mut());
        let catalog = match &clearance.renewed {
            Some((epoch, catalog))
                if planned == Planned::Earlier || draft.is_behind(*epoch, txn) =>
            {
                draft.over(catalog)
            }
            _ => permit.catalog().clone(),
        };
        let past = draft.of_snapshot(permit.catalog(), txn);
        clearance.past = Some(past).filter(|it| !Rc::ptr_eq(it, &catalog));
        permit.check(clearance.judge.insert(catalog))
    }

    /// For a statement that has just been authorized: sees to it that no later grant shows it the
    /// rows of its snapshot. The snapshot moves past the grant, if nobody can tell.
    async fn authorize_snapshot(
        &self,
        permit: &Permit,
        catalogs: &Catalogs,
        txn: &mut dyn Txn,
    ) -> Result<Admission, Failure> {
        let verdict = match &*self.clearance.borrow() {
            Clearance {
                judge: Some(now),
                past: Some(then),
                ..
            } => permit.terms().check_past(then, now),
            _ => Ok(()),
        };
        let Some(refusal) = verdict
            .err()
            .filter(|_| !base::planted!("let-a-grant-reach-the-past"))
        else {
            return Ok(Admission::Granted);
        };
        if !txn.has_imported_snapshot()
            && Box::pin(self.pass_the_grant(catalogs, txn.live_mut()?)).await?
        {
            return Ok(Admission::PlanAgain);
        }
        let detail = "That was not yet allowed at the time of this transaction's snapshot.";
        Err(refusal.with_detail(detail).into())
    }

    /// Whether `txn` could go on to a snapshot in a later epoch.
    async fn pass_the_grant(
        &self,
        catalogs: &Catalogs,
        txn: &mut Transaction,
    ) -> Result<bool, Failure> {
        let epoch = txn.catalog_epoch();
        if self.draft.borrow().may_move_snapshot(txn) {
            txn.move_snapshot().await?;
        } else {
            self.refresh_across_epochs(catalogs, txn).await?;
        }
        Ok(txn.catalog_epoch() != epoch)
    }

    /// The catalog of the running statement's snapshot, if `role` must be allowed by that too.
    pub(crate) fn past_for(&self, role: Oid) -> Option<Rc<Catalog>> {
        let clearance = self.clearance.borrow();
        let (now, then) = (clearance.judge.as_ref()?, clearance.past.as_ref()?);
        (!now.rights(role).is_superuser()).then(|| then.clone())
    }

    /// The catalog by which the running statement was judged, which may be newer than its `own`.
    pub(crate) fn judge_or(&self, own: &Rc<Catalog>) -> Rc<Catalog> {
        self.clearance
            .borrow()
            .judge
            .as_ref()
            .unwrap_or(own)
            .clone()
    }

    /// Requires of `role` one of `any_of` on an object that a running statement has come to name.
    /// `own` is the statement's catalog, which alone has what the statement itself has made.
    pub(crate) fn require(
        &self,
        role: Oid,
        any_of: Privileges,
        oid: Oid,
        own: &Rc<Catalog>,
    ) -> Result<(), SqlError> {
        if let Some(then) = self.past_for(role)
            && (any_of == Privileges::SELECT || then.lends_rights(oid))
            && let Some(object) = then.object(oid)
        {
            then.rights(role).require(any_of, &object, Extent::Whole)?;
        }
        let catalog = self.judge_or(own);
        let rights = catalog.rights(role);
        match (catalog.object(oid), own.object(oid)) {
            (Some(object), _) => rights.require(any_of, &object, Extent::Whole),
            (None, Some(object)) if object.owner().is_some_and(|it| rights.acts_as(it)) => Ok(()),
            (None, _) => Err(catalog::denied("permission denied for a dropped relation")),
        }
    }

    /// Notes a right that [`require`](Self::require) has found. If the statement writes, its commit needs that too.
    pub(crate) fn note_use(
        &self,
        actor: Actor,
        (any_of, oid): (Privileges, Oid),
        own: &Rc<Catalog>,
    ) {
        let judge = self.judge_or(own);
        if judge.object(oid).is_some() {
            let what = Use::Object(oid, any_of, Extent::Whole);
            self.draft.borrow_mut().note_use(actor, what, &judge);
        }
    }

    /// For a write that needs no privilege on any object. Its commit still needs the session's roles, and `CONNECT`.
    pub(crate) fn rely_on_connection(&self) {
        if let Some(judge) = self.clearance.borrow().judge.clone() {
            let permit = Permit::new(self.variables.actor(), Needs::default(), judge);
            self.draft.borrow_mut().rely_on(&permit);
        }
    }

    /// Readies an error for the client: logs it if it is a refusal, and leaves out any detail that
    /// shows values which the current role may not read.
    pub(crate) fn review(&self, error: &mut SqlError) {
        if error.state == SqlState::INSUFFICIENT_PRIVILEGE {
            let role = self.variables.name_of(self.variables.actor().current);
            let (user, database) = (&self.login.name, &self.database);
            // A routine's own message may hold any values.
            let innermost = error.context.as_deref().and_then(|it| it.lines().next());
            let reason = match error.schema_oid == RAISED_BY_A_ROUTINE {
                true => innermost.unwrap_or("RAISE"),
                false => &error.message,
            };
            let connection = self.connection_id;
            tracing::warn!(target: "audit", ?user, ?role, ?database, connection, ?reason, "refused");
        }
        self.hide_unreadable(error);
    }

    /// Fails if the temporary objects in `own`, the session's catalog, might lend it rights that it has lost.
    pub(crate) fn check_temporary_owners(&self, own: &Rc<Catalog>) -> Result<(), SqlError> {
        (self.temporary_owners).check(self.login.oid, own, &self.judge_or(own))
    }

    /// The second half of that alone, for an error that a routine may catch.
    pub(crate) fn hide_unreadable(&self, error: &mut SqlError) {
        self.hide_from(self.variables.actor().current, error);
    }

    /// The same, for an error that a statement of `role` has caused. An error is judged only once.
    pub(crate) fn hide_from(&self, role: Oid, error: &mut SqlError) {
        error.schema = self.schema_at_fault(error).or(error.schema.take());
        if error
            .provenance
            .take()
            .is_some_and(|it| !self.may_read(role, &it))
        {
            error.detail = None;
        }
    }

    /// That of the table whose constraint `error` says was broken.
    fn schema_at_fault(&self, error: &SqlError) -> Option<String> {
        let name = error
            .table
            .as_ref()
            .filter(|_| error.state.code().starts_with("23"))?;
        let catalog = self.clearance.borrow().judge.clone()?;
        let shown = (error.provenance.as_ref()).and_then(|it| catalog.table(Oid(it.table_oid)));
        let schema =
            (error.schema_oid.map(Oid)).or(shown.filter(|it| it.name == *name).map(|it| it.schema));
        Some(catalog.schema(schema?)?.name.clone())
    }

    fn may_read(&self, role: Oid, shown: &Provenance) -> bool {
        let then = self.past_for(role);
        let now = self.clearance.borrow().judge.clone();
        now.is_some_and(|it| Self::may_read_under(role, &it, shown))
            && then.is_none_or(|it| Self::may_read_under(role, &it, shown))
    }

    fn may_read_under(role: Oid, catalog: &Catalog, shown: &Provenance) -> bool {
        let Provenance { table_oid, columns } = shown;
        let rights = catalog.rights(role);
        let Some(table) = catalog.table(Oid(*table_oid)) else {
            return rights.is_superuser();
        };
        let object = Object::Table(table.clone());
        let is_readable = |position: usize| {
            let column = table
                .columns
                .get(position)
                .map_or(Extent::Whole, |it| Extent::Column(it.number));
            rights.has(Privileges::SELECT, &object, column)
        };
        match columns {
            Some(columns) => columns.iter().copied().all(is_readable),
            None => rights.has(Privileges::SELECT, &object, Extent::Whole),
        }
    }
}
