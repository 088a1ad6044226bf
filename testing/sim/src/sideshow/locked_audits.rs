//! Demands of every form of statement at READ COMMITTED that its whole result is as of one snapshot.
//!
//! Money moves among a few purses and one pot, whose column may be reservable. A purse also moves
//! between two keys, by an update or by being closed and opened, and its entry in `holdings` moves with
//! it. However an audit waits, it must find each purse once, and that the sum is zero.

use std::time::Duration;

use async_trait::async_trait;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage, demand};

pub const LOCKED_AUDITS: Bill = Bill {
    name: "locked-audits",
    catches: &[
        "mix-named-keys",
        "overlook-a-key-that-changed",
        "show-part-of-a-commit",
    ],
    make: LockedAudits::draw,
};

const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
const POT: &str = "(SELECT n FROM pot WHERE id = 0)";
/// Purse `p` is at key `p`, or else at this much more.
const AWAY: u64 = 10;

struct LockedAudits {
    purses: u64,
    is_reservable: bool,
}

/// Statements, of which the last gives how many purses it has counted and what all the money comes to.
type Audit = Vec<String>;

fn either_key(purse: u64) -> String {
    format!("id IN ({purse}, {})", purse + AWAY)
}

impl LockedAudits {
    fn draw(random: &Random) -> Box<dyn Sideshow> {
        Box::new(Self {
            purses: random.pick(&[2, 3, 5]),
            is_reservable: random.chance(0.5),
        })
    }

    /// Each step that changes a purse must change just one.
    async fn commit(&self, stage: &mut Stage<'_>, mut steps: Vec<String>) -> Result<(), Halt> {
        let random = stage.random;
        steps.insert(0, BEGIN.to_owned());
        steps.push("COMMIT".to_owned());
        if random.chance(0.25) {
            steps = vec![steps.join("; ")];
        }
        for step in steps {
            let tag = stage.client.execute(&step).await?.tag;
            let is_one = !tag.contains(' ') || tag.ends_with(" 1");
            demand(is_one, || format!("{step} gave {tag}"))?;
            let pause = random.pick(&[0, 0, 2, 8]);
            stage.host.sleep(Duration::from_millis(pause)).await;
        }
        Ok(())
    }

    fn transfer(&self, random: &Random) -> Vec<String> {
        let from = random.within(1..=self.purses);
        let (to, amount) = (random.within(from..=self.purses), random.within(1..=3));
        let amount = format!("{}{amount}", random.pick(&["", "-"]));
        let purse = |it| random.pick(&[either_key(it), format!("id % {AWAY} = {it}")]);
        let mut steps = vec![
            format!("UPDATE purses SET n = n - ({amount}) WHERE {}", purse(from)),
            match to == from {
                true => format!("UPDATE pot SET n = n + {amount} WHERE id = 0"),
                false => format!("UPDATE purses SET n = n + {amount} WHERE {}", purse(to)),
            },
        ];
        match random.below(4) {
            0 => steps.insert(
                0,
                format!("SELECT FROM purses WHERE {} FOR UPDATE", purse(from)),
            ),
            1 => steps.push("UPDATE pot SET total = 1".to_owned()),
            _ => {}
        }
        steps
    }

    /// Its holding follows by a cascade, or is made anew.
    fn relocate(&self, random: &Random) -> Vec<String> {
        let purse = either_key(random.within(1..=self.purses));
        let other_key = format!("(id + {AWAY}) % (2 * {AWAY})");
        vec![random.pick(&[
            format!("UPDATE purses SET id = {other_key} WHERE {purse}"),
            format!(
                "WITH old AS (DELETE FROM purses WHERE {purse} RETURNING {other_key} AS id, n), \
                 new AS (INSERT INTO purses TABLE old RETURNING id) INSERT INTO holdings TABLE new"
            ),
        ])]
    }

    fn locking_query(&self, random: &Random) -> Audit {
        let (count, purse) = (self.purses, random.within(1..=self.purses));
        let mode = random.pick(&["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"]);
        let order = format!("ORDER BY id % {AWAY}");
        let keys = Vec::from_iter((1..=count).map(|it| format!("{it}, {}", it + AWAY)));
        let rows = random.pick(&[
            format!("{order} FOR {mode}"),
            format!("{order} LIMIT {count} FOR {mode}"),
            format!("WHERE id IN ({}) {order} FOR {mode}", keys.join(", ")),
            format!("WHERE id IN (TABLE holdings) {order} FOR {mode}"),
            format!("JOIN holdings USING (id) {order} FOR {mode} OF purses"),
        ]);
        let others = format!("FROM purses WHERE NOT {}", either_key(purse));
        let each = format!(
            "SELECT 1 + (SELECT count(*) {others}), n + (SELECT sum(n) {others}) + {POT} \
             FROM purses WHERE {} FOR {mode}",
            either_key(purse)
        );
        let all = format!("SELECT count(*), sum(n) + {POT} FROM (SELECT n FROM purses {rows}) p");
        // It may give fewer purses, and then proves nothing.
        let free = format!(
            "SELECT greatest(count(*), {count}), CASE count(*) WHEN {count} THEN sum(n) + {POT} ELSE 0 END \
             FROM (SELECT n FROM purses {order} FOR {mode} SKIP LOCKED) p"
        );
        let query = random.pick(&[each, free, all.clone(), all]);
        match random.chance(0.3) {
            true => vec![
                format!("DECLARE c CURSOR FOR {query}"),
                "FETCH ALL c".to_owned(),
            ],
            false => vec![query],
        }
    }

    fn write(&self, random: &Random) -> Audit {
        let (count, purse) = (self.purses, random.within(1..=self.purses));
        let (own, all) = (either_key(purse), "(SELECT sum(n) FROM purses)");
        let others = format!("(SELECT sum(n) FROM purses WHERE NOT {own}) + {POT}");
        let summing = |write: &str| {
            vec![format!(
                "WITH w AS ({write}) SELECT count(*), sum(n) + {POT} FROM w"
            )]
        };
        let storing = |write: String, table: &str| vec![write, format!("SELECT {count}, {table}")];
        let stored = format!("total FROM purses WHERE {own}");
        let found = format!("SELECT id, {others} AS rest FROM holdings WHERE {own}");
        random.pick(&[
            summing("UPDATE purses SET total = 1 RETURNING n"),
            summing("DELETE FROM purses RETURNING n"),
            summing("UPDATE purses p SET total = 1 FROM holdings h WHERE p.id = h.id RETURNING n"),
            // Nothing else locks the parents, and none may be missing.
            summing("INSERT INTO tags SELECT id, n FROM purses RETURNING n"),
            storing(format!("UPDATE purses SET total = n + {others} WHERE {own}"), &stored),
            storing(format!("UPDATE pot SET total = n + {all} WHERE id = 0"), "total FROM pot"),
            storing(
                format!(
                    "INSERT INTO purses {found} \
                     ON CONFLICT (id) DO UPDATE SET total = purses.n + excluded.n"
                ),
                &stored,
            ),
            storing(
                format!(
                    "MERGE INTO purses p USING ({found}) f ON p.id = f.id \
                     WHEN MATCHED THEN UPDATE SET total = n + rest"
                ),
                &stored,
            ),
            // Just one of a purse's two keys is vacant.
            vec![format!(
                "WITH w AS (INSERT INTO purses VALUES ({purse}), ({}) ON CONFLICT DO NOTHING RETURNING id) \
                 SELECT {count} * count(*), count(*) FILTER (WHERE id IN (TABLE holdings)) FROM w",
                purse + AWAY
            )],
            storing(format!("UPDATE pot SET n = n + {all} WHERE id = 0"), "n FROM pot"),
        ])
    }

    /// Most of them change what they audit, so none is committed.
    async fn audit(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let audit = match stage.random.chance(0.45) {
            true => self.locking_query(stage.random),
            false => self.write(stage.random),
        };
        stage.client.execute(BEGIN).await?;
        let mut found = Vec::new();
        for statement in &audit {
            found = stage.client.execute(statement).await?.integers();
        }
        demand(found == [[self.purses as i64, 0]], || {
            format!("{audit:?} gave {found:?}")
        })?;
        stage.client.execute("ROLLBACK").await?;
        Ok(())
    }
}

#[async_trait(?Send)]
impl Sideshow for LockedAudits {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (purses, is_reservable) = (self.purses, self.is_reservable);
        let follows = "REFERENCES purses ON UPDATE CASCADE ON DELETE CASCADE";
        for statement in [
            "CREATE TABLE purses (id int PRIMARY KEY, n int, total int)",
            &format!("CREATE TABLE holdings (id int PRIMARY KEY {follows})"),
            &format!("CREATE TABLE tags (id int {follows}, n int)"),
            "CREATE TABLE pot (id int PRIMARY KEY, n int, total int)",
            &format!("ALTER TABLE pot ALTER COLUMN n SET (reservable = {is_reservable})"),
            &format!("INSERT INTO purses SELECT generate_series(1, {purses}), 0"),
            "INSERT INTO holdings SELECT id FROM purses",
            "INSERT INTO pot VALUES (0, 0)",
        ] {
            stage.client.execute(statement).await?;
        }
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        match stage.random.below(10) {
            0..4 => self.commit(stage, self.transfer(stage.random)).await,
            4..6 => self.commit(stage, self.relocate(stage.random)).await,
            _ => self.audit(stage).await,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        self.audit(stage).await
    }
}
