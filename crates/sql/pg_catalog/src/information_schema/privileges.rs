//! The privileges that the current role has given or been given, and the roles that it has.

use catalog::{Acl, Membership, Oid, Privileges, Role, Securable};

use crate::Mirror;
use crate::class::Class;
use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[
    relation! {
        table_privileges 13416, Catalog |mirror| for it in on_tables(mirror, Public::Shown) =>
        grantor name = mirror.role_name(it.grantor),
        grantee name = mirror.role_name(it.grantee).unwrap_or("PUBLIC"),
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(it.class.schema()),
        table_name name = it.class.name(),
        privilege_type varchar = it.name,
        is_grantable varchar = it.is_grantable,
        with_hierarchy varchar = it.name == "SELECT",
    },
    relation! {
        role_table_grants 13421, Catalog |mirror| for it in on_tables(mirror, Public::Hidden) =>
        grantor name = mirror.role_name(it.grantor),
        grantee name = mirror.role_name(it.grantee).unwrap_or("PUBLIC"),
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(it.class.schema()),
        table_name name = it.class.name(),
        privilege_type varchar = it.name,
        is_grantable varchar = it.is_grantable,
        with_hierarchy varchar = it.name == "SELECT",
    },
    relation! {
        column_privileges 13285, Catalog |mirror| for it in on_columns(mirror, Public::Shown) =>
        grantor name = mirror.role_name(it.grantor),
        grantee name = mirror.role_name(it.grantee).unwrap_or("PUBLIC"),
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(it.class.schema()),
        table_name name = it.class.name(),
        column_name name = it.column,
        privilege_type varchar = it.name,
        is_grantable varchar = it.is_grantable,
    },
    relation! {
        role_column_grants 13344, Catalog |mirror| for it in on_columns(mirror, Public::Hidden) =>
        grantor name = mirror.role_name(it.grantor),
        grantee name = mirror.role_name(it.grantee).unwrap_or("PUBLIC"),
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(it.class.schema()),
        table_name name = it.class.name(),
        column_name name = it.column,
        privilege_type varchar = it.name,
        is_grantable varchar = it.is_grantable,
    },
    relation! {
        usage_privileges 13454, Catalog |mirror| for it in on_sequences(mirror, Public::Shown) =>
        grantor name = mirror.role_name(it.grantor),
        grantee name = mirror.role_name(it.grantee).unwrap_or("PUBLIC"),
        object_catalog name = mirror.database(),
        object_schema name = mirror.schema_name(it.class.schema()),
        object_name name = it.class.name(),
        object_type varchar = "SEQUENCE",
        privilege_type varchar = it.name,
        is_grantable varchar = it.is_grantable,
    },
    relation! {
        role_usage_grants 13459, Catalog |mirror| for it in on_sequences(mirror, Public::Hidden) =>
        grantor name = mirror.role_name(it.grantor),
        grantee name = mirror.role_name(it.grantee).unwrap_or("PUBLIC"),
        object_catalog name = mirror.database(),
        object_schema name = mirror.schema_name(it.class.schema()),
        object_name name = it.class.name(),
        object_type varchar = "SEQUENCE",
        privilege_type varchar = it.name,
        is_grantable varchar = it.is_grantable,
    },
    relation! {
        applicable_roles 13236, Rights |mirror|
        for (member, it) in memberships(mirror) =>
        grantee name = mirror.role_name(member),
        role_name name = mirror.role_name(it.group),
        is_grantable varchar = it.is_admin,
    },
    relation! {
        administrable_role_authorizations 13241, Rights |mirror|
        for (member, it) in memberships(mirror).filter(|it| it.1.is_admin) =>
        grantee name = mirror.role_name(member),
        role_name name = mirror.role_name(it.group),
        is_grantable varchar = it.is_admin,
    },
    relation! {
        enabled_roles 13325, Rights |mirror|
        for it in mirror.catalog().cluster().roles().filter(|it| mirror.acts_as(it.oid)) =>
        role_name name = &it.name,
    },
];

/// Whether a view lists what others have granted to PUBLIC.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Public {
    Shown,
    Hidden,
}

/// One privilege that one role has granted to another.
struct Line<'a> {
    class: Class<'a>,
    column: Option<String>,
    grantor: Oid,
    grantee: Oid,
    name: &'static str,
    is_grantable: bool,
}

/// The lines of `acl` that are about any of `among`, and that concern the current role.
fn lines<'a>(
    mirror: &Mirror,
    class: Class<'a>,
    acl: &Acl,
    among: Privileges,
    public: Public,
) -> Vec<Line<'a>> {
    let (rights, mut lines) = (mirror.rights(), Vec::new());
    for grant in acl.grants() {
        let is_public = grant.grantee == Role::PUBLIC;
        if rights.acts_as(grant.grantor)
            || rights.acts_as(grant.grantee)
            || (is_public && public == Public::Shown)
        {
            let is_owner = mirror
                .catalog()
                .rights(grant.grantee)
                .acts_as(class.owner());
            let privileges = (grant.privileges & among).iter_names();
            lines.extend(privileges.map(|(name, privilege)| Line {
                class,
                column: None,
                grantor: grant.grantor,
                grantee: grant.grantee,
                name,
                is_grantable: is_owner || grant.options.contains(privilege),
            }));
        }
    }
    lines
}

/// The tables and views, or else the sequences, that users have made, each with its list.
fn classes(mirror: &Mirror, kind: Securable) -> impl Iterator<Item = (Class<'_>, Acl)> {
    mirror.catalog().objects().filter_map(move |object| {
        let protection = object.protection().filter(|it| it.kind == kind)?;
        Some((
            mirror.class(object.oid())?,
            protection.effective_acl().into_owned(),
        ))
    })
}

fn on_tables(mirror: &Mirror, public: Public) -> impl Iterator<Item = Line<'_>> {
    classes(mirror, Securable::Table)
        .flat_map(move |(class, acl)| lines(mirror, class, &acl, Privileges::all(), public))
}

fn on_sequences(mirror: &Mirror, public: Public) -> impl Iterator<Item = Line<'_>> {
    classes(mirror, Securable::Sequence)
        .flat_map(move |(class, acl)| lines(mirror, class, &acl, Privileges::USAGE, public))
}

/// A privilege on a table is listed for each of its columns.
fn on_columns(mirror: &Mirror, public: Public) -> Vec<Line<'_>> {
    let mut all = Vec::new();
    for (class, whole) in classes(mirror, Securable::Table) {
        for attribute in class.attributes().into_iter().filter(|it| !it.is_dropped()) {
            let own = attribute.acl().into_iter().flat_map(Acl::grants);
            let acl = whole.grants().iter().chain(own).copied().collect();
            for mut line in lines(mirror, class, &acl, Securable::Column.privileges(), public) {
                line.column = Some(attribute.name.to_string());
                all.push(line);
            }
        }
    }
    all
}

/// The memberships of the roles whose privileges the current role has, each with its member.
fn memberships(mirror: &Mirror) -> impl Iterator<Item = (Oid, Membership)> {
    let (catalog, cluster) = (mirror.catalog(), mirror.catalog().cluster());
    let listed = cluster
        .roles()
        .flat_map(|role| role.member_of.iter().map(|it| (role.oid, *it)));
    let implied = cluster.database(catalog.database()).map(|database| {
        let (group, grantor) = (Role::DATABASE_OWNER, Role::POSTGRES);
        (
            database.owner,
            Membership {
                group,
                grantor,
                is_admin: false,
            },
        )
    });
    listed.chain(implied).filter(|it| mirror.acts_as(it.0))
}
