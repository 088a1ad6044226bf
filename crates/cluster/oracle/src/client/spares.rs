//! Timestamps that come beside every batch, to serve as names and as tickets.
//!
//! Names are replaced by each batch. A run of tickets is kept until it is half used or half expired,
//! so that consecutive decisions fill the oracle's pages.

use std::time::Duration;

use base::{Generation, Instant};

use crate::protocol::Grant;
use crate::{CatalogEpoch, Stamp, Ticket};

/// Shards refuse names and tickets that are much older than this.
pub const SPARE_LIFE: Duration = Duration::from_millis(200);
const NAMES: u32 = 4096;
const TICKETS: u32 = 16384;

#[derive(Default)]
pub struct Spares {
    names: Run,
    tickets: Run,
    /// The latest batch said that the oracle keeps its limit of decisions.
    is_full: bool,
}

#[derive(Default)]
struct Run {
    next: Stamp,
    count: u32,
    expiry: Instant,
}

impl Run {
    fn take(&mut self, now: Instant, latest: Generation) -> Option<Stamp> {
        if self.count == 0 || now > self.expiry || self.next.generation < latest {
            return None;
        }
        let spare = self.next;
        (self.next, self.count) = (spare.plus(1), self.count - 1);
        Some(spare)
    }
}

impl Spares {
    /// How many the next batch should bring.
    pub fn wanted(&self, now: Instant) -> u32 {
        let is_fresh = now + SPARE_LIFE / 2 <= self.tickets.expiry;
        match is_fresh && self.tickets.count >= TICKETS / 2 {
            true => NAMES,
            false => NAMES + TICKETS,
        }
    }

    /// Takes in as many as were [wanted](Self::wanted). Their life is counted from `issued`.
    pub fn refill(&mut self, Grant { first, is_full, .. }: Grant, count: u32, issued: Instant) {
        let age = |stamp: Stamp| (stamp.generation, stamp.timestamp);
        let expiry = issued + SPARE_LIFE;
        let run = |next, count| Run {
            next,
            count,
            expiry,
        };
        if age(first) > age(self.names.next) {
            (self.names, self.is_full) = (run(first, NAMES), is_full);
        }
        if self.is_full {
            self.tickets = Run::default();
        } else if count > NAMES && age(first) > age(self.tickets.next) {
            self.tickets = run(first.plus(NAMES), count - NAMES);
        }
    }

    pub fn name(&mut self, now: Instant, latest: Generation) -> Option<Stamp> {
        self.names.take(now, latest)
    }

    pub fn ticket(&mut self, now: Instant, latest: Generation) -> Option<Ticket> {
        Some(Ticket(self.tickets.take(now, latest)?.timestamp))
    }

    pub fn catalog(&self) -> CatalogEpoch {
        self.names.next.catalog
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }
}
