//! Roles. Every user is trusted with everything, so a role is only a name, and exists by being used.

use std::collections::BTreeMap;

use schema::{Catalog, Object, Oid};
use xxhash_rust::xxh3::xxh3_64;

/// Owns all that is built in.
pub const FOUNDER: &str = "postgres";
pub const FOUNDER_OID: Oid = Oid(10);
/// Stands for whoever owns the database, and cannot log in.
pub const DATABASE_OWNER: &str = "pg_database_owner";

/// Others get an OID from their name, in a range this wide that also starts here.
const HASHED: u32 = 1_000_000_000;

pub fn oid(name: &str) -> Oid {
    match name {
        FOUNDER => FOUNDER_OID,
        DATABASE_OWNER => Oid(6171),
        _ => Oid(HASHED + (xxh3_64(name.as_bytes()) % u64::from(HASHED)) as u32),
    }
}

/// `user`, and all who own something or have settings.
pub fn all(catalog: &Catalog, user: &str) -> BTreeMap<Oid, String> {
    let owners = catalog.objects().filter_map(|object| match object {
        Object::Schema(schema) => Some(&schema.owner),
        Object::Table(table) => Some(&table.owner),
        Object::View(view) => Some(&view.owner),
        Object::Sequence(sequence) => Some(&sequence.owner),
        Object::Enum(enumeration) => Some(&enumeration.owner),
        Object::Database(_) | Object::Role(_) | Object::Setting(_) => None,
    });
    let cluster = catalog.cluster();
    let names = owners
        .chain(cluster.databases().map(|database| &database.owner))
        .chain(cluster.settings().flat_map(|setting| &setting.role));
    let names = names
        .map(String::as_str)
        .chain([FOUNDER, DATABASE_OWNER, user]);
    names.map(|name| (oid(name), name.to_owned())).collect()
}
