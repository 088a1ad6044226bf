//! Proving that the source still has all that it had. A standby or a restored disk has the source's
//! identity, and perhaps its slot, but may lack its last commits.
//!
//! On the way in, the proof is the *witness*: a sequence on the source. Before the cluster stores an LSN,
//! the witness is set to one that is at least as high. That change is later in the source's log than the LSN,
//! so a source whose witness has reached a stored LSN has the very log that was read up to there.
//!
//! On the way back no process of the importer's runs, so a gap could be anywhere. A source that has run
//! without a restart since the cutover has none. Any other has all of its rows compared.

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use crate::Lsn;
use crate::run::BEGIN_AGAIN;
use crate::sql::{self, literal};
use crate::state::{Sides, State};

/// Makes the witness, in a schema that has the import's name. A table would be sent to the subscribers of a publication `FOR ALL TABLES`.
pub async fn create_witness(State { name, .. }: &State, source: &Client) -> Result<()> {
    let create =
        format!("CREATE SCHEMA IF NOT EXISTS {name}; CREATE SEQUENCE IF NOT EXISTS {name}.witness");
    Ok(source.batch_execute(&create).await?)
}

pub async fn drop_witness(State { name, .. }: &State, source: &Client) -> Result<()> {
    let drop = format!("DROP SCHEMA IF EXISTS {name} CASCADE");
    Ok(source.batch_execute(&drop).await?)
}

/// Sets the witness to the end of the source's log. `source` must be the connection that has passed [`check_witness`].
pub async fn advance_witness(State { name, .. }: &State, source: &Client) -> Result<()> {
    let advance =
        format!("SELECT setval('{name}.witness', (pg_current_wal_lsn() - '0/0')::bigint)");
    Ok(source.batch_execute(&advance).await?)
}

/// Fails unless the source has every commit that the cluster has copied or applied.
pub async fn check_witness(
    Sides {
        source,
        cluster,
        state,
    }: &Sides,
) -> Result<()> {
    // This is read first, since `import run` may be advancing both.
    let stored = "SELECT greatest(position, (SELECT max(snapshot) FROM ledgerline_import.tables)) FROM ledgerline_import.state";
    let stored: Lsn = sql::row(cluster, stored).await?.number(0)?;
    let name = &state.name;
    let exists = format!("SELECT WHERE to_regclass('{name}.witness') IS NOT NULL");
    let has_reached = format!("SELECT FROM {name}.witness WHERE last_value >= {stored}");
    ensure!(
        sql::exists(source, &exists).await? && sql::exists(source, &has_reached).await?,
        "the source has lost commits that the cluster may have applied, as it does in a failover or a restore\n{BEGIN_AGAIN}"
    );
    Ok(())
}

/// When the source's server started. A promoted standby, or a server on a restored disk, gives another time.
async fn started_at(source: &Client) -> Result<String> {
    let row = sql::row(source, "SELECT pg_postmaster_start_time()").await?;
    Ok(row.text(0).to_owned())
}

/// Records which run of the source's server the way back begins with, in the caller's transaction.
pub async fn record_start(source: &Client, cluster: &Client) -> Result<()> {
    let started_at = literal(&started_at(source).await?);
    State::update(cluster, &format!("source_started_at = {started_at}")).await
}

/// Whether the source may have restarted since [`record_start`].
pub async fn may_have_restarted(state: &State, source: &Client) -> Result<bool> {
    Ok(state.source_started_at != Some(started_at(source).await?))
}
