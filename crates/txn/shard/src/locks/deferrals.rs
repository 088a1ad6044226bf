//! Says which earlier waiters each orderly waiter lets go first, with one walk along each queue.

use base::{HashMap, Key, TxnId};
use protocol::Mode;

use super::participant::Participant;
use super::{Locks, MAX_BLOCKERS, Queue};

/// A memo for each row and each mode that is wanted of it, which is right only until the locks change.
#[derive(Default)]
pub struct Deferrals(HashMap<(Key, Mode), Rivals>);

#[derive(Default)]
struct Rivals {
    /// The first waiters whose modes conflict with the one that is wanted.
    in_order: Vec<TxnId>,
    /// How many of those are ahead of each orderly waiter that wants it.
    ahead: HashMap<TxnId, usize>,
}

impl Deferrals {
    /// The waiters that `waiter` lets go first, if no holder keeps it out.
    pub fn of(&mut self, locks: &Locks, waiter: &Participant) -> &[TxnId] {
        let (Some((key, mode)), true) = (
            &*waiter.waiting.awaited.borrow(),
            waiter.waiting.is_orderly.get(),
        ) else {
            return &[];
        };
        let Some(lock) = locks.get(key).filter(|it| it.holders.admit(waiter, *mode)) else {
            return &[];
        };
        let rivals = (self.0.entry((key.clone(), *mode)))
            .or_insert_with(|| Rivals::in_queue(&lock.queue, *mode));
        &rivals.in_order[..rivals.ahead.get(&waiter.txn).copied().unwrap_or(0)]
    }
}

impl Rivals {
    fn in_queue(queue: &Queue, wanted: Mode) -> Self {
        let mut rivals = Self::default();
        for (txn, mode, is_orderly) in queue.in_order() {
            if is_orderly && mode == wanted {
                rivals.ahead.insert(txn, rivals.in_order.len());
            }
            if mode.conflicts_with(wanted) && rivals.in_order.len() < MAX_BLOCKERS {
                rivals.in_order.push(txn);
            }
        }
        rivals
    }
}
