//! Rows that keep moving to keys that are new, so that no later write hides a deleted row that returns.
//!
//! Row `r` is always at a key that leaves the remainder `r`, and every view must have each row once.

use async_trait::async_trait;

use super::{Bill, Halt, Sideshow, Stage, demand};

pub const MOVING_KEYS: Bill = Bill {
    name: "moving-keys",
    catches: &["keep-an-earlier-attempt"],
    make: |_| Box::new(MovingKeys),
};

const ROWS: i64 = 8;

struct MovingKeys;

async fn read_keys(stage: &mut Stage<'_>) -> Result<Vec<i64>, Halt> {
    let query = format!("SELECT id FROM movers ORDER BY id % {ROWS}");
    let keys = stage.client.execute(&query).await?.integers().concat();
    demand(keys.iter().map(|key| key % ROWS).eq(0..ROWS), || {
        format!("the {ROWS} rows are at {keys:?}")
    })?;
    Ok(keys)
}

#[async_trait(?Send)]
impl Sideshow for MovingKeys {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        for statement in [
            "CREATE TABLE movers (id bigint PRIMARY KEY)",
            &format!("INSERT INTO movers SELECT generate_series(1, {ROWS})"),
        ] {
            stage.client.execute(statement).await?;
        }
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let key = stage.random.pick(&read_keys(stage).await?);
        let update = format!("UPDATE movers SET id = id + {ROWS} WHERE id = {key}");
        stage.client.execute(&update).await?;
        Ok(())
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        read_keys(stage).await.map(drop)
    }
}
