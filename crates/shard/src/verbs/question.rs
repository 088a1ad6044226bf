//! A shard says whether a dated transaction was prepared here. It never waits for the coordinator.
//!
//! Neither answer needs a record of its own. A finished commit shows in the witness row, which has
//! a version of exactly that timestamp. A denial counts as the transaction's one arrival, and is
//! within this leader's lease, where no successor admits it.

use std::rc::Rc;

use base::{Key, TxnId};

use crate::leader::Leader;
use crate::participant::Stage;
use crate::protocol::{Outcome, Question, Refusal};

pub async fn question(leader: Rc<Leader>, request: Question) -> Result<Vec<bool>, Refusal> {
    let mut answers = Vec::with_capacity(request.writers.len());
    for (txn, witness) in &request.writers {
        answers.push(was_prepared(&leader, *txn, witness).await);
    }
    Ok(answers)
}

/// May also say no once the transaction is aborted, which only another's denial can bring about.
pub async fn was_prepared(leader: &Rc<Leader>, txn: TxnId, witness: &Key) -> bool {
    leader.lease_for(txn.start()).await;
    let participant = leader.locks.borrow().participant(txn).cloned();
    if let Some(participant) = participant {
        let answer = || match participant.stage() {
            Stage::Preparing(_) if base::planted!("vouch-for-an-unlogged-vote") => Some(Some(true)),
            Stage::Writing | Stage::Preparing(_) => None,
            Stage::Prepared(_) => Some(Some(true)),
            Stage::Finishing(_, outcome) => Some(Some(outcome != Outcome::Aborted)),
            Stage::Gone(_) => Some(None),
        };
        if let Some(answer) = participant.changed.wait_for(answer).await {
            return answer;
        }
    }
    if !base::planted!("deny-without-forbidding") && leader.arrivals.borrow_mut().is_first(txn) {
        base::rare!("shard: a question overtakes a vote");
        return false;
    }
    let is_stored = || leader.versions().has_version(witness, txn.start());
    leader.locks.borrow().has_committed(witness, txn.start())
        || leader.node.host.or_halt(is_stored())
}
