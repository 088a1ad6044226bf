//! Programs that were written for PostgreSQL's default, and name no isolation level.
//!
//! A teller locks a wallet, sums its postings, and withdraws what they cover. Each posting says how
//! many its teller saw, so no two of a wallet may say the same. A teller that also counted before it
//! locked must count the same again, since it still has one snapshot. Others get or create a name, and
//! must find the row that they collided with. The rest take the turns of [`Tallies`].

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;

use super::fresh_reads::{self, Tallies};
use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::{Failure, Reply};

pub const DEFAULT_LEVEL: Bill = Bill {
    name: "default-level",
    catches: &[
        "answer-a-stale-read-at-its-fence",
        "commit-while-stale",
        "forget-staleness-at-a-savepoint",
        "lock-and-read-in-one-statement-unfenced",
        "move-to-a-fence-unchecked",
        "pass-over-a-row-behind-a-fence",
        "raise-no-fence",
        "raise-no-fence-on-arrival",
        "read-past-a-fence-unchecked",
    ],
    make: |random| {
        Box::new(Tellers {
            locks: random.pick(&LOCKS),
            wallets: random.pick(&[1, 3]),
            counter: Cell::default(),
            pages: RefCell::default(),
            tallies: Tallies::default(),
        })
    },
};

const SCHEMA: &str = "
    CREATE TABLE purses (id int PRIMARY KEY, currency int, turns int);
    CREATE TABLE postings (id int PRIMARY KEY, purse int REFERENCES purses, amount int, seen int);
    CREATE TABLE daybooks (id int PRIMARY KEY, turns int);
    CREATE TABLE holders (id int PRIMARY KEY, name int UNIQUE)";
/// Each is a set of ways to lock wallet `$` that keep each other out. No row means no lock.
const LOCKS: [&[&str]; 2] = [
    &[
        "SELECT id FROM purses WHERE id = $ FOR UPDATE",
        "SELECT id FROM purses WHERE id = $ FOR NO KEY UPDATE SKIP LOCKED",
        "UPDATE purses SET turns = turns + 1 WHERE id = $ RETURNING id",
    ],
    &[
        "SELECT pg_advisory_xact_lock(7, $)",
        "SELECT 1 WHERE pg_try_advisory_xact_lock(7, $)",
        "SELECT pg_advisory_lock(7, $)",
    ],
];
const SUM: &str = "SELECT count(*), coalesce(sum(amount), 0) FROM postings WHERE purse = $";
/// So many turns share a name, or a page of the daybook.
const TURNS_FOR_A_KEY: i64 = 6;
const LOST_SESSION_LOCK: &str = "08006";

struct Tellers {
    locks: &'static [&'static str],
    wallets: u64,
    counter: Cell<i64>,
    /// The pages of the daybook that acknowledged commits have written.
    pages: RefCell<BTreeSet<i64>>,
    tallies: Tallies,
}

impl Tellers {
    fn next_number(&self) -> i64 {
        self.counter.update(|number| number + 1);
        self.counter.get()
    }

    /// Returns the page of the daybook that it has written, if any.
    async fn post(&self, stage: &mut Stage<'_>) -> Result<Option<i64>, Halt> {
        let (random, id) = (stage.random, self.next_number());
        let wallet = random.within(1..=self.wallets);
        let of_wallet = |sql: &str| sql.replace('$', &wallet.to_string());
        let (lock, sum) = (of_wallet(random.pick(self.locks)), of_wallet(SUM));
        let early = match random.below(4) {
            0 => Some(execute(stage, &sum).await?.integers()),
            1 => execute(
                stage,
                &of_wallet("SELECT currency FROM purses WHERE id = $"),
            )
            .await
            .map(|_| None)?,
            _ => None,
        };
        let mut page = None;
        // A write's own lock counts only from the next statement.
        let seen = match lock.starts_with("SELECT") && random.chance(0.3) {
            true => {
                let (l, s) = (format!("({lock}) l"), format!("({sum}) s"));
                let [first, second] = random.pick(&[[&l, &s], [&s, &l]]);
                execute(stage, &format!("SELECT s.* FROM {first}, {second}"))
                    .await?
                    .integers()
            }
            false if execute(stage, &lock).await?.rows.is_empty() => Vec::new(),
            false => {
                if random.chance(0.5) {
                    let number = id / TURNS_FOR_A_KEY * 10 + wallet as i64;
                    self.turn_the_page(stage, *page.insert(number)).await?;
                }
                execute(stage, &sum).await?.integers()
            }
        };
        let [totals] = &seen[..] else {
            return Ok(None);
        };
        demand(early.as_ref().is_none_or(|early| *early == seen), || {
            format!("one transaction saw {early:?} and then {seen:?} in wallet {wallet}")
        })?;
        let (count, amount) = (totals[0], if totals[1] >= 100 { -100 } else { 60 });
        stage
            .host
            .sleep(Duration::from_millis(random.pick(&[0, 0, 0, 5, 100])))
            .await;
        let insert = format!("INSERT INTO postings VALUES ({id}, {wallet}, {amount}, {count})");
        execute(stage, &insert).await?;
        Ok(page)
    }

    /// For one that has just been given its wallet's lock. A write, too, must find the last holder's rows.
    async fn turn_the_page(&self, stage: &mut Stage<'_>, page: i64) -> Result<(), Halt> {
        let is_there = self.pages.borrow().contains(&page);
        let update = format!("UPDATE daybooks SET turns = turns + 1 WHERE id = {page}");
        if execute(stage, &update).await?.count() > 0 {
            return Ok(());
        }
        demand(!is_there, || {
            format!("{update} missed a row that was committed before its lock")
        })?;
        let insert = format!("INSERT INTO daybooks VALUES ({page}, 1) ON CONFLICT DO NOTHING");
        Ok(execute(stage, &insert).await.map(drop)?)
    }

    async fn get_or_create(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (random, id) = (stage.random, self.next_number());
        let name = id / TURNS_FOR_A_KEY;
        let find = format!("SELECT id FROM holders WHERE name = {name}");
        if random.chance(0.5) && !execute(stage, &find).await?.rows.is_empty() {
            return Ok(());
        }
        let create = format!("INSERT INTO holders VALUES ({id}, {name})");
        if random.chance(0.5) {
            execute(stage, &format!("{create} ON CONFLICT DO NOTHING")).await?;
        } else {
            execute(stage, "SAVEPOINT attempt").await?;
            match execute(stage, &create).await {
                Err(it) if it.state() == Some("23505") => {
                    execute(stage, "ROLLBACK TO attempt").await?
                }
                outcome => outcome?,
            };
        }
        let found = execute(stage, &find).await?.rows.len();
        demand(found == 1, || {
            format!("{create} was followed by {found} rows")
        })
    }
}

async fn execute(stage: &mut Stage<'_>, sql: &str) -> Result<Reply, Failure> {
    match stage.client.execute(sql).await {
        Err(failure) if failure.state() == Some(LOST_SESSION_LOCK) => Err(Failure::Disconnected),
        outcome => outcome,
    }
}

#[async_trait(?Send)]
impl Sideshow for Tellers {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        execute(stage, SCHEMA).await?;
        execute(stage, fresh_reads::SCHEMA).await?;
        if stage.random.chance(0.5) {
            execute(stage, "CREATE INDEX ON postings (purse)").await?;
        }
        let fill = format!(
            "INSERT INTO purses SELECT generate_series(1, {}), 978, 0",
            self.wallets
        );
        Ok(execute(stage, &fill).await.map(drop)?)
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        if stage.random.chance(0.4) {
            return self.tallies.act(stage, self.next_number()).await;
        }
        // The second takes the snapshot, and its answer rules out an unseen retry.
        execute(stage, stage.random.pick(&["BEGIN", "BEGIN; SELECT 1"])).await?;
        let page = match stage.random.chance(0.75) {
            true => self.post(stage).await?,
            false => self.get_or_create(stage).await.map(|()| None)?,
        };
        execute(stage, "COMMIT").await?;
        self.pages.borrow_mut().extend(page);
        Ok(execute(stage, "SELECT pg_advisory_unlock_all()")
            .await
            .map(drop)?)
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let wrongs = [
            "SELECT purse FROM postings GROUP BY purse HAVING sum(amount) < 0",
            "SELECT purse, seen FROM postings GROUP BY purse, seen HAVING count(*) > 1",
        ];
        for wrong in wrongs {
            let rows = execute(stage, wrong).await?.integers();
            demand(rows.is_empty(), || format!("{wrong} gives {rows:?}"))?;
        }
        Ok(())
    }
}
