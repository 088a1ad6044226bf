//! What a commit in one durable round adds to the protocol.

use base::{Slot, Timestamp, TxnId};
use rpc::Method;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Decide, Floor, Outcome, Refusal, Verb};

/// A commit timestamp that comes with a prepare. The answer says whether it was
/// [accepted](Floor::accepts). A home with no witnesses logs the decision as it accepts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Staging {
    pub at: Timestamp,
    /// For the home, a slot of each other participant. For those, none.
    pub witnesses: SmallVec<[Slot; 4]>,
}

impl Floor {
    /// Whether a prepare that was staged at `at`, and answered with this floor, was accepted.
    pub fn accepts(self, at: Timestamp) -> bool {
        self.0 < at
    }
}

/// Asks a witness whether it has logged that it accepts `at`. A "no" is final.
#[derive(Serialize, Deserialize)]
pub struct Inquire {
    pub txn: TxnId,
    pub at: Timestamp,
}

impl Verb for Inquire {
    type Answer = bool;
    const METHOD: Method = Method::Inquire;
}

/// What a [`Decide`]'s proposal rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grounds {
    /// No client has been told of a commit, so either outcome will do.
    Chosen,
    /// Every participant has accepted this commit timestamp, so it may not be replaced.
    Accepted,
    /// One participant has accepted it, and takes the coordinator for dead. The transaction commits
    /// if all have, and otherwise aborts.
    Abandoned,
}

impl Decide {
    pub fn accepted(txn: TxnId, at: Timestamp) -> Self {
        Self {
            proposal: Outcome::Committed(at),
            grounds: Grounds::Accepted,
            ..Self::abort(txn)
        }
    }

    pub fn abandoned(txn: TxnId, at: Timestamp) -> Self {
        Self {
            grounds: Grounds::Abandoned,
            ..Self::accepted(txn, at)
        }
    }
}

impl Refusal {
    /// Whether this answer to a [`Fused`](super::Fused) shows that the shard never prepares any copy
    /// of it. A leader judges changes only under its lease, and then no leader lets them arrive again.
    pub fn rules_out_every_copy(&self) -> bool {
        match self {
            Self::Busy | Self::Unmatched | Self::Duplicate(_) => true,
            // A router also says this, of a reply that was too long to be sent.
            Self::Sql(error) => error.state != value::SqlState::PROGRAM_LIMIT_EXCEEDED,
            _ => false,
        }
    }
}
