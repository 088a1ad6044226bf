//! Migrations beside open transactions, at all three levels.
//!
//! Orders are written through two views, while the table beneath is exchanged for another. A shelf
//! always holds three rows, however it is rebuilt, and is read by transactions that define things, and
//! written by those that began before it gained a column. A vault holds a secret only while its
//! visitor may not read it. Slips are orders that are written blindly, to a table that is often rewritten.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;
use futures_lite::future::try_zip;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::{Failure, Protocol, Request};

pub const MIGRATIONS: Bill = Bill {
    name: "migrations",
    catches: &[
        "commit-whatever-was-read",
        "follow-a-table-to-new-storage",
        "let-a-grant-reach-the-past",
        "read-old-rows-under-a-new-definition",
        "trust-a-guessed-schema",
    ],
    make: |_| Box::<Migrations>::default(),
};

const LEVELS: [&str; 3] = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];
const REWRITE_SLIPS: &str = "ALTER TABLE slips ALTER id TYPE bigint USING id + 0";
const MAX_SLIPS_IN_A_TURN: usize = 12;
const STOCK: &str = "INSERT INTO shelf VALUES (1), (2), (3)";

#[derive(Default)]
struct Migrations {
    last_number: Cell<i64>,
    acknowledged: RefCell<Vec<i64>>,
}

impl Migrations {
    fn next_number(&self) -> i64 {
        self.last_number.update(|number| number + 1);
        self.last_number.get()
    }

    async fn order(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let number = self.next_number();
        let (begin, insert) = (
            begin(stage),
            format!("INSERT INTO orders VALUES ({number})"),
        );
        let define = format!("COMMENT ON TABLE bystander IS '{number}'");
        let texts: &[&str] = match stage.random.below(4) {
            0 => &[&insert],
            1 => &[&begin, &insert, &define, "COMMIT"],
            _ => &[&begin, &insert, "COMMIT"],
        };
        stage.attempt(texts, &[]).await?;
        self.acknowledged.borrow_mut().push(number);
        Ok(())
    }

    /// The rewrite goes through another coordinator, so that this one goes on guessing the old definition.
    async fn rewrite_slips(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let other = (stage.coordinator + 1) % stage.cluster.coordinators.len();
        let (cluster, life) = (stage.cluster, stage.cluster.coordinators[other].starts());
        let is_over = Cell::new(false);
        let rewrite = async {
            let mut client = cluster
                .connect(other)
                .await
                .or(Err(Failure::Disconnected))?;
            client.execute(REWRITE_SLIPS).await?;
            is_over.set(true);
            Ok(())
        };
        let write = async {
            for count in (0..).take_while(|_| !is_over.get()) {
                // A machine that lost its power never said goodbye.
                if cluster.coordinators[other].starts() != life {
                    return Err(Failure::Disconnected.into());
                }
                match count < MAX_SLIPS_IN_A_TURN {
                    true => self.write_slip(stage).await?,
                    false => stage.host.sleep(Duration::from_millis(20)).await,
                }
            }
            Ok(())
        };
        try_zip(rewrite, write).await.map(drop)
    }

    async fn write_slip(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let number = self.next_number();
        let insert = [Request::new("INSERT INTO slips VALUES ($1)", [number])];
        stage
            .client
            .send(&insert, Protocol::Prepared)
            .await
            .last()?;
        self.acknowledged.borrow_mut().push(number);
        Ok(())
    }

    /// The lock keeps two moves from crossing.
    async fn move_orders(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (from, to) = stage.random.pick(&[("east", "west"), ("west", "east")]);
        let replace = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; LOCK mover;
             CREATE OR REPLACE VIEW depot AS TABLE {to}"
        );
        let copy =
            format!("WITH moved AS (DELETE FROM {from} RETURNING id) INSERT INTO {to} TABLE moved");
        let ending = stage.random.pick(&["COMMIT", "COMMIT", "ROLLBACK"]);
        (stage.attempt(&[&replace, &copy, ending], &[]).await).map(drop)
    }

    async fn rebuild_shelf(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let extend = format!("ALTER TABLE shelf ADD extra_{}", self.next_number());
        let change = match stage.random.below(6) {
            0 => format!("TRUNCATE shelf; {STOCK}"),
            1 => format!("DROP TABLE shelf; CREATE TABLE shelf (n int); {STOCK}"),
            2 => format!("{extend} int NOT NULL DEFAULT 7"),
            3 | 4 => format!("{extend} float8 DEFAULT random()"),
            _ => "ALTER TABLE shelf ALTER n TYPE int USING n + 0".to_owned(),
        };
        let begin = begin(stage);
        (stage.attempt(&[&begin, &change, "COMMIT"], &[]).await).map(drop)
    }

    async fn count_shelf(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (begin, copy) = (begin(stage), format!("copy_{}", self.next_number()));
        let (define, table) = match stage.random.below(3) {
            0 => ("LOCK bystander IN SHARE MODE".to_owned(), "shelf"),
            1 => (format!("CREATE TABLE {copy} ()"), "shelf"),
            _ => (format!("CREATE TABLE {copy} AS TABLE shelf"), &*copy),
        };
        stage.attempt(&[&begin, &define], &[]).await?;
        let count = format!("SELECT count(*) FROM {table}");
        let count = stage.client.integer(&count).await?;
        stage.client.execute("ROLLBACK").await?;
        demand(count == 3, || {
            format!("after {define}, {table} has {count} of its 3 rows")
        })
    }

    async fn dust_shelf(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let begin = begin(stage);
        stage.attempt(&[&begin, "TABLE bystander"], &[]).await?;
        let count = stage
            .client
            .execute("UPDATE shelf SET n = n")
            .await?
            .count();
        stage.client.execute("COMMIT").await?;
        demand(count == 3, || {
            format!("an update of the shelf found {count} of its 3 rows")
        })
    }

    /// Each begins with its change of access, which orders it with the others even if it changes nothing.
    async fn open_or_close_vault(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let [access, fill] = stage.random.pick(&[
            [
                "GRANT SELECT ON vault TO visitor",
                "UPDATE vault SET secrets = 0",
            ],
            [
                "REVOKE SELECT ON vault FROM visitor",
                "UPDATE vault SET secrets = 1",
            ],
        ]);
        let texts = [
            "BEGIN ISOLATION LEVEL READ COMMITTED",
            access,
            fill,
            "COMMIT",
        ];
        stage.attempt(&texts, &[]).await.map(drop)
    }

    async fn visit_vault(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (begin, read) = (begin(stage), "SELECT secrets FROM vault");
        let texts = [&begin, "SET LOCAL ROLE visitor", "SELECT 1", read];
        if !stage.attempt(&texts, &["42501"]).await? {
            return Ok(());
        }
        let seen = match stage.client.integer(read).await {
            Err(failure) if failure.state() == Some("42501") => 0,
            seen => seen?,
        };
        stage.client.execute("ROLLBACK").await?;
        demand(seen == 0, || "the visitor was shown a secret".to_owned())
    }
}

fn begin(stage: &Stage<'_>) -> String {
    let level = stage.random.pick(&LEVELS);
    format!("BEGIN ISOLATION LEVEL {level}; SELECT 1")
}

#[async_trait(?Send)]
impl Sideshow for Migrations {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let tables = format!(
            "CREATE TABLE east (id int PRIMARY KEY); CREATE TABLE west (id int PRIMARY KEY);
             CREATE VIEW depot AS TABLE east; CREATE VIEW orders AS TABLE depot;
             CREATE TABLE mover (); CREATE TABLE bystander (); CREATE TABLE shelf (n int); {STOCK};
             CREATE TABLE vault AS SELECT 1 AS secrets; CREATE ROLE visitor;
             CREATE TABLE slips (id bigint PRIMARY KEY)"
        );
        stage.client.execute(&tables).await?;
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        match stage.random.below(16) {
            0 => self.judge(stage).await,
            1 => self.move_orders(stage).await,
            2 | 3 => self.rebuild_shelf(stage).await,
            4 | 5 => self.count_shelf(stage).await,
            6 | 7 => self.dust_shelf(stage).await,
            8 => self.open_or_close_vault(stage).await,
            9 | 10 => self.visit_vault(stage).await,
            11 => self.rewrite_slips(stage).await,
            _ => self.order(stage).await,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let acknowledged = self.acknowledged.borrow().clone();
        let shown = stage
            .client
            .execute("TABLE orders UNION ALL TABLE slips")
            .await?
            .integers();
        let shown = BTreeSet::from_iter(shown.concat());
        let lost = acknowledged.iter().find(|order| !shown.contains(order));
        demand(lost.is_none(), || format!("order {lost:?} is lost"))
    }
}
