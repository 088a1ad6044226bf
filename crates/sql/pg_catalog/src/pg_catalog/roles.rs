//! Roles, their members and settings, and default privileges.

use std::collections::BTreeSet;

use catalog::{Oid, Role, Securable, Verifier};

use super::NO_OID;
use crate::Mirror;
use crate::cell::unless_empty;
use crate::relation::Definition;

/// What the views that anyone may read show in place of a password, whether or not there is one.
const HIDDEN: &str = "********";

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_roles 12000, Catalog |mirror| for it in roles(mirror) =>
        rolname name = &it.name,
        rolsuper bool = it.is_superuser,
        rolinherit bool = it.inherits,
        rolcreaterole bool = it.creates_roles,
        rolcreatedb bool = it.creates_databases,
        rolcanlogin bool = it.can_log_in,
        rolreplication bool = it.replicates,
        rolconnlimit int4 = it.connection_limit.map_or(-1, i64::from),
        rolpassword text = HIDDEN,
        rolvaliduntil timestamptz = it.valid_until,
        rolbypassrls bool = it.bypasses_row_security,
        rolconfig _text = config(mirror, None, Some(it.oid)),
        oid oid = it.oid,
    },
    relation! {
        pg_authid 1260, Catalog |mirror| for it in roles(mirror) =>
        oid oid = it.oid,
        rolname name = &it.name,
        rolsuper bool = it.is_superuser,
        rolinherit bool = it.inherits,
        rolcreaterole bool = it.creates_roles,
        rolcreatedb bool = it.creates_databases,
        rolcanlogin bool = it.can_log_in,
        rolreplication bool = it.replicates,
        rolbypassrls bool = it.bypasses_row_security,
        rolconnlimit int4 = it.connection_limit.map_or(-1, i64::from),
        rolpassword text = it.password.as_ref().map(Verifier::reveal),
        rolvaliduntil timestamptz = it.valid_until,
    },
    relation! {
        pg_user 12014, Catalog |mirror| for it in roles(mirror).filter(|it| it.can_log_in) =>
        usename name = &it.name,
        usesysid oid = it.oid,
        usecreatedb bool = it.creates_databases,
        usesuper bool = it.is_superuser,
        userepl bool = it.replicates,
        usebypassrls bool = it.bypasses_row_security,
        passwd text = HIDDEN,
        valuntil timestamptz = it.valid_until,
        useconfig _text = config(mirror, None, Some(it.oid)),
    },
    relation! {
        pg_shadow 12005, Catalog |mirror| for it in roles(mirror).filter(|it| it.can_log_in) =>
        usename name = &it.name,
        usesysid oid = it.oid,
        usecreatedb bool = it.creates_databases,
        usesuper bool = it.is_superuser,
        userepl bool = it.replicates,
        usebypassrls bool = it.bypasses_row_security,
        passwd text = it.password.as_ref().map(Verifier::reveal),
        valuntil timestamptz = it.valid_until,
        useconfig _text = config(mirror, None, Some(it.oid)),
    },
    relation! {
        pg_group 12010, Catalog |mirror| for it in roles(mirror).filter(|it| !it.can_log_in) =>
        groname name = &it.name,
        grosysid oid = it.oid,
        grolist _oid = Vec::from_iter(
            roles(mirror)
                .filter(|member| member.member_of.iter().any(|of| of.group == it.oid))
                .map(|member| member.oid)
        ),
    },
    relation! {
        pg_auth_members 1261, Catalog |mirror| for (member, it) in
            roles(mirror).flat_map(|role| role.member_of.iter().map(|it| (role.oid, it))) =>
        roleid oid = it.group,
        member oid = member,
        grantor oid = it.grantor,
        admin_option bool = it.is_admin,
    },
    relation! {
        pg_db_role_setting 2964, Catalog |mirror| for (database, role) in
            BTreeSet::from_iter(mirror.catalog().cluster().settings().map(|it| (it.database, it.role))) =>
        setdatabase oid = database.unwrap_or(NO_OID),
        setrole oid = role.unwrap_or(NO_OID),
        setconfig _text = config(mirror, database, role),
    },
    relation! {
        pg_default_acl 826, Catalog |mirror| for it in mirror.catalog().default_acls() =>
        oid oid = it.oid,
        defaclrole oid = it.role,
        defaclnamespace oid = it.schema.unwrap_or(NO_OID),
        defaclobjtype char = match it.kind {
            Securable::Sequence => 'S',
            Securable::Function => 'f',
            Securable::Type => 'T',
            Securable::Schema => 'n',
            Securable::Table | Securable::Column | Securable::Database => 'r',
        },
        defaclacl _text = mirror.acl_items(Some(&it.acl)),
    },
];

fn roles(mirror: &Mirror) -> impl Iterator<Item = &Role> {
    mirror.catalog().cluster().roles().map(|it| &**it)
}

/// The settings of just this database and this role, each as `name=value`.
fn config(mirror: &Mirror, database: Option<Oid>, role: Option<Oid>) -> Option<Vec<String>> {
    let settings = mirror.catalog().cluster().settings();
    let theirs = settings.filter(|it| (it.database, it.role) == (database, role));
    unless_empty(theirs.map(|it| format!("{}={}", it.name, it.value)))
}
