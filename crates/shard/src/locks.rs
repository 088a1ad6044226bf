//! A leader's row locks, with the uncommitted write that each one guards.
//!
//! Locks are exclusive and only writers take them. Waiters are served in the order they came.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included};
use std::rc::Rc;

use base::{HashMap, Key, KeySpan, Slot, TxnId};
use bytes::Bytes;

use crate::machine::{Part, PartId};
use crate::participant::{LoggedPart, Participant, Stage};
use crate::protocol::{Caller, Refusal, Step};
use crate::versions::RowWrite;

#[derive(Default)]
pub struct Locks {
    rows: BTreeMap<Key, Lock>,
    participants: HashMap<TxnId, Rc<Participant>>,
}

pub struct Lock {
    holder: Rc<Participant>,
    /// `None` until the holder has looked at the row.
    write: Option<RowWrite>,
    queue: VecDeque<Rc<Participant>>,
}

/// An uncommitted row that a reader cannot ignore.
pub enum Uncommitted {
    Own(Option<Bytes>),
    Prepared {
        writer: TxnId,
        home: Slot,
        row: Option<Bytes>,
    },
}

impl Lock {
    fn held_by(holder: &Rc<Participant>) -> Self {
        Self {
            holder: holder.clone(),
            write: None,
            queue: VecDeque::new(),
        }
    }

    pub fn as_seen_by(&self, reader: Caller) -> Option<Uncommitted> {
        let (writer, row) = (self.holder.txn, &self.write.as_ref()?.last.row);
        if writer == reader.txn {
            return reader.progress.map(|_| Uncommitted::Own(row.clone()));
        }
        // A writer commits above its own start, and above every snapshot read before it prepared.
        let home = self.holder.home().filter(|_| writer < reader.txn)?;
        let row = row.clone();
        (!base::planted!("skip-prepared-row")).then_some(Uncommitted::Prepared {
            writer,
            home,
            row,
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

    pub fn enlist(&mut self, txn: TxnId) -> Rc<Participant> {
        let participant = self.participants.entry(txn);
        let participant = participant.or_insert_with(|| Participant::new(txn).into());
        participant.clone()
    }

    /// Locks the rows of a part that an earlier leader prepared.
    pub fn inherit(&mut self, id: PartId, part: Part) -> Rc<Participant> {
        let participant = self.enlist(id.txn);
        participant.enter(Stage::Prepared { home: part.home });
        participant.parts.borrow_mut().push_back(LoggedPart {
            number: id.number,
            rows: part.writes.len(),
        });
        for (key, write) in part.writes {
            assert!(self.acquire(&participant, &key), "one writer to a row");
            self.set_write(&key, write);
        }
        participant
    }

    pub fn get(&self, key: &Key) -> Option<&Lock> {
        self.rows.get(key)
    }

    /// The locks in a span that is not empty.
    pub fn within(&self, span: &KeySpan) -> impl Iterator<Item = (&Key, &Lock)> {
        let bounds = (Included(&span.start[..]), Excluded(&span.end[..]));
        self.rows.range::<[u8], _>(bounds)
    }

    pub fn is_free(&self, key: &Key) -> bool {
        !self.rows.contains_key(key)
    }

    pub fn holder(&self, key: &Key) -> Option<TxnId> {
        Some(self.rows.get(key)?.holder.txn)
    }

    pub fn write(&self, key: &Key) -> Option<&RowWrite> {
        self.rows.get(key)?.write.as_ref()
    }

    pub fn set_write(&mut self, key: &Key, write: RowWrite) {
        self.rows.get_mut(key).expect("the row is locked").write = Some(write);
    }

    /// Takes the lock and returns true, or joins its queue.
    pub fn acquire(&mut self, participant: &Rc<Participant>, key: &Key) -> bool {
        let lock = self.rows.entry(key.clone()).or_insert_with(|| {
            participant.keys.borrow_mut().push_back(key.clone());
            Lock::held_by(participant)
        });
        let is_held = Rc::ptr_eq(&lock.holder, participant);
        if !is_held {
            lock.queue.push_back(participant.clone());
            participant.awaited.replace(Some(key.clone()));
            participant.waiting_sweeps.set(0);
        }
        is_held
    }

    pub fn leave_queue(&mut self, participant: &Rc<Participant>) {
        if let Some(key) = participant.awaited.take() {
            let lock = self.rows.get_mut(&key).expect("an awaited lock is held");
            lock.queue.retain(|waiter| !Rc::ptr_eq(waiter, participant));
        }
    }

    /// Whether the row is locked by a transaction that may yet wait for other locks.
    pub fn is_held_by_writing(&self, key: &Key) -> bool {
        (self.rows.get(key)).is_some_and(|lock| lock.holder.home().is_none())
    }

    /// Keeps the participant's locks on the rows that `steps` changes, and gives back the others.
    pub fn install(&mut self, participant: &Participant, mut steps: HashMap<Key, Vec<Step>>) {
        for key in participant.keys.take() {
            let mut earlier = steps.remove(&key).unwrap_or_default();
            let write = self.rows.get_mut(&key).and_then(|lock| lock.write.as_mut());
            if let (Some(write), Some(last)) = (write, earlier.pop()) {
                (write.earlier, write.last) = (earlier, last);
                participant.keys.borrow_mut().push_back(key);
            } else {
                self.pass_on(key);
            }
        }
    }

    /// Gives back the lock that `participant` has just taken, and did not need.
    pub fn release_newest(&mut self, participant: &Participant) {
        let key = participant.keys.borrow_mut().pop_back();
        self.pass_on(key.expect("it holds a lock"));
    }

    pub fn release_oldest(&mut self, participant: &Participant, rows: usize) {
        for key in participant.keys.borrow_mut().drain(..rows) {
            self.pass_on(key);
        }
    }

    /// Forgets a participant that has nothing in the log, and releases all that it holds.
    pub fn dismiss(&mut self, participant: &Rc<Participant>, why: Refusal) {
        if matches!(participant.stage(), Stage::Gone(_)) {
            return;
        }
        assert!(participant.parts.borrow().is_empty());
        self.leave_queue(participant);
        for key in participant.keys.take() {
            self.pass_on(key);
        }
        self.participants.remove(&participant.txn);
        participant.enter(Stage::Gone(why));
    }

    fn pass_on(&mut self, key: Key) {
        let mut lock = self.rows.remove(&key).expect("a held key has a lock");
        if let Some(next) = lock.queue.pop_front() {
            next.awaited.take();
            next.keys.borrow_mut().push_back(key.clone());
            next.changed.notify();
            (lock.holder, lock.write) = (next, None);
            self.rows.insert(key, lock);
        }
    }
}
