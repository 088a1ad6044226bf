//! A column's default keeps changing, and each insert must take one that has not been replaced.
//! An index on the balances also comes and goes, under the payments that have locked them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use base::Signal;

use super::books::{CHECK_INDEXES, INDEX};
use super::{Payments, READ, READ_COMMITTED};
use crate::sideshow::definitions::FORESTALLED;
use crate::sideshow::{Halt, Stage, demand};

pub const TABLE: &str = "CREATE TABLE stamps (id bigint PRIMARY KEY, edition bigint DEFAULT 0)";
const STAMP: &str = "INSERT INTO stamps (id) VALUES ($1) RETURNING edition";
const LONGEST_WAIT: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Defaults {
    /// Numbers the editions and the stamps.
    counter: Cell<i64>,
    /// The editions whose change has been acknowledged.
    acknowledged: RefCell<Vec<i64>>,
    /// The editions that were acknowledged before another began which was acknowledged too.
    replaced: RefCell<BTreeSet<i64>>,
    changed: Signal,
}

impl Defaults {
    pub async fn act(&self, show: &Payments, stage: &mut Stage<'_>) -> Result<(), Halt> {
        if stage.random.chance(0.4) {
            return self.change(stage).await;
        }
        if stage.random.chance(0.3) {
            return reindex(stage).await;
        }
        // The first time leaves the coordinator with a plan, and the second follows a change.
        self.stamp(show, stage, Duration::ZERO).await?;
        self.stamp(show, stage, LONGEST_WAIT).await
    }

    fn next_number(&self) -> i64 {
        self.counter.update(|number| number + 1);
        self.counter.get()
    }

    async fn change(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (edition, earlier) = (self.next_number(), self.acknowledged.borrow().clone());
        let change = format!("ALTER TABLE stamps ALTER edition SET DEFAULT {edition}");
        stage.client.execute(&change).await?;
        self.acknowledged.borrow_mut().push(edition);
        self.replaced
            .borrow_mut()
            .extend(earlier.into_iter().chain([0]));
        self.changed.notify();
        Ok(())
    }

    async fn stamp(
        &self,
        show: &Payments,
        stage: &mut Stage<'_>,
        wait: Duration,
    ) -> Result<(), Halt> {
        let begin = stage.random.pick(&["BEGIN", READ_COMMITTED]);
        show.run(stage, begin, &[]).await?;
        if begin == READ_COMMITTED {
            show.look(stage, READ, 1).await?;
        }
        let before = self.acknowledged.borrow().len();
        let change = (self.changed).wait_until(|| self.acknowledged.borrow().len() > before);
        _ = stage.host.timeout(wait, change).await;
        let replaced = self.replaced.borrow().clone();
        let reply = show.run(stage, STAMP, &[self.next_number()]).await?;
        let edition = reply.integers()[0][0];
        demand(!replaced.contains(&edition), || {
            format!("an insert took the default {edition}, which had been replaced")
        })?;
        show.run(stage, "ROLLBACK", &[]).await.map(drop)
    }
}

/// Checks the index if it is there, and then makes or drops it.
async fn reindex(stage: &mut Stage<'_>) -> Result<(), Halt> {
    stage.client.execute(CHECK_INDEXES).await?;
    let change = stage
        .random
        .pick(&[INDEX, "DROP INDEX IF EXISTS by_balance"]);
    stage.attempt(&[change], &FORESTALLED).await.map(drop)
}
