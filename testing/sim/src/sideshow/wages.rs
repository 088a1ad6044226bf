//! Pipelines that lose races, and are retried unseen, while their table is being altered.
//!
//! A driver sends each statement with its Parse, so a retry may wait for a migration while its first
//! run still has locks. Every client must be answered, and the wages must always add up to nothing.

use std::cell::Cell;

use async_trait::async_trait;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::{Protocol, Request};

pub const WAGES: Bill = Bill {
    name: "wages",
    catches: &["keep-a-first-runs-locks"],
    make: |_| Box::<Wages>::default(),
};

const MAX_COLUMN_BYTES: u64 = 320;

#[derive(Default)]
struct Wages {
    turns: Cell<u64>,
}

/// Holds the payer's row for long enough that a payroll reads it, and then waits for it.
async fn pay_a_bonus(stage: &mut Stage<'_>) -> Result<(), Halt> {
    let bonus = "BEGIN; UPDATE wages SET paid = paid - 1 WHERE id = 1; SELECT pg_sleep(0.06);
                 UPDATE wages SET paid = paid + 1 WHERE id = 3";
    stage.attempt(&[bonus, "COMMIT"], &[]).await.map(drop)
}

async fn run_the_payroll(stage: &mut Stage<'_>) -> Result<(), Halt> {
    let requests = [
        Request::new("UPDATE wages SET paid = paid + $1 WHERE id = 2", [1]),
        Request::new("SELECT paid, pg_sleep(0.01) FROM wages WHERE id = $1", [1]),
        Request::new("UPDATE wages SET paid = paid - $1 WHERE id = 1", [1]),
    ];
    let replies = stage.client.send(&requests, Protocol::Extended).await;
    Ok(replies.last().map(drop)?)
}

#[async_trait(?Send)]
impl Sideshow for Wages {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let table = "CREATE TABLE wages (id int PRIMARY KEY, paid bigint);
                     INSERT INTO wages VALUES (1, 0), (2, 0), (3, 0)";
        Ok(stage.client.execute(table).await.map(drop)?)
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let turn = self.turns.replace(self.turns.get() + 1);
        // A table's definition is a row, so small frames leave room for only a few dozen columns.
        let alter = match turn / 4 * MAX_COLUMN_BYTES < stage.host.limits().row_bytes() as u64 {
            true => format!("ALTER TABLE wages ADD note_{turn} text"),
            false => format!("ALTER TABLE wages ALTER paid SET DEFAULT {turn}"),
        };
        match turn % 4 {
            0 => pay_a_bonus(stage).await,
            1 => run_the_payroll(stage).await,
            2 => (stage.attempt(&["SELECT pg_sleep(0.02)", &alter], &[]).await).map(drop),
            _ => self.judge(stage).await,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let sum = stage.client.integer("SELECT sum(paid) FROM wages").await?;
        demand(sum == 0, || format!("the wages are out by {sum}"))
    }
}
