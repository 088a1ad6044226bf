//! What the machine hears from shards, and what it tells them. These are sent as they are.

use base::{GroupId, Timestamp, TxnId};
use oracle::{Carried, Position, Ticket};
use serde::{Deserialize, Serialize};

/// A shard's word that the transaction's writes there will commit if the oracle says so.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Promise {
    /// The writes are in the shard's log.
    Logged(Prepared),
    /// They are only in its leader's memory, so the oracle's record must carry them.
    Carried(Mark),
}

/// What a leader that has marked a transaction's rows needs the oracle to know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mark {
    /// See [`Prepared::latest_seen`].
    pub latest_seen: Timestamp,
    /// The rows, and the leader's tenure. The oracle declines them once another leader has taken over.
    pub carried: Carried,
    /// See [`Prepared::watchers`].
    pub watchers: Vec<Ticket>,
    /// Whether others are queued for a row that it has written. It is only a hint, to make haste.
    pub is_awaited: bool,
}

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
#[serde(from = "PackedFinish", into = "PackedFinish")]
pub struct Finish {
    pub txn: TxnId,
    /// The attempt whose outcome this is. A rollback has none, and before cluster version 8 none is sent.
    pub ticket: Option<Ticket>,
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
            ticket: None,
            outcome: Outcome::Aborted,
            recorded: None,
        }
    }

    /// Whether it ends what its transaction has prepared, or is watching, under `ticket`. A late abort
    /// of one ticket would otherwise undo one shard of another ticket's commit.
    pub fn concerns(&self, ticket: Ticket) -> bool {
        self.ticket.is_none_or(|it| it == ticket) || base::planted!("finish-another-ticket")
    }
}

/// A [`Finish`] as it is sent. A ticket is near its transaction's start, or the same, so only the bits
/// in which they differ are sent. For a write set that is one byte, and not nine.
#[derive(Serialize, Deserialize)]
struct PackedFinish(TxnId, Option<u64>, Outcome, Option<Position>);

impl From<Finish> for PackedFinish {
    fn from(finish: Finish) -> Self {
        let difference = finish.ticket.map(|it| it.0.0 ^ finish.txn.start().0);
        Self(finish.txn, difference, finish.outcome, finish.recorded)
    }
}

impl From<PackedFinish> for Finish {
    fn from(PackedFinish(txn, difference, outcome, recorded): PackedFinish) -> Self {
        Self {
            txn,
            ticket: difference.map(|it| Ticket(Timestamp(it ^ txn.start().0))),
            outcome,
            recorded,
        }
    }
}
