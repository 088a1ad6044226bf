//! Notices that a shard has gone on from a copy which missed the end of a transaction.
//!
//! The oracle forgets a decision only once every shard has committed its finish. So a leader that still
//! leads, and holds such a part, has lost that entry with two of its disks. It has the prepare, so no
//! recorded position shows that. The transaction may have committed, and must not be aborted here.

use std::cell::Cell;

use base::{Timestamp, TxnId};
use oracle::Ticket;

use crate::leader::Leader;
use crate::replica::Replica;

#[derive(Default)]
pub struct LostOutcome(Cell<bool>);

impl Leader {
    /// Whether to abort `txn`, given that the oracle has forgotten it and this leader is not deposed.
    pub fn may_abort_forgotten(&self, txn: TxnId, ticket: Ticket) -> bool {
        let incarnation = self.node.bulletin.incarnation();
        let written_off = incarnation.map_or(Timestamp::ZERO, |it| it.written_off);
        if ticket.0 < written_off || base::planted!("abort-what-a-copy-missed") {
            return true;
        }
        // A split leaves a transaction in both halves. Where it has no rows it keeps no decision, and needs none.
        let has_rows = (self.locks.borrow().participant(txn)).is_some_and(|it| it.next_part() > 0);
        if !has_rows && !base::planted!("miss-the-outcome-of-no-rows") {
            return true;
        }
        if self.in_doubt().contains(&(txn, ticket)) && !self.lost_outcome.0.replace(true) {
            tracing::error!(
                shard = self.shard.0,
                "this shard has lost the outcome of a transaction"
            );
        }
        false
    }
}

impl Replica {
    /// A recovery that has noted it needs to be told no more.
    pub fn lacks_outcome(&self) -> bool {
        let incarnation = self.node.bulletin.incarnation();
        self.any_leader().is_some_and(|it| it.lost_outcome.0.get())
            && !incarnation.is_some_and(|it| it.last_copies.contains_key(&self.shard.into()))
    }
}
