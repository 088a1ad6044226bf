//! What those who wait for locks tell a deadlock detector, and what it answers.

use std::sync::Arc;
use std::time::Duration;

use base::codec::{self, Malformed};
use base::{ClusterVersion, HashMap, ShardId, TxnId};
use bytes::Bytes;
use rpc::{CallError, Link, Message, Method, Request};
use serde::{Deserialize, Serialize};

/// A detector answers after its next search. The verdict of a search that took longer would be lost.
const DETECTOR_TIMEOUT: Duration = Duration::from_secs(1);

/// Transactions that all wait for the same holders. One that is among the holders does not wait for itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitGroup {
    pub holders: Vec<TxnId>,
    pub waiters: Vec<Waiter>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiter {
    pub txn: TxnId,
    /// The first of the waiter's runs.
    pub seniority: TxnId,
    /// What else holds locks for the waiter's session, and so cannot release them meanwhile.
    pub companions: Vec<TxnId>,
    /// Whether its group's holders hold nothing yet, and are only ahead of it in a queue.
    pub is_deferring: bool,
}

impl Waiter {
    /// Those whose locks are stuck for as long as it waits.
    pub fn stuck(&self) -> impl Iterator<Item = TxnId> {
        let companions = self.companions.iter().copied();
        let companions = companions.filter(|_| !base::planted!("overlook-a-sessions-locks"));
        companions.chain([self.txn])
    }

    /// One that only defers counts as the youngest, since its cycle can be broken with no failure.
    pub fn age(&self) -> (bool, TxnId, TxnId) {
        (self.is_deferring, self.seniority, self.txn)
    }
}

/// A [`Waiter`] with its own list of holders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub waiter: TxnId,
    pub seniority: TxnId,
    pub companions: Arc<[TxnId]>,
    pub holders: Vec<TxnId>,
    pub is_deferring: bool,
}

impl WaitGroup {
    /// Puts together the waits that list the same holders.
    pub fn gather(waits: Vec<Wait>) -> Vec<Self> {
        let (mut groups, mut places) = (Vec::new(), HashMap::default());
        for wait in waits {
            let place = *places.entry(wait.holders).or_insert_with_key(|holders| {
                let (holders, waiters) = (holders.clone(), Vec::new());
                groups.push(Self { holders, waiters });
                groups.len() - 1
            });
            groups[place].waiters.push(Waiter {
                txn: wait.waiter,
                seniority: wait.seniority,
                companions: wait.companions.to_vec(),
                is_deferring: wait.is_deferring,
            });
        }
        groups
    }

    /// Lists the holders for each waiter, which takes room for their product.
    pub fn waits(&self) -> impl Iterator<Item = Wait> {
        self.waiters.iter().map(|waiter| Wait {
            waiter: waiter.txn,
            seniority: waiter.seniority,
            companions: waiter.companions[..].into(),
            holders: Vec::from_iter(self.holders.iter().copied().filter(|it| *it != waiter.txn)),
            is_deferring: waiter.is_deferring,
        })
    }
}

/// A waiter that must fail, if it still waits for this holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Victim {
    pub waiter: TxnId,
    pub holder: TxnId,
    /// If so it does not fail, but goes ahead in its queue.
    pub is_deferring: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Reporter {
    Shard(ShardId),
    /// A transaction that waits at its coordinator, for a table's writers.
    Waiter(TxnId),
}

/// All of one reporter's waits that are worth reporting.
#[derive(Serialize, Deserialize)]
pub struct Waits {
    pub reporter: Reporter,
    /// The [`WaitGroup`]s, encoded, so that the thread which also serves timestamps need not decode them.
    groups: Bytes,
    /// The waits were looked at after the detector had said this.
    pub answers: Option<Challenge>,
}

/// What is sent in place of [`Waits`] until cluster version 9.
#[derive(Serialize, Deserialize)]
pub struct WaitsV8 {
    pub reporter: Reporter,
    pub waits: Vec<Wait>,
    pub answers: Option<Challenge>,
}

/// A detector's request for a fresh report. It counts the suspicions raised so far.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Challenge(pub u64);

#[derive(Default, Serialize, Deserialize)]
pub struct Verdict {
    pub victims: Vec<Victim>,
    /// A deadlock has just been found or suspected, at this shard or another.
    pub is_alert: bool,
    pub challenge: Option<Challenge>,
}

impl Message for Waits {
    const METHOD: Method = Method::Waits;
}

impl Request for Waits {
    type Reply = Verdict;
}

impl Message for WaitsV8 {
    const METHOD: Method = Method::WaitsV8;
}

impl Request for WaitsV8 {
    type Reply = Verdict;
}

/// Asks a detector for the waits that no shard knows of, since they are at coordinators.
#[derive(Serialize, Deserialize)]
pub struct ListWaits;

impl Message for ListWaits {
    const METHOD: Method = Method::ListWaits;
}

impl Request for ListWaits {
    type Reply = Vec<Wait>;
}

/// A report in the form that the cluster's version allows.
pub enum Report {
    Grouped(Waits),
    V8(WaitsV8),
}

impl Report {
    pub fn new(
        version: ClusterVersion,
        reporter: Reporter,
        groups: &[WaitGroup],
        answers: Option<Challenge>,
    ) -> Self {
        match version >= ClusterVersion::V9 {
            true => Self::Grouped(Waits {
                reporter,
                groups: codec::encode(groups).into(),
                answers,
            }),
            false => Self::V8(WaitsV8 {
                reporter,
                waits: groups.iter().flat_map(WaitGroup::waits).collect(),
                answers,
            }),
        }
    }

    pub fn reporter(&self) -> Reporter {
        let (Self::Grouped(Waits { reporter, .. }) | Self::V8(WaitsV8 { reporter, .. })) = self;
        *reporter
    }

    pub fn answers(&self) -> Option<Challenge> {
        let (Self::Grouped(Waits { answers, .. }) | Self::V8(WaitsV8 { answers, .. })) = self;
        *answers
    }

    pub fn into_groups(self) -> Result<Vec<WaitGroup>, Malformed> {
        match self {
            Self::Grouped(report) => codec::decode(&report.groups),
            Self::V8(report) => Ok(WaitGroup::gather(report.waits)),
        }
    }

    async fn send(&self, detector: &Link) -> Result<Verdict, CallError> {
        match self {
            Self::Grouped(report) => detector.call(report, DETECTOR_TIMEOUT).await,
            Self::V8(report) => detector.call(report, DETECTOR_TIMEOUT).await,
        }
    }
}

/// Reports to one detector. If that asks for a fresh report, `look_again` supplies it.
pub async fn consult(
    detector: &Link,
    report: &Report,
    look_again: impl FnOnce(Challenge) -> Report,
) -> Verdict {
    let verdict = report.send(detector).await.unwrap_or_default();
    // A victim is told at once. The challenge will be made again.
    match verdict.challenge.filter(|_| verdict.victims.is_empty()) {
        Some(challenge) => (look_again(challenge).send(detector).await).unwrap_or(verdict),
        None => verdict,
    }
}
