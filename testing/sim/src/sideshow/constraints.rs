//! Indexes, foreign keys, upserts and sequences, on a few rows that everybody wants.
//!
//! Any snapshot must show indexes that agree with their tables, no duplicate and no orphan. An
//! upsert must not fail on its own key, and a sequence must neither repeat nor go back.

use std::cell::RefCell;
use std::collections::BTreeSet;

use async_trait::async_trait;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::{Protocol, Request};

pub const CONSTRAINTS: Bill = Bill {
    name: "constraints",
    catches: &[
        "answer-a-draw-before-it-is-logged",
        "draw-from-what-is-applied",
        "keep-an-old-entry",
        "look-for-children-in-the-snapshot",
        "move-a-child-without-its-parent",
        "overwrite-a-unique-entry",
        "update-a-row-that-left-the-key",
    ],
    make: |random| {
        Box::new(Kennel {
            values: random.pick(&[2, 3, 6]),
            drawn: RefCell::default(),
        })
    },
};

const SCHEMA: [&str; 8] = [
    "CREATE TABLE owners (id int PRIMARY KEY, handle int UNIQUE, visits int DEFAULT 0)",
    "CREATE TABLE pets (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), tag int, is_main bool, \
     owner int NOT NULL REFERENCES owners ON DELETE CASCADE ON UPDATE CASCADE, \
     sitter int REFERENCES owners (handle) ON DELETE SET NULL ON UPDATE SET NULL)",
    "CREATE INDEX ON pets (tag, owner)",
    "CREATE UNIQUE INDEX ON pets (owner) WHERE is_main",
    "CREATE TABLE bills (owner int REFERENCES owners DEFERRABLE INITIALLY DEFERRED)",
    "CREATE INDEX ON bills (owner)",
    "CREATE TABLE counters (id serial PRIMARY KEY, name int UNIQUE, hits int DEFAULT 1)",
    "CREATE SEQUENCE numbers",
];

/// Each may break a constraint. Its parameters are drawn from the few values.
const CHANGES: [&str; 20] = [
    "INSERT INTO owners VALUES ($1, $2)",
    "INSERT INTO owners VALUES ($1, $2), ($2, NULL) ON CONFLICT DO NOTHING",
    "INSERT INTO owners VALUES ($1) ON CONFLICT (id) DO UPDATE SET handle = $2",
    "UPDATE owners SET visits = visits + $2 WHERE id = $1",
    "UPDATE owners SET handle = $2 WHERE id = $1",
    "UPDATE owners SET id = $2 WHERE id = $1",
    "DELETE FROM owners WHERE id = $1 AND handle IS DISTINCT FROM $2",
    "DELETE FROM owners WHERE handle IN ($1, $2)",
    "INSERT INTO pets (owner, tag, is_main) VALUES ($1, $2, false)",
    "INSERT INTO pets (owner, tag, is_main) VALUES ($1, $2, true)",
    "INSERT INTO pets (owner, tag, sitter) VALUES ($1, $1, $2)",
    "UPDATE pets SET is_main = owner = $2 WHERE tag = $1",
    "UPDATE pets SET owner = $2, tag = $2 WHERE owner = $1",
    "UPDATE pets SET tag = $2, sitter = handle FROM owners WHERE owners.id = owner AND tag = $1",
    "UPDATE pets SET id = gen_random_uuid() WHERE tag IN ($1, $2)",
    "DELETE FROM pets WHERE tag = $1 AND owner <> $2",
    "MERGE INTO owners USING (SELECT $1 + 0 AS n) AS v ON id = n \
     WHEN MATCHED AND handle = $2 THEN DELETE WHEN MATCHED THEN UPDATE SET handle = $2 \
     WHEN NOT MATCHED THEN INSERT VALUES (n, $2)",
    "INSERT INTO bills SELECT $1 WHERE $1 = $2 + 0",
    "DELETE FROM bills WHERE owner IN ($1, $2)",
    "WITH gone AS (DELETE FROM bills WHERE owner = $1 RETURNING owner) \
     DELETE FROM owners WHERE id IN (SELECT owner FROM gone) OR id = $2",
];

/// Each index: what to select, the column by which it is read, and its predicate.
const INDEXES: [(&str, &str, &str); 5] = [
    ("handle, id FROM owners", "handle", "true"),
    ("tag, owner, id FROM pets", "tag", "true"),
    ("owner, id FROM pets", "owner", "is_main"),
    ("owner FROM bills", "owner", "true"),
    ("name, id FROM counters", "name", "true"),
];

/// None may find a row. They read no index.
const BREACHES: [&str; 6] = [
    "SELECT handle FROM owners GROUP BY handle HAVING count(handle + 0) > 1",
    "SELECT owner FROM pets WHERE is_main IS TRUE GROUP BY owner HAVING count(*) > 1",
    "SELECT name FROM counters GROUP BY name HAVING count(name + hits) > 1",
    "SELECT owner FROM pets EXCEPT SELECT id FROM owners",
    "SELECT sitter FROM pets WHERE sitter + 0 > 0 EXCEPT SELECT handle + 0 * visits FROM owners",
    "SELECT owner FROM bills EXCEPT SELECT id FROM owners",
];

const LEVELS: [&str; 3] = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];
const MAX_CHANGES: u64 = 3;

struct Kennel {
    /// Every key is from 1 to this.
    values: u64,
    /// What the sequence has been seen to give.
    drawn: RefCell<BTreeSet<i64>>,
}

impl Kennel {
    fn value(&self, random: &Random) -> i64 {
        random.within(1..=self.values) as i64
    }

    /// Sends a transaction in one piece, so that it may run blind, or else a statement at a time.
    async fn change(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let random = stage.random;
        let change = |_| Request::new(random.pick(&CHANGES), [(); 2].map(|()| self.value(random)));
        let mut requests: Vec<_> = (0..random.within(1..=MAX_CHANGES)).map(change).collect();
        requests.insert(0, begin(random).as_str().into());
        requests.push("COMMIT".into());
        let protocol = random.pick(&[Protocol::Simple, Protocol::Prepared]);
        for piece in requests.chunks(random.pick(&[1, requests.len()])) {
            match stage.client.send(piece, protocol).await.failure {
                None => {}
                Some(failure) if matches!(failure.state(), Some("23503" | "23505")) => {
                    stage.client.execute("ROLLBACK").await?;
                    break;
                }
                Some(failure) => return Err(failure.into()),
            }
        }
        Ok(())
    }

    async fn upsert(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (random, name) = (stage.random, self.value(stage.random));
        let upsert = format!(
            "INSERT INTO counters (name) VALUES ({name}) \
             ON CONFLICT (name) DO UPDATE SET hits = counters.hits + 1 RETURNING name"
        );
        stage.client.execute(&begin(random)).await?;
        let returned = stage.client.execute(&upsert).await?.integers();
        demand(returned == [[name]], || {
            format!("{upsert} gave {returned:?}")
        })?;
        let ending = random.pick(&[
            "COMMIT".to_owned(),
            format!("UPDATE counters SET name = NULL WHERE name = {name}; COMMIT"),
            format!("DELETE FROM counters WHERE name = {name} OR name IS NULL; COMMIT"),
        ]);
        stage.client.execute(&ending).await?;
        Ok(())
    }

    async fn draw(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let mut floor = self.drawn.borrow().last().copied().unwrap_or(0);
        let count = stage.random.pick(&[1, 1, 5]);
        let draw = format!("SELECT nextval('numbers') FROM generate_series(1, {count})");
        for number in stage.client.execute(&draw).await?.integers().concat() {
            let is_new = self.drawn.borrow_mut().insert(number);
            demand(is_new, || format!("the sequence gave {number} twice"))?;
            demand(number > floor, || {
                format!("the sequence gave {number} after {floor}")
            })?;
            floor = number;
        }
        Ok(())
    }

    async fn audit(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let client = &mut *stage.client;
        let values: Vec<_> = (1..=self.values).map(|it| it.to_string()).collect();
        let values = values.join(", ");
        client
            .execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            .await?;
        for (selection, column, predicate) in INDEXES {
            let by_index =
                format!("SELECT {selection} WHERE {column} IN ({values}) AND {predicate}");
            let by_table =
                format!("SELECT {selection} WHERE {column} + 0 > 0 AND ({predicate}) IS TRUE");
            let mut entries = client.execute(&by_index).await?.rows;
            let mut rows = client.execute(&by_table).await?.rows;
            entries.sort();
            rows.sort();
            demand(entries == rows, || {
                format!("{by_index} gave {entries:?}, but the table has {rows:?}")
            })?;
        }
        for breach in BREACHES {
            let rows = client.execute(breach).await?.rows;
            demand(rows.is_empty(), || format!("{breach} found {rows:?}"))?;
        }
        client.execute("COMMIT").await?;
        Ok(())
    }
}

#[async_trait(?Send)]
impl Sideshow for Kennel {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        stage.client.execute(&SCHEMA.join("; ")).await?;
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        match stage.random.below(10) {
            0 => self.audit(stage).await,
            1 => self.draw(stage).await,
            2 | 3 => self.upsert(stage).await,
            _ => self.change(stage).await,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        self.draw(stage).await?;
        self.audit(stage).await
    }
}

fn begin(random: &Random) -> String {
    format!("BEGIN ISOLATION LEVEL {}", random.pick(&LEVELS))
}
