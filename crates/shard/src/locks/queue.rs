//! Who waits for one row, and whose turn is next.
//!
//! Those who only add to the row can all go at once, so they wait as one party. Were they served in
//! the order they came, each other writer would split them, and wait for the tally before it to
//! drain. Within each kind the order is that of arrival, and neither kind can starve the other.

use std::collections::VecDeque;
use std::mem;
use std::rc::Rc;

use super::Place;
use crate::participant::Participant;

/// Additions let other writers go first until they have waited for this many sweeps.
const YIELDING_SWEEPS: u32 = 2;
/// A queue in which nobody has had a turn for this long is waiting for one long transaction.
const STILL_SWEEPS: u32 = 10;

#[derive(Default)]
pub struct Queue {
    pub(super) waiters: VecDeque<Waiter>,
    /// How often the lock has passed to a waiter, or an addition has been stored.
    turns: u32,
    /// Whether the last to be given it wanted it to itself.
    was_exclusive: bool,
}

pub(super) struct Waiter {
    pub participant: Rc<Participant>,
    wish: Wish,
    /// Set if it needs not the lock but only news of the tally's additions, since this place. Such
    /// a watcher holds up nobody: on a hot row, that would start a convoy.
    pub watching_since: Option<Place>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wish {
    Add,
    Lock,
    /// It has no use for the lock once another has changed the row.
    LockUnchanged,
}

/// What one waiter has seen of its queue.
#[derive(Clone, Copy, Default)]
pub struct Vigil {
    turns: u32,
    sweeps_since_turn: u32,
    moving_sweeps: u32,
}

impl Queue {
    /// Is called once a sweep for each waiter. Returns for how many it has seen the queue moving.
    pub fn watch(&self, participant: &Participant) -> u32 {
        let mut vigil = participant.vigil.get();
        vigil.sweeps_since_turn = STILL_SWEEPS.min(vigil.sweeps_since_turn + 1);
        if mem::replace(&mut vigil.turns, self.turns) != self.turns {
            vigil.moving_sweeps += mem::take(&mut vigil.sweeps_since_turn);
        }
        participant.vigil.set(vigil);
        vigil.moving_sweeps
    }

    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub(super) fn join(&mut self, participant: &Rc<Participant>, wish: Wish) {
        participant.vigil.set(Vigil {
            turns: self.turns,
            ..Vigil::default()
        });
        self.waiters.push_back(Waiter {
            participant: participant.clone(),
            wish,
            watching_since: None,
        });
    }

    /// Puts one whose turn had come at the front again.
    pub(super) fn put_back(&mut self, participant: &Rc<Participant>) {
        self.join(participant, Wish::Lock);
        self.waiters.rotate_right(1);
    }

    pub(super) fn leave(&mut self, participant: &Rc<Participant>) {
        let mut waiters = self.waiters.iter();
        if let Some(place) = waiters.position(|it| Rc::ptr_eq(&it.participant, participant)) {
            self.waiters.remove(place);
        }
        self.nudge();
    }

    /// Lets the watchers, and the first waiter behind them, see whether they can join the tally.
    pub(super) fn nudge(&self) {
        for waiter in &self.waiters {
            waiter.participant.changed.notify();
            if waiter.watching_since.is_none() {
                break;
            }
        }
    }

    /// Someone has been served, so the row may have changed, and some may want to give up.
    pub(super) fn note_turn(&mut self) {
        self.turns = self.turns.wrapping_add(1);
        for waiter in self
            .waiters
            .iter()
            .filter(|it| it.wish == Wish::LockUnchanged)
        {
            waiter.participant.changed.notify();
        }
    }

    /// Takes out the waiter whose turn it is.
    pub(super) fn next(&mut self) -> Option<Rc<Participant>> {
        let first_adder = self.waiters.iter().find(|it| it.wish == Wish::Add);
        let is_due = |it: &Waiter| it.participant.waiting_sweeps.get() >= YIELDING_SWEEPS;
        let mut place = 0;
        if self.was_exclusive && first_adder.is_some_and(is_due) {
            base::rare!("shard: waiting additions go ahead together");
            (self.waiters.make_contiguous()).sort_by_key(|it| it.wish != Wish::Add);
        } else if self.was_exclusive {
            place = (self.waiters.iter().position(|it| it.wish != Wish::Add)).unwrap_or(0);
        }
        let next = self.waiters.remove(place)?;
        self.was_exclusive = next.wish != Wish::Add;
        self.note_turn();
        Some(next.participant)
    }
}
