//! The life of an open addition: made again, taken back, turned into a write, or prepared.

use std::rc::Rc;

use base::Key;
use value::Reservation;

use super::{Adder, Adding, Hold, Lock, Locks, Temper, Want};
use crate::participant::Participant;
use crate::protocol::Mode;
use crate::versions::RowWrite;

impl Locks {
    /// Whether a tally would take such an addition now, if it fitted and nobody were waiting.
    pub fn is_open_to(&self, key: &Key, adder: Adder) -> bool {
        (self.get(key).and_then(Lock::shared)).is_some_and(|tally| tally.admits(adder))
    }

    /// Whether an addition that has just been given the row should open a tally.
    pub fn is_worth_sharing(&mut self, key: &Key, adder: Adder) -> bool {
        adder != Adder::InTurn || self.lock(key).queue.would_gain_by_early_release()
    }

    /// Adds to a tally that `holder` is in already. Those who wait for it cannot go first.
    pub fn add_again(
        &mut self,
        holder: &Rc<Participant>,
        key: &Key,
        adding: Adding<'_>,
        max_bytes: usize,
    ) -> bool {
        let tally = self.tally(key);
        let has_room = tally.admits(adding.adder) && tally.bytes() < max_bytes;
        match tally.judge(adding.mutation, adding.parameters) {
            Reservation::Granted(increment) if has_room => {
                let place = tally.reserve(holder, increment, adding.adder);
                holder.note_addition(key.clone(), place, adding.adder);
                true
            }
            _ => false,
        }
    }

    /// Cancels all but the first `count` of its additions to a row. None may have been logged.
    pub fn keep_additions(&mut self, holder: &Participant, key: &Key, count: usize) {
        while holder.additions_to(key) > count {
            let mut additions = holder.additions.borrow_mut();
            let last = additions.iter().rposition(|it| it.key == *key);
            let addition = additions.remove(last.expect("it was counted"));
            drop(additions);
            self.cancel(addition);
        }
    }

    /// Whether its own additions are all that keeps `holder` from having the row in `mode`.
    pub fn has_tally_alone(&self, holder: &Participant, key: &Key, mode: Mode) -> bool {
        self.get(key).is_some_and(|lock| {
            lock.shared().is_some_and(|it| it.holds_only(holder.txn))
                && lock.holders.blockers(holder, mode).next().is_none()
        })
    }

    /// Queues ahead of all others, who are waiting for `holder` anyway.
    pub fn queue_first(&mut self, holder: &Rc<Participant>, key: &Key, want: Want, temper: Temper) {
        let queue = &mut self.lock(key).queue;
        queue.join(holder, want, temper);
        queue.waiters.rotate_right(1);
        holder.awaited.replace(Some((key.clone(), want.mode())));
    }

    /// Keeps newcomers out of a tally, for as long as it has open additions.
    pub fn take_turn(&mut self, key: &Key) {
        self.tally(key).take_turn();
    }

    /// Replaces a tally that holds only `holder`'s additions with the write that they come to.
    pub fn unshare(&mut self, holder: &Rc<Participant>, key: &Key, write: RowWrite) {
        holder.additions.borrow_mut().retain(|it| it.key != *key);
        holder.keys.borrow_mut().push(key.clone());
        let lock = self.lock(key);
        lock.holders.hold = Hold::Exclusive(holder.clone(), Mode::NoKeyUpdate, Some(write));
        lock.queue.note_early_release_wasted();
    }

    /// Makes one addition of all that `holder` has open on each row, and passes its turns on.
    ///
    /// Folds heed them only from now on, so its floor must be taken in this same instant.
    pub fn prepare_additions(&mut self, holder: &Rc<Participant>) {
        let first_open = || {
            let additions = holder.additions.borrow();
            let open = additions.iter().find(|it| it.adder != Adder::Committing);
            open.map(|it| it.key.clone())
        };
        while let Some(key) = first_open() {
            let additions = holder.additions.take().into_iter();
            let (here, elsewhere): (Vec<_>, _) = additions.partition(|it| it.key == key);
            holder.additions.replace(elsewhere.into());
            let place = (self.tally(&key)).prepare(holder, here.iter().map(|it| it.place));
            let queue = &mut self.lock(&key).queue;
            queue.was_early_release_wasted = false;
            queue.note_turn();
            if !base::planted!("keep-the-turn-after-the-prepare") {
                queue.nudge();
            }
            holder.note_addition(key, place, Adder::Committing);
        }
    }
}
