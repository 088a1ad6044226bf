//! What callers ask of the log of decisions, and what they are told.

use std::collections::BTreeMap;

use base::{GroupId, Timestamp};
use multiraft::Position;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Carried, CatalogEpoch, Stamp, Unavailable};

/// Names one attempt to commit. It is a timestamp that was issued before the attempt's prepares,
/// so the commit is stamped above it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ticket(pub Timestamp);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoTicket {
    #[error("{}", Unavailable)]
    Unavailable,
    #[error(
        "the oracle holds its limit of commit records, and cannot drop them until every shard is available"
    )]
    Full,
}

impl From<Unavailable> for NoTicket {
    fn from(_: Unavailable) -> Self {
        Self::Unavailable
    }
}

/// A request to commit a transaction whose prepares have all been acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Decision {
    pub ticket: Ticket,
    /// The only epoch in which the transaction may commit, if it depends on the catalog.
    pub planned: Option<CatalogEpoch>,
    /// Whether the commit starts a new epoch.
    pub changes_catalog: bool,
    /// The latest timestamp that the participants have seen. Only a primary that has been given up
    /// is not past it, and such a primary aborts the transaction.
    pub above: Timestamp,
    /// How many timestamps just below its own are to be left unused, so that a change feed can number
    /// its changes with them. It must be 0 before cluster version 7.
    pub gap: u32,
    /// Present if the transaction is serializable.
    pub reads: Option<Reads>,
    /// The serializable transactions that have read what this one writes. If this one commits,
    /// those that are undecided are aborted.
    pub watchers: Vec<Ticket>,
    /// The transactions that hold some of this one's locks for it. It is aborted if any has ended.
    pub proxies: SmallVec<[Ticket; 2]>,
    /// The committed entry that holds each participant's prepare.
    pub positions: SmallVec<[(GroupId, Position); 4]>,
    /// The writes of the participants that have logged no prepare. It must be empty before cluster version 8.
    pub carried: Vec<Carried>,
}

impl Decision {
    pub fn new(ticket: Ticket) -> Self {
        Self {
            ticket,
            ..Self::default()
        }
    }
}

/// What shards said as they verified a serializable transaction's reads.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reads {
    pub snapshot: Timestamp,
    /// The transactions that had prepared writes to what was read. The reader is aborted if one of
    /// them has committed above `snapshot`, or is forgotten.
    pub rivals: Vec<Ticket>,
    /// The latest commit timestamp up to which the shards watch the reads.
    pub deadline: Timestamp,
}

/// How an attempt ended. Only [`Outcome::Forgotten`] ever replaces another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Timestamp),
    Aborted,
    /// Aborted because another transaction committed a change to what this one had read.
    Invalidated,
    /// The ticket is below the watermark. It may have committed, and otherwise never will.
    Forgotten,
}

/// The reply to a [`Decision`]. After a refusal, an earlier copy of the request may still be on
/// its way, so the caller must ask again or [abort](crate::Client::abort).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Decided(Outcome),
    /// Refused, since the epoch is not the planned one. The stamp is a fresh snapshot.
    OtherEpoch(Stamp),
    /// Refused, since timestamps have passed [`Reads::deadline`].
    PastDeadline,
    /// Refused, since the oracle will not carry the rows: a later leader has taken over some of their
    /// slots, or the budget is spent. The transaction may prepare them, and ask again.
    Declined,
}

/// What a reader is told of a prepared row's ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The timestamp may be above the reader's snapshot.
    Committed(Timestamp),
    Aborted,
    Forgotten,
    /// The ticket will never commit at or below the reader's snapshot.
    NotBySnapshot,
}

impl From<Outcome> for Answer {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Committed(timestamp) => Self::Committed(timestamp),
            Outcome::Aborted | Outcome::Invalidated => Self::Aborted,
            Outcome::Forgotten => Self::Forgotten,
        }
    }
}

/// A summary of the log of decisions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recorded {
    /// The highest position that has been reported of each shard's log.
    pub shards: BTreeMap<GroupId, Position>,
    /// Tickets below this are forgotten.
    pub watermark: Ticket,
    /// The entry of the oracle's own log that this summary follows.
    pub oracle: Position,
    /// What the stored decisions take, keys included.
    pub bytes: u64,
    /// The latest since any forced recovery, oldest first.
    pub successions: Vec<crate::Succession>,
}
