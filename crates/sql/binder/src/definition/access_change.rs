//! How a change to one object bears on who may do what, worked out from the difference.

use std::collections::BTreeMap;

use catalog::{Acl, Catalog, Cluster, Grant, Object, Oid, Role};

/// A change of roles, ownership or privileges.
#[derive(Clone)]
pub struct AccessChange {
    /// The object as it now is, for the log. It shows no password.
    pub account: String,
    /// Whether some statement that was allowed before may now be refused.
    pub is_revocation: bool,
}

impl AccessChange {
    /// `None` if nobody's access changes with the object `oid`.
    pub fn between(before: &Catalog, after: &Catalog, oid: Oid) -> Option<Self> {
        let (old, new, cluster) = (before.object(oid), after.object(oid), after.cluster());
        let subject = new.as_ref().or(old.as_ref())?;
        let (state, is_revocation) = match (&old, &new) {
            (Some(Object::Role(_)), None) => ("dropped".to_owned(), true),
            (Some(Object::DefaultAcl(_)), None) => (format!("{oid} dropped"), false),
            (Some(Object::Role(old)), Some(Object::Role(new))) => {
                (role(cluster, Some(old), new), new.has_lost_from(old))
            }
            (None, Some(Object::Role(new))) => (role(cluster, None, new), false),
            (_, Some(Object::DefaultAcl(it))) => {
                let (role, acl) = (
                    cluster.role_name(it.role),
                    cluster.show_acl(&it.acl).join(","),
                );
                let schema = it
                    .schema
                    .and_then(|it| after.schema(it))
                    .map_or("any", |it| &it.name);
                (
                    format!(
                        "{oid} of {role}, kind {:?}, in schema {schema}: {{{acl}}}",
                        it.kind
                    ),
                    false,
                )
            }
            (None, Some(new)) if new.protection()?.acl.is_some() => {
                (protection(cluster, new)?, false)
            }
            (Some(Object::Routine(was)), Some(new @ Object::Routine(is)))
                if was.traits.is_security_definer != is.traits.is_security_definer =>
            {
                let has_ended = was.traits.is_security_definer;
                let word = if has_ended { "INVOKER" } else { "DEFINER" };
                let state = format!("{}, SECURITY {word}", protection(cluster, new)?);
                (state, has_ended)
            }
            (Some(old), Some(new)) if old.owner() != new.owner() || lists(old) != lists(new) => {
                (protection(cluster, new)?, is_narrowed(before, old, new))
            }
            _ => return None,
        };
        let schema = subject
            .schema()
            .and_then(|it| after.schema(it))
            .filter(|_| !subject.name().is_empty());
        let schema = schema.map_or(String::new(), |it| format!("{}.", it.name));
        let account = format!(
            "{} {schema}{}: {state}",
            subject.kind_word(),
            subject.name()
        );
        Some(Self {
            account,
            is_revocation,
        })
    }
}

fn role(cluster: &Cluster, old: Option<&Role>, new: &Role) -> String {
    let attributes = [
        (new.is_superuser, "SUPERUSER"),
        (new.inherits, "INHERIT"),
        (new.creates_roles, "CREATEROLE"),
        (new.creates_databases, "CREATEDB"),
        (new.can_log_in, "LOGIN"),
        (new.replicates, "REPLICATION"),
        (new.bypasses_row_security, "BYPASSRLS"),
        (
            old.and_then(|it| it.password.as_ref()) != new.password.as_ref()
                || old.is_some_and(|it| it.has_first_password != new.has_first_password),
            "password changed",
        ),
    ];
    let attributes = attributes
        .into_iter()
        .filter(|it| it.0)
        .map(|it| it.1.to_owned());
    let limit = new
        .connection_limit
        .map(|it| format!("CONNECTION LIMIT {it}"));
    let expiry = new
        .valid_until
        .map(|it| format!("VALID UNTIL {}", types::Value::TimestampTz(it)));
    let former = old
        .filter(|it| it.name != new.name)
        .map(|it| format!("formerly {}", it.name));
    let groups = new.member_of.iter().map(|it| {
        let standing = if it.is_admin { "admin" } else { "member" };
        format!("{standing} of {}", cluster.role_name(it.group))
    });
    Vec::from_iter(
        attributes
            .chain(limit)
            .chain(expiry)
            .chain(former)
            .chain(groups),
    )
    .join(", ")
}

/// The lists of an object that are not empty, by the number of their column. Its own is number 0.
fn lists(object: &Object) -> Vec<(i16, Acl)> {
    let own = object
        .protection()
        .map(|it| (0, it.effective_acl().into_owned()));
    let columns = object
        .column_acls()
        .into_iter()
        .map(|(number, _, acl)| (number, acl.clone()));
    own.into_iter()
        .chain(columns)
        .filter(|it| !it.1.is_empty())
        .collect()
}

fn protection(cluster: &Cluster, object: &Object) -> Option<String> {
    let (protection, show) = (object.protection()?, |acl: &Acl| {
        cluster.show_acl(acl).join(",")
    });
    let own = format!(
        "owner {}, {{{}}}",
        cluster.role_name(protection.owner),
        show(&protection.effective_acl())
    );
    let columns = object
        .column_acls()
        .into_iter()
        .filter(|it| !it.2.is_empty());
    Some(columns.fold(own, |text, (_, name, acl)| {
        format!("{text}, column {name} {{{}}}", show(acl))
    }))
}

fn is_narrowed(before: &Catalog, old: &Object, new: &Object) -> bool {
    let now = lists(new);
    let can_lose = |role| !before.rights(role).is_superuser();
    let loses = |number: i16, grant: &Grant| {
        let acl = now.iter().find(|it| it.0 == number);
        let kept = acl.map(|it| it.1.held_by(|it| it == grant.grantee));
        let (privileges, options) = kept.unwrap_or_default();
        !(privileges.contains(grant.privileges) && options.contains(grant.options))
            && can_lose(grant.grantee)
    };
    // A view reads with its owner's privileges, and a database's owner has `pg_database_owner`'s.
    let lends_rights = match old {
        Object::Routine(it) => it.lender().is_some(),
        _ => matches!(old, Object::View(_) | Object::Database(_)),
    };
    (old.owner() != new.owner() && (lends_rights || old.owner().is_some_and(can_lose)))
        || (lists(old).iter()).any(|(number, acl)| acl.grants().iter().any(|it| loses(*number, it)))
}

/// The roles that lose a right by the change to `oid`, or may `SET ROLE` to one that does. Whoever
/// could take it back at will loses nothing, and nor does one that has it from the object's owner too.
pub(super) fn losers(before: &Catalog, after: &Catalog, oid: Oid) -> Vec<Oid> {
    let is_revocation =
        AccessChange::between(before, after, oid).is_some_and(|it| it.is_revocation);
    let (true, Some(old), Some(new)) = (is_revocation, before.object(oid), after.object(oid))
    else {
        return Vec::new();
    };
    let (cluster, left) = (before.cluster(), lists(&new));
    let taken = grants_taken(&lists(&old), &left);
    let loses = |role: &Oid| {
        let groups = before.memberships(*role);
        let can_be = |is_it: fn(&Role) -> bool| {
            (groups.iter()).any(|it| cluster.role(*it).is_some_and(|it| is_it(it)))
        };
        let Some(owner) = old.owner() else {
            return groups.contains(&oid) && !can_be(|it| it.is_superuser || it.creates_roles);
        };
        let is_its_own = |grantee| grantee == Role::PUBLIC || groups.contains(&grantee);
        let is_lost = |(number, grant): &(i16, Grant)| {
            let lists = left.iter().filter(|it| [0, *number].contains(&it.0));
            let grants = lists.flat_map(|it| it.1.grants());
            let kept = grants.filter(|it| it.grantor == owner && is_its_own(it.grantee));
            let lost = kept.fold(*grant, without);
            !(lost.privileges | lost.options).is_empty()
        };
        !groups.contains(&owner)
            && !can_be(|it| it.is_superuser)
            && (taken.iter().filter(|it| is_its_own(it.1.grantee))).any(is_lost)
    };
    cluster.roles().map(|it| it.oid).filter(loses).collect()
}

/// What each grant has lost, with the number of its list.
fn grants_taken(old: &[(i16, Acl)], new: &[(i16, Acl)]) -> Vec<(i16, Grant)> {
    let by_parties = |lists: &[(i16, Acl)]| {
        let grants =
            (lists.iter()).flat_map(|(at, acl)| acl.grants().iter().map(move |it| (at, it)));
        BTreeMap::from_iter(grants.map(|(at, it)| ((*at, it.grantee, it.grantor), *it)))
    };
    let new = by_parties(new);
    let changed = (by_parties(old).into_iter()).filter(|(key, had)| new.get(key) != Some(had));
    let taken = changed.map(|(key, had)| (key.0, new.get(&key).into_iter().fold(had, without)));
    taken.collect()
}

fn without(grant: Grant, kept: &Grant) -> Grant {
    Grant {
        privileges: grant.privileges - kept.privileges,
        options: grant.options - kept.options,
        ..grant
    }
}
