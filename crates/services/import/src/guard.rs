//! Closing one side to applications' writes.
//!
//! Each table gets a trigger that refuses every write with `25006`. Unlike a read-only default, this
//! binds superusers and open sessions too, comes and goes in one transaction, and lets a replica through.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio_postgres::Client;

use crate::{sql, tables};

/// How long the source's open writers get to finish, before their sessions are ended.
const GRACE: Duration = Duration::from_millis(400);
const EVICT_EVERY: Duration = Duration::from_millis(20);

fn function(name: &str, returns: &str, body: &str) -> String {
    format!(
        "CREATE OR REPLACE FUNCTION ledgerline_import.{name}() RETURNS {returns} LANGUAGE plpgsql AS $$BEGIN {body} END$$"
    )
}

fn refusal(why: &str) -> String {
    format!(
        "RAISE read_only_sql_transaction USING MESSAGE = 'this database is read-only, because {why}';"
    )
}

fn trigger(table: &str) -> String {
    format!(
        "CREATE OR REPLACE TRIGGER ledgerline_import BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {table}
         FOR EACH STATEMENT EXECUTE FUNCTION ledgerline_import.refuse_write()"
    )
}

/// Closes the cluster's database to writes and DDL, in the caller's transaction.
pub async fn close_cluster(why: &str, cluster: &Client) -> Result<()> {
    let mut statements = vec![
        function("refuse_write", "trigger", &refusal(why)),
        function("refuse_ddl", "event_trigger", &refusal(why)),
        "CREATE EVENT TRIGGER ledgerline_import ON ddl_command_start EXECUTE FUNCTION ledgerline_import.refuse_ddl()".to_owned(),
    ];
    statements.extend(
        tables::writable(cluster)
            .await?
            .iter()
            .map(|it| trigger(it)),
    );
    Ok(cluster.batch_execute(&statements.join("; ")).await?)
}

pub async fn open_cluster(cluster: &Client) -> Result<()> {
    let drop = "DROP FUNCTION ledgerline_import.refuse_write, ledgerline_import.refuse_ddl CASCADE";
    Ok(cluster.batch_execute(drop).await?)
}

/// Closes the source, if it is not closed already. When this returns, every write to it has ended.
/// `evictor` is a second connection, which ends the sessions that keep this one waiting.
pub async fn close_source(source: &Client, evictor: &Client, patience: Duration) -> Result<()> {
    // The trigger fires for replicas too, since an application can make itself one. A subscription
    // fires no statement trigger but that of TRUNCATE.
    let body = format!(
        "IF TG_OP = 'TRUNCATE' AND pg_backend_pid() IN (SELECT pid FROM pg_catalog.pg_stat_subscription) THEN RETURN NULL; END IF; {}",
        refusal("it has moved to Ledgerline")
    );
    let mut statements = vec![
        format!("SET LOCAL statement_timeout = {}", patience.as_millis()),
        "CREATE SCHEMA IF NOT EXISTS ledgerline_import".to_owned(),
        function("refuse_write", "trigger", &body),
    ];
    for table in tables::writable(source).await? {
        statements.push(trigger(&table));
        statements.push(format!(
            "ALTER TABLE ONLY {table} ENABLE ALWAYS TRIGGER ledgerline_import"
        ));
    }
    let closer = sql::row(source, "SELECT pg_backend_pid()")
        .await?
        .number::<i32>(0)?;
    let evict = async {
        tokio::time::sleep(GRACE).await;
        // A prepared transaction is given as process 0, and cannot be ended in this way.
        let terminate = format!(
            "SELECT pg_terminate_backend(pid) FROM unnest(pg_blocking_pids({closer})) pid WHERE pid <> 0"
        );
        // Without the right to end a session, the closer can still wait for it.
        while !evictor.is_closed() {
            let _best_effort = evictor.batch_execute(&terminate).await;
            tokio::time::sleep(EVICT_EVERY).await;
        }
        std::future::pending().await
    };
    let statements = statements.join("; ");
    tokio::select! {
        closed = source.batch_execute(&statements) => closed.context("cannot stop the source's writers"),
        never = evict => never,
    }
}

/// Opens the source again. The triggers are disarmed first, which needs no lock, and then dropped if
/// their tables are soon free. Returns whether they were.
pub async fn open_source(source: &Client) -> Result<bool> {
    if !is_on_source(source).await? {
        return Ok(true);
    }
    source
        .batch_execute(&function("refuse_write", "trigger", "RETURN NULL;"))
        .await?;
    let mut are_dropped = true;
    for table in tables::writable(source).await? {
        let drop = format!(
            "SET LOCAL lock_timeout = '200ms'; DROP TRIGGER IF EXISTS ledgerline_import ON {table}"
        );
        are_dropped &= source.batch_execute(&drop).await.is_ok();
    }
    Ok(are_dropped
        && source
            .batch_execute("DROP SCHEMA ledgerline_import CASCADE")
            .await
            .is_ok())
}

async fn is_on_source(source: &Client) -> Result<bool> {
    sql::exists(
        source,
        "SELECT FROM pg_namespace WHERE nspname = 'ledgerline_import'",
    )
    .await
}
