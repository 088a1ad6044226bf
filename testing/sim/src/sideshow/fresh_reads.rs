//! Transactions at the default level whose clients hear of commits outside the database.
//!
//! Some turns raise a pair of tallies together, and every client learns at once of the count that was
//! acknowledged. Others read tallies a statement at a time. They must see one snapshot. And once one has
//! been given a lower count than it had heard of, it must not lock, write, or commit an earlier write.
//! After a write of its own, no read may lack what it had heard of before that.

use std::cell::Cell;
use std::time::Duration;

use super::{Halt, Stage, demand};

pub const SCHEMA: &str = "
    CREATE TABLE tallies (id int PRIMARY KEY, pair int, count int);
    CREATE TABLE remarks (id bigint PRIMARY KEY);
    INSERT INTO tallies SELECT id, id / 2, 0 FROM generate_series(0, 5) id";
const PAIRS: usize = 3;

#[derive(Default)]
pub struct Tallies {
    /// The highest count of each pair whose commit has been acknowledged.
    acknowledged: [Cell<i64>; PAIRS],
}

impl Tallies {
    /// One client's turn. No other has the same `number`.
    pub async fn act(&self, stage: &mut Stage<'_>, number: i64) -> Result<(), Halt> {
        match stage.random.chance(0.5) {
            true => self.raise(stage).await,
            false => self.read_and_act(stage, number).await,
        }
    }

    async fn raise(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        for _ in 0..PAIRS {
            let pair = stage.random.below(PAIRS);
            let (first, second) = (2 * pair, 2 * pair + 1);
            let raise = format!(
                "UPDATE tallies SET count = count + 1 WHERE id IN ({first}, {second}) RETURNING count"
            );
            let count = stage.client.integer(&raise).await?;
            self.acknowledged[pair].update(|highest| highest.max(count));
        }
        Ok(())
    }

    async fn read_and_act(&self, stage: &mut Stage<'_>, number: i64) -> Result<(), Halt> {
        let (random, insert) = (
            stage.random,
            format!("INSERT INTO remarks VALUES ({number})"),
        );
        let lock = format!("SELECT pg_advisory_xact_lock(8, {number})");
        stage.client.execute("BEGIN").await?;
        let writes_first = random.chance(0.4);
        let stale = (self.read_some(stage, writes_first.then_some(&insert))).await?;
        let is_fresh = |done: &str| {
            demand(stale.is_none(), || {
                format!(
                    "{done} succeeded, though {}",
                    stale.as_deref().unwrap_or_default()
                )
            })
        };
        if writes_first {
            stage.client.execute("COMMIT").await?;
            return is_fresh("the commit of a write");
        }
        // Otherwise it is an audit, for whose failure the checker would find no cause.
        if random.chance(0.7) {
            let act = random.pick(&[&insert, &lock]);
            stage.client.execute("SAVEPOINT attempt").await?;
            if let Err(failure) = stage.client.execute(act).await {
                (failure.state() == Some("40001"))
                    .then_some(())
                    .ok_or(failure)?;
                stage.client.execute("ROLLBACK TO attempt").await?;
                stage.client.execute(act).await?;
            }
            is_fresh(act)?;
        }
        Ok(stage.client.execute("COMMIT").await.map(drop)?)
    }

    /// Says which read was out of date when it was sent, if any was. `write` follows the first read.
    async fn read_some(
        &self,
        stage: &mut Stage<'_>,
        write: Option<&String>,
    ) -> Result<Option<String>, Halt> {
        let (random, mut seen, mut stale) = (stage.random, [None; PAIRS], None);
        let mut heard_before_write = [0; PAIRS];
        for place in 0..random.within(2..=4) {
            let pause = Duration::from_millis(random.pick(&[0, 2, 10, 300]));
            stage.host.sleep(pause).await;
            if let Some(write) = write.filter(|_| place == 1) {
                heard_before_write = self.acknowledged.each_ref().map(Cell::get);
                stage.client.execute(write).await?;
            }
            let pair = random.below(PAIRS);
            let read = random.pick(&reads_of(pair));
            let heard = self.acknowledged[pair].get();
            let count = stage.client.integer(&read).await?;
            let first = *seen[pair].get_or_insert(count);
            demand(count == first, || {
                format!("one transaction saw {first}, and then {count} from {read}")
            })?;
            demand(count >= heard_before_write[pair], || {
                format!("{read} gave {count}, which is older than its transaction's lock")
            })?;
            if count < heard {
                stale = Some(format!(
                    "{read} gave {count} after {heard} was acknowledged"
                ));
            }
        }
        Ok(stale)
    }
}

/// Ways to read the count of `pair`: by either key, by both, and by a scan.
fn reads_of(pair: usize) -> [String; 4] {
    let (first, second) = (2 * pair, 2 * pair + 1);
    [
        format!("SELECT count FROM tallies WHERE id = {first}"),
        format!("SELECT count FROM tallies WHERE id = {second}"),
        format!("SELECT min(count) FROM tallies WHERE id IN ({first}, {second})"),
        format!("SELECT max(count) FROM tallies WHERE pair = {pair}"),
    ]
}
