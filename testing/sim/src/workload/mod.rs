//! What simulated clients do, and the record of what they were told.

mod driver;
mod mix;
mod session;
mod statement;

use std::fmt;
use std::time::Duration;

use base::Timestamp;

pub use self::driver::{Clients, Load};
pub use self::mix::{Mix, Skew};
pub use self::statement::{Filter, Row, Shape, Statement, Table};
use crate::client::{Failure, Protocol};

/// A transaction that a client means to run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Unique within the run.
    pub id: i64,
    pub statements: Vec<Statement>,
    pub delivery: Delivery,
    pub protocol: Protocol,
    pub ending: Ending,
    /// How long an interactive client thinks before each round trip.
    pub thinking: Duration,
}

impl Plan {
    pub fn imported(&self) -> Option<Timestamp> {
        match self.statements.first()? {
            Statement::Import(snapshot) => Some(*snapshot),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Between BEGIN and the ending, with a round trip for each statement.
    Interactive,
    /// Between BEGIN and the ending, all in one write.
    Pipelined,
    /// All in one write with no BEGIN, so that the server commits by itself.
    Implicit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Commit,
    Rollback,
    /// Hang up with the transaction open.
    Abandon,
}

/// What a statement gave.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Rows(Vec<Row>),
    Changed(usize),
}

/// What the client was told of its transaction's fate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    Aborted,
    Unknown,
}

/// One transaction as its client saw it. Times are true ones.
#[derive(Clone, Debug)]
pub struct Record {
    pub plan: Plan,
    pub coordinator: usize,
    pub began: Duration,
    /// When the client sent what would commit it.
    pub commit_asked: Duration,
    pub ended: Duration,
    /// For the first few statements, or for all.
    pub answers: Vec<Answer>,
    /// Of the first statement without an answer, or else of the commit.
    pub failure: Option<Failure>,
    pub outcome: Outcome,
    /// What `ledgerline.last_commit_timestamp()` then said, if the client asked.
    pub reported_commit: Option<Timestamp>,
}

impl Record {
    pub fn steps(&self) -> impl Iterator<Item = (&Statement, &Answer)> {
        self.plan.statements.iter().zip(&self.answers)
    }

    /// The timestamps that it was told, unless it chose its own snapshot.
    fn timestamps(&self) -> impl Iterator<Item = Timestamp> {
        let snapshot = match (self.plan.statements.first(), self.answers.first()) {
            (Some(Statement::Snapshot), Some(Answer::Rows(rows))) => Some(rows[0][0] as u64),
            _ => None,
        };
        snapshot
            .map(Timestamp)
            .into_iter()
            .chain(self.reported_commit)
    }

    /// Whether any answer shows that it wrote something.
    pub fn wrote(&self) -> bool {
        self.steps().any(|step| match step {
            (Statement::Create(_) | Statement::Drop(_), _) => true,
            (_, answer) => matches!(answer, Answer::Changed(1..)),
        })
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let plan = &self.plan;
        writeln!(
            f,
            "transaction {} ({:?}, {:?}) on coordinator-{}, from {:?} to {:?}",
            plan.id,
            plan.delivery,
            plan.protocol,
            self.coordinator + 1,
            self.began,
            self.ended
        )?;
        for (place, statement) in plan.statements.iter().enumerate() {
            write!(f, "  {}", statement.request(plan.id).inlined())?;
            match self.answers.get(place) {
                Some(answer) => writeln!(f, " -> {answer:?}")?,
                None => writeln!(f)?,
            }
        }
        write!(f, "  {:?} -> {:?}", plan.ending, self.outcome)?;
        match &self.failure {
            Some(failure) => write!(f, " ({failure})"),
            None => Ok(()),
        }
    }
}
