//! The one request about a sequence, which belongs to no transaction.

use base::{Key, ShardId, Term, Timestamp};
use rpc::Method;
use serde::{Deserialize, Serialize};
use types::sequence::{Position, Progression, Run};

use super::Verb;

/// Moves the sequence whose position is kept at `key`. No transaction may touch that key.
#[derive(Serialize, Deserialize)]
pub struct Advance {
    pub key: Key,
    pub progression: Progression,
    pub motion: Motion,
    /// A timestamp that was issued lately, for the lease to cover. With none, the leader asks its
    /// followers whether it still leads, and its answer needs no check.
    pub recent: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
pub struct Advanced {
    /// Where the sequence now stands.
    pub position: Position,
    /// The numbers drawn, unless none was asked for or none is left.
    pub run: Option<Run>,
    /// The answer stands if a timestamp that was issued after the call began is at most this.
    pub lease: Timestamp,
    /// Who answered. The answer also stands if a later one that does is given in the same name.
    pub leader: (ShardId, Term),
    pub receipt: Receipt,
}

/// Lets some consecutive draws be undone, so long as no other request has seen the sequence since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// Where the sequence stood before them.
    pub before: Position,
    /// The numbers that the leader gave to the first and the last of their requests.
    pub requests: (u64, u64),
}

impl Receipt {
    /// For these draws and then those of `later`, as far back as they can be undone.
    #[must_use]
    pub fn then(self, later: Self) -> Self {
        match self.requests.1.wrapping_add(1) == later.requests.0 {
            true => Self {
                before: self.before,
                requests: (self.requests.0, later.requests.1),
            },
            false => later,
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Motion {
    LockIncarnation,
    /// Over as many as this of its next numbers. If this arrives twice, some are never used.
    Draw(u64),
    /// With a fresh timestamp, so that a late copy does not take the sequence back again.
    Jump(Position, Timestamp),
    /// Back over numbers that nobody has been shown.
    GiveBack(Receipt),
    /// Moves nothing. If this earlier leader is known to have handed over, then it was never deposed,
    /// and the answer is given in its name. From cluster version 7.
    AskAfter((ShardId, Term)),
}

impl Verb for Advance {
    type Answer = Advanced;
    const METHOD: Method = Method::Advance;
    /// A request that waits for a new leader may be sent again, and only the last copy should draw.
    const IS_CANCELLABLE: bool = true;
}

/// One [`Motion::Jump`] that a counter has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Jump {
    pub at: Timestamp,
    /// Where it stood until then.
    pub from: Position,
}

/// Asks for the next jumps that the counter at `key` made `after` some time. They are kept as long as
/// old versions are.
#[derive(Serialize, Deserialize)]
pub struct Retrace {
    pub key: Key,
    pub progression: Progression,
    pub after: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub struct Retraced {
    pub jumps: Vec<Jump>,
    /// Where it stood as the request came, unless there may be more jumps.
    pub position: Option<Position>,
}

impl Verb for Retrace {
    type Answer = Retraced;
    const METHOD: Method = Method::Retrace;
}
