//! The imported database itself: its locale, its owner and grants, and the settings that its sessions get.

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use crate::check::Finding;
use crate::endpoint::Session;
use crate::settings::Settings;
use crate::sql::{self, identifier, literal};
use crate::{Import, roles};

/// Letters whose cases differ among locales.
const LETTERS: &str = "É I i ß İ ΑΣ";

/// The locale that is closest to the source's.
pub async fn locale(source: &Client) -> Result<&'static str> {
    // The catalog's `datctype` does not decide this under ICU. Another encoding may lack the letter.
    let is_plain = match is_utf8(source).await? {
        true => "SELECT WHERE lower('É') = 'É'",
        false => "SELECT FROM pg_database d WHERE datname = current_database() AND datctype IN ('C', 'POSIX')
                    AND to_jsonb(d) ->> 'datlocprovider' IS DISTINCT FROM 'i'",
    };
    Ok(if sql::exists(source, is_plain).await? {
        "C"
    } else {
        "C.UTF-8"
    })
}

async fn is_utf8(side: &Client) -> Result<bool> {
    sql::exists(
        side,
        "SELECT WHERE current_setting('server_encoding') = 'UTF8'",
    )
    .await
}

/// A warning, if even the closest locale changes letters' case otherwise than the source's does.
pub async fn compare_letter_case(source: &Client, cluster: &Client) -> Result<Option<Finding>> {
    if !is_utf8(source).await? {
        return Ok(None);
    }
    let query = format!(
        "SELECT call || '(' || letter || ') = ' || CASE call WHEN 'lower' THEN lower(letter) ELSE upper(letter) END
         FROM unnest(string_to_array('{LETTERS}', ' ')) letter, unnest(ARRAY['lower', 'upper']) call"
    );
    let on_cluster = sql::texts(cluster, &query).await?;
    let mut differing = sql::texts(source, &query).await?;
    differing.retain(|it| !on_cluster.contains(it));
    Ok(Finding::warning_of(
        &differing,
        "the source's locale changes the case of some letters otherwise than Ledgerline can",
        "With such letters, lower, upper, ILIKE and the indexes on those give other results.",
    ))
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
    let settings = Settings::of_source(source).await?;
    findings.extend(settings.store(name, cluster).await?);
    Ok(findings)
}
