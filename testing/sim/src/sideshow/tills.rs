//! A row that all add to at once, and that is always close to its bound.
//!
//! A client pays an amount from a safe into a till, and takes it back as soon as that is acknowledged.
//! Nobody takes another's money, so no debit may be declined. In every view a till and its safe sum to
//! zero.

use std::cell::Cell;

use async_trait::async_trait;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::{Protocol, Request};

pub const TILLS: Bill = Bill {
    name: "tills",
    catches: &[
        "add-a-fold-twice",
        "decline-too-soon",
        "reserve-an-amount-that-was-read",
    ],
    make: Tills::draw,
};

const COUNT: i64 = 16;
/// A turn that is cut short leaves money behind, which would cover a wrong judgement. So all move on.
const TURNS_AT_A_TILL: i64 = 12;
const ROUNDS_IN_A_TURN: usize = 3;
const READS_IN_A_ROUND: usize = 6;

struct Tills {
    is_reservable: bool,
    turns: Cell<i64>,
}

impl Tills {
    fn draw(random: &Random) -> Box<dyn Sideshow> {
        Box::new(Self {
            is_reservable: random.chance(0.7),
            turns: Cell::default(),
        })
    }
}

async fn pay(stage: &mut Stage<'_>, till: i64, amount: i64) -> Result<(), Halt> {
    let add = |table, amount| {
        Request::new(
            format!("UPDATE {table} SET n = n + $2 WHERE id = $1"),
            [till, amount],
        )
    };
    let requests = [
        "BEGIN".into(),
        add("safes", -amount),
        add("tills", amount),
        "COMMIT".into(),
    ];
    let replies = stage.client.send(&requests, Protocol::Prepared).await;
    replies.last()?;
    Ok(())
}

async fn pay_and_take_back(stage: &mut Stage<'_>, till: i64) -> Result<(), Halt> {
    let amount = stage.random.pick(&[1, 10, 100, 1000]);
    pay(stage, till, amount).await?;
    pay(stage, till, -amount).await
}

async fn demand_zero(stage: &mut Stage<'_>, query: &str) -> Result<(), Halt> {
    let found = stage.client.integer(query).await?;
    demand(found == 0, || format!("{query} gave {found}"))
}

async fn audit(stage: &mut Stage<'_>, till: i64) -> Result<(), Halt> {
    let sum =
        format!("SELECT n + (SELECT n FROM safes WHERE id = {till}) FROM tills WHERE id = {till}");
    for _ in 0..READS_IN_A_ROUND {
        demand_zero(stage, &sum).await?;
    }
    Ok(())
}

/// An addition must land on the row as of the snapshot from which its amount was read.
async fn audit_by_adding(stage: &mut Stage<'_>, till: i64) -> Result<(), Halt> {
    let addition = format!(
        "BEGIN ISOLATION LEVEL READ COMMITTED; \
         UPDATE tills SET n = n + (SELECT n FROM safes WHERE id = {till}) WHERE id = {till}"
    );
    stage.client.execute(&addition).await?;
    let sum = format!("SELECT n FROM tills WHERE id = {till}");
    for _ in 0..READS_IN_A_ROUND {
        demand_zero(stage, &sum).await?;
    }
    stage.client.execute("ROLLBACK").await?;
    Ok(())
}

#[async_trait(?Send)]
impl Sideshow for Tills {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let is_reservable = self.is_reservable;
        for statement in [
            "CREATE TABLE tills (id bigint PRIMARY KEY, n bigint CHECK (n >= 0))",
            &format!("ALTER TABLE tills ALTER n SET (reservable = {is_reservable})"),
            &format!("INSERT INTO tills SELECT generate_series(1, {COUNT}), 0"),
            "CREATE TABLE safes (id bigint PRIMARY KEY, n bigint)",
            &format!("ALTER TABLE safes ALTER n SET (reservable = {is_reservable})"),
            "INSERT INTO safes TABLE tills",
        ] {
            stage.client.execute(statement).await?;
        }
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        self.turns.update(|turns| turns + 1);
        let till = 1 + self.turns.get() / TURNS_AT_A_TILL % COUNT;
        // First, since a statement that meets a busy till is retried, and then locks it anyway.
        if stage.random.chance(0.2) {
            audit_by_adding(stage, till).await?;
        }
        for _ in 0..ROUNDS_IN_A_TURN {
            match stage.random.chance(0.25) {
                true => audit(stage, till).await?,
                false => pay_and_take_back(stage, till).await?,
            }
        }
        Ok(())
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let sum = "SELECT sum(n) + (SELECT sum(n) FROM safes) FROM tills";
        demand_zero(stage, sum).await
    }
}
