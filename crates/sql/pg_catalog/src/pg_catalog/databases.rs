//! Schemas, and the list of databases.

use catalog::{Oid, Role};

use super::UTF8;
use crate::relation::Definition;

const DEFAULT_TABLESPACE: Oid = Oid(1663);

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_namespace 2615, Catalog |mirror| for (oid, name, owner) in mirror.schemas() =>
        oid oid = oid,
        nspname name = name,
        nspowner oid = owner,
        nspacl _text = mirror.acl_items(mirror.catalog().schema(oid).and_then(|it| it.acl.as_ref())),
    },
    relation! {
        pg_database 1262, Catalog |mirror| for it in mirror.catalog().cluster().databases() =>
        oid oid = it.oid,
        datname name = &it.name,
        datdba oid = it.owner,
        encoding int4 = UTF8,
        datlocprovider char = 'c',
        datistemplate bool = false,
        datallowconn bool = true,
        datconnlimit int4 = -1,
        datfrozenxid oid = 0,
        datminmxid oid = 0,
        dattablespace oid = DEFAULT_TABLESPACE,
        datcollate text = &it.lc_collate,
        datctype text = &it.lc_ctype,
        daticulocale text, datcollversion text,
        datacl _text = mirror.acl_items(it.acl.as_ref()),
    },
    relation! {
        pg_tablespace 1213, Catalog |_| for oid in [DEFAULT_TABLESPACE] =>
        oid oid = oid,
        spcname name = "pg_default",
        spcowner oid = Role::POSTGRES,
        spcacl _text, spcoptions _text,
    },
];
