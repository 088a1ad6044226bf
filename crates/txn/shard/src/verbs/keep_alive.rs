//! A coordinator keeps its slow transactions from being taken for abandoned.

use std::rc::Rc;

use protocol::{KeepAlive, Refusal};

use crate::leader::Leader;

pub async fn keep_alive(leader: Rc<Leader>, KeepAlive { txns }: KeepAlive) -> Result<(), Refusal> {
    let mut watches = leader.watches.borrow_mut();
    txns.iter().for_each(|txn| watches.keep_alive(*txn));
    let locks = leader.locks.borrow();
    for participant in txns.into_iter().filter_map(|txn| locks.participant(txn)) {
        participant.silent_sweeps.set(0);
        participant.is_known_to_live.set(true);
    }
    Ok(())
}
