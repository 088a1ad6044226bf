//! Moves money by functions, a procedure and triggers, at every level of isolation.
//!
//! Each balance must follow from the records, in any snapshot, and each move must be recorded just if
//! its client was told so.

use std::cell::RefCell;

use async_trait::async_trait;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::{Protocol, Request};

pub const ROUTINES: Bill = Bill {
    name: "routines",
    catches: &[
        "forget-a-deferred-trigger",
        "keep-the-callers-snapshot-in-a-routine",
        "keep-what-a-caught-block-wrote",
    ],
    make: Routines::draw,
};

const CHECK_VIOLATION: &str = "23514";
const LEVELS: [&str; 4] = [
    "DEFAULT",
    "'read committed'",
    "'repeatable read'",
    "serializable",
];
/// Each takes an id, a payer, a payee and an amount. The last does not balance.
const MOVES: [&str; 7] = [
    "SELECT move_blind($1, $2, $3, $4)",
    "SELECT move_blind($1, $2, $3, $4) + move_blind($1, $2, $3, $4)",
    "SELECT move_by_reading($1, $2, $3, $4)",
    "SELECT move_after_a_slip($1, $2, $3, $4)",
    "CALL move_and_commit($1, $2, $3, $4)",
    "INSERT INTO move_legs VALUES ($1, $3, $4), ($1, $2, -$4::bigint)",
    "INSERT INTO move_legs VALUES ($1, $3, $4), ($1, $2, 0)",
];

struct Routines {
    tills: u64,
    /// Whether each move has been made, if that is known.
    moves: RefCell<Vec<Option<bool>>>,
}

impl Routines {
    fn draw(random: &Random) -> Box<dyn Sideshow> {
        Box::new(Self {
            tills: random.pick(&[3, 12]),
            moves: RefCell::default(),
        })
    }

    async fn pay(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (random, id) = (stage.random, self.moves.borrow().len());
        self.moves.borrow_mut().push(None);
        let level = format!(
            "SET default_transaction_isolation = {}",
            random.pick(&LEVELS)
        );
        stage.client.execute(&level).await?;
        let payer = random.within(1..=self.tills);
        let payee = 1 + (payer + random.within(0..=self.tills - 2)) % self.tills;
        let values = [id as u64, payer, payee, random.within(1..=9)].map(|it| it as i64);
        let protocol = random.pick(&[Protocol::Simple, Protocol::Extended, Protocol::Prepared]);
        let request = Request::new(random.pick(&MOVES), values);
        let outcome = stage.client.send(&[request], protocol).await.last();
        self.moves.borrow_mut()[id] = Some(match outcome {
            Ok(reply) => {
                let is_sound = reply.integers().concat().iter().all(|it| *it >= 0);
                demand(is_sound, || format!("move {id} gave {reply:?}")).map(|()| true)?
            }
            Err(failure) if failure.state() == Some(CHECK_VIOLATION) => false,
            Err(failure) => return Err(failure.into()),
        });
        Ok(())
    }

    async fn audit(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let query = "SELECT id, unexplained(tills) FROM tills WHERE unexplained(tills) <> 0
                     UNION ALL SELECT 0, sum(balance - 20) FROM tills HAVING sum(balance - 20) <> 0";
        let wrong = stage.client.execute(query).await?.integers();
        demand(wrong.is_empty(), || {
            format!("these tills are out by so much: {wrong:?}")
        })?;
        let known = self.moves.borrow().clone();
        let query = "SELECT id FROM moves UNION SELECT move FROM move_legs";
        let made = stage.client.execute(query).await?.integers().concat();
        (0..).zip(known).try_for_each(|(id, told)| {
            demand(told.is_none_or(|it| it == made.contains(&id)), || {
                format!("move {id} is not as its client was told, {told:?}")
            })
        })
    }
}

#[async_trait(?Send)]
impl Sideshow for Routines {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let tills = format!(
            "INSERT INTO tills SELECT generate_series(1, {}), 20",
            self.tills
        );
        for statement in [include_str!("routines.sql"), &tills] {
            stage.client.execute(statement).await?;
        }
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        match stage.random.chance(0.85) {
            true => self.pay(stage).await,
            false => self.audit(stage).await,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        self.audit(stage).await
    }
}
