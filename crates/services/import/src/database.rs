//! The imported database itself: its locale, its owner and grants, and the settings that its sessions get.

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use crate::check::Finding;
use crate::endpoint::Session;
use crate::sql::{self, identifier, literal};
use crate::{Import, roles};

/// The server's settings that change what an application sees. The database gets the source's values.
const BEHAVIOUR: &str = "'default_transaction_isolation', 'TimeZone', 'DateStyle', 'IntervalStyle', 'search_path',
    'extra_float_digits', 'bytea_output', 'standard_conforming_strings', 'array_nulls', 'transform_null_equals',
    'statement_timeout', 'lock_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout'";

/// The locale that is closest to the source's.
pub async fn locale(source: &Client) -> Result<&'static str> {
    let is_plain =
        "SELECT FROM pg_database WHERE datname = current_database() AND datctype IN ('C', 'POSIX')";
    Ok(if sql::exists(source, is_plain).await? {
        "C"
    } else {
        "C.UTF-8"
    })
}

/// Whether the cluster's database has anything that an import could be mixed up with.
pub async fn is_in_use(cluster: &Client) -> Result<bool> {
    sql::exists(
        cluster,
        &format!("SELECT {} LIMIT 1", sql::relations("rpvmS")),
    )
    .await
}

impl Import<'_> {
    /// A connection to the cluster from which the imported database can be made or dropped.
    pub(crate) async fn connect_beside(&self) -> Result<Session> {
        let mut others = ["ledgerline", "postgres"]
            .into_iter()
            .filter(|it| *it != self.cluster.database);
        let first = self
            .cluster
            .with_database(others.next().unwrap_or_default())
            .connect()
            .await;
        match (first, others.next()) {
            (Err(_), Some(second)) => self.cluster.with_database(second).connect().await,
            (first, _) => first,
        }
    }

    /// Makes the database, unless an empty one is there.
    pub(crate) async fn create_database(&self, source: &Client) -> Result<Session> {
        if let Some(cluster) = self.find_database().await? {
            ensure!(
                !is_in_use(&cluster).await?,
                "the cluster's database is not empty"
            );
            return Ok(cluster);
        }
        let create = format!(
            "CREATE DATABASE {} LOCALE '{}'",
            identifier(&self.cluster.database),
            locale(source).await?
        );
        self.connect_beside().await?.batch_execute(&create).await?;
        self.cluster.connect().await
    }
}

/// Lets only superusers connect, while the tables are not yet as of one moment.
pub async fn hide(name: &str, cluster: &Client) -> Result<()> {
    let name = identifier(name);
    let grantees = "SELECT DISTINCT coalesce(quote_ident(r.rolname), 'PUBLIC')
        FROM pg_database d CROSS JOIN aclexplode(d.datacl) a LEFT JOIN pg_roles r ON r.oid = a.grantee
        WHERE d.datname = current_database()";
    let grantees = sql::list(
        sql::texts(cluster, grantees)
            .await?
            .into_iter()
            .chain(["PUBLIC".to_owned()]),
        ", ",
    );
    let statements = format!(
        "ALTER DATABASE {name} OWNER TO ledgerline; REVOKE ALL ON DATABASE {name} FROM {grantees} CASCADE"
    );
    Ok(cluster.batch_execute(&statements).await?)
}

/// Gives the database `name` the source's roles, owner, grants and settings, in the caller's transaction.
pub async fn copy_access(name: &str, source: &Client, cluster: &Client) -> Result<Vec<Finding>> {
    let mut findings = roles::copy(source, cluster).await?;
    hide(name, cluster).await?;
    let query = format!(
        "SELECT format('ALTER DATABASE %I OWNER TO %s', {0}, datdba::regrole), NULL FROM pg_database WHERE datname = current_database();
         SELECT format('GRANT %s ON DATABASE %I TO %s', privilege_type, {0}, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'))
           || CASE WHEN is_grantable THEN ' WITH GRANT OPTION' ELSE '' END, nullif(grantor, datdba)::regrole
         FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) WHERE datname = current_database()",
        literal(name)
    );
    let by_grantor = |row: &sql::Row| match row.optional(1) {
        Some(grantor) => sql::as_role(grantor, row.text(0)),
        None => row.text(0).to_owned(),
    };
    let grants = sql::rows(source, &query).await?;
    cluster
        .batch_execute(&sql::list(grants.iter().map(by_grantor), "; "))
        .await?;
    for statement in settings(name, source, cluster).await? {
        let refusal = sql::attempt(cluster, &statement).await?;
        findings.extend(refusal.map(|it| Finding::left_out(&statement, &it)));
    }
    Ok(findings)
}

/// The statements that store the source's settings. A later one overrides an earlier.
async fn settings(name: &str, source: &Client, cluster: &Client) -> Result<Vec<String>> {
    let (name, made) = (identifier(name), roles::made(cluster).await?);
    // This session's defaults are the server's, except where a stored setting hides one.
    let query = format!(
        "SELECT NULL, true, name, CASE WHEN source LIKE '%user' THEN boot_val ELSE reset_val END FROM pg_settings
         WHERE name IN ({BEHAVIOUR}) AND (reset_val <> boot_val OR name IN ('default_transaction_isolation', 'TimeZone'));
         SELECT r.rolname, setdatabase <> 0, split_part(setting, '=', 1), substr(setting, strpos(setting, '=') + 1)
         FROM pg_db_role_setting CROSS JOIN unnest(setconfig) setting LEFT JOIN pg_roles r ON r.oid = setrole
         WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) ORDER BY setdatabase"
    );
    let mut statements = vec![format!("ALTER DATABASE {name} RESET ALL")];
    for role in made.iter().map(|it| identifier(it)) {
        statements.push(format!(
            "ALTER ROLE {role} RESET ALL; ALTER ROLE {role} IN DATABASE {name} RESET ALL"
        ));
    }
    for row in sql::rows(source, &query).await? {
        let subject = match row.optional(0) {
            None => format!("DATABASE {name}"),
            Some(role) if row.is_true(1) => format!("ROLE {} IN DATABASE {name}", identifier(role)),
            Some(role) if made.contains(role) => format!("ROLE {}", identifier(role)),
            Some(_) => continue,
        };
        let value = match row.text(2) {
            "search_path" => sql::list(path(row.text(3)).iter().map(|it| literal(it)), ", "),
            _ => literal(row.text(3)),
        };
        let variable = sql::list(row.text(2).split('.').map(identifier), ".");
        let statement = format!("ALTER {subject} SET {variable} = {value}");
        statements.retain(|it| *it != statement);
        statements.push(statement);
    }
    Ok(statements)
}

/// The schemas of a search path such as `"$user", public`.
fn path(list: &str) -> Vec<String> {
    let mut is_quoted = false;
    let ends_name = |c| {
        is_quoted ^= c == '"';
        c == ',' && !is_quoted
    };
    let name = |text: &str| match text.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(quoted) => quoted.replace("\"\"", "\""),
        None => text.to_ascii_lowercase(),
    };
    list.split(ends_name).map(str::trim).map(name).collect()
}

/// Refreshes the materialized views that have rows on the source, each after those that it reads.
pub async fn refresh_views(source: &Client, cluster: &Client) -> Result<()> {
    let query = format!(
        "WITH RECURSIVE reads (reader, depth, relation) AS (
           SELECT oid, 0, oid FROM pg_class WHERE relkind = 'm'
           UNION SELECT reader, depth + 1, d.refobjid FROM reads JOIN pg_rewrite w ON w.ev_class = relation
             JOIN pg_depend d ON d.classid = 'pg_rewrite'::regclass AND d.objid = w.oid
             WHERE d.refclassid = 'pg_class'::regclass AND d.refobjid <> relation AND depth < 100)
         SELECT {} {} AND c.relispopulated ORDER BY (SELECT max(depth) FROM reads WHERE reader = c.oid)",
        sql::RELATION_NAME,
        sql::relations("m")
    );
    for view in sql::texts(source, &query).await? {
        cluster
            .batch_execute(&format!("REFRESH MATERIALIZED VIEW {view}"))
            .await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_search_path_is_split_outside_quotes() {
        assert_eq!(
            super::path(r#""$user", Public,"a, ""b""""#),
            ["$user", "public", "a, \"b\""]
        );
    }
}
