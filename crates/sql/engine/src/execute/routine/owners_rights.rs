//! Judges a call that uses the rights of its routine's owner.
//!
//! Like any other right, that must hold now, as of the snapshot, and at the commit of a write. It is
//! judged at each call, since no plan lists all that defaults, checks and triggers may come to call.

use std::rc::Rc;

use catalog::{Catalog, Extent, Object, Oid, Privileges, Routine, Use};
use coordinator::Transaction;

use crate::{Failure, SessionState};

impl SessionState {
    /// `table` is given if the routine runs as one of its triggers.
    pub(super) fn take_owners_rights(
        &self,
        routine: &Routine,
        table: Option<Oid>,
        today: &Rc<Catalog>,
        txn: &Transaction,
    ) -> Result<(), Failure> {
        let actor = self.variables.actor();
        if today.rights(actor.current).is_superuser() {
            return Ok(());
        }
        self.check_lends_now(routine, today, txn)?;
        if actor.current == routine.owner {
            return Ok(());
        }
        (self.draft.borrow()).check_snapshot_suits_routine(routine.oid, txn)?;
        if table.is_some_and(|it| self.draft.borrow().has_changed(it)) {
            self.check_own_trigger(routine, today)?;
        }
        let mut draft = self.draft.borrow_mut();
        // Nobody else can change what the transaction has changed.
        if !draft.has_changed(routine.oid) {
            let (routine, owner) = (routine.oid, routine.owner);
            draft.note_use(actor, Use::OwnersRights { routine, owner }, today);
        }
        Ok(())
    }

    fn check_lends_now(
        &self,
        routine: &Routine,
        today: &Catalog,
        txn: &Transaction,
    ) -> Result<(), Failure> {
        let now = today.routine(routine.oid);
        let is_revoked = now.is_some_and(|it| it.lender() != routine.lender());
        // As with a view, a body that has been narrowed must not show what it used to.
        let is_replaced =
            || txn.has_imported_snapshot() && now.is_none_or(|it| !it.is_like(routine));
        // A later owner could change it too, and then fetch from a cursor that has the earlier one.
        let is_own_change = || {
            let actor = self.variables.actor();
            let can_be_owner = |role| today.rights(role).is_member_of(routine.owner);
            self.draft.borrow().has_changed(routine.oid)
                && (can_be_owner(actor.session) || can_be_owner(actor.current))
        };
        if !(is_revoked || is_replaced()) || is_own_change() {
            return Ok(());
        }
        let (kind, name) = (routine.kind.word(), &routine.name);
        let message = format!("permission denied for {kind} {name}, which has since changed");
        Err(match txn.has_imported_snapshot() {
            true => catalog::denied(message).into(),
            false => Failure::redefined_as(kind, name),
        })
    }

    /// A trigger needs `EXECUTE` only as it is made. This one may rest on a grant that is later than the snapshot.
    fn check_own_trigger(&self, routine: &Routine, today: &Catalog) -> Result<(), Failure> {
        let role = self.variables.actor().current;
        let may_call = |catalog: &Catalog| {
            let has =
                |it: Object| (catalog.rights(role)).has(Privileges::EXECUTE, &it, Extent::Whole);
            catalog.object(routine.oid).is_some_and(has)
        };
        match (self.past_for(role)).is_some_and(|then| may_call(today) && !may_call(&then)) {
            true => Err(Failure::redefined_as(routine.kind.word(), &routine.name)),
            false => Ok(()),
        }
    }
}
