//! A snapshot of the source that is known to hold just the transactions which committed below an LSN.

use anyhow::{Context, Result};
use tokio_postgres::Client;

use crate::endpoint::Replication;
use crate::retry::Transient;
use crate::tables::Table;
use crate::{Endpoint, Lsn, sql};

pub struct Snapshot {
    pub lsn: Lsn,
    name: String,
    /// The snapshot and its temporary slot last as long as this.
    _keeper: Replication,
}

impl Snapshot {
    /// This waits for the source's open writers to end.
    pub async fn take(source: &Endpoint) -> Result<Self> {
        let mut keeper = source.connect_for_replication().await?;
        let slot = format!(
            "{}_snapshot_{} TEMPORARY",
            crate::SCHEMA,
            sql::random_hex(6)?
        );
        let (lsn, name) = keeper
            .create_slot(&slot)
            .await
            .context("cannot take a snapshot of the source")?;
        Ok(Self {
            lsn,
            name,
            _keeper: keeper,
        })
    }

    /// Begins a transaction in which `source` reads `table` as of this snapshot.
    pub async fn begin(&self, table: &Table, source: &Client) -> Result<()> {
        // The lock is held only for one transaction, so an application's TRUNCATE waits no longer.
        let Table { oid, name, .. } = table;
        let statements = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION SNAPSHOT '{}';
             LOCK TABLE ONLY {name} IN ACCESS SHARE MODE;
             SELECT FROM pg_class WHERE oid = {oid} AND relfilenode = pg_relation_filenode(oid)",
            self.name
        );
        // TRUNCATE takes the rows from under a snapshot, and VACUUM FULL moves them between chunks.
        let why = match sql::exists(source, &statements).await {
            Ok(true) => return Ok(()),
            Ok(false) => "it has been truncated or rewritten".to_owned(),
            Err(error) => format!("{error:#}"),
        };
        Err(Transient(format!(
            "{name} can no longer be read as of the source's snapshot: {why}"
        ))
        .into())
    }
}
