//! Audits at READ COMMITTED that lock some of their rows and only read the others.
//!
//! Money moves among a few purses and one pot, whose column may be reservable. However an audit
//! waits, and whichever versions it then judges, it must find that the sum is zero.

use std::time::Duration;

use async_trait::async_trait;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage, demand};

pub const LOCKED_AUDITS: Bill = Bill {
    name: "locked-audits",
    catches: &["show-part-of-a-commit"],
    make: LockedAudits::draw,
};

const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
const POT: &str = "(SELECT n FROM pot WHERE id = 0)";

struct LockedAudits {
    purses: u64,
    is_reservable: bool,
}

impl LockedAudits {
    fn draw(random: &Random) -> Box<dyn Sideshow> {
        Box::new(Self {
            purses: random.pick(&[2, 3, 5]),
            is_reservable: random.chance(0.5),
        })
    }

    async fn transfer(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let random = stage.random;
        let from = random.within(1..=self.purses);
        let (to, amount) = (random.within(from..=self.purses), random.within(1..=3));
        let amount = format!("{}{amount}", random.pick(&["", "-"]));
        let mut steps = vec![
            BEGIN.to_owned(),
            format!("UPDATE purses SET n = n - ({amount}) WHERE id = {from}"),
            match to == from {
                true => format!("UPDATE pot SET n = n + {amount} WHERE id = 0"),
                false => format!("UPDATE purses SET n = n + {amount} WHERE id = {to}"),
            },
            "COMMIT".to_owned(),
        ];
        match random.below(4) {
            0 => steps = vec![steps.join("; ")],
            1 => steps.insert(
                1,
                format!("SELECT FROM purses WHERE id = {from} FOR UPDATE"),
            ),
            2 => steps.insert(3, "UPDATE pot SET total = 1".to_owned()),
            _ => {}
        }
        for step in steps {
            stage.client.execute(&step).await?;
            let pause = random.pick(&[0, 0, 2, 8]);
            stage.host.sleep(Duration::from_millis(pause)).await;
        }
        Ok(())
    }

    async fn audit(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (random, id) = (stage.random, stage.random.within(1..=self.purses));
        let mode = random.pick(&["UPDATE", "SHARE", "KEY SHARE"]);
        let others = format!("(SELECT sum(n) FROM purses WHERE id <> {id}) + {POT}");
        let audit = random.pick(&[
            format!("SELECT n + {others} FROM purses WHERE id = {id} FOR {mode}"),
            format!("SELECT sum(n) + {POT} FROM (SELECT n FROM purses ORDER BY id FOR {mode}) p"),
            format!("UPDATE purses SET total = n + {others} WHERE id = {id} RETURNING total"),
            format!("UPDATE purses SET total = n + {others} WHERE id + 0 = {id} RETURNING total"),
            "UPDATE pot SET total = n + (SELECT sum(n) FROM purses) WHERE id = 0 RETURNING total"
                .to_owned(),
            format!(
                "INSERT INTO purses SELECT {id}, {others}, 0 ON CONFLICT (id) \
                 DO UPDATE SET total = purses.n + excluded.n RETURNING total"
            ),
        ]);
        stage.client.execute(BEGIN).await?;
        let sums = stage.client.execute(&audit).await?.integers();
        demand(sums == [[0]], || format!("{audit} gave {sums:?}"))?;
        stage.client.execute("COMMIT").await?;
        Ok(())
    }
}

#[async_trait(?Send)]
impl Sideshow for LockedAudits {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (purses, is_reservable) = (self.purses, self.is_reservable);
        for statement in [
            "CREATE TABLE purses (id int PRIMARY KEY, n int, total int)",
            "CREATE TABLE pot (id int PRIMARY KEY, n int, total int)",
            &format!("ALTER TABLE pot ALTER COLUMN n SET (reservable = {is_reservable})"),
            &format!("INSERT INTO purses SELECT generate_series(1, {purses}), 0"),
            "INSERT INTO pot VALUES (0, 0)",
        ] {
            stage.client.execute(statement).await?;
        }
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        match stage.random.chance(0.6) {
            true => self.transfer(stage).await,
            false => self.audit(stage).await,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        self.audit(stage).await
    }
}
