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
/// A batch that costs the oracle no packet asks for only a few times the names that its thread has been using, and
/// at least this many. Timestamps would outrun the clock if each of a million such batches a second took [`NAMES`].
const MIN_NAMES: u32 = 64;
const NAMES_FOR_EACH_USED: u32 = 4;
const TICKETS: u32 = 16384;

#[derive(Default)]
pub struct Spares {
    names: Run,
    /// How many names have been asked for since they were last replaced.
    names_used: u32,
    tickets: Run,
    /// The latest batch said that the oracle keeps its limit of decisions.
    is_full: bool,
}

/// How many spares a batch asks for.
#[derive(Clone, Copy)]
pub struct Wanted {
    names: u32,
    tickets: u32,
}

impl Wanted {
    pub fn count(self) -> u32 {
        self.names + self.tickets
    }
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
    pub fn wanted(&self, now: Instant, is_forwarded: bool) -> Wanted {
        let is_fresh = now + SPARE_LIFE / 2 <= self.tickets.expiry;
        let tickets = match is_fresh && self.tickets.count >= TICKETS / 2 {
            true => 0,
            false => TICKETS,
        };
        let names = match is_forwarded {
            true => (self.names_used.saturating_mul(NAMES_FOR_EACH_USED)).clamp(MIN_NAMES, NAMES),
            false => NAMES,
        };
        Wanted { names, tickets }
    }

    /// Takes in as many as were [wanted](Self::wanted). Their life is counted from `issued`.
    pub fn refill(&mut self, Grant { first, is_full, .. }: Grant, wanted: Wanted, issued: Instant) {
        let age = |stamp: Stamp| (stamp.generation, stamp.timestamp);
        let expiry = issued + SPARE_LIFE;
        let run = |next, count| Run {
            next,
            count,
            expiry,
        };
        if age(first) > age(self.names.next) {
            (self.names, self.is_full) = (run(first, wanted.names), is_full);
            self.names_used = 0;
        }
        if self.is_full {
            self.tickets = Run::default();
        } else if wanted.tickets > 0 && age(first) > age(self.tickets.next) {
            self.tickets = run(first.plus(wanted.names), wanted.tickets);
        }
    }

    pub fn name(&mut self, now: Instant, latest: Generation) -> Option<Stamp> {
        self.names_used = self.names_used.saturating_add(1);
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
