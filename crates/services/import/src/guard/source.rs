//! The guard of the source, whose functions are in `source.sql`.
//!
//! It lives in the schema `ledgerline_import`, so a source has at most one. The schema's comment names
//! the import that has made it, and no other import changes or removes it while it is armed.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use tokio_postgres::Client;

use super::function;
use crate::sequences::{self, Positions};
use crate::sql::{self, RELATION_NAME};
use crate::tables;

/// How long the source's open transactions get to finish, before their sessions are ended.
const GRACE: Duration = Duration::from_millis(400);
const EVICT_EVERY: Duration = Duration::from_millis(20);
/// An advisory lock, which keeps two imports from changing the guard at once.
const LOCK: &str = "hashtext('ledgerline_import')";

const EVENT_TRIGGERS: &str = "
    CREATE EVENT TRIGGER ledgerline_import ON ddl_command_start EXECUTE FUNCTION ledgerline_import.guard_ddl();
    CREATE EVENT TRIGGER ledgerline_import_end ON ddl_command_end EXECUTE FUNCTION ledgerline_import.guard_ddl();
    ALTER EVENT TRIGGER ledgerline_import ENABLE ALWAYS; ALTER EVENT TRIGGER ledgerline_import_end ENABLE ALWAYS";

/// A query for the name of the import that has closed the source, if one has. A guard that 0.5.0 made names none.
pub const CLOSER: &str = "SELECT coalesce(obj_description(n.oid, 'pg_namespace'), 'an import of release 0.5.0')
    FROM pg_namespace n JOIN pg_proc p ON p.pronamespace = n.oid
    WHERE nspname = 'ledgerline_import' AND proname = 'refuse_write' AND prosrc LIKE '%read_only_sql_transaction%'";
pub const HOW_TO_LIFT: &str = "If no application writes to that import's cluster, run DROP SCHEMA ledgerline_import CASCADE on the source.";
pub const IS_LOST: &str = "both sides take writes: the source has lost its guard, in a failover or a restore, or by hand\n\
    hint: keep applications away from the source, and look there for writes that the cluster lacks";

pub async fn closer(source: &Client) -> Result<Option<String>> {
    Ok(sql::texts(source, CLOSER).await?.pop())
}

pub async fn is_closed_by(name: &str, source: &Client) -> Result<bool> {
    Ok(closer(source).await?.as_deref() == Some(name))
}

/// Fails if an import other than `name` has closed the source.
pub async fn ensure_no_other(name: &str, source: &Client) -> Result<()> {
    match closer(source).await? {
        Some(other) if other != name => {
            bail!("another import has closed the source: {other}\nhint: {HOW_TO_LIFT}")
        }
        _ => Ok(()),
    }
}

/// Gives a guard that 0.5.0 made, and so names no import, to the import `name`.
pub async fn adopt(name: &str, source: &Client) -> Result<()> {
    let is_unnamed = "SELECT FROM pg_namespace WHERE nspname = 'ledgerline_import' AND obj_description(oid, 'pg_namespace') IS NULL";
    if sql::exists(source, is_unnamed).await? {
        source
            .batch_execute(&format!("COMMENT ON SCHEMA ledgerline_import IS '{name}'"))
            .await?;
    }
    Ok(())
}

/// Closes the source to writes and DDL. When this returns, every write to it has ended.
/// `evictor` is a second connection, which ends the sessions that keep this one waiting.
pub async fn close(name: &str, source: &Client, evictor: &Client) -> Result<()> {
    let functions = include_str!("source.sql")
        .replace("{tables}", &sql::relations("rp"))
        .replace("{sequences}", &sql::relations("S"));
    source
        .batch_execute(&format!("BEGIN; SELECT pg_advisory_xact_lock({LOCK})"))
        .await?;
    ensure_no_other(name, source).await?;
    source
        .batch_execute(&format!(
            "CREATE SCHEMA IF NOT EXISTS ledgerline_import; COMMENT ON SCHEMA ledgerline_import IS '{name}';
             {functions}; SELECT ledgerline_import.save_sequences('[]')"
        ))
        .await?;
    // No other role can make an event trigger, and `import check` has warned of that.
    if sql::is_superuser(source).await? {
        source.batch_execute(EVENT_TRIGGERS).await?;
    }
    let close = async {
        source
            .batch_execute("SELECT ledgerline_import.close_tables(); COMMIT")
            .await?;
        end_earlier_transactions(source).await
    };
    (evicting(close, source, evictor).await).context("cannot stop the source's writers")
}

/// A transaction that began before the guard may have made a table, or may not yet see the event trigger.
/// One that is a superuser's and has only read, such as a backup, is left alone.
async fn end_earlier_transactions(source: &Client) -> Result<()> {
    let now = sql::row(source, "SELECT clock_timestamp()").await?;
    let earlier = format!(
        "FROM pg_stat_activity a JOIN pg_roles r ON r.oid = usesysid
         WHERE datname = current_database() AND backend_type = 'client backend' AND xact_start < '{}'
           AND (backend_xid IS NOT NULL OR NOT rolsuper AND usename <> session_user)",
        now.text(0)
    );
    let any = format!(
        "SELECT {earlier} UNION ALL SELECT FROM pg_prepared_xacts WHERE database = current_database()"
    );
    let began = std::time::Instant::now();
    while sql::exists(source, &any).await? {
        if began.elapsed() > GRACE {
            let _best_effort = source
                .batch_execute(&format!("SELECT pg_terminate_backend(pid) {earlier}"))
                .await;
        }
        tokio::time::sleep(EVICT_EVERY).await;
    }
    Ok(())
}

/// Stops the sequences of a source that [`close`] has closed, and returns where they stood.
/// This changes their definitions, so the schema must be compared first.
pub async fn close_sequences(source: &Client, evictor: &Client) -> Result<Positions> {
    let query = format!(
        "SELECT ledgerline_import.close_sequences();
         SELECT name, last_value, is_called FROM (SELECT c.oid, {RELATION_NAME} AS name {}) s
         JOIN jsonb_to_recordset(ledgerline_import.saved_sequences()) closed (oid oid, last_value bigint, is_called boolean) USING (oid)",
        sql::relations("S")
    );
    let rows = evicting(sql::rows(source, &query), source, evictor).await;
    let rows = rows.context("cannot stop the source's sequences")?;
    let positions = rows.iter().skip(1);
    Ok(positions
        .map(|it| sequences::setval(it.text(0), it.text(1), it.is_true(2)))
        .collect())
}

/// Does `work` on `source`, and after a grace period ends the sessions that keep it waiting.
async fn evicting<T>(
    work: impl Future<Output = Result<T>>,
    source: &Client,
    evictor: &Client,
) -> Result<T> {
    let worker = sql::row(source, "SELECT pg_backend_pid()")
        .await?
        .number::<i32>(0)?;
    let evict = async {
        tokio::time::sleep(GRACE).await;
        // A prepared transaction is given as process 0, and cannot be ended in this way.
        let terminate = format!(
            "SELECT pg_terminate_backend(pid) FROM unnest(pg_blocking_pids({worker})) pid WHERE pid <> 0"
        );
        // Without the right to end a session, the worker can still wait for it.
        while !evictor.is_closed() {
            let _best_effort = evictor.batch_execute(&terminate).await;
            tokio::time::sleep(EVICT_EVERY).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        outcome = work => outcome,
        never = evict => never,
    }
}

/// Opens the source, if the import `name` has closed it. One transaction disarms the guard, which needs no
/// table's lock, and puts the sequences at `positions`, or else back where they stood. The triggers are then
/// dropped if their tables are soon free. Returns false if some are left.
pub async fn open(name: &str, positions: Option<Positions>, source: &Client) -> Result<bool> {
    source
        .batch_execute(&format!("SELECT pg_advisory_lock({LOCK})"))
        .await?;
    let is_ours = format!(
        "SELECT FROM pg_namespace WHERE nspname = 'ledgerline_import' AND obj_description(oid, 'pg_namespace') = '{name}'"
    );
    let mut is_removed = true;
    if sql::exists(source, &is_ours).await? {
        disarm(positions, source).await?;
        is_removed = remove(source).await?;
    }
    source
        .batch_execute(&format!("SELECT pg_advisory_unlock({LOCK})"))
        .await?;
    Ok(is_removed)
}

/// Fails unless [`open`] could put the sequences at `positions`. Opening a sequence gives it new
/// storage, so the rollback undoes even `setval`.
pub async fn check_positions(positions: &Positions, source: &Client) -> Result<()> {
    source.batch_execute("BEGIN").await?;
    if open_sequences(source).await? {
        sequences::set(positions, source).await.map_err(|error| {
            anyhow!("the source's sequences cannot take the cluster's values: {error:#}\n\
                hint: if a sequence was made or changed on the cluster after the cutover, do the same on the source")
        })?;
    }
    Ok(source.batch_execute("ROLLBACK").await?)
}

/// Returns false for a guard that 0.5.0 made, which has closed no sequence.
async fn open_sequences(source: &Client) -> Result<bool> {
    let has_sequences = "SELECT WHERE to_regproc('ledgerline_import.open_sequences') IS NOT NULL";
    let has_sequences = sql::exists(source, has_sequences).await?;
    if has_sequences {
        source
            .batch_execute("SELECT ledgerline_import.open_sequences()")
            .await?;
    }
    Ok(has_sequences)
}

async fn disarm(positions: Option<Positions>, source: &Client) -> Result<()> {
    source.batch_execute("BEGIN").await?;
    open_sequences(source).await?;
    sequences::set(positions.iter().flatten(), source).await?;
    let disarm = format!(
        "DROP FUNCTION IF EXISTS ledgerline_import.guard_ddl CASCADE; {}; {}; COMMIT",
        function("refuse_write", "trigger", "RETURN NULL;"),
        function("exhaust_sequences", "trigger", "RETURN NULL;")
    );
    Ok(source.batch_execute(&disarm).await?)
}

async fn remove(source: &Client) -> Result<bool> {
    let mut are_dropped = true;
    for table in tables::writable(source).await? {
        let drop = format!(
            "SET LOCAL lock_timeout = '200ms'; DROP TRIGGER IF EXISTS ledgerline_import ON {table};
             DROP TRIGGER IF EXISTS ledgerline_import_end ON {table}"
        );
        are_dropped &= source.batch_execute(&drop).await.is_ok();
    }
    Ok(are_dropped
        && source
            .batch_execute("DROP SCHEMA ledgerline_import CASCADE")
            .await
            .is_ok())
}
