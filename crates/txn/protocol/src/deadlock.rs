//! What those who wait for locks tell a deadlock detector, and what it answers.

use std::sync::Arc;
use std::time::Duration;

use base::{ShardId, TxnId};
use rpc::{Link, Message, Method, Request};
use serde::{Deserialize, Serialize};

const DETECTOR_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub waiter: TxnId,
    /// The first of the waiter's runs.
    pub seniority: TxnId,
    /// What else holds locks for the waiter's session, and so cannot release them meanwhile.
    pub companions: Arc<[TxnId]>,
    pub holders: Vec<TxnId>,
    /// Whether those hold nothing yet, and are only ahead of it in a queue.
    pub is_deferring: bool,
}

/// A waiter that must fail, if it still waits for this holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Victim {
    pub waiter: TxnId,
    pub holder: TxnId,
    /// If so it does not fail, but goes ahead in its queue.
    pub is_deferring: bool,
}

impl Wait {
    /// Those whose locks are stuck for as long as this lasts.
    pub fn stuck(&self) -> impl Iterator<Item = TxnId> {
        let companions = self.companions.iter().copied();
        let companions = companions.filter(|_| !base::planted!("overlook-a-sessions-locks"));
        companions.chain([self.waiter])
    }

    /// One that only defers counts as the youngest, since its cycle can be broken with no failure.
    pub fn age(&self) -> (bool, TxnId, TxnId) {
        (self.is_deferring, self.seniority, self.waiter)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reporter {
    Shard(ShardId),
    /// A transaction that waits at its coordinator, for a table's writers.
    Waiter(TxnId),
}

/// All of one reporter's waits that are worth reporting.
#[derive(Serialize, Deserialize)]
pub struct Waits {
    pub reporter: Reporter,
    pub waits: Vec<Wait>,
    /// The waits were looked at after the detector had said this.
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

/// Asks a detector for the waits that no shard knows of, since they are at coordinators.
#[derive(Serialize, Deserialize)]
pub struct ListWaits;

impl Message for ListWaits {
    const METHOD: Method = Method::ListWaits;
}

impl Request for ListWaits {
    type Reply = Vec<Wait>;
}

/// Reports to one detector at once. If that asks for a fresh report, `look_again` supplies it.
pub fn consult<F: FnOnce() -> Vec<Wait>>(
    detector: Link,
    report: &Waits,
    look_again: F,
) -> impl Future<Output = Verdict> + use<F> {
    let (reporter, first) = (report.reporter, detector.call(report, DETECTOR_TIMEOUT));
    async move {
        let mut verdict = first.await.unwrap_or_default();
        // A victim is told at once. The challenge will be made again.
        if verdict.challenge.is_some() && verdict.victims.is_empty() {
            let report = Waits {
                reporter,
                waits: look_again(),
                answers: verdict.challenge,
            };
            verdict = (detector.call(&report, DETECTOR_TIMEOUT).await).unwrap_or(verdict);
        }
        verdict
    }
}
