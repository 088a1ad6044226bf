//! The life of a lock that is an [`Escrow`]: opened by one addition, and passed on when the last is in
//! the store.

use std::rc::Rc;

use base::{Key, Timestamp, TxnId};
use types::{Increment, Mutation, Reservation, SqlError, Value};

use super::participant::Participant;
use super::queue::Waiter;
use super::{Adder, Addition, Escrow, Hold, Lock, Locks, Want};
use crate::mvcc::part::{Fold, PartId};

/// A change that only adds to its row, and whose sum nobody needs to see.
#[derive(Clone, Copy)]
pub struct Adding<'a> {
    pub mutation: &'a Mutation,
    pub parameters: &'a [Value],
    pub adder: Adder,
}

impl Locks {
    /// Turns the lock that `participant` has just taken into an escrow, with its addition.
    pub fn share(
        &mut self,
        participant: &Rc<Participant>,
        mut escrow: Escrow,
        (increment, adder): (Increment, Adder),
    ) {
        let key = participant.holdings.keys.borrow_mut().pop();
        let key = key.expect("it holds a lock");
        let place = escrow.reserve(participant, increment, adder);
        let lock = self.lock(&key);
        lock.holders.hold = Hold::Shared(escrow.into());
        for waiter in &mut lock.queue.waiters {
            waiter.watching_since = None;
        }
        lock.queue.nudge();
        participant.holdings.note_addition(key, place, adder);
    }

    /// Whether a companion of `adder` has locked the row, and so keeps all other additions out.
    pub fn is_locked_for(&self, adder: &Participant, key: &Key) -> bool {
        let holder = self.get(key).and_then(|it| it.holders.barring_additions());
        holder.is_some_and(|it| adder.is_companion(it))
    }

    /// Whether the row's escrow has room within its bounds for this addition.
    pub fn would_grant(&self, key: &Key, adding: Adding<'_>) -> bool {
        let judge = |escrow: &Escrow| escrow.judge(adding.mutation, adding.parameters);
        let verdict = self.get(key).and_then(Lock::shared).map(judge);
        matches!(verdict, Some(Reservation::Granted(_)))
    }

    /// Adds to an escrow that [is open to it](Self::is_open_to), or learns that the mutation must fail.
    /// `None` if there is no escrow, or another waits for the lock first, or it cannot be told yet, or
    /// the escrow already takes `max_bytes`.
    pub fn try_add(
        &mut self,
        participant: &Rc<Participant>,
        key: &Key,
        Adding {
            mutation,
            parameters,
            adder,
        }: Adding<'_>,
        max_bytes: usize,
    ) -> Option<Result<(), SqlError>> {
        let lock = self.rows.get_mut(key)?;
        let locker = lock.holders.barring_additions();
        if locker.is_some_and(|it| it != participant.txn && !participant.is_companion(it))
            && !base::planted!("add-beside-a-wave")
        {
            return None;
        }
        let is_ours = |waiter: &&mut Waiter| Rc::ptr_eq(&waiter.participant, participant);
        let mut waiters = lock.queue.waiters.iter_mut();
        let first = waiters.find(|waiter| is_ours(waiter) || waiter.watching_since.is_none());
        // Whoever waits for its proxy must not go first.
        let first = first.filter(|_| locker.is_none());
        let (Hold::Shared(escrow), true) =
            (&mut lock.holders.hold, first.as_ref().is_none_or(is_ours))
        else {
            return None;
        };
        let place = match escrow.judge(mutation, parameters) {
            Reservation::Granted(_)
                if escrow.bytes() >= max_bytes && !base::planted!("add-without-bound") =>
            {
                base::rare!("shard: an addition waits for room in an escrow");
                return None;
            }
            Reservation::Granted(increment) => escrow.reserve(participant, increment, adder),
            Reservation::Doomed(error) => return Some(Err(error)),
            Reservation::Irregular => return None,
            Reservation::Uncertain(error) => {
                base::rare!("shard: an addition must wait for its row to settle");
                let watching_since = &mut first?.watching_since;
                let Some(since) = *watching_since else {
                    *watching_since = Some(escrow.next_place());
                    lock.queue.nudge();
                    return None;
                };
                // Those that came later are its contemporaries, and it may fail before them all.
                let is_due = escrow.is_settled_before(since) || base::planted!("decline-too-soon");
                return error.filter(|_| is_due).map(Err);
            }
        };
        if participant.waiting.awaited.take().is_some() {
            lock.queue.leave(participant);
        }
        if adder != Adder::Committing {
            // Those who wait only for holders that are committing must not wait for this one.
            lock.queue.rouse();
        }
        participant
            .holdings
            .note_addition(key.clone(), place, adder);
        Some(Ok(()))
    }

    /// Puts back an addition that an earlier leader held, on an escrow that `open` makes if need be.
    pub fn inherit_addition(
        &mut self,
        participant: &Rc<Participant>,
        (key, increment, adder): (Key, Increment, Adder),
        open: impl FnOnce(&Key) -> Escrow,
    ) {
        if !self.has_writer(&key) {
            self.seize(participant, &key, Want::Add);
            return self.share(participant, open(&key), (increment, adder));
        }
        let place = self.escrow(&key).reserve(participant, increment, adder);
        participant.holdings.note_addition(key, place, adder);
    }

    pub fn increment(&self, addition: &Addition) -> &Increment {
        match self.rows.get(&addition.key).map(|lock| &lock.holders.hold) {
            Some(Hold::Shared(escrow)) => escrow.increment(addition.place),
            _ => unreachable!("an addition has an escrow"),
        }
    }

    /// See [`Escrow::was_reopened_past`].
    pub fn was_reopened_past(&mut self, addition: &Addition, at: Timestamp) -> bool {
        self.escrow(&addition.key).was_reopened_past(at)
    }

    pub fn commit(&mut self, Addition { key, place, .. }: Addition, part: PartId, at: Timestamp) {
        self.escrow(&key).commit(place, part, at);
        *self.folding.entry(part.txn).or_default() += 1;
        self.ripen(key);
    }

    /// Whether `txn` has committed an addition that the log still holds as prepared.
    pub fn is_folding(&self, txn: TxnId) -> bool {
        self.folding.contains_key(&txn)
    }

    pub fn cancel(&mut self, Addition { key, place, .. }: Addition) {
        self.escrow(&key).cancel(place);
        self.ripen(key.clone());
        self.review(key);
    }

    /// The versions that can now be made, up to about `max_bytes` of them. Each is to be logged in
    /// order, then [retired](Self::retire).
    pub fn fold(&mut self, max_bytes: usize) -> Vec<Fold> {
        let (mut folds, mut bytes) = (Vec::with_capacity(self.ripe.len()), 0);
        while let Some(key) = self.ripe.pop_front() {
            let Some(escrow) = self.rows.get_mut(&key).and_then(Lock::escrow) else {
                self.held_up.remove(&key);
                continue;
            };
            while let Some((part, at, write)) = escrow.fold(&key, self.settled_through) {
                bytes += key.as_bytes().len() + write.size_bytes();
                folds.push(Fold {
                    part,
                    at,
                    key: key.clone(),
                    write,
                });
                if bytes >= max_bytes {
                    base::rare!("shard: folds fill a round");
                    self.ripe.push_back(key);
                    return folds;
                }
            }
            match escrow.next_to_fold() {
                Some(_) => self.held_up.insert(key),
                None => self.held_up.remove(&key),
            };
        }
        folds
    }

    /// When the oldest addition committed that is waiting for an undecided one.
    pub fn oldest_held_up(&self) -> Option<Timestamp> {
        let next = |key| self.rows.get(key)?.shared()?.next_to_fold();
        self.held_up.iter().filter_map(next).min()
    }

    /// Notes that no addition which is still undecided here commits at or below `through`.
    pub fn ripen_through(&mut self, through: Timestamp) {
        self.settled_through = self.settled_through.max(through);
        for key in std::mem::take(&mut self.held_up) {
            self.ripen(key);
        }
    }

    /// Whether an addition that committed by a time [so noted](Self::ripen_through) is not yet folded.
    pub fn has_unfolded_through(&self, through: Timestamp) -> bool {
        let next = |key| self.rows.get(key)?.shared()?.next_to_fold();
        self.ripe.iter().filter_map(next).any(|at| at <= through)
    }

    pub fn retire(&mut self, key: Key) {
        let txn = self.escrow(&key).retire();
        match self.folding.get_mut(&txn) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.folding.remove(&txn)),
        }
        let lock = self.lock(&key);
        // The fold was logged after these, and readers must not start from them now that it is gone.
        lock.unstored.clear();
        lock.queue.note_turn();
        self.review(key);
    }

    fn ripen(&mut self, key: Key) {
        self.ripe.push_back(key);
        self.ripened.notify();
    }

    /// The escrow has shrunk, so a waiter may fit now.
    fn review(&mut self, key: Key) {
        let lock = self.lock(&key);
        lock.queue.nudge();
        if lock.escrow().is_some_and(|escrow| escrow.is_empty()) {
            self.amend(key, |lock| lock.holders.hold = Hold::Free);
        }
    }

    pub(super) fn escrow(&mut self, key: &Key) -> &mut Escrow {
        self.lock(key).escrow().expect("an addition has an escrow")
    }
}

impl Lock {
    pub(super) fn shared(&self) -> Option<&Escrow> {
        match &self.holders.hold {
            Hold::Free | Hold::Exclusive(..) => None,
            Hold::Shared(escrow) => Some(escrow),
        }
    }

    fn escrow(&mut self) -> Option<&mut Escrow> {
        match &mut self.holders.hold {
            Hold::Free | Hold::Exclusive(..) => None,
            Hold::Shared(escrow) => Some(escrow),
        }
    }
}
