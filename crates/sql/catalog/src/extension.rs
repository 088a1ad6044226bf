//! An extension that has been created in a database. Its code is built in, so this only says in
//! which schema its names are found.

use serde::{Deserialize, Serialize};

use crate::{Acl, Catalog, Oid};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extension {
    pub oid: Oid,
    /// `None` for `pg_catalog`.
    pub schema: Option<Oid>,
    pub name: String,
    pub owner: Oid,
    /// Always `None`, since no GRANT can name it.
    pub acl: Option<Acl>,
    pub comment: Option<String>,
}

/// One that can be created.
pub struct AvailableExtension {
    pub name: &'static str,
    /// That of PostgreSQL 15.
    pub version: &'static str,
    pub comment: &'static str,
}

impl AvailableExtension {
    /// Every database has it.
    pub const PLPGSQL: Self = Self::new("plpgsql", "1.0", "PL/pgSQL procedural language");

    pub const ALL: &[Self] = &[
        Self::new(
            "btree_gin",
            "1.3",
            "support for indexing common datatypes in GIN",
        ),
        Self::new(
            "citext",
            "1.6",
            "data type for case-insensitive character strings",
        ),
        Self::new(
            "pg_stat_statements",
            "1.10",
            "track planning and execution statistics of all SQL statements executed",
        ),
        Self::new(
            "pg_trgm",
            "1.6",
            "text similarity measurement and index searching based on trigrams",
        ),
        Self::new("pgcrypto", "1.3", "cryptographic functions"),
        Self::PLPGSQL,
        Self::new(
            "unaccent",
            "1.1",
            "text search dictionary that removes accents",
        ),
        Self::new(
            "uuid-ossp",
            "1.1",
            "generate universally unique identifiers (UUIDs)",
        ),
    ];

    const fn new(name: &'static str, version: &'static str, comment: &'static str) -> Self {
        Self {
            name,
            version,
            comment,
        }
    }

    pub fn named(name: &str) -> Option<&'static Self> {
        Self::ALL.iter().find(|it| it.name == name)
    }
}

impl Catalog {
    /// That which gives an index's key its operator class, if any does.
    pub fn extension_for(&self, index: &crate::Index, key: &crate::IndexKey) -> Option<Oid> {
        Some(self.extension_named(index.extension_for(key)?)?.oid)
    }
}
