//! A home logs how a transaction ends. The first decision stands.

use std::rc::Rc;
use std::time::Duration;

use base::{Timestamp, TxnId};
use futures_lite::future::zip;

use super::finish;
use crate::leader::Leader;
use crate::machine::Command;
use crate::protocol::{Decide, Finish, Grounds, IfOlder, Outcome, Refusal};

/// How long readers are held back while a transaction's reads are checked again. It doubles with
/// each attempt, so that a slow network or a large read set cannot starve the writer.
const FIRST_VERIFY_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_DOUBLINGS: u32 = 5;

pub async fn decide(leader: Rc<Leader>, request: Decide) -> Result<Outcome, Refusal> {
    let (txn, outcome) = (request.txn, request.proposal);
    match (request.grounds, outcome) {
        (Grounds::Accepted, Outcome::Committed(at))
            if !base::planted!("replace-an-accepted-timestamp") =>
        {
            // The commit is certain, so the home's own rows follow the decision into the log at once.
            let finish = finish(leader.clone(), Finish { txn, outcome });
            zip(leader.log_accepted(txn, at), finish).await.0
        }
        (Grounds::Abandoned, Outcome::Committed(at)) => Box::pin(abandon(&leader, txn, at)).await,
        _ => choose(&leader, request).await,
    }
}

impl Leader {
    /// Logs a commit that every participant has accepted, unless there is a decision already.
    ///
    /// No leader has told any reader that it is undecided, so no note or earlier lease binds it.
    pub async fn log_accepted(&self, txn: TxnId, at: Timestamp) -> Result<Outcome, Refusal> {
        self.undecided.at_rest(txn).await;
        if let Some(decision) = self.decision(txn)? {
            return Ok(decision);
        }
        self.undecided.begin_deciding(txn);
        self.log_decision(txn, Outcome::Committed(at)).await
    }

    /// Logs the decision that this leader has begun.
    async fn log_decision(&self, txn: TxnId, outcome: Outcome) -> Result<Outcome, Refusal> {
        self.log(&Command::Decide(txn, outcome)).await?;
        self.undecided.end_deciding(txn);
        if let Some(participant) = self.locks.borrow().participant(txn) {
            participant.end_recovery();
        }
        Ok(outcome)
    }
}

/// Aborts a transaction that was staged at `at`, unless its client may have been told of a commit.
async fn abandon(leader: &Rc<Leader>, txn: TxnId, at: Timestamp) -> Result<Outcome, Refusal> {
    leader.lease.outlast_earlier_leaders().await;
    if let Some(decision) = leader.resolve(txn, at).await? {
        return Ok(decision);
    }
    // Its prepare may still be on its way here, and that looks for no decision.
    if !base::planted!("accept-after-an-abort") {
        leader.floors.borrow_mut().raise_all(at);
    }
    leader.undecided.begin_deciding(txn);
    leader.log_decision(txn, Outcome::Aborted).await
}

async fn choose(leader: &Leader, request: Decide) -> Result<Outcome, Refusal> {
    let txn = request.txn;
    leader.lease.outlast_earlier_leaders().await;
    leader.undecided.at_rest(txn).await;
    if let Some(decision) = leader.decision(txn)?
        && !base::planted!("last-decision-wins")
    {
        base::rare!("shard: a transaction is already decided");
        return Ok(decision);
    }

    let floor = leader.undecided.begin_deciding(txn);
    let outcome = match request.proposal {
        // Readers are held back meanwhile, so they cannot overtake the new timestamp too.
        Outcome::Committed(at) if at <= floor => Box::pin(commit_later(leader, request)).await,
        proposal => Ok(proposal),
    };
    if let Ok(outcome) = outcome {
        return leader.log_decision(txn, outcome).await;
    }
    leader.undecided.note(txn, floor);
    leader.undecided.end_deciding(txn);
    outcome
}

/// Takes a newer commit timestamp, if all that the coordinator checked still holds at that one.
async fn commit_later(leader: &Leader, request: Decide) -> Result<Outcome, Refusal> {
    base::rare!("shard: a home replaces a commit timestamp");
    let (node, premises) = (&leader.node, request.premises);
    let Ok(fresh) = request.reach.commit_stamp(&node.oracle).await else {
        return Ok(Outcome::Aborted);
    };
    if premises.catalog.is_some_and(|epoch| epoch != fresh.catalog) {
        return Err(Refusal::Overtaken);
    }
    if let Some(reads) = premises.reads
        && !base::planted!("replace-a-timestamp-unverified")
    {
        base::rare!("shard: a home checks a transaction's reads again");
        let verdict = (node.router).verify(request.txn, &reads, fresh.timestamp, IfOlder::Fail);
        let timeout = FIRST_VERIFY_TIMEOUT * (1 << premises.attempts.min(MAX_DOUBLINGS));
        // The coordinator can wait for an older rival, which may well be about to abort.
        if !matches!(node.host.timeout(timeout, verdict).await, Ok(Ok(()))) {
            return Err(Refusal::Overtaken);
        }
    }
    Ok(Outcome::Committed(fresh.timestamp))
}
