//! A home logs how a transaction ends. The first decision stands.

use std::rc::Rc;
use std::time::Duration;

use base::Timestamp;
use protocol::{Decide, IfOlder, Outcome, Refusal};

use crate::leader::Leader;
use crate::machine::Command;

/// How long readers are held back while a transaction's reads are checked again. It doubles with
/// each attempt, so that a slow network or a large read set cannot starve the writer.
const FIRST_VERIFY_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_DOUBLINGS: u32 = 5;

pub async fn decide(leader: Rc<Leader>, request: Decide) -> Result<Outcome, Refusal> {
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
        Outcome::Committed(at) if at <= floor => {
            Box::pin(commit_later(&leader, request, floor)).await
        }
        proposal => Ok(proposal),
    };
    match outcome {
        Ok(outcome) => leader.log(&Command::Decide(txn, outcome)).await?,
        Err(_) => leader.undecided.note(txn, floor),
    }
    leader.undecided.end_deciding(txn);
    outcome
}

/// Takes a newer commit timestamp, if all that the coordinator checked still holds at that one.
async fn commit_later(
    leader: &Leader,
    request: Decide,
    floor: Timestamp,
) -> Result<Outcome, Refusal> {
    base::rare!("shard: a home replaces a commit timestamp");
    let (node, premises) = (&leader.node, request.premises);
    let Ok(fresh) = request.reach.commit_stamp(&node.oracle).await else {
        return Ok(Outcome::Aborted);
    };
    // Oracles that were given up may still run, and this node or a reader may have asked those.
    if fresh.timestamp <= floor && !base::planted!("commit-below-a-later-version") {
        return Err(Refusal::Overtaken);
    }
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
