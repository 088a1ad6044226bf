//! Prepares a group's rows, with a version for each member that changes one.

use std::rc::Rc;

use crate::leader::Leader;
use crate::protocol::{Install, Refusal};
use crate::verbs;

pub async fn install(
    leader: Rc<Leader>,
    Install { prepare, rows }: Install,
) -> Result<(), Refusal> {
    let participant = leader.resume(prepare.txn, prepare.progress)?;
    if participant.check_writing().is_ok() {
        (leader.locks.borrow_mut()).install(&participant, rows.into_iter().collect());
    }
    verbs::prepare(leader, prepare).await
}
