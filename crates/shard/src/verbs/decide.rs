//! A home logs how a transaction ends. The first decision stands.

use std::rc::Rc;

use crate::leader::Leader;
use crate::machine::Command;
use crate::protocol::{Decide, Outcome, Refusal};

pub async fn decide(leader: Rc<Leader>, request: Decide) -> Result<Outcome, Refusal> {
    let Decide {
        txn,
        proposal,
        reach,
    } = request;
    leader.lease.outlast_earlier_leaders().await;
    leader.undecided.at_rest(txn).await;
    if let Some(decision) = leader.decision(txn)?
        && !base::planted!("last-decision-wins")
    {
        base::rare!("shard: a transaction is already decided");
        return Ok(decision);
    }

    let floor = leader.undecided.begin_deciding(txn);
    let outcome = match proposal {
        // Readers are held back meanwhile, so they cannot overtake the new timestamp too.
        Outcome::Committed(at) if at <= floor => {
            base::rare!("shard: a home replaces a commit timestamp");
            let fresh = reach.commit_stamp(&leader.node.oracle).await;
            fresh.map_or(Outcome::Aborted, |stamp| {
                Outcome::Committed(stamp.timestamp)
            })
        }
        _ => proposal,
    };
    leader.log(&Command::Decide(txn, outcome)).await?;
    leader.undecided.end_deciding(txn);
    Ok(outcome)
}
