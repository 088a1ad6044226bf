//! What one role may do under one catalog, by PostgreSQL 15's rules.

use std::collections::BTreeSet;

use types::{SqlError, SqlState};

use crate::{Acl, Catalog, Object, Oid, Privileges, Protection, Role, Securable};

/// Finding a role's groups is charged for only past this many.
const FREE_GROUPS: usize = 16;
const EFFORT_FOR_A_GROUP: usize = 128;

/// A role, with all the roles whose privileges it has. A role that does not exist has PUBLIC's.
pub struct Rights<'a> {
    catalog: &'a Catalog,
    role: Oid,
    is_superuser: bool,
    /// The role itself first, then nearer groups before farther ones.
    inherited: Vec<Oid>,
}

/// The part of a table or a view that a privilege is wanted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    Whole,
    AnyColumn,
    /// The column with this number.
    Column(i16),
}

impl Catalog {
    pub fn rights(&self, role: Oid) -> Rights<'_> {
        Rights {
            catalog: self,
            role,
            is_superuser: self.cluster().role(role).is_some_and(|it| it.is_superuser),
            inherited: self.groups(role, |member| member.inherits),
        }
    }

    /// `role` and every role that it belongs to, however indirectly.
    pub fn memberships(&self, role: Oid) -> Vec<Oid> {
        self.groups(role, |_| true)
    }

    /// `role`, and the groups that are reached by way of members that `follows` accepts.
    fn groups(&self, role: Oid, follows: impl Fn(&Role) -> bool) -> Vec<Oid> {
        let database_owner = self.cluster().database(self.database()).map(|it| it.owner);
        let (mut reached, mut next, mut seen) = (vec![role], 0, BTreeSet::new());
        while let Some(&oid) = reached.get(next) {
            next += 1;
            let Some(member) = self.cluster().role(oid).filter(|it| follows(it)) else {
                continue;
            };
            let implied = (database_owner == Some(oid)).then_some(Role::DATABASE_OWNER);
            for group in member.member_of.iter().map(|it| it.group).chain(implied) {
                if group != role && seen.insert(group) {
                    reached.push(group);
                }
            }
        }
        base::effort::spend(EFFORT_FOR_A_GROUP * reached.len().saturating_sub(FREE_GROUPS));
        reached
    }
}

impl Rights<'_> {
    pub fn is_superuser(&self) -> bool {
        self.is_superuser
    }

    /// Whether it is a superuser or has this attribute. Attributes are never inherited.
    pub fn has_attribute(&self, attribute: impl Fn(&Role) -> bool) -> bool {
        let role = self.catalog.cluster().role(self.role);
        self.is_superuser || role.is_some_and(|it| attribute(it))
    }

    /// The roles whose privileges it has, itself first.
    pub fn inherited(&self) -> &[Oid] {
        &self.inherited
    }

    /// Whether it has `role`'s privileges, and counts as the owner of what that owns.
    pub fn acts_as(&self, role: Oid) -> bool {
        self.is_superuser || self.inherited.contains(&role)
    }

    /// Whether it is a superuser, or has the privileges of one of `roles`.
    pub fn acts_as_any(&self, roles: &[Oid]) -> bool {
        self.is_superuser || roles.iter().any(|it| self.acts_as(*it))
    }

    /// Whether it may `SET ROLE` to `role`.
    pub fn is_member_of(&self, role: Oid) -> bool {
        self.is_superuser || self.catalog.memberships(self.role).contains(&role)
    }

    /// Whether it may add members to `role`, and remove them.
    pub fn is_admin_of(&self, role: Oid) -> bool {
        let groups = self.catalog.memberships(self.role).into_iter();
        let members = groups.filter_map(|it| self.catalog.cluster().role(it));
        let mut memberships = members.flat_map(|it| &it.member_of);
        self.is_superuser
            || (role != self.role && memberships.any(|it| it.group == role && it.is_admin))
    }

    /// Its privileges on an object as a whole, and those of them that it may grant.
    pub fn held(&self, protection: Protection<'_>) -> (Privileges, Privileges) {
        let all = protection.kind.privileges();
        if self.is_superuser {
            return (all, all);
        }
        let (privileges, options) = self.listed(&protection.effective_acl());
        let options = if self.acts_as(protection.owner) {
            all
        } else {
            options
        };
        (privileges | self.implied(protection.kind), options)
    }

    /// Likewise, on some part of an object.
    pub fn held_on(&self, object: &Object, extent: Extent) -> (Privileges, Privileges) {
        let mut held = object
            .protection()
            .map(|it| self.held(it))
            .unwrap_or_default();
        if extent != Extent::Whole {
            for (number, _, acl) in object.column_acls() {
                if [Extent::AnyColumn, Extent::Column(number)].contains(&extent) {
                    let (privileges, options) = self.listed(acl);
                    held = (held.0 | privileges, held.1 | options);
                }
            }
        }
        held
    }

    /// The privileges on `object` that row security keeps it from using.
    fn barred_on(&self, object: &Object) -> Privileges {
        match object {
            Object::Table(table)
                if table.has_row_security
                    && (table.forces_row_security || !self.acts_as(table.owner))
                    && !self.has_attribute(|it| it.bypasses_row_security) =>
            {
                Privileges::SELECT | Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE
            }
            _ => Privileges::empty(),
        }
    }

    /// Whether it has, and may use, at least one of `any_of`.
    pub fn has(&self, any_of: Privileges, object: &Object, extent: Extent) -> bool {
        let any_of = any_of - self.barred_on(object);
        let has_on = |extent| self.held_on(object, extent).0.intersects(any_of);
        has_on(Extent::Whole) || (extent != Extent::Whole && has_on(extent))
    }

    /// Fails with 42501 unless it has at least one of `any_of`.
    pub fn require(
        &self,
        any_of: Privileges,
        object: &Object,
        extent: Extent,
    ) -> Result<(), SqlError> {
        match self.has(any_of, object, extent) {
            true => Ok(()),
            false if self.barred_on(object).intersects(any_of) => {
                let detail = "It has row-level security, and policies are not supported.";
                Err(denied_for("table", object.name()).with_detail(detail))
            }
            false => Err(denied_for(object.kind_word(), object.name())),
        }
    }

    /// What `pg_read_all_data` and `pg_write_all_data` give it on everything of this kind.
    pub fn implied(&self, kind: Securable) -> Privileges {
        use Privileges as P;
        let (reader, writer) = match kind {
            Securable::Schema => (P::USAGE, P::USAGE),
            Securable::Table | Securable::Column => (P::SELECT, P::INSERT | P::UPDATE | P::DELETE),
            Securable::Sequence => (P::SELECT, P::UPDATE),
            Securable::Database | Securable::Type | Securable::Function => return P::empty(),
        };
        let given = [
            (Role::READ_ALL_DATA, reader),
            (Role::WRITE_ALL_DATA, writer),
        ]
        .into_iter();
        given
            .filter(|it| self.acts_as(it.0))
            .map(|it| it.1)
            .collect()
    }

    fn listed(&self, acl: &Acl) -> (Privileges, Privileges) {
        acl.held_by(|grantee| grantee == Role::PUBLIC || self.inherited.contains(&grantee))
    }
}

/// The error with SQLSTATE 42501.
pub fn denied(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
}

/// The refusal to use the object of this kind and name.
pub fn denied_for(kind: &str, name: &str) -> SqlError {
    denied(format!("permission denied for {kind} {name}"))
}
