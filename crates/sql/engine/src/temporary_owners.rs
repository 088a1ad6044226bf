//! Keeps temporary objects from lending a session the rights of a role that it has lost.
//!
//! A function, a view, a rule and a foreign key can each act with its owner's rights. `DROP OWNED` and
//! `REASSIGN OWNED` take that away, but cannot reach another connection's temporary objects. So a session
//! that has given one to a group may use none once it has left that group, until it drops them.
//!
//! A `SECURITY DEFINER` routine can also make one for a caller who is outside its owner's role. The session
//! loses that role once the role owns none of the routines and tables that it then had, as is so after either command.

use std::cell::RefCell;
use std::collections::BTreeMap;

use catalog::{Catalog, Object, Oid};
use catalog_store::{Draft, Settled};
use types::SqlError;

/// The other roles in whose hands the session has left a temporary object. Each is listed with the permanent
/// routines and tables that it then owned, or with none if the session was its member.
#[derive(Default)]
pub struct TemporaryOwners(RefCell<BTreeMap<Oid, Vec<Oid>>>);

impl TemporaryOwners {
    /// Notes a definition, which is not yet in `draft`, by a session that logged in as `login`.
    pub fn note(&self, login: Oid, settled: &Settled, draft: &Draft) {
        let (mut owners, before) = (self.0.borrow_mut(), &settled.before);
        // Otherwise a rollback might bring back an object that `before` lacks.
        if draft.has_committed_temporaries_only() {
            owners.retain(|&owner, _| temporary_object_of(owner, before).is_some());
        }
        let changed = settled.alteration.changed.iter();
        let temporary = changed.filter(|oid| oid.is_temporary());
        for owner in temporary.filter_map(|oid| settled.alteration.catalog.object(*oid)?.owner()) {
            if owner == login {
                continue;
            }
            if before.rights(login).is_member_of(owner) {
                owners.insert(owner, Vec::new());
            } else {
                (owners.entry(owner)).or_insert_with(|| routines_and_tables_of(owner, before));
            }
        }
    }

    /// Fails if `own`, the session's catalog, has a temporary object of a role that `login` has lost by `today`.
    pub fn check(&self, login: Oid, own: &Catalog, today: &Catalog) -> Result<(), SqlError> {
        for (&owner, once_owned) in self.0.borrow().iter() {
            let is_still_owned =
                |oid: &Oid| today.object(*oid).and_then(|it| it.owner()) == Some(owner);
            if !once_owned.iter().any(is_still_owned)
                && !today.rights(login).is_member_of(owner)
                && let Some(object) = temporary_object_of(owner, own)
            {
                let (kind, name) = (object.kind_word(), object.name());
                let message = format!(
                    "permission denied for temporary objects, since {kind} {name} belongs to a role \
                     that this session has lost"
                );
                return Err(catalog::denied(message).with_hint("Drop them with DISCARD TEMP."));
            }
        }
        Ok(())
    }
}

/// The temporary schema does not count, since it lends nothing and is never dropped.
fn temporary_object_of(owner: Oid, catalog: &Catalog) -> Option<&Object> {
    (catalog.temporary_objects()).find(|it| it.schema().is_some() && it.owner() == Some(owner))
}

fn routines_and_tables_of(owner: Oid, catalog: &Catalog) -> Vec<Oid> {
    let owned = (catalog.objects()).filter(|it| {
        matches!(it, Object::Routine(_) | Object::Table(_)) && it.owner() == Some(owner)
    });
    owned
        .map(Object::oid)
        .filter(|oid| !oid.is_temporary())
        .collect()
}
