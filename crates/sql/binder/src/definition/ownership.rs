//! OWNER TO, REASSIGN OWNED and DROP OWNED.

use catalog::{Acl, DefaultAcl, Extent, Object, Oid, Privileges, denied};
use parser::ast::definition::{Behavior, Role};
use types::{SqlError, SqlState};

use super::dependency::Part;
use super::editor::Editor;
use super::refuse;
use crate::Bound;

impl Editor<'_> {
    /// The current role must have been found to own the object.
    pub fn set_owner(&mut self, oid: Oid, owner: Oid) -> Bound<()> {
        let object = self.object(oid);
        if object.owner() == Some(owner) {
            return Ok(());
        }
        if let Object::Sequence(sequence) = &object
            && let Some(column) = sequence.owned_by
        {
            let (name, table) = (&sequence.name, &self.table(column.table).name);
            let message = format!("cannot change owner of sequence \"{name}\"");
            let detail = format!("Sequence \"{name}\" is linked to table \"{table}\".");
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_detail(detail));
        }
        self.check_handover(&object, owner)?;
        let sequences = self.sequences_of(oid).into_iter().map(Object::from);
        for mut object in sequences.chain([object]) {
            let (own, acl) = object.protection_mut().expect("it has an owner");
            let former = std::mem::replace(own, owner);
            *acl = acl.as_ref().map(|it| it.handed_over(former, owner));
            for (_, acl) in object.column_acls_mut() {
                *acl = acl.handed_over(former, owner);
            }
            self.put(object);
        }
        Ok(())
    }

    /// Giving an object away must achieve nothing that making it anew as its new owner could not.
    fn check_handover(&self, object: &Object, owner: Oid) -> Bound<()> {
        self.require_membership(owner)?;
        match (object, object.schema()) {
            (Object::EventTrigger(_), _) => self.check_event_trigger_owner(owner),
            _ if self.rights().is_superuser() => Ok(()),
            (Object::Database(_), _) => self.require_createdb("change owner of"),
            (Object::Publication(it), _) => self.check_publication_owner(it, owner),
            (_, None) => self.require(Privileges::CREATE, self.catalog().database()),
            (_, Some(schema)) => (self.before().rights(owner)).require(
                Privileges::CREATE,
                &self.object(schema),
                Extent::Whole,
            ),
        }
    }

    pub fn reassign_owned(&mut self, roles: &[Role], to: &Role) -> Bound<()> {
        let (roles, to) = (self.former_owners(roles, "reassign")?, self.role(to)?);
        if !self.rights().acts_as(to) {
            return Err(denied("permission denied to reassign objects"));
        }
        // A column's sequence goes with its table.
        let is_linked = |it: &Object| matches!(it, Object::Sequence(it) if it.owned_by.is_some());
        for object in self.everything().into_iter().filter(|it| !is_linked(it)) {
            if object.owner().is_some_and(|it| roles.contains(&it)) {
                self.set_owner(object.oid(), to)?;
            }
        }
        Ok(())
    }

    /// Drops what `roles` own in this database, and revokes what they have been granted.
    pub fn drop_owned(&mut self, roles: &[Role], behavior: Behavior) -> Bound<()> {
        let roles = self.former_owners(roles, "drop")?;
        self.disowns = true;
        let is_theirs = |object: &&Object| match object {
            Object::DefaultAcl(it) => roles.contains(&it.role),
            _ => object.owner().is_some_and(|it| roles.contains(&it)),
        };
        let owned = self.catalog().objects().filter(is_theirs);
        self.drop_parts(
            &Vec::from_iter(owned.map(|it| Part::whole(it.oid()))),
            behavior,
        )?;
        for mut object in self.everything() {
            if !roles.iter().any(|role| object.roles().contains(role)) {
                continue;
            }
            if let Object::DefaultAcl(default) = &object {
                let mut default = DefaultAcl::clone(default);
                self.strike_out(&roles, &mut default.acl, default.role)?;
                self.keep_default_acl(default);
            } else if let Some(owner) = object.owner().filter(|it| !roles.contains(it)) {
                for (_, acl) in object.column_acls_mut() {
                    self.strike_out(&roles, acl, owner)?;
                }
                if let Some((_, Some(acl))) = object.protection_mut() {
                    self.strike_out(&roles, acl, owner)?;
                }
                if roles.iter().any(|role| object.roles().contains(role)) {
                    let message =
                        format!("no privileges could be revoked for \"{}\"", object.name());
                    (self.warnings).push(SqlError::new(SqlState::PRIVILEGE_NOT_REVOKED, message));
                }
                if object != self.object(object.oid()) {
                    self.put(object);
                }
            }
        }
        Ok(())
    }

    /// Revokes every grant to or by `roles` that the current role could revoke by name, and whatever
    /// rests on those. A mere member of a group cannot take the group's privileges from the others.
    fn strike_out(&self, roles: &[Oid], acl: &mut Acl, owner: Oid) -> Bound<()> {
        let rights = self.rights();
        let grants = acl.grants().to_vec().into_iter();
        let grants = grants.filter(|it| rights.acts_as(owner) || rights.acts_as(it.grantor));
        let mut theirs =
            grants.filter(|it| roles.contains(&it.grantee) || roles.contains(&it.grantor));
        theirs.try_for_each(|grant| self.revoke(acl, grant, owner, Behavior::Cascade))
    }

    /// The objects of this database, and the databases themselves.
    fn everything(&self) -> Vec<Object> {
        let databases = self.catalog().cluster().databases().cloned();
        databases
            .map(Object::Database)
            .chain(self.catalog().objects().cloned())
            .collect()
    }

    /// The roles whose objects are about to be reassigned or dropped, which is `deed`.
    fn former_owners(&self, roles: &[Role], deed: &str) -> Bound<Vec<Oid>> {
        let checked = |role| match self.role(role)? {
            oid if !self.rights().acts_as(oid) => {
                Err(denied(format!("permission denied to {deed} objects")))
            }
            oid if oid < Oid::FIRST_FREE => {
                let name = self.catalog().cluster().role_name(oid);
                let message = format!(
                    "cannot {deed} objects owned by role {name} because they are required by the database system"
                );
                refuse(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            }
            oid => Ok(oid),
        };
        roles.iter().map(checked).collect()
    }
}
