//! The information schema shows a role only what it owns or has some privilege on.

use catalog::{Extent, Privileges};

use crate::Mirror;
use crate::class::Class;

impl Mirror {
    /// Whether the current role has the privileges of `owner`.
    pub(super) fn acts_as(&self, owner: catalog::Oid) -> bool {
        self.rights().acts_as(owner)
    }

    /// Whether the current role owns `class`, or has one of `any_of` on that part of it.
    pub(super) fn shows(&self, class: Class<'_>, extent: Extent, any_of: Privileges) -> bool {
        let rights = self.rights();
        rights.acts_as(class.owner()) || self.held_on(&rights, class, extent).0.intersects(any_of)
    }

    /// Likewise, of a table, a view or a type that is known by its OID.
    pub(super) fn shows_oid(&self, oid: catalog::Oid, extent: Extent, any_of: Privileges) -> bool {
        if let Some(named @ catalog::Object::UserType(it)) = &self.catalog().object(oid) {
            return self.acts_as(it.owner) || self.rights().has(any_of, named, extent);
        }
        self.class(oid)
            .is_some_and(|it| self.shows(it, extent, any_of))
    }
}
