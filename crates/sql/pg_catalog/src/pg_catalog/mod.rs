//! The schema `pg_catalog`.

mod absent;
mod classes;
mod databases;
mod dependencies;
pub mod event_triggers;
pub mod extensions;
pub mod indexes;
pub mod partitions;
pub mod pg_type;
pub mod replication;
mod roles;
pub mod routines;
mod rules;
mod user_routines;
mod views;

use catalog::Oid;

use crate::relation::Definition;
use crate::{session, statistics};

pub use classes::has_triggers;

pub const RELATIONS: &[&[Definition]] = &[
    classes::RELATIONS,
    databases::RELATIONS,
    dependencies::RELATIONS,
    event_triggers::RELATIONS,
    extensions::RELATIONS,
    indexes::RELATIONS,
    partitions::RELATIONS,
    replication::RELATIONS,
    roles::RELATIONS,
    routines::RELATIONS,
    user_routines::RELATIONS,
    pg_type::RELATIONS,
    views::RELATIONS,
    rules::RELATIONS,
    session::RELATIONS,
    statistics::activity::RELATIONS,
    statistics::counts::RELATIONS,
    crate::statistics::columns::RELATIONS,
    statistics::locks::RELATIONS,
    absent::RELATIONS,
];

// An object is named by its OID, and by that of the catalog which lists it.
pub const PG_ATTRDEF: Oid = Oid(2604);
pub const PG_AUTHID: Oid = Oid(1260);
pub const PG_CLASS: Oid = Oid(1259);
pub const PG_CONSTRAINT: Oid = Oid(2606);
pub const PG_DATABASE: Oid = Oid(1262);
pub const PG_NAMESPACE: Oid = Oid(2615);
pub const PG_PROC: Oid = Oid(1255);
pub const PG_REWRITE: Oid = Oid(2618);
pub const PG_TRIGGER: Oid = Oid(2620);
pub const PG_TYPE: Oid = Oid(1247);

/// What the catalogs write for "none".
const NO_OID: Oid = Oid(0);
/// Built-in things whose OIDs no client knows are numbered from here, each kind apart.
const FIRST_UNSUNG_OID: u32 = 10_000;
/// PostgreSQL's number for UTF-8.
pub const UTF8: i32 = 6;
