//! Says whether a transaction that has not prepared still has its locks.
//!
//! A lease would not do: within it, a deposed leader knows nothing of what its successor grants.

use std::rc::Rc;

use protocol::{Attest, Caller, Refusal};

use crate::leader::Leader;

pub async fn attest(leader: Rc<Leader>, Attest { txn, progress }: Attest) -> Result<(), Refusal> {
    leader.leadership.confirm().await?;
    let caller = Caller {
        txn,
        snapshot: txn.start(),
        progress: Some(progress),
    };
    // One whose next write was refused has given its locks up, and not lost them.
    let why = |lost| leader.refusals.recall(caller, 1).unwrap_or(lost);
    leader.resume(txn, progress).map_err(why)?.check_writing()
}
