//! One transaction that stays open throughout a planned change, and must not notice it.

use anyhow::{Context, Result, ensure};
use workload::TcpConnection;

use super::{Recording, TIMEOUT};

/// Enough to hold locks on both sides of any split.
const ROWS: i64 = 500;
const AUDIT: &str = "SELECT sum(balance * (id % 1000)) FROM accounts";

pub struct Spanning {
    connection: TcpConnection,
    /// What its snapshot showed at first. Almost any transfer would change it.
    audit: i64,
}

impl Recording {
    pub fn begin_spanning(&self) -> Result<Spanning> {
        let rows: Vec<_> = (0..ROWS).map(|id| format!("({id})")).collect();
        let insert = format!("INSERT INTO drill_locks VALUES {}", rows.join(", "));
        self.patiently(async {
            let mut connection = self.scene.target.connect(0, &[]).await?;
            connection
                .query("CREATE TABLE IF NOT EXISTS drill_locks (id bigint PRIMARY KEY)")
                .await?;
            connection.query("DELETE FROM drill_locks").await?;
            // At the default level, reading its old snapshot again would keep it from committing its rows.
            let begin = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {insert}");
            connection.query(&begin).await?;
            let [audit] = connection.query(AUDIT).await?.integers()?;
            Ok(Spanning { connection, audit })
        })
        .context("opening a transaction to span the change")
    }

    pub fn end_spanning(
        &self,
        Spanning {
            mut connection,
            audit,
        }: Spanning,
    ) -> Result<()> {
        self.patiently(async {
            let [again] = connection.query(AUDIT).await?.integers()?;
            ensure!(
                again == audit,
                "its snapshot showed {audit}, and then {again}"
            );
            connection.query("COMMIT").await?;
            let [rows] = connection
                .query("SELECT count(*) FROM drill_locks")
                .await?
                .integers()?;
            ensure!(rows == ROWS, "it left {rows} of its {ROWS} rows");
            Ok(())
        })
        .context("a transaction that was open throughout failed")
    }

    fn patiently<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.runtime
            .block_on(async { tokio::time::timeout(TIMEOUT, work).await? })
    }
}
