//! A commit in one durable round, as a shard sees it. It follows CockroachDB's parallel commits.
//!
//! A prepare may carry the commit timestamp. A shard *accepts* that if it is above the floor, and
//! logs it with the last of the transaction's parts, so that it is in the log only if they all are.
//! Once every participant has accepted, the coordinator may tell its client, before any decision.
//!
//! So a home that has accepted cannot call the transaction undecided. It first *recovers* it, by
//! asking the other participants, its *witnesses*. If all have accepted, it logs the commit. If one
//! has not, that one never will, and the transaction is undecided like any other.
//!
//! Readers see a commit only once it is logged. A coordinator that has told its client nothing may
//! therefore still ask the home for any outcome, and the first decision stands.

use std::rc::Rc;
use std::time::Duration;

use base::{Slot, Timestamp, TxnId};
use futures_lite::future::or;
use futures_util::future::try_join_all;

use crate::leader::Leader;
use crate::participant::{Participant, Recovery, Stage};
use crate::protocol::{Floor, Inquire, Outcome, Refusal, Staging};

/// How long a home waits for the coordinator's word before it asks the witnesses.
const GRACE: Duration = Duration::from_millis(10);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How long one request waits for a recovery. Its sender then asks again.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a home may not log the commit by itself.
enum Objection {
    Denied,
    Unanswered,
}

impl Leader {
    /// Whether `participant`, which is about to prepare, may commit at `at`.
    pub fn may_accept(&self, participant: &Participant, floor: Floor, at: Timestamp) -> bool {
        let is_above_earlier_leaders = self.lease.outlasted_at().is_some_and(|it| at > it)
            || base::planted!("accept-below-an-earlier-leader");
        (at > floor.0 || base::planted!("accept-below-the-floor"))
            && (self.undecided.admits(participant.txn, at) || base::planted!("accept-below-a-note"))
            && is_above_earlier_leaders
            // Readers would wait for all of a large transaction to be logged.
            && !self.holds_unlisted_rows(participant)
    }

    /// Returns `txn`'s decision. If there is none, then at this instant none is being logged, and
    /// this home has accepted no timestamp at or below `up_to` that could yet stand.
    pub async fn resolve(
        self: &Rc<Self>,
        txn: TxnId,
        up_to: Timestamp,
    ) -> Result<Option<Outcome>, Refusal> {
        loop {
            if !base::planted!("answer-while-deciding") {
                self.undecided.at_rest(txn).await;
            }
            let decision = self.decision(txn)?;
            let staged = self.locks.borrow().participant(txn).cloned().filter(|it| {
                it.accepted_at().is_some_and(|at| at <= up_to)
                    && it.recovery.get() != Recovery::Over
                    && !base::planted!("take-staged-for-undecided")
            });
            let (None, Some(participant)) = (decision, staged) else {
                return Ok(decision);
            };
            if participant.recovery.replace(Recovery::Running) == Recovery::NotBegun {
                self.spawn(self.clone().recover(participant.clone()));
            }
            let is_over = || participant.recovery.get() == Recovery::Over;
            let over = participant.changed.wait_until(is_over);
            let over = self.node.host.timeout(RECOVERY_TIMEOUT, over).await;
            over.or(Err(Refusal::AskAgain))?;
        }
    }

    /// Whether this is the home of a staged transaction, and knows of no decision on it. Only a
    /// deposed leader can then hear of a commit, and it must go on keeping readers from an answer.
    pub fn has_missed_decision(&self, participant: &Participant, home: Slot) -> bool {
        participant.accepted_at().is_some()
            && self.slots.contains(home)
            && !self.undecided.is_deciding(participant.txn)
            && matches!(self.decision(participant.txn), Ok(None))
            && !base::planted!("finish-at-a-deposed-home")
    }

    async fn recover(self: Rc<Self>, participant: Rc<Participant>) {
        let staging = participant.staging.get().expect("it has accepted");
        let is_moot = || {
            participant.recovery.get() == Recovery::Over
                || matches!(participant.stage(), Stage::Gone(_))
        };
        let moot = async {
            participant.changed.wait_until(is_moot).await;
            false
        };
        if or(moot, self.is_accepted_everywhere(participant.txn, staging)).await {
            base::rare!("shard: a home recovers a staged commit");
            if let Err(Refusal::NotLeader(_)) = self.log_accepted(participant.txn, staging.at).await
            {
                return;
            }
        }
        participant.end_recovery();
    }

    async fn is_accepted_everywhere(&self, txn: TxnId, staging: &Staging) -> bool {
        let (node, at) = (&self.node, staging.at);
        let inquire =
            async |witness: &Slot| match node.router.call_at(*witness, Inquire { txn, at }).await {
                Ok(true) => Ok(()),
                Ok(false) => Err(Objection::Denied),
                Err(_) => Err(Objection::Unanswered),
            };
        node.host.sleep(GRACE).await;
        loop {
            match try_join_all(staging.witnesses.iter().map(inquire)).await {
                Ok(_) => return true,
                // A witness also denies a transaction that it has finished, on a successor's word.
                Err(Objection::Denied)
                    if base::planted!("believe-a-denial-when-deposed")
                        || self.leadership.confirm().await.is_ok() =>
                {
                    base::rare!("shard: a witness denies a staged commit");
                    return false;
                }
                Err(_) => node.host.sleep(RETRY_PAUSE).await,
            }
        }
    }
}
