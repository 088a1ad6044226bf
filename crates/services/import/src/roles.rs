//! The source's roles and memberships.
//!
//! Roles belong to the whole cluster. So the import changes only those that it has made itself, which
//! it brings up to date again before the cutover.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use tokio_postgres::Client;

use crate::check::Finding;
use crate::sql::{self, identifier, literal};

const ATTRIBUTES: [&str; 7] = [
    "SUPERUSER",
    "INHERIT",
    "CREATEROLE",
    "CREATEDB",
    "LOGIN",
    "REPLICATION",
    "BYPASSRLS",
];
const MEMBERSHIPS: &str = "SELECT m.rolname, g.rolname, a.admin_option FROM pg_auth_members a
    JOIN pg_roles m ON m.oid = a.member JOIN pg_roles g ON g.oid = a.roleid";

/// The roles that the import has made.
pub async fn made(cluster: &Client) -> Result<BTreeSet<String>> {
    let names = sql::texts(cluster, "SELECT name FROM ledgerline_import.roles").await?;
    Ok(names.into_iter().collect())
}

/// Runs in the caller's transaction. Returns what could not be carried over.
pub async fn copy(source: &Client, cluster: &Client) -> Result<Vec<Finding>> {
    let sees_passwords = sql::row(source, "SELECT has_table_privilege('pg_authid', 'SELECT')")
        .await?
        .is_true(0);
    let query = format!(
        "SELECT rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolbypassrls,
           rolname, rolconnlimit, rolvaliduntil, rolpassword FROM {} WHERE rolname !~ '^pg_' ORDER BY rolname",
        if sees_passwords { "pg_authid" } else { "pg_roles" }
    );
    let present = sql::texts(cluster, "SELECT rolname FROM pg_roles").await?;
    let expiring = sql::texts(
        cluster,
        "SELECT rolname FROM pg_roles WHERE rolvaliduntil IS NOT NULL",
    )
    .await?;
    let mut gone = made(cluster).await?;
    let (mut kept, mut without_password) = (Vec::new(), Vec::new());
    for role in sql::rows(source, &query).await? {
        let name = role.text(7);
        let is_new = !present.iter().any(|it| it == name);
        if !gone.remove(name) && !is_new {
            kept.push(name.to_owned());
            continue;
        }
        let password = role.optional(10);
        let verifier = password.filter(|it| it.starts_with("SCRAM-SHA-256$"));
        if password != verifier && role.is_true(4) {
            without_password.push(name.to_owned());
        }
        let verb = if is_new { "CREATE" } else { "ALTER" };
        let statements = format!(
            "{verb} ROLE {} {}; INSERT INTO ledgerline_import.roles VALUES ({}) ON CONFLICT DO NOTHING",
            identifier(name),
            options(
                &role,
                password == verifier,
                expiring.iter().any(|it| it == name).then_some("infinity")
            ),
            literal(name)
        );
        cluster
            .batch_execute(&statements)
            .await
            .with_context(|| format!("cannot copy the role {name}"))?;
    }
    for name in gone.iter().filter(|it| present.contains(it)) {
        cluster
            .batch_execute(&format!("ALTER ROLE {} NOLOGIN", identifier(name)))
            .await?;
    }
    let mut findings = copy_memberships(source, cluster).await?;
    findings.extend(Finding::warning_of(&kept, "the cluster already has these roles, which keep its passwords, attributes and settings", "If your application logs in as one, give it the cluster's password, or use ALTER ROLE there."));
    findings.extend(Finding::warning_of(
        &without_password,
        "these roles' passwords are MD5, or cannot be read, and are not copied",
        "Set them on the cluster, with psql's \\password.",
    ));
    Ok(findings)
}

/// `no_expiry` is what undoes an expiry that the source no longer has.
fn options(role: &sql::Row, sets_password: bool, no_expiry: Option<&str>) -> String {
    let attribute =
        |(column, name)| format!("{}{name}", if role.is_true(column) { "" } else { "NO" });
    let mut options = sql::list(ATTRIBUTES.into_iter().enumerate().map(attribute), " ");
    options += &format!(" CONNECTION LIMIT {}", role.text(8));
    if let Some(time) = role.optional(9).or(no_expiry) {
        options += &format!(" VALID UNTIL {}", literal(time));
    }
    if sets_password {
        options += &format!(
            " PASSWORD {}",
            role.optional(10).map_or("NULL".to_owned(), literal)
        );
    }
    options
}

async fn copy_memberships(source: &Client, cluster: &Client) -> Result<Vec<Finding>> {
    let made = made(cluster).await?;
    let read = async |client| {
        let rows = sql::rows(client, MEMBERSHIPS).await?;
        let ours = rows
            .iter()
            .filter(|it| made.contains(it.text(0)) || made.contains(it.text(1)));
        anyhow::Ok(BTreeSet::from_iter(ours.map(|it| {
            (
                identifier(it.text(0)),
                identifier(it.text(1)),
                it.is_true(2),
            )
        })))
    };
    let (wanted, present) = (read(source).await?, read(cluster).await?);
    let revokes = present
        .difference(&wanted)
        .map(|(member, group, _)| format!("REVOKE {group} FROM {member}"));
    let grants = wanted
        .difference(&present)
        .map(|(member, group, is_admin)| {
            format!(
                "GRANT {group} TO {member}{}",
                if *is_admin { " WITH ADMIN OPTION" } else { "" }
            )
        });
    let mut findings = Vec::new();
    for statement in revokes.chain(grants) {
        let refusal = sql::attempt(cluster, &statement).await?;
        findings.extend(refusal.map(|it| Finding::left_out(&statement, &it)));
    }
    Ok(findings)
}
