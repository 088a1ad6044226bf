//! A shard stamps or drops a transaction's rows, and releases their locks.
//!
//! Until a lock is released, readers ask the home about its row, and are told the same outcome.

use std::rc::Rc;

use crate::leader::Leader;
use crate::machine::{Command, PartId};
use crate::participant::{LoggedPart, Stage};
use crate::protocol::{AwaitFinish, Finish, Refusal};

pub async fn finish(leader: Rc<Leader>, Finish { txn, outcome }: Finish) {
    let Some(participant) = leader.locks.borrow().participant(txn).cloned() else {
        return;
    };
    match participant.stage() {
        Stage::Writing => {}
        Stage::Preparing { home } | Stage::Prepared { home } => {
            participant.enter(Stage::Finishing { home });
        }
        Stage::Finishing { .. } | Stage::Gone(_) => return,
    }
    // One part at a time, so that a large transaction leaves the log room for others.
    for LoggedPart { number, rows } in participant.parts.take() {
        let finish = Command::Finish(PartId { txn, number }, outcome);
        if leader.log(&finish).await.is_err() {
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
