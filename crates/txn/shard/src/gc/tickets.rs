//! When the oracle may forget a decision.
//!
//! Each shard logs a cutoff, below which no ticket may prepare there. A replica can then say below what
//! ticket nothing is prepared in its slots, or ever will be. It goes by committed entries, so a finish
//! that is only proposed does not count. The least of that over all slots is the *ticket watermark*.
//!
//! A ticket is taken as its transaction commits. So this cutoff trails only the present, and a long
//! transaction or dump keeps no decisions.

use std::cell::Cell;

use base::{SlotRange, Timestamp};
use oracle::Ticket;
use protocol::Refusal;
use serde::{Deserialize, Serialize};

use crate::leader::Leader;
use crate::machine::Command;
use crate::machine::decisions::home_of;
use crate::replica::Replica;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TicketBounds {
    /// How far the shards' cutoffs may rise.
    pub cutoff: Timestamp,
    /// No ticket below this is prepared anywhere, or ever will be.
    pub watermark: Timestamp,
}

impl TicketBounds {
    /// What follows from two safe-point services' answers. Both watermarks are true.
    pub fn cautious(self, other: Self) -> Self {
        Self {
            cutoff: self.cutoff.min(other.cutoff),
            watermark: self.watermark.max(other.watermark),
        }
    }
}

/// A leader heeds its cutoff from when it proposes it.
pub struct TicketCutoff(Cell<Timestamp>);

impl TicketCutoff {
    pub fn at(logged: Timestamp) -> Self {
        Self(logged.into())
    }
}

impl Leader {
    pub(super) fn cut_off_tickets(&self, below: Timestamp) {
        let below = below.min(self.oldest_marks().1);
        if below > self.ticket_cutoff.0.get() {
            self.ticket_cutoff.0.set(below);
            drop(self.log(&Command::CutOffTickets(below)));
        }
    }

    /// What is proposed for `ticket` in the same instant as this succeeds is logged before any higher
    /// cutoff.
    pub fn check_ticket(&self, ticket: Ticket) -> Result<(), Refusal> {
        let is_young =
            ticket.0 >= self.ticket_cutoff.0.get() || base::planted!("prepare-an-old-ticket");
        if is_young && home_of(ticket).is_none() {
            return Ok(());
        }
        base::rare!("shard: a ticket is below the cutoff");
        Err(Refusal::LocksLost)
    }
}

impl Replica {
    /// Its slots, and the ticket below which nothing is prepared in them, or ever will be.
    pub(super) fn finished_tickets(&self) -> Option<(SlotRange, Timestamp)> {
        let state = self.state.borrow();
        let prepared = state.oldest_ticket().map(|ticket| ticket.0);
        let prepared = prepared.filter(|_| !base::planted!("forget-what-is-still-prepared"));
        let below = prepared.into_iter().fold(state.ticket_cutoff, Ord::min);
        Some((state.holding.slots()?, below))
    }
}
