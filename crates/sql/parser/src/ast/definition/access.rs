//! Statements about roles and privileges, as they were written.

use std::fmt;

use catalog::Securable;

use super::{Behavior, Role};
use crate::ast::QualifiedName;

/// The attributes that CREATE ROLE or ALTER ROLE names. Each is `None` if it was not named.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RoleOptions {
    pub is_superuser: Option<bool>,
    pub inherits: Option<bool>,
    pub creates_roles: Option<bool>,
    pub creates_databases: Option<bool>,
    pub can_log_in: Option<bool>,
    pub replicates: Option<bool>,
    pub bypasses_row_security: Option<bool>,
    /// `Some(None)` lifts the limit.
    pub connection_limit: Option<Option<u32>>,
    /// `Some(None)` for `PASSWORD NULL`.
    pub password: Option<Option<Password>>,
    pub valid_until: Option<String>,
}

/// A password, in plain text or as a verifier. It is never printed.
#[derive(Clone, PartialEq)]
pub struct Password(pub String);

impl fmt::Debug for Password {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Password(..)")
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateRole {
    pub name: String,
    pub options: RoleOptions,
    /// What `IN ROLE`, `ROLE` and `ADMIN` ask for.
    pub memberships: Vec<GrantRole>,
}

/// Whether a GRANT or a REVOKE gives or takes, and what it does about the option to pass on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Grant,
    /// `WITH GRANT OPTION`, or `WITH ADMIN OPTION`.
    GrantWithOption,
    Revoke(Behavior),
    /// Takes only the option away.
    RevokeOption(Behavior),
}

impl Verb {
    pub fn is_grant(self) -> bool {
        matches!(self, Self::Grant | Self::GrantWithOption)
    }
}

/// A GRANT or a REVOKE of membership.
#[derive(Clone, Debug, PartialEq)]
pub struct GrantRole {
    pub verb: Verb,
    pub groups: Vec<Role>,
    pub members: Vec<Role>,
    pub grantor: Option<Role>,
}

/// A GRANT or a REVOKE of privileges.
#[derive(Clone, Debug, PartialEq)]
pub struct Grant {
    pub verb: Verb,
    pub kind: Securable,
    pub target: GrantTarget,
    pub privileges: Vec<NamedPrivilege>,
    /// `None` for PUBLIC.
    pub grantees: Vec<Option<Role>>,
    pub grantor: Option<Role>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum GrantTarget {
    Named(Vec<QualifiedName>),
    AllInSchemas(Vec<String>),
    Routines(Vec<super::RoutineName>),
    /// `ALL FUNCTIONS`, `ALL PROCEDURES` or, with `None`, `ALL ROUTINES` in these schemas.
    AllRoutines(Option<catalog::RoutineKind>, Vec<String>),
    /// `ALTER DEFAULT PRIVILEGES`: what these roles will create in these schemas. With no roles it
    /// means the current one, and with no schemas, any.
    Future {
        roles: Vec<Role>,
        schemas: Vec<String>,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct NamedPrivilege {
    /// `None` for `ALL PRIVILEGES`.
    pub name: Option<String>,
    /// Empty if it is on the whole object.
    pub columns: Vec<String>,
}
