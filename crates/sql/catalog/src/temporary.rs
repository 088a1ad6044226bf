//! What tells a temporary object from any other.
//!
//! No stored catalog has one. A session lays its own over whichever catalog it uses, so each sees
//! one temporary schema at most, and their OIDs need only differ from those of permanent objects.

use crate::{Acl, Grant, Object, Oid, Privileges, Role, Schema, SearchPath};

/// Stands for the session's temporary schema, in a name or a search path.
pub const PG_TEMP: &str = "pg_temp";

/// What each commit does to a temporary table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OnCommit {
    #[default]
    PreserveRows,
    DeleteRows,
    Drop,
}

impl Oid {
    /// Whatever is in it has a greater one.
    pub const TEMPORARY_SCHEMA: Self = Self(0xF800_0000);

    pub fn is_temporary(self) -> bool {
        self >= Self::TEMPORARY_SCHEMA
    }
}

impl Object {
    /// Unlike [`Oid::is_temporary`], this also holds of one that has only a trial OID.
    pub fn is_temporary(&self) -> bool {
        self.schema().unwrap_or(self.oid()) == Oid::TEMPORARY_SCHEMA
    }
}

impl Schema {
    /// It is open to all of a session's roles. What they need is TEMPORARY on the database.
    pub fn temporary() -> Self {
        let (owner, all) = (Role::POSTGRES, Privileges::USAGE | Privileges::CREATE);
        Self {
            oid: Oid::TEMPORARY_SCHEMA,
            name: format!("{PG_TEMP}_1"),
            owner,
            acl: Some(Acl::from_iter([Grant::new(Role::PUBLIC, owner, all)])),
            comment: None,
        }
    }
}

impl SearchPath {
    /// Where a relation or a type is looked for first: in the temporary schema, unless the path
    /// puts that elsewhere.
    pub fn implicit_temporary(&self) -> Option<&'static str> {
        Some(PG_TEMP).filter(|name| self.names().iter().all(|it| it != name))
    }
}
