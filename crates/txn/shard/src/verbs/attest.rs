//! Says whether a transaction that has not prepared still has its locks.
//!
//! A lease would not do: within it, a deposed leader knows nothing of what its successor grants.

use std::rc::Rc;

use protocol::{Attest, Refusal};

use crate::leader::Leader;

pub async fn attest(leader: Rc<Leader>, Attest { txn, progress }: Attest) -> Result<(), Refusal> {
    leader.leadership.confirm().await?;
    leader.resume(txn, progress)?.check_writing()
}
