//! Who waits for one row, and whose turn is next.
//!
//! Those who only add to the row can all go at once, so they wait as one party. Were they served in
//! the order they came, each other writer would split them, and wait for the escrow before it to
//! drain. Within each kind the order is that of arrival, and neither kind can starve the other.
//!
//! Whoever could share the row with its holders *defers* to a waiter who cannot, or a stream of
//! sharers would starve that one. But not for long: PostgreSQL would have let it in, and a wait for
//! one who holds nothing must never become a deadlock. Only the sharers of a key, as of an advisory
//! lock, defer for as long as it takes. The deadlock detector is told of that wait, and ends it by
//! letting them in.

use std::collections::VecDeque;
use std::mem;
use std::rc::Rc;

use base::TxnId;
use protocol::Mode;

use super::lock::Holders;
use super::participant::Participant;
use super::{Place, Want};

/// Additions let other writers go first until they have waited for this many sweeps.
const YIELDING_SWEEPS: u32 = 2;
/// Nobody defers to another waiter for longer.
pub const DEFERRING_SWEEPS: u32 = 2;
/// A queue in which nobody has had a turn for this long is waiting for one long transaction.
const STILL_SWEEPS: u32 = 10;

#[derive(Default)]
pub struct Queue {
    pub(super) waiters: VecDeque<Waiter>,
    /// How many of those want each mode.
    wanting: [u32; Mode::ALL.len()],
    /// How many of those are [strangers](Waiter::is_stranger) to the row.
    strangers: u32,
    /// How often the lock has passed to a waiter, or an addition has been stored.
    turns: u32,
    /// Whether the last to be given it wanted it to itself.
    was_exclusive: bool,
}

pub(super) struct Waiter {
    pub participant: Rc<Participant>,
    want: Want,
    temper: Temper,
    /// Whether it holds nothing of the row and has no companions, so that every holder counts against it.
    is_stranger: bool,
    /// Set if it needs not the lock but only news of the escrow's additions, since this place. Such
    /// a watcher holds up nobody: on a hot row, that would start a convoy.
    pub watching_since: Option<Place>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Temper {
    Patient,
    /// It keeps its place behind other waiters, unless that is found to be a deadlock.
    Orderly,
    /// It has no use for the lock once another has changed the row.
    Wary,
    /// It waits only for holders that are committing.
    Impatient,
}

impl Temper {
    /// One who holds some of the row already may be the very one that the others are waiting for.
    pub(super) fn defers(self, asker: &Participant, holders: &Holders) -> bool {
        let has_deferred = self != Self::Orderly
            && asker.waiting.is_under_way()
            && asker.waiting.sweeps() >= DEFERRING_SWEEPS;
        self != Self::Impatient && !has_deferred && !holders.include(asker)
    }
}

/// What one waiter has seen of its queue.
#[derive(Clone, Copy, Default)]
pub struct Vigil {
    turns: u32,
    sweeps_since_turn: u32,
    moving_sweeps: u32,
}

impl Queue {
    /// Is called once a sweep for each waiter. Returns for how many whole ones it has seen the queue moving.
    pub fn watch(&self, participant: &Participant) -> u32 {
        let mut vigil = participant.waiting.vigil.get();
        vigil.sweeps_since_turn = STILL_SWEEPS.min(vigil.sweeps_since_turn + 1);
        if mem::replace(&mut vigil.turns, self.turns) != self.turns {
            vigil.moving_sweeps += mem::take(&mut vigil.sweeps_since_turn);
        }
        participant.waiting.vigil.set(vigil);
        // The waiter may have come just before its first sweep.
        vigil.moving_sweeps.saturating_sub(1)
    }

    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub(super) fn join(
        &mut self,
        participant: &Rc<Participant>,
        (want, temper): (Want, Temper),
        holders: &Holders,
    ) {
        (participant.waiting.is_orderly).set(temper == Temper::Orderly);
        let is_stranger = holders.is_stranger(participant);
        self.wanting[want.mode() as usize] += 1;
        self.strangers += u32::from(is_stranger);
        participant.waiting.vigil.set(Vigil {
            turns: self.turns,
            ..Vigil::default()
        });
        self.waiters.push_back(Waiter {
            participant: participant.clone(),
            want,
            temper,
            is_stranger,
            watching_since: None,
        });
    }

    fn remove(&mut self, place: usize) -> Option<Waiter> {
        let waiter = self.waiters.remove(place)?;
        self.wanting[waiter.want.mode() as usize] -= 1;
        self.strangers -= u32::from(waiter.is_stranger);
        Some(waiter)
    }

    fn wanted_modes(&self) -> impl Iterator<Item = Mode> {
        (Mode::ALL.into_iter()).filter(|mode| self.wanting[*mode as usize] > 0)
    }

    /// Whether a newcomer who took `mode` would be in the way of anyone who is waiting.
    pub(super) fn bars(&self, mode: Mode) -> bool {
        self.wanted_modes().any(|it| it.conflicts_with(mode))
            && !base::planted!("overtake-the-queue")
    }

    /// Each waiter in turn, with the mode that it wants, and whether it is [orderly](Temper::Orderly).
    pub(super) fn in_order(&self) -> impl Iterator<Item = (TxnId, Mode, bool)> {
        let terms = |it: &Waiter| {
            (
                it.participant.txn,
                it.want.mode(),
                it.temper == Temper::Orderly,
            )
        };
        self.waiters.iter().map(terms)
    }

    pub(super) fn let_ahead(&mut self, waiter: &Participant) {
        let is_it = |it: &&mut Waiter| it.participant.txn == waiter.txn;
        (self.waiters.iter_mut().filter(is_it)).for_each(|it| it.temper = Temper::Impatient);
    }

    pub(super) fn leave(&mut self, participant: &Rc<Participant>) {
        let mut waiters = self.waiters.iter();
        if let Some(place) = waiters.position(|it| Rc::ptr_eq(&it.participant, participant)) {
            self.remove(place);
        }
        self.nudge();
    }

    /// Lets the watchers, and the first waiter behind them, see whether they can join the escrow.
    pub(super) fn nudge(&self) {
        for waiter in &self.waiters {
            waiter.participant.changed.notify();
            if waiter.watching_since.is_none() {
                break;
            }
        }
    }

    pub(super) fn note_turn(&mut self) {
        self.turns = self.turns.wrapping_add(1);
        self.rouse();
    }

    /// The row or its holders may have changed, and some may want to give up.
    pub(super) fn rouse(&self) {
        let restless = (self.waiters.iter())
            .filter(|it| matches!(it.temper, Temper::Wary | Temper::Impatient));
        restless.for_each(|waiter| waiter.participant.changed.notify());
    }

    /// Takes out the waiter whose turn it is, if anyone can be served.
    pub(super) fn next(&mut self, holders: &Holders) -> Option<(Rc<Participant>, Want)> {
        // Otherwise each of a crowd of sharers would walk the whole queue as it ended.
        if self.strangers as usize == self.len()
            && self.wanted_modes().all(|it| holders.bar_strangers(it))
        {
            debug_assert!(self.len() > 16 || self.servable(holders).next().is_none());
            return None;
        }
        self.servable(holders).next()?;
        let first_adder = self.waiters.iter().find(|it| it.want == Want::Add);
        let is_due = |it: &Waiter| it.participant.waiting.sweeps() >= YIELDING_SWEEPS;
        let mut place = None;
        if self.was_exclusive && first_adder.is_some_and(is_due) {
            base::rare!("shard: waiting additions go ahead together");
            (self.waiters.make_contiguous()).sort_by_key(|it| it.want != Want::Add);
        } else if self.was_exclusive {
            place = (self.servable(holders)).find(|it| self.waiters[*it].want != Want::Add);
        }
        let place = place.or_else(|| self.servable(holders).next())?;
        let next = self.remove(place)?;
        self.was_exclusive = next.want != Want::Add;
        self.note_turn();
        self.nudge();
        Some((next.participant, next.want))
    }

    /// The places of those who fit with the holders, and defer to nobody who does not.
    fn servable(&self, holders: &Holders) -> impl Iterator<Item = usize> {
        let mut strongest_blocked: Option<Mode> = None;
        (0..self.waiters.len()).filter(move |place| {
            let waiter = &self.waiters[*place];
            let (asker, mode) = (&waiter.participant, waiter.want.mode());
            if !holders.admit(asker, mode) {
                strongest_blocked = strongest_blocked.max(Some(mode));
                return false;
            }
            !strongest_blocked.is_some_and(|blocked| blocked.conflicts_with(mode))
                || !waiter.temper.defers(asker, holders)
        })
    }
}
