//! What one coordinator can ask of another, and the answer.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use base::{Timestamp, TxnId};
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};

use crate::counts::add_each;
use crate::{DatabaseCounts, Load, Pid, RelationCounts, StatementCounts, StatementKey};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Topic {
    Load,
    Sessions,
    Session(Pid),
    /// Finds the session if it is still that of this role, and signals it.
    Signal(Pid, u32, Signal),
    Statements,
    /// Those of databases, tables and indexes.
    Counts,
    /// Forgets the statements that match. A part of the key that is zero matches any.
    ResetStatements(StatementKey),
    /// Forgets the counts of this database, and of its tables and indexes.
    ResetCounts(u32),
    /// The statements that have failed, each with the time of those calls as its `total`. From cluster version 8.
    FailedTimes,
    /// What [`AskOpenDraws`](crate::AskOpenDraws) asks, which is sent in its place.
    OpenDraws(Timestamp),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// Fails the running statement, if there is one.
    Cancel,
    /// Rolls back and disconnects. A commit that has begun ends first.
    Terminate,
}

impl Message for Topic {
    const METHOD: Method = Method::Statistics;
}

impl Request for Topic {
    type Reply = Findings;
}

/// Only the parts that a [`Topic`] asks for are filled.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub load: Load,
    pub sessions: Vec<SessionRow>,
    pub statements: BTreeMap<StatementKey, (Arc<str>, StatementCounts)>,
    pub databases: BTreeMap<u32, DatabaseCounts>,
    /// By database, and then by relation.
    pub relations: BTreeMap<(u32, u32), RelationCounts>,
    /// The coordinators that did not answer, by name.
    pub silent: Vec<String>,
    /// The answer to [`Topic::OpenDraws`].
    #[serde(skip)]
    pub earliest_draw: Option<Timestamp>,
}

/// One session. Its times are since 1970, by its coordinator's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionRow {
    pub pid: Pid,
    pub coordinator: String,
    pub database: u32,
    /// The role that logged in.
    pub role: u32,
    pub application: String,
    pub address: Option<SocketAddr>,
    pub state: State,
    /// The statement that it is running, or ran last.
    pub query: String,
    pub query_id: Option<u64>,
    pub connected: Duration,
    pub transaction_began: Option<Duration>,
    pub query_began: Option<Duration>,
    pub state_changed: Duration,
    /// Those that may hold locks for it, or wait for any.
    pub transactions: Vec<TxnId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum State {
    Active,
    #[default]
    Idle,
    InTransaction,
    InFailedTransaction,
}

impl State {
    pub const ALL: [Self; 4] = [
        Self::Active,
        Self::Idle,
        Self::InTransaction,
        Self::InFailedTransaction,
    ];

    /// PostgreSQL's name for it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::Idle => "idle",
            Self::InTransaction => "idle in transaction",
            Self::InFailedTransaction => "idle in transaction (aborted)",
        }
    }
}

impl Findings {
    /// Gives its statements the `times` of their failed calls, which are the answer to [`Topic::FailedTimes`].
    pub fn set_failed_times(&mut self, times: &Self) {
        for (key, (_, counts)) in &mut self.statements {
            counts.failed = times
                .statements
                .get(key)
                .map_or(Duration::ZERO, |it| it.1.total);
        }
    }

    pub fn add(&mut self, other: Self) {
        let Self {
            load,
            sessions,
            statements,
            databases,
            relations,
            silent,
            earliest_draw,
        } = other;
        self.load.add(load);
        self.sessions.extend(sessions);
        for (key, (text, counts)) in statements {
            let known = self.statements.entry(key);
            known
                .or_insert((text, StatementCounts::default()))
                .1
                .add(counts);
        }
        add_each(&mut self.databases, databases);
        add_each(&mut self.relations, relations);
        self.silent.extend(silent);
        self.earliest_draw = self.earliest_draw.into_iter().chain(earliest_draw).min();
    }
}
