//! Changes to definitions, racing with writers.
//!
//! Some writers dawdle between their snapshot, their write and their commit, so that a whole change
//! fits in any of those gaps. Each of three plays is judged by what must hold whoever wins.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::Failure;

pub const INDEX_BUILDS: Bill = Bill {
    name: "index-builds",
    catches: &[
        "backfill-from-an-old-snapshot",
        "build-beside-older-writers",
        "remove-what-is-absent-unlocked",
    ],
    make: |_| Box::new(Builds),
};

pub const NEW_RULES: Bill = Bill {
    name: "new-rules",
    catches: &["commit-under-any-schema", "tell-no-parent-of-a-new-child"],
    make: |_| Box::new(Rules),
};

pub const REWRITES: Bill = Bill {
    name: "rewrites",
    catches: &["commit-past-a-closed-gate"],
    make: |_| Box::<Rewrites>::default(),
};

const ROWS: u64 = 8;
/// The chances that a turn changes a definition, and that it looks for a wrong.
const DEFINING: f64 = 0.2;
const LOOKING: f64 = 0.15;
const LONGEST_DAWDLE: Duration = Duration::from_millis(300);

/// What a change is told when another has got there first.
pub(super) const FORESTALLED: [&str; 6] = ["42701", "42703", "42704", "42710", "42P07", "42P16"];

impl Stage<'_> {
    /// Sends each text in turn, and says whether all succeeded. One may fail with any of `excuses`.
    pub(super) async fn attempt(&mut self, texts: &[&str], excuses: &[&str]) -> Result<bool, Halt> {
        for (place, text) in texts.iter().enumerate() {
            if place > 0 && self.random.chance(0.5) {
                let dawdle = self.random.span(Duration::ZERO..=LONGEST_DAWDLE);
                self.host.sleep(dawdle).await;
            }
            let sent = self.host.now();
            tracing::info!("sent: {text}");
            let outcome = self.client.execute(text).await;
            tracing::info!("{text}, after {:?}: {outcome:?}", self.host.now() - sent);
            let Err(failure) = outcome else {
                continue;
            };
            if !failure.state().is_some_and(|it| excuses.contains(&it)) {
                return Err(failure.into());
            }
            self.client.execute("ROLLBACK").await?;
            return Ok(false);
        }
        Ok(true)
    }

    /// An insert of one row. It may be slow, so that a change can come between its plan and its lock.
    fn insert(&self, table: &str, values: &str) -> String {
        if self.random.chance(0.5) {
            return format!("INSERT INTO {table} VALUES ({values})");
        }
        let seconds = self
            .random
            .span(Duration::ZERO..=LONGEST_DAWDLE)
            .as_secs_f64();
        format!("INSERT INTO {table} SELECT {values} WHERE pg_sleep({seconds:.3}) IS NOT NULL")
    }

    /// Writes in one go, which may be blind, or else slowly at either of two levels.
    pub(super) async fn write(&mut self, write: &str, excuses: &[&str]) -> Result<bool, Halt> {
        let begin = match self.random.below(3) {
            0 => return self.attempt(&[write], excuses).await,
            1 => "BEGIN ISOLATION LEVEL READ COMMITTED",
            _ => "BEGIN; SELECT 1",
        };
        self.attempt(&[begin, write, "COMMIT"], excuses).await
    }

    /// Changes a definition in a block, which now and then is rolled back, wholly or in part.
    pub(super) async fn define(&mut self, change: &str, excuses: &[&str]) -> Result<(), Halt> {
        let ending = (self.random).pick(&[
            "COMMIT",
            "COMMIT",
            "COMMIT",
            "ROLLBACK",
            "ROLLBACK TO s; COMMIT",
        ]);
        let (change, excuses) = (
            format!("BEGIN; SAVEPOINT s; {change}"),
            [excuses, &FORESTALLED].concat(),
        );
        self.attempt(&[&change, ending], &excuses).await.map(drop)
    }

    pub(super) fn any(&self, count: u64) -> u64 {
        self.random.within(1..=count)
    }
}

/// Indexes come and go. Each that is complete must match its table, and none may stay unfinished.
struct Builds;

impl Builds {
    async fn check(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let check = "SELECT ledgerline.check_index(indexrelid) FROM pg_index \
                     WHERE indrelid = 'built'::regclass AND indisvalid";
        stage.client.execute(check).await?;
        Ok(())
    }
}

#[async_trait(?Send)]
impl Sideshow for Builds {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let table = format!(
            "CREATE TABLE built (id int PRIMARY KEY, a int, b int);
             INSERT INTO built SELECT n, n, n FROM generate_series(1, {ROWS}) n"
        );
        stage.client.execute(&table).await?;
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        if stage.random.chance(LOOKING) {
            return self.check(stage).await;
        }
        if stage.random.chance(DEFINING) {
            let (name, definition) = stage.random.pick(&[
                ("by_a", "INDEX by_a ON built (a)"),
                ("by_b", "UNIQUE INDEX by_b ON built (b)"),
                ("by_sum", "INDEX by_sum ON built ((a + b)) WHERE a % 2 = 0"),
            ]);
            self.check(stage).await?;
            stage
                .attempt(&[&format!("DROP INDEX IF EXISTS {name}")], &[])
                .await?;
            let (create, excuses) = (format!("CREATE {definition}"), ["23505", "42P07"]);
            return match stage.random.chance(0.8) {
                true => stage.attempt(&[&create], &excuses).await.map(drop),
                false => stage.define(&create, &excuses).await,
            };
        }
        // Several in a row, so that some meet a backfill.
        for _ in 0..stage.any(6) {
            let (id, a, b) = (stage.any(ROWS), stage.any(ROWS), stage.any(ROWS * ROWS));
            let write = match stage.random.below(6) {
                0 => format!("DELETE FROM built WHERE id = {id}"),
                1 | 2 => format!("INSERT INTO built VALUES ({id}, {a}, {b})"),
                _ => format!("UPDATE built SET a = {a}, b = {b} WHERE id = {id}"),
            };
            match stage.random.chance(0.25) {
                true => stage.write(&write, &["23505"]).await?,
                false => stage.attempt(&[&write], &["23505"]).await?,
            };
        }
        Ok(())
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let unfinished = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
        if stage.client.integer(unfinished).await? > 0 {
            // Asked again, until it has been adopted or the run gives up.
            return Err(Failure::Disconnected.into());
        }
        self.check(stage).await
    }
}

/// Constraints come and go. Whenever one is there, no row may break it.
struct Rules;

/// The name of each, its definition, and the rows that break it.
const RULES: [(&str, &str, &str); 3] = [
    ("positive", "CHECK (n > 0)", "n <= 0"),
    (
        "distinct_n",
        "UNIQUE (n)",
        "n IN (SELECT n + 0 FROM ruled GROUP BY 1 HAVING count(*) > 1)",
    ),
    (
        "has_parent",
        "FOREIGN KEY (parent) REFERENCES rulers",
        "parent NOT IN (SELECT id FROM rulers)",
    ),
];
const BROKEN: [&str; 3] = ["23503", "23505", "23514"];

#[async_trait(?Send)]
impl Sideshow for Rules {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let tables = "CREATE TABLE rulers (id int PRIMARY KEY);
                      CREATE TABLE ruled (id int PRIMARY KEY, n int, parent int)";
        stage.client.execute(tables).await?;
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        if stage.random.chance(LOOKING) {
            return self.judge(stage).await;
        }
        if stage.random.chance(DEFINING) {
            let (name, rule, breach) = stage.random.pick(&RULES);
            self.judge(stage).await?;
            let drop = format!("ALTER TABLE ruled DROP CONSTRAINT IF EXISTS {name}");
            stage.attempt(&[&drop], &[]).await?;
            stage
                .attempt(&[&format!("DELETE FROM ruled WHERE {breach}")], &[])
                .await?;
            let add = format!("ALTER TABLE ruled ADD CONSTRAINT {name} {rule}");
            if name == "distinct_n" || stage.random.chance(0.6) {
                return stage.define(&add, &BROKEN).await;
            }
            let validate = format!("ALTER TABLE ruled VALIDATE CONSTRAINT {name}");
            let excuses = [&BROKEN[..], &FORESTALLED].concat();
            return (stage
                .attempt(&[&format!("{add} NOT VALID"), &validate], &excuses)
                .await)
                .map(|_| ());
        }
        let (id, n, parent) = (stage.any(ROWS), stage.any(ROWS) - 1, stage.any(3));
        let write = match stage.random.below(5) {
            0 => format!("INSERT INTO rulers VALUES ({parent})"),
            1 => format!("DELETE FROM rulers WHERE id = {parent}"),
            2 => format!("UPDATE ruled SET n = {n}, parent = {parent} WHERE id = {id}"),
            _ => stage.insert("ruled", &format!("{id}, {n}, {parent}")),
        };
        stage.write(&write, &BROKEN).await.map(drop)
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        for (name, _, breach) in RULES {
            let breaches = format!(
                "SELECT count(*) FROM ruled WHERE {breach} \
                 AND EXISTS (SELECT FROM pg_constraint WHERE conname = '{name}' AND convalidated)"
            );
            let count = stage.client.integer(&breaches).await?;
            demand(count == 0, || {
                format!("{count} rows break the constraint {name}")
            })?;
        }
        Ok(())
    }
}

/// Coins are minted while their table is widened, rewritten and emptied into a vault. None may be
/// lost or copied, and the tally that is kept beside them must count them.
#[derive(Default)]
struct Rewrites {
    last_coin: Cell<i64>,
    acknowledged: RefCell<Vec<i64>>,
}

#[async_trait(?Send)]
impl Sideshow for Rewrites {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let tables = "CREATE TABLE coins (id int PRIMARY KEY); CREATE TABLE vault (id int);
                      CREATE TABLE mint (id int PRIMARY KEY); INSERT INTO mint VALUES (1);
                      ALTER TABLE mint ADD minted int NOT NULL DEFAULT 0";
        stage.client.execute(tables).await?;
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        if stage.random.chance(LOOKING) {
            return self.judge(stage).await;
        }
        if stage.random.chance(DEFINING) {
            let change = stage.random.pick(&[
                "ALTER TABLE coins ALTER id TYPE numeric",
                "ALTER TABLE coins ALTER id TYPE int",
                "ALTER TABLE coins DROP CONSTRAINT coins_pkey",
                "ALTER TABLE coins ADD PRIMARY KEY (id)",
                "ALTER TABLE mint ADD extra int DEFAULT 7",
                "ALTER TABLE mint DROP extra",
                "ALTER TABLE mint ALTER minted TYPE int USING minted + 0",
                "LOCK coins; INSERT INTO vault SELECT id FROM coins; TRUNCATE coins",
                "ALTER TABLE coins RENAME TO old; CREATE TABLE coins AS TABLE old; DROP TABLE old",
            ]);
            return stage.define(change, &[]).await;
        }
        self.last_coin.update(|coin| coin + 1);
        let coin = self.last_coin.get();
        let insert = stage.insert("coins", &coin.to_string());
        let mint = format!("{insert}; UPDATE mint SET minted = minted + 1 WHERE id = 1");
        stage.write(&mint, &[]).await?;
        self.acknowledged.borrow_mut().push(coin);
        Ok(())
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let acknowledged = self.acknowledged.borrow().clone();
        let all = "SELECT minted FROM mint UNION ALL \
                   (SELECT -id::int FROM coins UNION ALL SELECT -id FROM vault) ORDER BY 1 DESC";
        let rows = stage.client.execute(all).await?.integers().concat();
        let (minted, coins) = (rows[0], BTreeSet::from_iter(rows[1..].iter().map(|it| -it)));
        let lost = acknowledged.iter().find(|coin| !coins.contains(coin));
        demand(lost.is_none(), || format!("coin {lost:?} is lost"))?;
        demand(
            [rows.len() - 1, coins.len()] == [minted as usize; 2],
            || format!("{minted} coins were minted, but these are there: {rows:?}"),
        )
    }
}
