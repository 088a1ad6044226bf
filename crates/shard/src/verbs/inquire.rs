//! A witness tells a home whether it has accepted a transaction's commit timestamp.

use std::rc::Rc;

use crate::leader::Leader;
use crate::participant::Stage;
use crate::protocol::{Inquire, Refusal};

pub async fn inquire(leader: Rc<Leader>, Inquire { txn, at }: Inquire) -> Result<bool, Refusal> {
    let participant = leader.locks.borrow().participant(txn).cloned();
    if let Some(participant) = participant.filter(|it| it.accepted_at().is_some()) {
        let verdict = || match participant.stage() {
            Stage::Preparing { .. } if !base::planted!("vouch-for-an-unlogged-prepare") => None,
            Stage::Preparing { .. } | Stage::Prepared { .. } => Some(true),
            // It has ended, so either its home has a decision or it has aborted.
            _ => Some(false),
        };
        return Ok(participant.changed.wait_for(verdict).await);
    }
    // The denial is a read at `at`: the floor binds this leader, and the lease its successors.
    if !base::planted!("deny-and-then-accept") {
        leader.floors.borrow_mut().raise_all(at);
    }
    if !base::planted!("deny-past-the-lease") {
        leader.lease_for(at).await;
    }
    Ok(false)
}
