//! A materialized view is refreshed in both ways, while its source changes and its index is built again.
//!
//! The source's shares always add up to zero, and each change raises their edition. So the view is right
//! if it has each share once, all of one edition, and if its index matches it.

use async_trait::async_trait;

use super::{Bill, Halt, Sideshow, Stage, demand};

pub const REFRESHES: Bill = Bill {
    name: "refreshes",
    catches: &[],
    make: |_| Box::new(Refreshes),
};

const SHARES: u64 = 6;

struct Refreshes;

#[async_trait(?Send)]
impl Sideshow for Refreshes {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let tables = format!(
            "CREATE TABLE shares (id int PRIMARY KEY, amount int, edition int);
             INSERT INTO shares SELECT n, 0, 0 FROM generate_series(1, {SHARES}) n;
             CREATE MATERIALIZED VIEW summary AS TABLE shares;
             CREATE UNIQUE INDEX summary_by_id ON summary (id)"
        );
        stage.client.execute(&tables).await?;
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (from, to) = (stage.any(SHARES), stage.any(SHARES));
        let change = format!(
            "UPDATE shares SET edition = edition + 1, amount = amount - (id = {from})::int + (id = {to})::int"
        );
        let (plain, concurrent) = (
            "REFRESH MATERIALIZED VIEW summary",
            "REFRESH MATERIALIZED VIEW CONCURRENTLY summary",
        );
        match stage.random.below(8) {
            0 | 1 => stage.write(&change, &[]).await.map(drop),
            2 | 3 => stage.write(concurrent, &[]).await.map(drop),
            4 => {
                stage
                    .define(stage.random.pick(&[plain, concurrent]), &[])
                    .await
            }
            5 => stage
                .attempt(&["REINDEX INDEX summary_by_id"], &[])
                .await
                .map(drop),
            _ => self.judge(stage).await,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let look = "SELECT count(*), count(DISTINCT id), count(DISTINCT edition), sum(amount) FROM summary";
        let found = stage.client.execute(look).await?.integers().concat();
        demand(found == [SHARES as i64, SHARES as i64, 1, 0], || {
            format!("the view's rows, ids, editions and sum are {found:?}")
        })?;
        let check = "SELECT ledgerline.check_index('summary_by_id')";
        stage.client.execute(check).await?;
        Ok(())
    }
}
