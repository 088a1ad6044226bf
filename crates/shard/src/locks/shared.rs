//! The life of a lock that is a [`Tally`]: opened by one addition, and passed on when the last is in
//! the store.

use std::rc::Rc;

use base::{Key, Timestamp};
use value::{Increment, Mutation, Reservation, SqlError, Value};

use super::{Hold, Lock, Locks, Tally};
use crate::machine::{Fold, PartId};
use crate::participant::{Addition, Participant};

impl Locks {
    /// Turns the lock that `participant` has just taken into a tally, with its addition.
    pub fn share(&mut self, participant: &Rc<Participant>, mut tally: Tally, increment: Increment) {
        let key = participant.keys.borrow_mut().pop_back();
        let key = key.expect("it holds a lock");
        let place = tally.reserve(participant, increment);
        let lock = self.lock(&key);
        lock.hold = Hold::Shared(tally.into());
        lock.nudge();
        participant.note_addition(key, place);
    }

    /// Adds to the row's tally, or learns that the mutation must fail. `None` if there is no tally,
    /// or another is first in the queue, or the mutation must wait for the row to settle.
    pub fn try_add(
        &mut self,
        participant: &Rc<Participant>,
        key: &Key,
        (mutation, parameters): (&Mutation, &[Value]),
    ) -> Option<Result<(), SqlError>> {
        let lock = self.rows.get_mut(key)?;
        let is_next = (lock.queue.front()).is_none_or(|first| Rc::ptr_eq(first, participant));
        let tally = lock.tally().filter(|_| is_next)?;
        let place = match tally.judge(mutation, parameters) {
            Reservation::Granted(increment) => tally.reserve(participant, increment),
            Reservation::Doomed(error) => return Some(Err(error)),
            Reservation::Uncertain => {
                base::rare!("shard: an addition must wait for its row to settle");
                return None;
            }
        };
        if participant.awaited.take().is_some() {
            lock.queue.pop_front();
            lock.nudge();
        }
        participant.note_addition(key.clone(), place);
        Some(Ok(()))
    }

    /// Puts back an addition that an earlier leader prepared, on a tally that `open` makes if need be.
    pub fn inherit_addition(
        &mut self,
        participant: &Rc<Participant>,
        (key, increment): (Key, Increment),
        open: impl FnOnce(&Key) -> Tally,
    ) {
        if self.try_lock(participant, &key) {
            return self.share(participant, open(&key), increment);
        }
        let place = self.tally(&key).reserve(participant, increment);
        participant.note_addition(key, place);
    }

    /// Whether a dated transaction's change to a row that it holds would be the row's newest.
    pub fn date(&mut self, key: &Key, at: Timestamp) -> bool {
        match &mut self.lock(key).hold {
            Hold::Shared(tally) => tally.date(at),
            Hold::Exclusive(_, write) => {
                let replaced = write.as_ref().and_then(|write| write.replaces.as_ref());
                replaced.is_none_or(|version| version.committed < at)
            }
        }
    }

    /// Whether an addition to the row committed at `at`, and may not be in the store yet.
    pub fn has_committed(&self, key: &Key, at: Timestamp) -> bool {
        let hold = self.rows.get(key).map(|lock| &lock.hold);
        matches!(hold, Some(Hold::Shared(tally)) if tally.has_committed(at))
    }

    pub fn increment(&mut self, addition: &Addition) -> &Increment {
        self.tally(&addition.key).increment(addition.place)
    }

    pub fn commit(&mut self, Addition { key, place, .. }: Addition, part: PartId, at: Timestamp) {
        self.tally(&key).commit(place, part, at);
        self.ripen(key);
    }

    pub fn cancel(&mut self, Addition { key, place, .. }: Addition) {
        self.tally(&key).cancel(place);
        self.ripen(key.clone());
        self.review(key);
    }

    /// Every version that can now be made. Each is to be logged in order, then [retired](Self::retire).
    pub fn fold(&mut self) -> Vec<Fold> {
        let mut folds = Vec::with_capacity(self.ripe.len());
        for key in self.ripe.drain(..) {
            let mut tally = self.rows.get_mut(&key).and_then(Lock::tally);
            while let Some((part, at, write)) = tally.as_mut().and_then(|tally| tally.fold()) {
                let key = key.clone();
                folds.push(Fold {
                    part,
                    at,
                    key,
                    write,
                });
            }
        }
        folds
    }

    pub fn retire(&mut self, key: Key) {
        self.tally(&key).retire();
        self.review(key);
    }

    fn ripen(&mut self, key: Key) {
        self.ripe.push(key);
        self.ripened.notify();
    }

    /// The tally has shrunk, so a waiter may fit now.
    fn review(&mut self, key: Key) {
        let lock = self.lock(&key);
        lock.nudge();
        if lock.tally().is_some_and(|tally| tally.is_empty()) {
            self.pass_on(key);
        }
    }

    fn tally(&mut self, key: &Key) -> &mut Tally {
        self.lock(key).tally().expect("an addition has a tally")
    }
}

impl Lock {
    fn tally(&mut self) -> Option<&mut Tally> {
        match &mut self.hold {
            Hold::Exclusive(..) => None,
            Hold::Shared(tally) => Some(tally),
        }
    }
}
