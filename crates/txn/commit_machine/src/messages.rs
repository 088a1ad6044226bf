//! What the machine hears from shards, and what it tells them. These are sent as they are.

use base::{GroupId, Timestamp, TxnId};
use oracle::{Position, Ticket};
use serde::{Deserialize, Serialize};

/// What a shard that has prepared needs the oracle to know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepared {
    /// The latest commit or snapshot that the shard has seen. Only an oracle that has been given up
    /// can issue a lower timestamp afterwards.
    pub latest_seen: Timestamp,
    /// A copy of this group has the writes if its log reaches this far.
    pub logged: (GroupId, Position),
    /// The serializable transactions that watch any of the rows, and so must not commit after this one.
    pub watchers: Vec<Ticket>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Timestamp),
    Aborted,
}

/// Tells a shard how a transaction ended. If this is lost, the shard asks the oracle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Finish {
    pub txn: TxnId,
    pub outcome: Outcome,
    /// A copy of the oracle has the decision if its log reaches this far. An abort needs no record,
    /// unless a commit was asked for.
    pub recorded: Option<Position>,
}

impl Finish {
    /// Ends a transaction that has not begun to commit.
    pub fn rollback(txn: TxnId) -> Self {
        Self {
            txn,
            outcome: Outcome::Aborted,
            recorded: None,
        }
    }
}
