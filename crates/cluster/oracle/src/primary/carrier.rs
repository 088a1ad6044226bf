//! The primary's part in [carried commits](crate::carried): which rows it accepts.

use std::ops::Range;

use base::{SlotRange, codec};

use super::budget::Budget;
use crate::carried::{CarriedStatistics, MAX_PART_OVERHEAD_BYTES, Tenures};
use crate::format::{CarriedRecords, Command, PartHeader, Record, Records};
use crate::protocol::{Cargo, Part};
use crate::{Settings, Ticket};

pub struct Carrier {
    /// What stands once all that this primary has appended commits.
    pub tenures: Tenures,
    pub budget: Budget,
}

/// The rows of one request, as its proposals are judged in turn.
pub struct Loading<'a> {
    /// The parts of the proposals that are yet to be judged.
    parts: &'a [Part],
    rows: &'a [u8],
    /// Where the rows of `parts` begin.
    offset: usize,
    accepted: Vec<Accepted>,
    /// What the accepted rows have taken of the budget.
    pub admitted_bytes: u64,
}

/// One proposal's parts.
#[derive(Clone, Copy)]
pub struct Offer<'a> {
    parts: &'a [Part],
    offset: usize,
}

struct Accepted {
    /// The place of its commit among the request's records.
    record: usize,
    slots: SlotRange,
    rows: Range<usize>,
}

impl Carrier {
    pub fn new(
        tenures: Tenures,
        settings: &Settings,
        now: base::Instant,
        is_filling: bool,
    ) -> Self {
        let budget = Budget::new(settings, now, is_filling);
        Self { tenures, budget }
    }

    /// Whether a commit that has passed every other check may carry these rows.
    pub fn admit(&mut self, offer: Offer, held_bytes: u64, seen: &mut CarriedStatistics) -> bool {
        if offer.parts.is_empty() {
            return true;
        }
        let is_current = |it: &Part| self.tenures.is_current(it.tenure);
        if !offer.parts.iter().all(is_current) && !base::planted!("carry-past-a-takeover") {
            seen.declined_for_takeover += 1;
            return false;
        }
        let fits = self.budget.admit(offer.bytes(), held_bytes);
        seen.declined_for_budget += u64::from(!fits);
        seen.commits += u64::from(fits);
        fits
    }
}

impl Offer<'_> {
    fn bytes(self) -> u64 {
        let size = |it: &Part| u64::from(it.bytes) + MAX_PART_OVERHEAD_BYTES as u64;
        self.parts.iter().map(size).sum()
    }
}

impl<'a> Loading<'a> {
    /// The cargo must be [sound](Cargo::is_sound).
    pub fn new(cargo: &'a Cargo) -> Self {
        Self {
            parts: &cargo.parts,
            rows: &cargo.rows,
            offset: 0,
            accepted: Vec::with_capacity(cargo.parts.len()),
            admitted_bytes: 0,
        }
    }

    /// Takes the parts of the next proposal, which has this place in the request.
    pub fn offer_of(&mut self, proposal: usize) -> Offer<'a> {
        let is_its = |it: &&Part| it.proposal as usize == proposal;
        let (parts, rest) = (self.parts).split_at(self.parts.iter().take_while(is_its).count());
        let offset = self.offset;
        self.parts = rest;
        self.offset += parts.iter().map(|it| it.bytes as usize).sum::<usize>();
        Offer { parts, offset }
    }

    /// Notes that an admitted offer's commit has this place among the request's records.
    pub fn accept(&mut self, offer: Offer, record: usize) {
        self.admitted_bytes += offer.bytes();
        let mut start = offer.offset;
        // A shard at which rows were only locked has nothing to log.
        for part in offer.parts.iter().filter(|it| it.bytes > 0) {
            let (slots, rows) = (part.tenure.slots, start..start + part.bytes as usize);
            start = rows.end;
            self.accepted.push(Accepted {
                record,
                slots,
                rows,
            });
        }
    }

    /// Encodes the command for the request's records from place `first` on, with the rows that they
    /// carry. One command holds both, so that neither can survive without the other.
    pub fn command(&self, first: usize, records: &[(Ticket, Record)]) -> Vec<u8> {
        let from = |record| self.accepted.partition_point(|it| it.record < record);
        let accepted = &self.accepted[from(first)..from(first + records.len())];
        let records = Records::new(records);
        let (Some(head), Some(tail)) = (accepted.first(), accepted.last()) else {
            return codec::encode(&Command::Decide(records));
        };
        let header = |it: &Accepted| PartHeader {
            record: (it.record - first) as u32,
            slots: it.slots,
            bytes: it.rows.len() as u32,
        };
        let is_one_run = accepted.is_sorted_by(|one, next| one.rows.end == next.rows.start);
        let pieces = accepted.iter().map(|it| &self.rows[it.rows.clone()]);
        let gathered = (!is_one_run).then(|| Vec::from_iter(pieces).concat());
        let run = &self.rows[head.rows.start..tail.rows.end];
        let rows = gathered.as_deref().unwrap_or(run);
        let mut bytes = Vec::with_capacity(rows.len() + accepted.len() * MAX_PART_OVERHEAD_BYTES);
        let command = Command::DecideCarrying(CarriedRecords {
            records,
            parts: accepted.iter().map(header).collect(),
            rows,
        });
        codec::encode_into(&command, &mut bytes);
        bytes
    }
}
