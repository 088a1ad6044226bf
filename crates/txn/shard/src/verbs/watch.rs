//! Checks a serializable transaction's reads as it prepares, and [watches](crate::leader::watches) them.

use std::rc::Rc;

use base::Timestamp;
use protocol::{LockIncarnation, Refusal, RenewWatch, Watch, Watched};
use types::ColumnSet;

use super::verify::check_rows;
use crate::leader::Leader;

pub async fn watch(leader: Rc<Leader>, request: Watch) -> Result<Watched, Refusal> {
    let Watch {
        txn,
        ticket,
        snapshot,
        deadline,
        rows,
    } = request;
    leader.lease_through(deadline).await;
    // Writers would be told of the other ticket, and this one would commit after them.
    if (leader.watches.borrow().ticket_of(txn)).is_some_and(|it| it != ticket) {
        return Err(Refusal::LocksLost);
    }
    // The check looks at the locks and the store in this same instant, so no prepare falls between.
    let fresh = LockIncarnation(leader.node.host.random());
    let lock_incarnation = (leader.watches.borrow_mut()).add((txn, ticket), &rows, deadline, fresh);
    let ever_since = [snapshot, Timestamp(u64::MAX)];
    let (rivals, rest) = check_rows(&leader, txn, ever_since, (rows, ColumnSet::ALL)).await?;
    let rivals = rivals.into_keys().collect();
    Ok(Watched {
        lock_incarnation,
        rivals,
        rest,
    })
}

pub async fn renew_watch(leader: Rc<Leader>, request: RenewWatch) -> Result<(), Refusal> {
    leader.lease_through(request.deadline).await;
    let is_kept = (leader.watches.borrow_mut()).renew(
        request.txn,
        request.lock_incarnation,
        request.deadline,
    );
    match is_kept || base::planted!("renew-a-lost-watch") {
        true => Ok(()),
        false => Err(Refusal::LocksLost),
    }
}
