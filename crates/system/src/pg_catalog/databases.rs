//! Schemas, and what all databases share: the list of them, roles, and their settings.

use std::collections::BTreeMap;

use schema::Oid;
use value::identifier::quote;

use super::{NO_OID, UTF8};
use crate::Mirror;
use crate::relation::Definition;
use crate::role::{self, DATABASE_OWNER, FOUNDER_OID};

const DEFAULT_TABLESPACE: Oid = Oid(1663);

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_namespace 2615, Catalog |mirror| for (oid, name, owner) in mirror.schemas() =>
        oid oid = oid,
        nspname name = name,
        nspowner oid = role::oid(owner),
        // A dump would take a null here to mean that others have been shut out of `public`.
        nspacl _text = (oid == Oid::PUBLIC_SCHEMA).then(|| {
            let owner = quote(owner);
            vec![format!("{owner}=UC/{owner}"), format!("=U/{owner}")]
        }),
    },
    relation! {
        pg_database 1262, Catalog |mirror| for it in mirror.catalog().cluster().databases() =>
        oid oid = it.oid,
        datname name = &it.name,
        datdba oid = role::oid(&it.owner),
        encoding int4 = UTF8,
        datlocprovider char = 'c',
        datistemplate bool = false,
        datallowconn bool = true,
        datconnlimit int4 = -1,
        datfrozenxid oid = 0,
        datminmxid oid = 0,
        dattablespace oid = DEFAULT_TABLESPACE,
        datcollate text = "C",
        datctype text = "C",
        daticulocale text, datcollversion text, datacl _text,
    },
    relation! {
        pg_tablespace 1213, Catalog |_| for oid in [DEFAULT_TABLESPACE] =>
        oid oid = oid,
        spcname name = "pg_default",
        spcowner oid = FOUNDER_OID,
        spcacl _text, spcoptions _text,
    },
    relation! {
        pg_roles 12000, Catalog |mirror| for (oid, name) in mirror.roles() =>
        rolname name = name,
        rolsuper bool = name != DATABASE_OWNER,
        rolinherit bool = true,
        rolcreaterole bool = false,
        rolcreatedb bool = name != DATABASE_OWNER,
        rolcanlogin bool = name != DATABASE_OWNER,
        rolreplication bool = false,
        rolconnlimit int4 = -1,
        rolpassword text, rolvaliduntil timestamptz,
        rolbypassrls bool = name != DATABASE_OWNER,
        rolconfig _text = settings(mirror).remove(&(NO_OID, *oid)),
        oid oid = *oid,
    },
    relation! {
        pg_authid 1260, Catalog |mirror| for (oid, name) in mirror.roles() =>
        oid oid = *oid,
        rolname name = name,
        rolsuper bool = name != DATABASE_OWNER,
        rolinherit bool = true,
        rolcreaterole bool = false,
        rolcreatedb bool = name != DATABASE_OWNER,
        rolcanlogin bool = name != DATABASE_OWNER,
        rolreplication bool = false,
        rolbypassrls bool = name != DATABASE_OWNER,
        rolconnlimit int4 = -1,
        rolpassword text, rolvaliduntil timestamptz,
    },
    relation! {
        pg_user 12014, Catalog |mirror|
        for (oid, name) in mirror.roles().iter().filter(|(_, name)| *name != DATABASE_OWNER) =>
        usename name = name,
        usesysid oid = *oid,
        usecreatedb bool = true,
        usesuper bool = true,
        userepl bool = false,
        usebypassrls bool = true,
        passwd text, valuntil timestamptz,
        useconfig _text = settings(mirror).remove(&(NO_OID, *oid)),
    },
    relation! {
        pg_db_role_setting 2964, Catalog |mirror| for ((database, role), all) in settings(mirror) =>
        setdatabase oid = database,
        setrole oid = role,
        setconfig _text = all,
    },
];

/// Each as `name=value`, by database and role.
fn settings(mirror: &Mirror) -> BTreeMap<(Oid, Oid), Vec<String>> {
    let mut settings = BTreeMap::<_, Vec<_>>::new();
    for setting in mirror.catalog().cluster().settings() {
        let role = setting.role.as_deref().map_or(NO_OID, role::oid);
        let theirs = settings.entry((setting.database.unwrap_or(NO_OID), role));
        (theirs.or_default()).push(format!("{}={}", setting.name, setting.value));
    }
    settings
}
