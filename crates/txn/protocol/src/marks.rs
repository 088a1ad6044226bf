//! The requests of a carried commit, from cluster version 8. Each asks a leader to promise without
//! logging: to *mark* the transaction's rows as in doubt, and to send them back for the oracle's record.
//!
//! The leader may always decline. The transaction then commits in two phases at that shard.

use base::Limits;
use commit_machine::{Mark, Promise};
use oracle::Ticket;
use rpc::Method;
use serde::{Deserialize, Serialize};

use crate::{Fused, Progress, Verb, Write, Written, Wrote};

/// A transaction that changes more rows than this at one shard is logged there.
pub const MAX_MARKED_ROWS: usize = 64;

/// A [`Write`] after which the transaction may commit with no further word to this shard.
///
/// The mark covers all that the transaction holds there, and lasts until its next write or rewind there.
/// The ticket may be committed only if every shard that was sent it has answered with a promise. A shard
/// that had never seen it would take a late copy for new, and show rows that the commit lacks.
#[derive(Serialize, Deserialize)]
pub struct MarkedWrite {
    pub ticket: Ticket,
    pub write: Write,
}

impl Verb for MarkedWrite {
    type Answer = (Wrote, Option<Mark>);
    const METHOD: Method = Method::MarkedWrite;
    const EVALUATES: bool = Write::EVALUATES;
    const WAITS_FOR_LOCKS: bool = Write::WAITS_FOR_LOCKS;

    fn is_bulky(&self, limits: Limits) -> bool {
        self.write.is_bulky(limits)
    }

    fn is_wide(&self) -> bool {
        self.write.is_wide()
    }

    fn is_heavy(&self) -> bool {
        self.write.is_heavy()
    }

    fn after_waiting(&self, waited: std::time::Duration) -> Option<Self> {
        let (ticket, write) = (self.ticket, self.write.after_waiting(waited)?);
        Some(Self { ticket, write })
    }
}

/// A [`Fused`] request that may be answered with either kind of promise. It is encoded as that is.
#[derive(Serialize, Deserialize)]
pub struct MarkedFused(pub Fused);

impl Verb for MarkedFused {
    /// With the progress that a [`Prepare`](crate::Prepare) must show, if the oracle declines the rows.
    type Answer = (Vec<Written>, Progress, Promise);
    const METHOD: Method = Method::MarkedFused;

    fn is_wide(&self) -> bool {
        self.0.is_wide()
    }

    fn is_bulky(&self, limits: Limits) -> bool {
        self.0.is_bulky(limits)
    }
}

impl std::borrow::Borrow<Fused> for MarkedFused {
    fn borrow(&self) -> &Fused {
        &self.0
    }
}
