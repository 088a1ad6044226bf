//! Keeps temporary objects from lending a session the rights of a role that it has lost.
//!
//! A function, a view, a rule and a foreign key can each act with its owner's rights. `DROP OWNED` and
//! `REASSIGN OWNED` take that away, but cannot reach another connection's temporary objects. So a session
//! that has given one to a group may use none once it has left that group, until it drops them.
//!
//! What a `SECURITY DEFINER` routine makes for a caller who is outside its owner's role is not affected.

use std::cell::RefCell;
use std::collections::BTreeSet;

use catalog::{Catalog, Oid};
use catalog_store::Settled;
use types::SqlError;

/// The roles that the session could become when it left a temporary object in their hands.
#[derive(Default)]
pub struct TemporaryOwners(RefCell<BTreeSet<Oid>>);

impl TemporaryOwners {
    /// Notes a definition by a session that logged in as `login`.
    pub fn note(&self, login: Oid, settled: &Settled) {
        let changed = settled.alteration.changed.iter();
        let temporary = changed.filter(|oid| oid.is_temporary());
        for owner in temporary.filter_map(|oid| settled.alteration.catalog.object(*oid)?.owner()) {
            if owner != login && settled.before.rights(login).is_member_of(owner) {
                self.0.borrow_mut().insert(owner);
            }
        }
    }

    /// Fails if `own`, the session's catalog, has a temporary object of a role that `login` has lost by `today`.
    pub fn check(&self, login: Oid, own: &Catalog, today: &Catalog) -> Result<(), SqlError> {
        let owners = self.0.borrow();
        let is_lost = |owner: &&Oid| !today.rights(login).is_member_of(**owner);
        for &lost in owners.iter().filter(is_lost) {
            // The temporary schema lends nothing, and is never dropped.
            let mut objects = own.temporary_objects().filter(|it| it.schema().is_some());
            if let Some(object) = objects.find(|it| it.owner() == Some(lost)) {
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
