//! A shard stamps or drops a transaction's rows, and releases their locks.
//!
//! Until a lock is released, readers ask the home about its row, and are told the same outcome.

use std::rc::Rc;

use base::TxnId;

use crate::leader::Leader;
use crate::machine::{Command, PartId};
use crate::participant::{Addition, LoggedPart, Stage};
use crate::protocol::{AwaitFinish, Finish, Outcome, Refusal};

pub async fn finish(leader: Rc<Leader>, Finish { txn, outcome }: Finish) {
    let Some(participant) = leader.locks.borrow().participant(txn).cloned() else {
        return;
    };
    match participant.stage() {
        Stage::Writing => {}
        Stage::Preparing(arbiter) | Stage::Prepared(arbiter) => {
            participant.enter(Stage::Finishing(arbiter, outcome));
        }
        Stage::Finishing(..) | Stage::Gone(_) => return,
    }
    for addition in participant.additions.take() {
        finish_addition(&leader, txn, addition, outcome);
    }
    // One part at a time, so that a large transaction leaves the log room for others.
    let parts = participant.parts.take();
    // A refused transaction is run again at once, and must not find its own rows locked.
    let can_release_early = outcome == Outcome::Aborted && parts.len() == 1;
    for LoggedPart { number, rows } in parts {
        let logged = leader.log(&Command::Finish(PartId { txn, number }, outcome));
        if !can_release_early && logged.await.is_err() {
            return;
        }
        leader.locks.borrow_mut().release_oldest(&participant, rows);
    }
    let mut locks = leader.locks.borrow_mut();
    locks.dismiss(&participant, Refusal::LocksLost);
}

pub async fn await_finish(leader: Rc<Leader>, request: AwaitFinish) -> Result<(), Refusal> {
    let participant = leader.locks.borrow().participant(request.txn).cloned();
    if let Some(participant) = participant {
        let is_gone = || matches!(participant.stage(), Stage::Gone(_));
        participant.changed.wait_until(is_gone).await;
    }
    Ok(())
}

fn finish_addition(leader: &Leader, txn: TxnId, addition: Addition, outcome: Outcome) {
    let mut locks = leader.locks.borrow_mut();
    match (addition.part.map(|number| PartId { txn, number }), outcome) {
        (Some(part), Outcome::Committed(at)) => locks.commit(addition, part, at),
        (Some(part), Outcome::Aborted) => {
            // Whatever is logged for this row next comes after this, so there is no need to wait.
            drop(leader.log(&Command::Finish(part, outcome)));
            locks.cancel(addition);
        }
        (None, _) => locks.cancel(addition),
    }
}
