//! The promises that a transaction holds for a carried commit. [`crate::marks`] asks for them.

use base::{Instant, SlotRange};
use oracle::Ticket;
use protocol::{Mark, Progress};

pub(crate) enum Marks {
    /// It has sent no write, and its commit may be carried.
    Unbegun,
    Gathering(Box<Promises>),
    /// It will commit in two phases.
    Forgone,
}

pub(crate) struct Promises {
    pub ticket: Ticket,
    /// When it is given up.
    pub(crate) expiry: Instant,
    /// The slots of each route to which the ticket has been sent, and the last answer from there.
    pub(crate) shares: Vec<(SlotRange, Option<(Progress, Mark)>)>,
}

impl Promises {
    /// Whether some shard has said that others are queued for its rows.
    pub fn is_awaited(&self) -> bool {
        let mut answers = self.shares.iter().filter_map(|it| it.1.as_ref());
        answers.any(|(_, mark)| mark.is_awaited)
    }

    /// Each range of slots that has been written, with its promise.
    pub fn into_marks(self) -> impl Iterator<Item = (SlotRange, Mark)> {
        (self.shares.into_iter()).filter_map(|(slots, answer)| Some((slots, answer?.1)))
    }
}

impl Marks {
    /// Withdraws the promise of these slots, to which a write is about to go. Returns the ticket for that.
    pub fn note_sent(&mut self, slots: SlotRange) -> Option<Ticket> {
        let Self::Gathering(promises) = self else {
            return None;
        };
        match promises.shares.iter_mut().find(|it| it.0 == slots) {
            Some((_, answer)) => *answer = None,
            None => promises.shares.push((slots, None)),
        }
        Some(promises.ticket)
    }

    /// A shard that has once declined to mark will not do so later.
    pub(crate) fn note_answer(&mut self, slots: SlotRange, progress: Progress, mark: Option<Mark>) {
        if let Self::Gathering(promises) = self {
            match (promises.shares.iter_mut().find(|it| it.0 == slots)).zip(mark) {
                Some(((_, answer), mark)) => *answer = Some((progress, mark)),
                None => *self = Self::Forgone,
            }
        }
    }
}
