//! Runs one planned transaction on one connection, writing down what happens as it goes.
//!
//! The record is true at every wait, so a client may give up at any of them.

use std::cell::Cell;
use std::time::Duration;

use base::{Host, Signal, Timestamp};
use futures_lite::future::or;

use super::{Answer, Delivery, Ending, Outcome, Plan, Record, Row, Statement};
use crate::client::{Client, Failure, Replies, Reply, Request};

/// The level is named because the model must know each snapshot. One that has been told to its client
/// cannot move, so at the default level most reads that follow a write would fail.
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";

const OUTCOME_UNKNOWN: &str = "40003";

impl Record {
    pub(super) fn begin(plan: Plan, coordinator: usize, now: Duration) -> Self {
        Self {
            plan,
            coordinator,
            began: now,
            commit_asked: now,
            ended: now,
            answers: Vec::new(),
            failure: None,
            outcome: Outcome::Aborted,
            reported_commit: None,
        }
    }
}

pub(super) struct Session<'a> {
    pub host: &'a Host,
    pub client: &'a mut Client,
    pub record: &'a mut Record,
    /// A limit that may be set in the middle of a thought, and the signal that is then given.
    pub longest_thought: (&'a Cell<Option<Duration>>, &'a Signal),
}

/// The connection is of no further use.
pub(super) struct HungUp;

impl Session<'_> {
    pub async fn run(mut self) -> Result<(), HungUp> {
        let result = match self.record.plan.delivery {
            Delivery::Interactive => self.converse().await,
            Delivery::Pipelined | Delivery::Implicit => self.send_whole().await,
        };
        self.record.ended = self.now();
        self.record.failure = result.err();
        if self.record.failure == Some(Failure::Disconnected)
            || self.record.plan.ending == Ending::Abandon
        {
            return Err(HungUp);
        }
        if self.client.in_transaction() {
            self.client.execute("ROLLBACK").await.or(Err(HungUp))?;
        }
        let record = self.record;
        if record.outcome == Outcome::Committed && record.wrote() && record.plan.id % 3 == 0 {
            let ask = (self.client).integer("SELECT ledgerline.last_commit_timestamp()");
            record.reported_commit = Some(Timestamp(ask.await.or(Err(HungUp))? as u64));
        }
        Ok(())
    }

    async fn converse(&mut self) -> Result<(), Failure> {
        let plan = self.record.plan.clone();
        let begin = [BEGIN.into()];
        self.client.send(&begin, plan.protocol).await.last()?;
        for statement in &plan.statements {
            let reply = self.send_one(statement).await.last()?;
            self.record.answers.push(answer(statement, &reply));
            let cut_short = async {
                let (limit, changed) = self.longest_thought;
                self.host
                    .sleep(changed.wait_for(|| limit.get()).await)
                    .await;
            };
            or(self.host.sleep(plan.thinking), cut_short).await;
        }
        let Some(ending) = self.ask_to_end() else {
            return Ok(());
        };
        let replies = self.client.send(&[ending], plan.protocol).await;
        self.conclude(replies)
    }

    async fn send_one(&mut self, statement: &Statement) -> Replies {
        let Plan { id, protocol, .. } = self.record.plan;
        let request = statement.request(id);
        match statement {
            Statement::CopyIn(_, rows) => self.client.copy_in(&request.sql, &text(rows)).await,
            _ => self.client.send(&[request], protocol).await,
        }
    }

    async fn send_whole(&mut self) -> Result<(), Failure> {
        let plan = self.record.plan.clone();
        let statements = plan.statements.iter();
        let mut requests: Vec<_> = statements.clone().map(|one| one.request(plan.id)).collect();
        let ending = self.ask_to_end();
        let explicit = plan.delivery == Delivery::Pipelined;
        if explicit {
            requests.insert(0, BEGIN.into());
            requests.extend(ending);
        }
        let replies = match &plan.statements[..] {
            [only] if !explicit => self.send_one(only).await,
            _ => self.client.send(&requests, plan.protocol).await,
        };
        let answered = statements.zip(replies.succeeded.iter().skip(explicit.into()));
        let answers = answered.map(|(statement, reply)| answer(statement, reply));
        self.record.answers = answers.collect();
        self.conclude(replies)
    }

    /// The statement that ends the block. From here on, silence may hide a commit.
    fn ask_to_end(&mut self) -> Option<Request> {
        match self.record.plan.ending {
            Ending::Commit => {
                self.record.commit_asked = self.now();
                self.record.outcome = Outcome::Unknown;
                Some("COMMIT".into())
            }
            Ending::Rollback => Some("ROLLBACK".into()),
            Ending::Abandon => None,
        }
    }

    fn conclude(&mut self, replies: Replies) -> Result<(), Failure> {
        let result = replies.last();
        if self.record.plan.ending == Ending::Commit {
            self.record.outcome = match result.as_ref().map_err(Failure::state) {
                Ok(_) => Outcome::Committed,
                Err(None | Some(OUTCOME_UNKNOWN)) => Outcome::Unknown,
                Err(Some(_)) => Outcome::Aborted,
            };
        }
        result.map(drop)
    }

    fn now(&self) -> Duration {
        self.host.now().since_start
    }
}

fn answer(statement: &Statement, reply: &Reply) -> Answer {
    match statement.writes() {
        true => Answer::Changed(reply.count()),
        false => Answer::Rows(reply.integers()),
    }
}

/// COPY's text format.
fn text(rows: &[Row]) -> String {
    let line = |row: &Row| {
        let fields: Vec<_> = row.iter().map(i64::to_string).collect();
        fields.join("\t") + "\n"
    };
    rows.iter().map(line).collect()
}
