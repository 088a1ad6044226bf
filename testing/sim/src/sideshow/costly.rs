//! Costly expressions, wherever one can be evaluated.
//!
//! Each takes some tens of milliseconds. The answers must be right, and as in every run, no task
//! may keep its thread for long.

use async_trait::async_trait;

use super::{Bill, Halt, Sideshow, Stage, demand};

pub const COSTLY: Bill = Bill {
    name: "costly",
    catches: &[
        "compute-on-the-serving-thread",
        "mutate-in-place-at-any-cost",
    ],
    make: |_| Box::new(Costly),
};

const ROWS: u64 = 2;
/// Gives back `n`, which must be small.
const N: &str = "length(repeat('x', 2000000 + n)) - 2000000";
/// Most turns are cheap, since the simulator really does the work.
const CHANCE_OF_WORK: f64 = 0.15;

struct Costly;

#[async_trait(?Send)]
impl Sideshow for Costly {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let table = format!(
            "CREATE TABLE costly (id int PRIMARY KEY, n int);
             INSERT INTO costly SELECT id, id FROM generate_series(1, {ROWS}) id"
        );
        stage.client.execute(&table).await?;
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let id = stage.random.within(1..=ROWS);
        let sql = match stage.random.chance(CHANCE_OF_WORK) {
            false => format!("UPDATE costly SET n = n WHERE id = {id} RETURNING n"),
            true => stage.random.pick(&[
                format!("SELECT {N} FROM generate_series({id}, {id}) n"),
                format!("SELECT n FROM costly WHERE {N} = {id}"),
                format!("SELECT n FROM costly WHERE id = {id} AND {N} > 0 FOR UPDATE"),
                format!("UPDATE costly SET n = {N} WHERE id = {id} RETURNING n"),
            ]),
        };
        let rows = stage.client.execute(&sql).await?.integers();
        demand(rows == [[id as i64]], || format!("{sql} gave {rows:?}"))
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let kept = "SELECT count(*) FROM costly WHERE n = id";
        let kept = stage.client.integer(kept).await?;
        demand(kept == ROWS as i64, || {
            format!("only {kept} rows are as they were")
        })
    }
}
