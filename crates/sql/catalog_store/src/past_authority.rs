//! A membership does not reach into the past by way of a definition.
//!
//! A definition goes by the latest catalog. But a view, a `SECURITY DEFINER` routine or a refresh then reads the
//! transaction's snapshot with its owner's rights. So if the snapshot is older than one of the author's
//! memberships or attributes, the definition must be allowed without that, as `SET ROLE` must.

use std::rc::Rc;

use catalog::{Actor, Catalog, Object, Role};
use failure::Failure;
use types::{SqlError, SqlState};

use super::{Author, Request};

impl Author<'_> {
    /// `seen` is `committed` with the transaction's own changes. `define` works out the definition in a catalog.
    pub(super) async fn check_past_authority(
        &self,
        request: &Request<'_>,
        (committed, seen): (&Catalog, &Rc<Catalog>),
        define: impl FnOnce(Rc<Catalog>) -> Result<(), SqlError>,
    ) -> Result<(), Failure> {
        let actor = request.actor;
        // A superuser can become any role that there was.
        let is_superuser = |role| seen.rights(role).is_superuser();
        if self.draft.borrow().may_move_snapshot(self.txn)
            || is_superuser(actor.login)
            || is_superuser(actor.current)
        {
            return Ok(());
        }
        let then = self.catalogs.committed(self.database, self.txn).await?;
        let earlier = before_gains(actor, &then, committed);
        if earlier.is_empty() {
            return Ok(());
        }
        let mut past = Catalog::clone(seen);
        earlier.into_iter().for_each(|it| past.put(it));
        match (request.check_session(&past)).and_then(|()| define(past.into())) {
            Ok(()) => Ok(()),
            Err(_) if !self.txn.has_imported_snapshot() => {
                Err(Failure::concurrent_definition(None))
            }
            Err(refusal) => Err(
                SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, &refusal.message)
                    .with_detail(
                        "That was not yet allowed at the time of this transaction's snapshot.",
                    )
                    .into(),
            ),
        }
    }
}

/// Each of `actor`'s roles and groups that has gained anything between `then` and `now`, as it was before.
/// The database is among them if it has changed hands, since its owner is a member of `pg_database_owner`.
fn before_gains(actor: Actor, then: &Catalog, now: &Catalog) -> Vec<Object> {
    let oids = [actor.session, actor.current].into_iter();
    let roles = (oids.flat_map(|it| now.memberships(it))).filter_map(|it| now.cluster().role(it));
    let before = |role: &Rc<Role>| {
        let mut old = match then.cluster().role(role.oid) {
            Some(old) if !old.has_lost_from(role) => return None,
            Some(old) => Role::clone(old),
            None => Role {
                member_of: Vec::new(),
                creates_roles: false,
                ..Role::clone(role)
            },
        };
        (old.member_of).retain(|it| now.cluster().role(it.group).is_some());
        Some(Object::from(old))
    };
    let [was, is] = [then, now].map(|it| it.object(now.database()));
    let database = was.filter(|was| was.owner() != is.and_then(|it| it.owner()));
    roles.filter_map(before).chain(database).collect()
}
