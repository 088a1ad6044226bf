//! The requests of two-phase commit. Between a [`Prepare`] and a [`Finish`] the oracle decides.

use std::time::Duration;

use base::{Key, Limits, Timestamp, TxnId};
use commit_machine::{Finish, Outcome, Prepared};
use oracle::{Position, Ticket};
use rpc::Method;
use serde::{Deserialize, Serialize};

use crate::{Change, HEAVY_BYTES, LockIncarnation, Progress, Rows, Scan, Verb, Written, write};

/// Logs a transaction's writes, so that it can commit whatever happens to this leader. Any
/// timestamp that is issued after the answer is above every snapshot that passed over those rows.
#[derive(Clone, Serialize, Deserialize)]
pub struct Prepare {
    pub txn: TxnId,
    /// The name under which the oracle will log its decision.
    pub ticket: Ticket,
    pub progress: Progress,
}

impl Verb for Prepare {
    type Answer = Prepared;
    const METHOD: Method = Method::Prepare;
}

/// All of a blind transaction's [`Write`](crate::Write)s at one shard, and its [`Prepare`]. These go
/// to every shard at once, in no order, so waiting for a lock could make a deadlock. They queue for none.
#[derive(Serialize, Deserialize)]
pub struct Fused<Changes = Vec<(Key, Change)>> {
    /// Its start is also its ticket.
    pub txn: TxnId,
    /// Says who may wait for whom. Tickets cannot, since each commit queue has a long run of them.
    pub seniority: TxnId,
    pub changes: Changes,
    pub backdated: Option<Backdated>,
    /// Whether it stands for several transactions, and so may change a row more than once.
    pub is_batch: bool,
}

/// Says that some locks must count as held since before their transaction drew its numbers. They are
/// refused if anyone whom they would have kept out may have had the row since then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backdated {
    /// A timestamp that was issued before the first draw.
    pub since: Timestamp,
    /// How many of the changes this concerns, from the first.
    pub count: usize,
    /// A transaction that took some of these locks before the draw, and holds them for this one.
    pub proxy: Option<TxnId>,
}

impl Verb for Fused {
    type Answer = (Vec<Written>, Prepared);
    const METHOD: Method = Method::Fused;

    fn is_wide(&self) -> bool {
        let sizes = self.changes.iter().map(|(_, change)| change.size_bytes());
        sizes.sum::<usize>() > HEAVY_BYTES
    }

    fn is_bulky(&self, limits: Limits) -> bool {
        write::are_bulky(&self.changes, limits)
    }
}

/// Fails with a conflict if another transaction is known to have changed any of some rows since
/// `snapshot`. Otherwise whoever commits a change to them at or below `deadline` is either among the
/// answer's rivals, or is told of `ticket` when it prepares.
#[derive(Clone, Serialize, Deserialize)]
pub struct Watch {
    pub txn: TxnId,
    pub ticket: Ticket,
    pub snapshot: Timestamp,
    pub deadline: Timestamp,
    pub rows: Rows,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Watched {
    /// Names one unbroken keeping of the transaction's watch at this shard.
    pub lock_incarnation: LockIncarnation,
    /// Those who have already prepared changes to the rows.
    pub rivals: Vec<Ticket>,
    /// The key of a span from which it has yet to look.
    pub rest: Option<Vec<u8>>,
}

impl Verb for Watch {
    type Answer = Watched;
    const METHOD: Method = Method::Watch;
    const TIMEOUT: Duration = Scan::TIMEOUT;
}

/// Gives a [`Watch`] a later deadline without another look at its rows. Fails if it has been dropped.
#[derive(Serialize, Deserialize)]
pub struct RenewWatch {
    pub txn: TxnId,
    pub lock_incarnation: LockIncarnation,
    pub deadline: Timestamp,
}

impl Verb for RenewWatch {
    type Answer = ();
    const METHOD: Method = Method::RenewWatch;
}

/// The outcomes that one turn of a coordinator has for one shard, in order. From cluster version 8.
#[derive(Serialize, Deserialize)]
pub struct Finishes(pub Vec<Finish>);

impl Verb for Finishes {
    type Answer = ();
    const METHOD: Method = Method::Finish;
}

/// A [`Finish`] as it is sent until cluster version 8, without its ticket. Until then no transaction
/// may take a second ticket.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FinishV7 {
    txn: TxnId,
    outcome: Outcome,
    recorded: Option<Position>,
}

impl Verb for FinishV7 {
    type Answer = ();
    const METHOD: Method = Method::FinishV7;
}

impl From<Finish> for FinishV7 {
    fn from(finish: Finish) -> Self {
        Self {
            txn: finish.txn,
            outcome: finish.outcome,
            recorded: finish.recorded,
        }
    }
}

impl From<FinishV7> for Finish {
    fn from(finish: FinishV7) -> Self {
        Self {
            txn: finish.txn,
            ticket: None,
            outcome: finish.outcome,
            recorded: finish.recorded,
        }
    }
}
