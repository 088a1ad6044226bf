//! Savepoints, judged by a map that is copied at each one.
//!
//! Each transaction has a *nest* of rows to itself, so that all its answers are known. Some of its
//! statements also add to rows that all share, and so wait, conflict, deadlock and time out half
//! done. After any failure it goes back to a savepoint and carries on. Meanwhile its cursors must give
//! the nest as it was when each was declared.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use async_trait::async_trait;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage, and_perhaps_costly, demand};
use crate::check::is_transient;
use crate::client::Failure;

pub const SAVEPOINTS: Bill = Bill {
    name: "savepoints",
    catches: &[
        "break-the-chain-of-lots",
        "forget-an-older-cursors-rows",
        "keep-a-spilled-row",
        "keep-a-write-over-ones-own",
        "miss-spilled-own-versions",
        "rewind-as-the-next-write",
        "serve-only-the-oldest-cursor",
        "show-a-cursor-later-writes",
        "time-out-a-lock-wait-at-once",
        "trust-stamp-order",
    ],
    make: |_| Box::new(Nests::default()),
};

const NEST_ROWS: i64 = 6;
const MAX_STEPS: u64 = 18;
const SHARED_ROWS: [i64; 2] = [0, 1];
const LOCK_TIMEOUT: &str = "55P03";

#[derive(Default)]
struct Nests {
    last_nest: Cell<i64>,
    /// For each transaction that asked to commit, its nest and what may have become of that.
    outcomes: RefCell<BTreeMap<i64, Vec<Work>>>,
}

/// What one transaction has done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Work {
    rows: BTreeMap<i64, i64>,
    /// How much it has added to the shared rows.
    shared: i64,
}

struct Run<'a, 'b> {
    stage: &'a mut Stage<'b>,
    nest: i64,
    work: Work,
    saved: Vec<Work>,
    cursors: Vec<Cursor>,
    declared: usize,
}

struct Cursor {
    name: String,
    /// How many of the savepoints in force were set before it.
    depth: usize,
    /// The rows that it has yet to give.
    rows: BTreeMap<i64, i64>,
}

impl Run<'_, '_> {
    async fn step(&mut self) -> Result<(), Halt> {
        let (random, depth) = (self.stage.random, self.saved.len());
        match random.below(13) {
            0 | 1 => {
                self.execute(&format!("SAVEPOINT s{depth}")).await?;
                self.saved.push(self.work.clone());
            }
            2 if depth > 0 => {
                let depth = random.below(depth);
                self.execute(&format!("RELEASE s{depth}")).await?;
                self.saved.truncate(depth);
                (self.cursors.iter_mut()).for_each(|it| it.depth = it.depth.min(depth));
            }
            3 if depth > 0 => self.roll_back().await?,
            4 | 5 => self.declare().await?,
            6 if !self.cursors.is_empty() => {
                let place = random.below(self.cursors.len());
                self.fetch(place, random.pick(&[1, 2, NEST_ROWS as usize + 1]))
                    .await?;
            }
            _ => self.change().await?,
        }
        Ok(())
    }

    async fn declare(&mut self) -> Result<(), Failure> {
        self.declared += 1;
        let (name, ids) = (
            format!("c{}", self.declared),
            self.nest..self.nest + NEST_ROWS,
        );
        let condition = match self.stage.random.chance(0.5) {
            true => format!("id >= {} AND id < {}", ids.start, ids.end),
            false => format!(
                "id IN ({})",
                Vec::from_iter(ids.map(|it| it.to_string())).join(", ")
            ),
        };
        let query = format!("SELECT id, value FROM nests WHERE {condition}");
        self.execute(&format!("DECLARE {name} CURSOR FOR {query}"))
            .await?;
        let (depth, rows) = (self.saved.len(), self.work.rows.clone());
        self.cursors.push(Cursor { name, depth, rows });
        Ok(())
    }

    /// Closes the cursor if it has fewer rows left.
    async fn fetch(&mut self, place: usize, count: usize) -> Result<(), Halt> {
        let Cursor { name, rows, .. } = &mut self.cursors[place];
        let fetched = self
            .stage
            .client
            .execute(&format!("FETCH {count} {name}"))
            .await?;
        let (fetched, left) = (fetched.integers(), rows.clone());
        let is_right = fetched.len() == count.min(left.len())
            && fetched
                .iter()
                .all(|row| rows.remove(&row[0]) == Some(row[1]));
        demand(is_right, || {
            format!("FETCH {count} gave {fetched:?} of {left:?}")
        })?;
        if fetched.len() < count {
            let close = format!("CLOSE {}", self.cursors.remove(place).name);
            self.execute(&close).await?;
        }
        Ok(())
    }

    async fn change(&mut self) -> Result<(), Halt> {
        let mut work = self.work.clone();
        let (sql, error) = draw_change(self.stage.random, self.nest, &mut work);
        let timeout = ["lock_timeout", "statement_timeout"];
        let timeout = self.stage.random.pick(&timeout);
        let limit = self.stage.random.pick(&[0, 0, 0, 1, 3, 20]);
        let limited = format!("SET LOCAL {timeout} = {limit}; {sql}; SET LOCAL {timeout} = 0");
        match self.stage.client.execute(&limited).await {
            Ok(_) => {
                demand(error.is_none(), || format!("{sql} should give {error:?}"))?;
                self.work = work;
                Ok(())
            }
            Err(failure) if !is_excusable(&failure) && failure.state() != error => {
                Err(failure.into())
            }
            Err(_) if self.saved.is_empty() => Err(Failure::Disconnected.into()),
            Err(_) => self.roll_back().await,
        }
    }

    async fn roll_back(&mut self) -> Result<(), Halt> {
        let depth = self.stage.random.below(self.saved.len());
        self.execute(&format!("ROLLBACK TO s{depth}")).await?;
        self.saved.truncate(depth + 1);
        self.cursors.retain(|it| it.depth <= depth);
        self.work = self.saved[depth].clone();
        let rows = read_nest(self.stage, self.nest).await?;
        let expected = &self.work.rows;
        demand(rows == *expected, || {
            format!("a rollback left {rows:?}, and not {expected:?}")
        })
    }

    async fn execute(&mut self, sql: &str) -> Result<(), Failure> {
        self.stage.client.execute(sql).await.map(drop)
    }
}

/// Makes a change to `work`. Returns it as SQL, with the error that it must meet, if any.
fn draw_change(random: &Random, nest: i64, work: &mut Work) -> (String, Option<&'static str>) {
    let mut ids = Vec::from_iter((nest..nest + NEST_ROWS).filter(|_| random.chance(0.4)));
    ids.push(nest + NEST_ROWS - 1);
    let list = Vec::from_iter(ids.iter().map(i64::to_string)).join(", ");
    match random.below(6) {
        0 => {
            let ids = ids.into_iter().take(random.pick(&[1, 1, 2, 3]));
            let values = Vec::from_iter(ids.clone().map(|id| format!("({id}, 2)")));
            let clashes = ids.filter(|id| work.rows.insert(*id, 2).is_some()).count();
            let sql = format!("INSERT INTO nests VALUES {}", values.join(", "));
            (sql, (clashes > 0).then_some("23505"))
        }
        1 => {
            work.rows.retain(|id, _| !ids.contains(id));
            (format!("DELETE FROM nests WHERE id IN ({list})"), None)
        }
        2 => {
            let shared = random.pick(&SHARED_ROWS);
            work.shared += 1;
            add(work, &ids, 1);
            let sql = format!("UPDATE nests SET value = value + 1 WHERE id IN ({shared}, {list})");
            let sql = sql + &and_perhaps_costly("value", random);
            (sql, None)
        }
        _ => {
            let amount = random.pick(&[-2, 1, 3]);
            add(work, &ids, amount);
            let sql = format!("UPDATE nests SET value = value + {amount} WHERE id IN ({list})");
            let is_negative = work.rows.values().any(|value| *value < 0);
            (sql, is_negative.then_some("23514"))
        }
    }
}

fn add(work: &mut Work, ids: &[i64], amount: i64) {
    let rows = work.rows.iter_mut().filter(|(id, _)| ids.contains(id));
    rows.for_each(|(_, value)| *value += amount);
}

fn is_excusable(failure: &Failure) -> bool {
    is_transient(failure) || failure.state() == Some(LOCK_TIMEOUT)
}

async fn read_nest(stage: &mut Stage<'_>, nest: i64) -> Result<BTreeMap<i64, i64>, Failure> {
    let end = nest + NEST_ROWS;
    let read = format!("SELECT id, value FROM nests WHERE id >= {nest} AND id < {end}");
    let rows = stage.client.execute(&read).await?.integers();
    Ok(rows.into_iter().map(|row| (row[0], row[1])).collect())
}

async fn read_shared(stage: &mut Stage<'_>) -> Result<i64, Halt> {
    let rows = read_nest(stage, 0).await?;
    demand(rows.len() == SHARED_ROWS.len(), || {
        format!("the shared rows are {rows:?}")
    })?;
    Ok(rows.values().sum())
}

#[async_trait(?Send)]
impl Sideshow for Nests {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let tables = "CREATE TABLE nests (id int PRIMARY KEY, value int CHECK (value >= 0));
                      CREATE TABLE nested (nest int PRIMARY KEY)";
        stage.client.execute(tables).await?;
        for id in SHARED_ROWS {
            let insert = format!("INSERT INTO nests VALUES ({id}, 0)");
            stage.client.execute(&insert).await?;
        }
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        self.last_nest.update(|nest| nest + NEST_ROWS);
        let (nest, random) = (self.last_nest.get(), stage.random);
        let rows = BTreeMap::from([(nest, 1), (nest + 1, 1), (nest + 2, 1)]);
        let values = Vec::from_iter(rows.keys().map(|id| format!("({id}, 1)"))).join(", ");
        let level = random.pick(&["READ COMMITTED", "REPEATABLE READ"]);
        let fill = format!("INSERT INTO nests VALUES {values}");
        stage.client.execute(&fill).await?;
        let before = Work { rows, shared: 0 };
        let may_be = |works: &[&Work]| {
            let works = works.iter().copied().cloned();
            self.outcomes.borrow_mut().insert(nest, works.collect());
        };
        may_be(&[&before]);
        let (work, saved) = (before.clone(), Vec::new());
        let mut run = Run {
            stage,
            nest,
            work,
            saved,
            cursors: Vec::new(),
            declared: 0,
        };
        run.execute(&format!("BEGIN ISOLATION LEVEL {level}"))
            .await?;
        let at_first = read_shared(run.stage).await?;
        for _ in 0..random.within(1..=MAX_STEPS) {
            run.step().await?;
        }
        while !run.cursors.is_empty() {
            run.fetch(0, NEST_ROWS as usize + 1).await?;
        }
        let by_others = read_shared(run.stage).await? - at_first - run.work.shared;
        demand(
            by_others == 0 || by_others > 0 && level == "READ COMMITTED",
            || format!("at {level} the shared rows changed by {by_others}"),
        )?;
        may_be(&[&before, &run.work]);
        run.execute(&format!("INSERT INTO nested VALUES ({nest}); COMMIT"))
            .await?;
        may_be(&[&run.work]);
        Ok(())
    }

    /// With pages of one row, to read every nest can take longer than a snapshot may live. But each
    /// commit adds to `nested`, so all that is read while that stays the same is of one state.
    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let list = "SELECT nest FROM nested ORDER BY nest";
        let committed = stage.client.execute(list).await?.integers();
        let (outcomes, mut nests) = (self.outcomes.borrow().clone(), Vec::new());
        for (nest, works) in &outcomes {
            let place = match committed.contains(&vec![*nest]) {
                true => works.len() - 1,
                false => 0,
            };
            nests.push((read_nest(stage, *nest).await?, &works[place]));
        }
        let sum = read_shared(stage).await?;
        if stage.client.execute(list).await?.integers() != committed {
            return Err(Failure::Disconnected.into());
        }
        let mut shared = 0;
        for (rows, work) in nests {
            demand(rows == work.rows, || {
                format!("a nest holds {rows:?}, and not {work:?}")
            })?;
            shared += work.shared;
        }
        demand(sum == shared, || {
            format!("the shared rows hold {sum}, and not {shared}")
        })
    }
}
