//! Temporary tables, through which amounts are staged on their way to a permanent one.
//!
//! Every session calls its table by the name of a permanent one, which must stay empty. A transaction adds
//! a row to the session's table and the same row to `posted`. So the two must agree, whatever is rolled back
//! or run again, and no session may see a row of another's.

use std::cell::Cell;

use async_trait::async_trait;

use super::{Bill, Halt, Sideshow, Stage, demand};

pub const TEMPORARY_TABLES: Bill = Bill {
    name: "temporary-tables",
    catches: &[],
    make: |_| Box::new(Staging::default()),
};

const SCHEMA: &str = "
    CREATE TYPE side AS ENUM ('debit');
    CREATE TABLE staged (turn bigint, step int, side side DEFAULT 'debit', PRIMARY KEY (turn, step));
    CREATE TABLE posted (LIKE staged INCLUDING ALL)";

#[derive(Default)]
struct Staging {
    last_turn: Cell<i64>,
}

#[async_trait(?Send)]
impl Sideshow for Staging {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        Ok(stage.client.execute(SCHEMA).await.map(drop)?)
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (turn, random) = (self.last_turn.get() + 1, stage.random);
        self.last_turn.set(turn);
        let create = "CREATE TEMP TABLE staged (LIKE staged INCLUDING ALL)";
        stage.client.execute(create).await?;
        for step in 0..random.within(1..=3) {
            let add = format!(
                "INSERT INTO staged VALUES ({turn}, {step}); \
                 INSERT INTO posted SELECT * FROM staged WHERE step = {step}"
            );
            let ways = [
                add.clone(),
                format!("BEGIN; {add}; ROLLBACK"),
                format!(
                    "BEGIN; {add}; SAVEPOINT s; DROP TABLE pg_temp.staged; ROLLBACK TO s; COMMIT"
                ),
                format!("CREATE INDEX ON pg_temp.staged (step); {add}"),
                format!(
                    "CREATE TEMP TABLE brief ON COMMIT DROP AS TABLE staged; TRUNCATE pg_temp.staged; \
                     INSERT INTO staged TABLE brief; {add}"
                ),
            ];
            stage
                .client
                .execute(&ways[random.below(ways.len())])
                .await?;
        }
        let own = "SELECT turn, step FROM staged ORDER BY step";
        let posted = format!("SELECT turn, step FROM posted WHERE turn = {turn} ORDER BY step");
        let own = stage.client.execute(own).await?.integers();
        let posted = stage.client.execute(&posted).await?.integers();
        demand(own == posted, || {
            format!("turn {turn} has staged {own:?}, and posted {posted:?}")
        })?;
        let discard = random.pick(&["DROP TABLE pg_temp.staged", "DISCARD TEMP"]);
        stage.client.execute(discard).await?;
        self.judge(stage).await
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let count = stage.client.integer("SELECT count(*) FROM staged").await?;
        demand(count == 0, || {
            format!("the permanent table shows {count} rows")
        })
    }
}
