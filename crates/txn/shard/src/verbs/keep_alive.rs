//! A coordinator keeps its slow transactions from being taken for abandoned, and says which large
//! answers it has had.

use std::rc::Rc;

use protocol::{KeepAlive, Refusal};

use crate::leader::Leader;

pub async fn keep_alive(
    leader: Rc<Leader>,
    KeepAlive { txns, acks }: KeepAlive,
) -> Result<(), Refusal> {
    let mut watches = leader.watches.borrow_mut();
    txns.iter().for_each(|txn| watches.keep_alive(*txn));
    let locks = leader.locks.borrow();
    for participant in txns.into_iter().filter_map(|txn| locks.participant(txn)) {
        participant.note_heard_from();
    }
    for (txn, progress) in acks {
        if let Some(participant) = locks.participant(txn) {
            participant.drop_answer(progress);
        }
    }
    Ok(())
}
