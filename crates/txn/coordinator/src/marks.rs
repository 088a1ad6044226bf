//! The promises that a running transaction has had with the answers to its writes, for a carried commit.
//!
//! It takes a ticket at its first write, and each shard marks its rows and sends them back. If every shard's
//! last answer came with such a promise, COMMIT goes straight to the oracle. Otherwise that ticket is never
//! shown to the oracle, and the transaction commits in two phases under a new one.

use std::time::Duration;

use base::{ClusterVersion, Key, SlotRange};
use protocol::{Change, MAX_MARKED_ROWS, Mark, Progress};

use crate::coordinator::Shared;
use crate::transaction::parts::Reach;
use crate::transaction::promises::{Marks, Promises};
use crate::{Isolation, Transaction};

/// An older ticket is given up, well before a shard would have it aborted to lift its marks.
const TICKET_LIFE: Duration = Duration::from_secs(1);

impl Shared {
    /// Whether the next transaction should be carried. Each call draws on the oracle's budget.
    pub(crate) fn wants_marks(&self) -> bool {
        self.router.cluster_version() >= ClusterVersion::V8 && self.oracle.wants_rows()
    }
}

impl Transaction {
    /// Gives up its marks if `changes` are too many for them. Otherwise takes a ticket, if they are its first.
    pub(crate) fn review_marks(&mut self, changes: &[(Key, Change)]) {
        if changes.len() > MAX_MARKED_ROWS || !self.may_be_carried() {
            self.marks = Marks::Forgone;
        } else if let Marks::Unbegun = self.marks {
            let shared = &self.shared;
            let ticket = shared.wants_marks().then(|| shared.oracle.spare_ticket());
            self.marks = ticket.flatten().map_or(Marks::Forgone, |ticket| {
                Marks::Gathering(Box::new(Promises {
                    ticket,
                    expiry: shared.host.now() + TICKET_LIFE,
                    shares: Vec::with_capacity(3),
                }))
            });
        }
    }

    /// Notes a shard's answer to a write. While others are queued behind it, each wake-up of this thread delays them all.
    pub(crate) fn note_mark(&mut self, slots: SlotRange, progress: Progress, mark: Option<Mark>) {
        self.marks.note_answer(slots, progress, mark);
        if matches!(&self.marks, Marks::Gathering(promises) if promises.is_awaited()) {
            self.shared.host.stay_awake();
        }
    }

    fn may_be_carried(&self) -> bool {
        let is_young = match &self.marks {
            Marks::Gathering(promises) => self.shared.host.now() < promises.expiry,
            Marks::Unbegun | Marks::Forgone => true,
        };
        is_young && self.reach == Reach::Rows && self.isolation != Isolation::Serializable
    }

    /// Its promises, if they are all that its commit needs.
    pub(crate) fn take_promises(&mut self) -> Option<Box<Promises>> {
        let may_be_carried = self.may_be_carried();
        let Marks::Gathering(promises) = std::mem::replace(&mut self.marks, Marks::Forgone) else {
            return None;
        };
        // A rewind leaves a shard's progress ahead of its promise, and a split divides its slots.
        let is_promised = |(slots, progress): (SlotRange, Progress)| {
            let is_latest = |it: &(Progress, Mark)| {
                it.0 == progress || base::planted!("carry-what-was-rewound")
            };
            (promises.shares.iter()).any(|it| it.0 == slots && it.1.as_ref().is_some_and(is_latest))
        };
        let is_whole = self.progress.iter().all(is_promised)
            && promises.shares.len() == self.progress.iter().count();
        (may_be_carried && is_whole).then_some(promises)
    }
}
