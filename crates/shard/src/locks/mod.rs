//! A leader's row locks, with the uncommitted change that each one guards.
//!
//! Only writers take locks, and waiters take turns in a [`Queue`]. A lock is exclusive,
//! unless its holder turns it into a [`Tally`], which others may then add to as well.

mod queue;
mod shared;
mod tally;

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::rc::{Rc, Weak};

use base::{HashMap, Key, KeySpan, Signal, Term, TxnId};

pub use self::queue::{Queue, Vigil, Wish};
pub use self::tally::{Place, Tally};
use crate::participant::{Participant, Stage};
use crate::preview::Watch;
use crate::protocol::{Caller, Effect, Refusal};
use crate::uncommitted::Uncommitted;
use crate::versions::RowWrite;

#[derive(Default)]
pub struct Locks {
    rows: BTreeMap<Key, Lock>,
    participants: HashMap<TxnId, Rc<Participant>>,
    /// Tallies that may have something to fold.
    ripe: Vec<Key>,
    pub ripened: Rc<Signal>,
    watches: Vec<Weak<Watch>>,
}

pub struct Lock {
    hold: Hold,
    pub queue: Queue,
}

enum Hold {
    /// The write is `None` until the holder has looked at the row.
    Exclusive(Rc<Participant>, Option<RowWrite>),
    Shared(Box<Tally>),
}

impl Lock {
    pub fn as_seen_by(&self, reader: Caller) -> Option<Uncommitted> {
        let (committed, prepared) = match &self.hold {
            Hold::Exclusive(_, None) => return None,
            Hold::Exclusive(holder, Some(write)) if holder.txn == reader.txn => {
                return reader.progress.map(|_| Uncommitted::Own(write.row.clone()));
            }
            Hold::Exclusive(holder, Some(write)) => {
                let edit =
                    holder.edit_for(reader.snapshot, || Effect::Replace(write.row.clone()))?;
                (Vec::new(), vec![edit])
            }
            Hold::Shared(tally) => (
                tally.committed_by(reader.snapshot),
                tally.in_doubt_for(reader.snapshot),
            ),
        };
        Some(Uncommitted::Others {
            committed,
            prepared,
        })
    }
}

impl Locks {
    pub fn participant(&self, txn: TxnId) -> Option<&Rc<Participant>> {
        self.participants.get(&txn)
    }

    pub fn participants(&self) -> impl Iterator<Item = &Rc<Participant>> {
        self.participants.values()
    }

    pub fn enlist(&mut self, txn: TxnId, term: Term) -> Rc<Participant> {
        let participant = self.participants.entry(txn);
        let participant = participant.or_insert_with(|| Participant::new(txn, term).into());
        participant.clone()
    }

    pub fn get(&self, key: &Key) -> Option<&Lock> {
        self.rows.get(key)
    }

    /// The locks in a span that is not empty.
    pub fn within(&self, span: &KeySpan) -> impl DoubleEndedIterator<Item = (&Key, &Lock)> {
        let bounds = (Included(&span.start[..]), Excluded(&span.end[..]));
        self.rows.range::<[u8], _>(bounds)
    }

    /// Whom a waiter for `key` is waiting for. Of a tally's holders one is enough: if it ends, the
    /// next is named, so a deadlock always comes to light.
    pub fn holder(&self, key: &Key) -> Option<TxnId> {
        match &self.rows.get(key)?.hold {
            Hold::Exclusive(holder, _) => Some(holder.txn),
            Hold::Shared(tally) => tally.oldest_holder(),
        }
    }

    /// Whom `participant` is waiting for, if anyone.
    pub fn blocker(&self, participant: &Participant) -> Option<TxnId> {
        let holder = || self.holder(participant.awaited.borrow().as_ref()?);
        let is_writing = |_: &TxnId| participant.check_writing().is_ok();
        participant.behind.get().filter(is_writing).or_else(holder)
    }

    pub fn write(&self, key: &Key) -> Option<&RowWrite> {
        match &self.rows.get(key)?.hold {
            Hold::Exclusive(_, write) => write.as_ref(),
            Hold::Shared(_) => None,
        }
    }

    pub fn writes<'a>(&'a self, keys: &'a [Key]) -> Vec<(&'a Key, &'a RowWrite)> {
        let write = |key| self.write(key).expect("a lock is kept only for a write");
        keys.iter().map(|key| (key, write(key))).collect()
    }

    pub fn set_write(&mut self, participant: &Rc<Participant>, key: &Key, write: RowWrite) {
        self.lock(key).hold = Hold::Exclusive(participant.clone(), Some(write));
    }

    /// Takes the lock for `participant` alone, unless another has it.
    pub fn try_lock(&mut self, participant: &Rc<Participant>, key: &Key) -> bool {
        let lock = self.rows.entry(key.clone()).or_insert_with(|| {
            participant.keys.borrow_mut().push(key.clone());
            Lock {
                hold: Hold::Exclusive(participant.clone(), None),
                queue: Queue::default(),
            }
        });
        matches!(&lock.hold, Hold::Exclusive(holder, _) if Rc::ptr_eq(holder, participant))
    }

    /// Gives `rerun` the lock, ahead of the queue, if an earlier run has it. That one has failed
    /// before it prepared, and a rerun that queued afresh could fail the same way for ever.
    pub fn take_over(&mut self, key: &Key, earlier: TxnId, rerun: &Rc<Participant>) {
        if let Some(Lock { hold, .. }) = self.rows.get_mut(key)
            && let Hold::Exclusive(holder, _) = hold
            && holder.txn == earlier
            && matches!(holder.stage(), Stage::Writing | Stage::Failed(_))
        {
            base::rare!("shard: a rerun takes over a lock");
            holder.enter(Stage::Failed(Refusal::LocksLost));
            *hold = Hold::Exclusive(rerun.clone(), None);
            rerun.keys.borrow_mut().push(key.clone());
        }
    }

    /// Gives `spiller` the lock from one who holds it only to wait for that spiller.
    pub fn cut_in(&mut self, spiller: &Rc<Participant>, key: &Key) {
        let lock = self.lock(key);
        let hold = std::mem::replace(&mut lock.hold, Hold::Exclusive(spiller.clone(), None));
        let Hold::Exclusive(participant, None) = hold else {
            unreachable!("nobody changes a row that another has spilled");
        };
        spiller.keys.borrow_mut().push(key.clone());
        participant.keys.borrow_mut().retain(|held| held != key);
        participant.awaited.replace(Some(key.clone()));
        lock.queue.put_back(&participant);
    }

    /// Queues for a lock that another has. `participant.awaited` is cleared when its turn comes.
    pub fn queue(&mut self, participant: &Rc<Participant>, key: &Key, wish: Wish) {
        self.lock(key).queue.join(participant, wish);
        participant.awaited.replace(Some(key.clone()));
        participant.waiting_sweeps.set(0);
    }

    /// Gives back the lock that `participant` has just taken, and did not need.
    pub fn release_newest(&mut self, participant: &Participant) {
        let key = participant.keys.borrow_mut().pop();
        self.pass_on(key.expect("it holds a lock"));
    }

    /// Releases locks that have been taken from their holder's list.
    pub fn release(&mut self, keys: impl IntoIterator<Item = Key>) {
        for key in keys {
            self.pass_on(key);
        }
    }

    /// Forgets a participant that has nothing in the log, and releases all that it holds.
    pub fn dismiss(&mut self, participant: &Rc<Participant>, why: Refusal) {
        if matches!(participant.stage(), Stage::Gone(_)) {
            return;
        }
        assert!(participant.part.get().is_none());
        if let Some(key) = participant.awaited.take() {
            self.lock(&key).queue.leave(participant);
        }
        for key in participant.keys.take() {
            if self.holder(&key) == Some(participant.txn) {
                self.pass_on(key);
            }
        }
        for addition in participant.additions.take() {
            assert!(addition.part.is_none());
            self.cancel(addition);
        }
        self.participants.remove(&participant.txn);
        participant.enter(Stage::Gone(why));
    }

    /// Tells `watch` of every lock that is released, for as long as it lives.
    pub fn watch(&mut self, watch: &Rc<Watch>) {
        self.watches.push(Rc::downgrade(watch));
    }

    fn pass_on(&mut self, key: Key) {
        let tell = |watch: Rc<Watch>| watch.note_release(&key);
        (self.watches).retain(|watch| watch.upgrade().map(tell).is_some());
        let mut lock = self.rows.remove(&key).expect("a held key has a lock");
        if let Some(next) = lock.queue.next() {
            next.awaited.take();
            next.keys.borrow_mut().push(key.clone());
            next.changed.notify();
            lock.hold = Hold::Exclusive(next, None);
            self.rows.insert(key, lock);
        }
    }

    fn lock(&mut self, key: &Key) -> &mut Lock {
        self.rows.get_mut(key).expect("the row is locked")
    }
}
