//! The life of an open addition: made again, taken back, turned into a write, or prepared.

use std::rc::Rc;

use base::Key;
use protocol::Mode;
use types::Reservation;

use super::participant::Participant;
use super::{Adder, Adding, Escrow, Hold, Lock, Locks, Temper, Want};
use crate::mvcc::versions::RowWrite;

impl Locks {
    /// Whether an escrow would take an addition now, if it fitted and nobody were waiting.
    pub fn is_open_to(&self, key: &Key) -> bool {
        (self.get(key).and_then(Lock::shared)).is_some_and(Escrow::admits_more)
    }

    /// Adds to an escrow that `holder` is in already. Those who wait for it cannot go first.
    pub fn add_again(
        &mut self,
        holder: &Rc<Participant>,
        key: &Key,
        adding: Adding<'_>,
        max_bytes: usize,
    ) -> bool {
        let escrow = self.escrow(key);
        let has_room = escrow.admits_more() && escrow.bytes() < max_bytes;
        match escrow.judge(adding.mutation, adding.parameters) {
            Reservation::Granted(increment) if has_room => {
                let place = escrow.reserve(holder, increment, adding.adder);
                holder
                    .holdings
                    .note_addition(key.clone(), place, adding.adder);
                true
            }
            _ => false,
        }
    }

    /// Cancels all but the first `count` of its additions to a row. None may have been logged.
    pub fn keep_additions(&mut self, holder: &Participant, key: &Key, count: usize) {
        while holder.holdings.additions_to(key) > count {
            let mut additions = holder.holdings.additions.borrow_mut();
            let last = additions.iter().rposition(|it| it.key == *key);
            let addition = additions.remove(last.expect("it was counted"));
            drop(additions);
            self.cancel(addition);
        }
    }

    /// Whether its own additions are all that keeps `holder` from having the row in `mode`.
    pub fn has_escrow_alone(&self, holder: &Participant, key: &Key, mode: Mode) -> bool {
        self.get(key).is_some_and(|lock| {
            lock.shared().is_some_and(|it| it.holds_only(holder.txn))
                && lock.holders.blockers(holder, mode).next().is_none()
        })
    }

    /// Queues ahead of all others, who are waiting for `holder` anyway.
    pub fn queue_first(&mut self, holder: &Rc<Participant>, key: &Key, want: Want, temper: Temper) {
        let Lock { holders, queue, .. } = self.lock(key);
        queue.join(holder, (want, temper), holders);
        queue.waiters.rotate_right(1);
        holder
            .waiting
            .awaited
            .replace(Some((key.clone(), want.mode())));
    }

    /// Keeps newcomers out of an escrow, for as long as it has open additions.
    pub fn close_escrow(&mut self, key: &Key) {
        self.escrow(key).close();
    }

    /// Replaces an escrow that holds only `holder`'s additions with the write that they come to.
    pub fn unshare(&mut self, holder: &Rc<Participant>, key: &Key, write: RowWrite) {
        holder
            .holdings
            .additions
            .borrow_mut()
            .retain(|it| it.key != *key);
        holder.holdings.keys.borrow_mut().push(key.clone());
        let lock = self.lock(key);
        lock.holders.hold = Hold::Exclusive(holder.clone(), Mode::NoKeyUpdate, Some(write));
    }

    /// Makes one addition of all that `holder` has open on each row.
    ///
    /// Folds heed them only from now on. Its commit timestamp is yet to be taken, so it will be above
    /// every commit whose news has come.
    pub fn prepare_additions(&mut self, holder: &Rc<Participant>) {
        let first_open = || {
            let additions = holder.holdings.additions.borrow();
            let open = additions.iter().find(|it| it.adder != Adder::Committing);
            open.map(|it| it.key.clone())
        };
        while let Some(key) = first_open() {
            let additions = holder.holdings.additions.take().into_iter();
            let (here, elsewhere): (Vec<_>, _) = additions.partition(|it| it.key == key);
            holder.holdings.additions.replace(elsewhere.into());
            let place = (self.escrow(&key)).prepare(holder, here.iter().map(|it| it.place));
            let queue = &mut self.lock(&key).queue;
            queue.note_turn();
            queue.nudge();
            holder.holdings.note_addition(key, place, Adder::Committing);
        }
    }
}
