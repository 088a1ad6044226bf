//! Sends many transactions in one pipeline, and demands that they take effect in order, as was told.
//!
//! Each pipeline has a *trail*, to which its nth transaction appends the digit n. Each also moves money
//! between purses that all clients share, so groups of them are often refused. Some are doomed.

use std::cell::RefCell;
use std::ops::RangeInclusive;

use async_trait::async_trait;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::{Failure, Protocol, Replies, Request};

pub const PIPELINES: Bill = Bill {
    name: "pipelines",
    catches: &["forget-earlier-echoes", "merge-a-group-backwards"],
    make: Pipelines::draw,
};

const APPEND: &str = "UPDATE trails SET digits = 10 * digits + $2 WHERE id = $1 RETURNING digits";
const PAY: &str = "UPDATE purses SET n = n + $2 WHERE id = $1";
const BREAK_A_CHECK: &str = "UPDATE purses SET is_sound = false WHERE id = 0";
const CHECK_VIOLATION: &str = "23514";

struct Pipelines {
    purses: u64,
    /// For each trail, how many of its transactions may ever commit.
    trails: RefCell<Vec<RangeInclusive<i64>>>,
}

/// The trail that so many transactions leave.
fn digits(count: i64) -> i64 {
    (1..=count).fold(0, |trail, digit| 10 * trail + digit)
}

impl Pipelines {
    fn draw(random: &Random) -> Box<dyn Sideshow> {
        Box::new(Self {
            purses: random.pick(&[4, 40, 400]),
            trails: RefCell::default(),
        })
    }

    fn transaction(&self, trail: i64, digit: i64, random: &Random) -> Vec<Request> {
        let low = random.within(1..=self.purses - 1);
        let (high, amount) = (random.within(low + 1..=self.purses), random.pick(&[-3, 5]));
        let pay = format!("{PAY}{}", random.pick(&["", " RETURNING n"]));
        vec![
            "BEGIN".into(),
            Request::new(APPEND, [trail, digit]),
            Request::new(&pay, [low as i64, -amount]),
            Request::new(&pay, [high as i64, amount]),
        ]
    }

    async fn send(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (random, place) = (stage.random, self.trails.borrow().len());
        let (trail, count) = (place as i64, random.within(2..=9) as i64);
        self.trails.borrow_mut().push(0..=count);
        let opening = format!("INSERT INTO trails VALUES ({trail}, 0)");
        stage.client.execute(&opening).await?;

        let doomed = random.within(1..=30) as i64;
        let requests = Vec::from_iter((1..=count).flat_map(|digit| {
            let mut requests = self.transaction(trail, digit, random);
            requests.extend((digit == doomed).then(|| BREAK_A_CHECK.into()));
            requests.into_iter().chain(["COMMIT".into()])
        }));
        let protocol = random.pick(&[Protocol::Simple, Protocol::Extended, Protocol::Prepared]);
        let replies = stage.client.send(&requests, protocol).await;
        let done = Self::check_answers(&replies)?;
        self.trails.borrow_mut()[place] = done..=count.min(doomed - 1);

        // If the connection lives on, all that followed an error was skipped.
        stage.client.execute("ROLLBACK").await?;
        let state = replies.failure.as_ref().and_then(Failure::state);
        self.trails.borrow_mut()[place] = done..=done + i64::from(state == Some("40003"));
        let expected = match state {
            None => count,
            Some(CHECK_VIOLATION) => doomed - 1,
            Some(_) => return Ok(replies.last().map(drop)?),
        };
        demand(done == expected, || {
            format!("{done} transactions committed, and not {expected}")
        })
    }

    /// Returns how many transactions were acknowledged.
    fn check_answers(replies: &Replies) -> Result<i64, Halt> {
        let appends = replies.succeeded.iter();
        for (reply, count) in appends.filter(|it| it.columns == ["digits"]).zip(1..) {
            demand(reply.integers() == [[digits(count)]], || {
                format!("transaction {count} of a pipeline gave {reply:?}")
            })?;
        }
        let commits = replies.succeeded.iter().filter(|it| it.tag == "COMMIT");
        Ok(commits.count() as i64)
    }

    async fn audit(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let known = self.trails.borrow().clone();
        let query = "SELECT id, digits, (SELECT sum(n) FROM purses) FROM trails";
        for row in stage.client.execute(query).await?.integers() {
            let counts = known.get(row[0] as usize).cloned().unwrap_or(0..=9);
            let is_as_told = counts.clone().any(|count| digits(count) == row[1]);
            demand(is_as_told && row[2] == 0, || {
                format!("found {row:?}, where {counts:?} transactions committed")
            })?;
        }
        Ok(())
    }
}

#[async_trait(?Send)]
impl Sideshow for Pipelines {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let purses = self.purses;
        for statement in [
            "CREATE TABLE trails (id bigint PRIMARY KEY, digits bigint)",
            "CREATE TABLE purses (id bigint PRIMARY KEY, n bigint, is_sound bool CHECK (is_sound))",
            &format!("INSERT INTO purses SELECT generate_series(0, {purses}), 0"),
        ] {
            stage.client.execute(statement).await?;
        }
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        match stage.random.chance(0.8) {
            true => self.send(stage).await,
            false => self.audit(stage).await,
        }
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        self.audit(stage).await
    }
}
