//! The way back: the source, as an ordinary subscriber of the cluster.
//!
//! Its slot is made while neither side takes writes. So it has none of the source's own transactions,
//! and all of the applications' later ones.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tls::sql_client::SslMode;
use tokio_postgres::Client;

use crate::sql::{self, literal};
use crate::state::{Sides, State};
use crate::{Import, removal, run, subscriber_limits, tables};

const POLL_EVERY: Duration = Duration::from_millis(20);
/// How long a subscriber may get no further.
const LONGEST_STALL: Duration = Duration::from_secs(60);

/// The subscription's connection string has a password.
const LOG_NOTHING: &str = "SET log_statement = none; SET log_min_error_statement = panic; SET log_duration = off;
    SET log_min_duration_statement = -1; SET log_min_duration_sample = -1; SET log_transaction_sample_rate = 0;
    SET track_activities = off; SET pg_stat_statements.track_utility = off; SET pgaudit.log = 'none'";

impl Import<'_> {
    /// Makes all but the slot, and so shows that the source can reach the cluster. `parameters` are
    /// added to the connection string, and override what it has.
    pub(crate) async fn prepare_way_back(&self, sides: &Sides, parameters: &str) -> Result<()> {
        let (
            Sides {
                source, cluster, ..
            },
            name,
        ) = (sides, &sides.state.name);
        let tables = tables::read(source).await?;
        let password = sql::random_hex(24)?;
        let verifier = postgres_protocol::password::scram_sha_256(password.as_bytes());
        let (database, publication) = (
            sql::identifier(&self.cluster.database),
            run::publication(name, &tables),
        );
        let create = format!(
            "CREATE ROLE {name} LOGIN REPLICATION PASSWORD '{verifier}'; GRANT CONNECT ON DATABASE {database} TO {name}; {publication}"
        );
        cluster.batch_execute(&create).await?;
        let connection = literal(&format!(
            "{} user={name} password={password} {parameters}",
            self.address_for_subscriber()
        ));
        let subscriber = self.source.connect().await?;
        subscriber.batch_execute(LOG_NOTHING).await?;
        let subscribe = format!(
            "CREATE SUBSCRIPTION {name} CONNECTION {connection} PUBLICATION {name} WITH (enabled = false, create_slot = false, copy_data = false)"
        );
        let subscribed = subscriber.batch_execute(&subscribe).await;
        subscribed.context("the source cannot subscribe to the cluster (--way-back-parameters can give it another address)")
    }

    fn address_for_subscriber(&self) -> String {
        let cluster = &self.cluster;
        let hosts = sql::list(cluster.addresses.iter().map(|(host, _)| host), ",");
        let ports = sql::list(cluster.addresses.iter().map(|(_, port)| port), ",");
        let database = cluster.database.replace('\\', "\\\\").replace('\'', "\\'");
        // The source's machine lacks the cluster's root certificate. Channel binding has the cluster
        // prove instead that it knows the password's verifier.
        let security = match cluster.ssl_mode {
            SslMode::Disable => "sslmode=disable",
            _ => "sslmode=require channel_binding=require",
        };
        format!("host={hosts} port={ports} dbname='{database}' connect_timeout=10 {security}")
    }
}

pub async fn start(State { name, .. }: &State, cluster: &Client) -> Result<()> {
    let create = format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')");
    Ok(cluster.batch_execute(&create).await?)
}

pub async fn enable(Sides { source, state, .. }: &Sides) -> Result<()> {
    Ok(source
        .batch_execute(&format!("ALTER SUBSCRIPTION {} ENABLE", state.name))
        .await?)
}

/// Waits until the source has durably applied all that the cluster has committed so far.
pub async fn drain(Sides { cluster, state, .. }: &Sides) -> Result<()> {
    let now = sql::row(cluster, "SELECT pg_current_wal_lsn()").await?;
    let query = format!(
        "SELECT confirmed_flush_lsn >= '{}', confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '{}' AND wal_status <> 'lost'",
        now.text(0),
        state.name
    );
    let (mut progress, mut progressed_at) = (String::new(), Instant::now());
    loop {
        let slot = sql::rows(cluster, &query)
            .await?
            .pop()
            .context("the way back is lost, since its slot has been dropped or invalidated")?;
        if slot.is_true(0) {
            return Ok(());
        } else if slot.text(1) != progress {
            (progress, progressed_at) = (slot.text(1).to_owned(), Instant::now());
        }
        ensure!(
            progressed_at.elapsed() < LONGEST_STALL,
            "the source has applied none of the cluster's changes for a minute\nhint: see its log, and try again"
        );
        tokio::time::sleep(POLL_EVERY).await;
    }
}

/// Fails if the cluster has a table or a column that the way back does not carry, or the reverse.
pub async fn check_schemas(
    Sides {
        source,
        cluster,
        state,
    }: &Sides,
) -> Result<()> {
    let columns = format!(
        "SELECT t.name || '.' || a.attname || ' ' || format_type(a.atttypid, a.atttypmod)
         FROM (SELECT c.oid, n.nspname || '.' || c.relname AS name {}) t
         JOIN pg_attribute a ON a.attrelid = t.oid AND a.attnum > 0 AND NOT a.attisdropped",
        sql::relations("r")
    );
    let read = async |client| anyhow::Ok(BTreeSet::from_iter(sql::texts(client, &columns).await?));
    let (of_source, of_cluster) = (read(source).await?, read(cluster).await?);
    if let Some(column) = of_cluster.difference(&of_source).next() {
        bail!(
            "the cluster has the column {column}, and the source does not\n\
             hint: if the cluster was changed after the cutover, make the same change on the source. If the source was, undo that"
        );
    }
    if let Some(column) = of_source.difference(&of_cluster).next() {
        bail!(
            "the source has the column {column}, and the cluster does not\n\
             hint: drop it on the source, or its whole table if the cluster lacks that, and try again"
        );
    }
    let unpublished = format!(
        "SELECT n.nspname || '.' || c.relname {} AND NOT EXISTS (SELECT FROM pg_publication_tables p
           WHERE p.pubname = '{}' AND p.schemaname = n.nspname AND p.tablename = c.relname)",
        sql::relations("r"),
        state.name
    );
    if let Some(table) = sql::texts(cluster, &unpublished).await?.first() {
        bail!(
            "the table {table} is newer than the cutover, so the source lacks its rows\n\
             hint: add it to the cluster's publication {0}, grant the role {0} SELECT on it, and refresh the source's subscription",
            state.name
        );
    }
    let syncing = format!(
        "SELECT srrelid::regclass FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid WHERE subname = '{}' AND srsubstate = 'r'",
        state.name
    );
    ensure!(
        sql::texts(source, &syncing).await?.len() == tables::read(source).await?.len(),
        "the source's subscription does not yet follow every table\nhint: refresh it, and let it catch up"
    );
    Ok(())
}

pub async fn status(state: &State, source: &Client, cluster: &Client) -> Result<String> {
    if !state.has_way_back {
        return Ok("none".to_owned());
    }
    let name = &state.name;
    // The cluster's LSNs count half nanoseconds.
    let query = format!(
        "SELECT round((pg_current_wal_lsn() - confirmed_flush_lsn) / 2e9, 1) FROM pg_replication_slots WHERE slot_name = '{name}' AND wal_status <> 'lost'"
    );
    let is_connected = sql::exists(
        source,
        &format!("SELECT FROM pg_stat_subscription WHERE subname = '{name}' AND pid IS NOT NULL"),
    )
    .await?;
    Ok(
        match (sql::texts(cluster, &query).await?.first(), is_connected) {
            (None, _) => "lost: its slot has been dropped or invalidated".to_owned(),
            (Some(seconds), true) => {
                format!("the source is {seconds} s behind, by the subscription {name}")
            }
            (Some(seconds), false) => format!(
                "the source is {seconds} s behind, and the subscription {name} is not running: see the source's log"
            ),
        },
    )
}

/// Removes whatever there is of it, from both sides.
pub async fn remove(
    Sides {
        source,
        cluster,
        state,
    }: &Sides,
) -> Result<()> {
    let name = &state.name;
    if sql::exists(
        source,
        &format!("SELECT FROM pg_subscription WHERE subname = '{name}'"),
    )
    .await?
    {
        let drop = format!(
            "ALTER SUBSCRIPTION {name} DISABLE; ALTER SUBSCRIPTION {name} SET (slot_name = NONE); DROP SUBSCRIPTION {name}"
        );
        source.batch_execute(&drop).await?;
    }
    removal::drop_slot(name, cluster).await?;
    subscriber_limits::remove(cluster).await?;
    if sql::exists(
        cluster,
        &format!("SELECT FROM pg_roles WHERE rolname = '{name}'"),
    )
    .await?
    {
        cluster
            .batch_execute(&format!(
                "DROP PUBLICATION IF EXISTS {name}; DROP OWNED BY {name}; DROP ROLE {name}"
            ))
            .await?;
    }
    Ok(())
}
