//! `import finish` and `import abandon`: removing what an import has left on both sides.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio_postgres::Client;

use crate::state::{Lock, Phase, Sides};
use crate::{Import, continuity, guard, retry, roles, sql, way_back};

const DROP_ATTEMPTS: usize = 200;
const DROP_PAUSE: Duration = Duration::from_millis(50);

impl Import<'_> {
    /// Gives up the way back. The source stays closed to writes.
    pub async fn finish(&self) -> Result<()> {
        let sides = self.sides(Lock::Operator).await?;
        ensure!(
            sides.state.phase == Phase::Open,
            "only an import that has been cut over can be finished\nhint: see `ledgerline import status`"
        );
        let is_closed = guard::source::closer(&sides.source).await?.is_some();
        drop_feed(&sides).await?;
        sides
            .cluster
            .batch_execute("UPDATE ledgerline_import.state SET has_way_back = false")
            .await?;
        way_back::remove(&sides).await?;
        sides
            .cluster
            .batch_execute("DROP SCHEMA ledgerline_import CASCADE")
            .await?;
        ensure!(
            is_closed,
            "the import is finished, but {}",
            guard::source::IS_LOST
        );
        Ok(())
    }

    /// Drops the cluster's copy, if the source has all that it does.
    pub async fn abandon(&self) -> Result<()> {
        let sides = self.sides(Lock::Operator).await?;
        let Sides {
            source,
            cluster,
            state,
        } = &sides;
        if ![Phase::Copying, Phase::Following, Phase::Returned].contains(&state.phase) {
            bail!(
                "this import has begun its cutover, so the cluster may have writes that the source lacks\nhint: run `ledgerline import cutover --undo` first"
            );
        }
        state
            .take_lock(Lock::Run, source)
            .await
            .map_err(|_| anyhow::anyhow!("`import run` is still running\nhint: stop it first"))?;
        ensure!(
            state.phase != Phase::Returned
                || !guard::source::is_closed_by(&state.name, source).await?,
            "the source has not been opened again, so it may lack some of the cluster's writes\nhint: run `ledgerline import cutover --undo` first"
        );
        self.open_source(&sides, None).await?;
        way_back::remove(&sides).await?;
        drop_feed(&sides).await?;
        let (roles, beside) = (roles::made(cluster).await?, self.connect_beside().await?);
        let name = &self.cluster.database;
        beside
            .batch_execute(&format!(
                "DROP DATABASE {} WITH (FORCE)",
                sql::identifier(name)
            ))
            .await?;
        if ["ledgerline", "postgres"].contains(&&**name) {
            beside
                .batch_execute(&format!("CREATE DATABASE {name}"))
                .await?;
        }
        // Another import may have come to rely on one of these without owning anything, as a login.
        if sql::exists(&beside, "SELECT FROM pg_database WHERE datname NOT IN ('ledgerline', 'postgres', 'template0', 'template1')").await? {
            if !roles.is_empty() {
                self.warn(format!("the cluster has other databases, so it keeps the roles that were copied: {}", sql::list(roles, ", ")));
            }
            return Ok(());
        }
        for role in roles {
            if let Err(error) = beside
                .batch_execute(&format!("DROP ROLE IF EXISTS {}", sql::identifier(&role)))
                .await
            {
                self.warn(format!(
                    "the cluster keeps the role {role}: {:#}",
                    anyhow::Error::from(error)
                ));
            }
        }
        Ok(())
    }
}

/// Drops the source's slot, witness and publication, if they are there.
pub async fn drop_feed(Sides { source, state, .. }: &Sides) -> Result<()> {
    drop_slot(&state.name, source).await?;
    continuity::drop_witness(state, source).await?;
    Ok(source
        .batch_execute(&format!("DROP PUBLICATION IF EXISTS {}", state.name))
        .await?)
}

/// Drops a slot of either side, once its reader has let go of it.
pub async fn drop_slot(name: &str, client: &Client) -> Result<()> {
    let slot = format!("FROM pg_replication_slots WHERE slot_name = '{name}'");
    let drop = async || {
        client
            .batch_execute(&format!(
                "SELECT pg_terminate_backend(active_pid) {slot} AND active"
            ))
            .await?;
        anyhow::Ok(
            client
                .batch_execute(&format!(
                    "SELECT pg_drop_replication_slot(slot_name) {slot}"
                ))
                .await?,
        )
    };
    for _ in 1..DROP_ATTEMPTS {
        match drop().await {
            Err(error) if retry::is_transient(&error) && !client.is_closed() => {
                tokio::time::sleep(DROP_PAUSE).await
            }
            outcome => return outcome,
        }
    }
    drop().await
}
