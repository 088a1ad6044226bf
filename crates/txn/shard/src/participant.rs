//! One transaction's stay at one leader.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use base::{Key, Signal, Slot, TableId, Timestamp, TxnId};
use oracle::Ticket;
use protocol::{Caller, Edit, Effect, Mode, Principals, Progress, Refusal, Stay, Written};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::footprint::Footprint;
use crate::journal::Journal;
use crate::locks::{Adder, PinnedKeys, Place, Vigil};
use crate::own_history::OwnHistory;

pub struct Participant {
    pub txn: TxnId,
    /// It outlives a leader only by a bequest.
    pub stay: Cell<Stay>,
    stage: RefCell<Stage>,
    /// The rows that it is the writer of and has not spilled, oldest first.
    pub keys: RefCell<SmallVec<[Key; 1]>>,
    pub pinned: RefCell<PinnedKeys>,
    /// The tables in which it has taken the strongest lock on any row. See [`crate::owners`].
    pub owned_tables: RefCell<BTreeSet<TableId>>,
    pub journal: RefCell<Journal>,
    pub history: RefCell<OwnHistory>,
    /// The number of the part that holds its writes and pins, once that is on its way to the log.
    pub part: Cell<Option<u32>>,
    /// The tallies that it has added to.
    pub additions: RefCell<SmallVec<[Addition; 1]>>,
    /// The lock that it is queued for.
    pub awaited: RefCell<Option<(Key, Mode)>>,
    /// Or the transaction whose spilled or blanketed row it waits for, that row, and the mode it wants.
    pub behind: RefCell<Option<Box<(TxnId, Key, Mode)>>>,
    /// Why its wait has been ended for it.
    pub turned_away: Cell<Option<Box<Refusal>>>,
    /// What else holds locks for its session.
    pub companions: RefCell<Option<Arc<[TxnId]>>>,
    /// Whether it will never prepare, so that the cutoff does not concern it.
    pub is_standing: Cell<bool>,
    pub seniority: Cell<TxnId>,
    /// How many write requests it has begun.
    pub writes: Cell<u32>,
    /// How many copies of write requests have arrived.
    pub copies: Cell<u64>,
    pub last_write: RefCell<LastWrite>,
    pub footprint: Footprint,
    /// Bytes used by its pins, its journal and its history.
    pub notes_footprint: Footprint,
    pub fingerprints_footprint: Footprint,
    /// Sweeps since its coordinator was last heard from.
    pub silent_sweeps: Cell<u32>,
    /// Whether its coordinator has been heard from since its first write. Until then that may be a
    /// late copy, of a transaction that is over and so can be in no deadlock.
    pub is_known_to_live: Cell<bool>,
    /// Sweeps since it began to wait.
    pub waiting_sweeps: Cell<u32>,
    /// Whether its wait may be refused for a crowd. One for an advisory lock is meant to be long.
    pub minds_crowds: Cell<bool>,
    /// How long its wait may last, if it is then ended by evicting whoever holds the row.
    pub evicts_after: Cell<Option<Duration>>,
    /// The principals whom it may evict, unless it may evict anyone.
    pub evictable: RefCell<Option<Arc<[u32]>>>,
    pub principals: Cell<Principals>,
    pub vigil: Cell<Vigil>,
    pub changed: Signal,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Stage {
    /// Its writes are only in memory. It has no commit timestamp yet, so readers ignore them.
    Writing,
    /// It will never prepare, and keeps its locks only for its rerun. Its requests get this refusal.
    Failed(Refusal),
    /// From here on only the oracle can say how it ends. Its writes are being logged.
    Preparing { ticket: Ticket },
    /// Its writes are all in the log.
    Prepared { ticket: Ticket },
    /// Its outcome is being applied.
    Finishing { ticket: Ticket },
    /// It holds nothing any more. Requests that were waiting get this refusal.
    Gone(Refusal),
}

/// What its latest write request has done, for a copy that comes again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LastWrite {
    pub rows: Vec<(Slot, Written)>,
    pub course: Course,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub enum Course {
    #[default]
    Running,
    /// It stopped with an earlier leader, and its next copy goes on from there.
    Interrupted,
    Done,
    /// It failed under a savepoint.
    Refused(Box<Refusal>),
    /// It is done, and its coordinator has the answer. Nobody waits for that of a late copy.
    Forgotten,
}

impl LastWrite {
    /// The size of the rows that it sends back.
    pub fn echoed_bytes(&self) -> usize {
        let rows = self.rows.iter().filter_map(|(_, it)| it.row());
        rows.map(|row| row.len()).sum()
    }

    pub fn written(&self) -> Result<Vec<Written>, Refusal> {
        match self.course {
            Course::Forgotten => Err(Refusal::LocksLost),
            _ => Ok(self.rows.iter().map(|(_, it)| it.clone()).collect()),
        }
    }

    pub fn answer(&self) -> Option<Result<Vec<Written>, Refusal>> {
        match &self.course {
            Course::Running | Course::Interrupted => None,
            Course::Done | Course::Forgotten => Some(self.written()),
            Course::Refused(why) => Some(Err(Refusal::clone(why))),
        }
    }

    /// As another leader should find it.
    pub fn interrupted(&self) -> Self {
        let course = match &self.course {
            Course::Running => Course::Interrupted,
            course => course.clone(),
        };
        let rows = match course {
            Course::Refused(_) => Vec::new(),
            _ => self.rows.clone(),
        };
        Self { rows, course }
    }
}

pub struct Addition {
    pub key: Key,
    pub place: Place,
    pub adder: Adder,
    /// Each addition is logged as a part of its own, since each is folded in its own time.
    pub part: Option<u32>,
}

impl Participant {
    pub fn new(txn: TxnId, stay: Stay) -> Self {
        Self {
            txn,
            stay: stay.into(),
            stage: Stage::Writing.into(),
            keys: RefCell::default(),
            pinned: RefCell::default(),
            owned_tables: RefCell::default(),
            journal: RefCell::default(),
            history: RefCell::default(),
            part: Cell::default(),
            additions: RefCell::default(),
            awaited: RefCell::default(),
            behind: RefCell::default(),
            turned_away: Cell::default(),
            companions: RefCell::default(),
            is_standing: Cell::default(),
            seniority: txn.into(),
            writes: Cell::default(),
            copies: Cell::default(),
            last_write: RefCell::default(),
            footprint: Footprint::of_rows(),
            notes_footprint: Footprint::default(),
            fingerprints_footprint: Footprint::default(),
            silent_sweeps: Cell::default(),
            is_known_to_live: Cell::default(),
            waiting_sweeps: Cell::default(),
            minds_crowds: Cell::default(),
            evicts_after: Cell::default(),
            evictable: RefCell::default(),
            principals: Cell::default(),
            vigil: Cell::default(),
            changed: Signal::default(),
        }
    }

    pub fn stage(&self) -> Stage {
        self.stage.borrow().clone()
    }

    pub fn enter(&self, stage: Stage) {
        self.stage.replace(stage);
        self.changed.notify();
    }

    /// Whether it has yet to begin to commit.
    pub fn is_running(&self) -> bool {
        matches!(*self.stage.borrow(), Stage::Writing | Stage::Failed(_))
    }

    pub fn is_earlier_run_of(&self, rerun: &Self) -> bool {
        self.txn < rerun.txn && self.seniority == rerun.seniority && !self.is_standing.get()
    }

    pub fn may_evict(&self, holder: &Self) -> bool {
        let Principals(principals) = holder.principals.get();
        let is_listed = |listed: &Arc<[u32]>| principals.iter().any(|it| listed.contains(it));
        holder.is_running() && self.evictable.borrow().as_ref().is_none_or(is_listed)
    }

    pub fn is_waiting(&self) -> bool {
        self.awaited.borrow().is_some() || self.behind.borrow().is_some()
    }

    pub fn row_awaited_from(&self, keeper: TxnId) -> Option<Key> {
        let behind = self.behind.borrow();
        let (txn, key, _) = behind.as_deref()?;
        (*txn == keeper).then(|| key.clone())
    }

    pub fn is_companion(&self, txn: TxnId) -> bool {
        (self.companions.borrow().as_ref()).is_some_and(|companions| companions.contains(&txn))
    }

    /// The memory that its journal and its history take.
    pub fn undo_bytes(&self) -> usize {
        self.journal.borrow().bytes() + self.history.borrow().bytes()
    }

    pub fn adds_to(&self, key: &Key) -> bool {
        self.additions.borrow().iter().any(|it| it.key == *key)
    }

    pub fn additions_to(&self, key: &Key) -> usize {
        (self.additions.borrow().iter().filter(|it| it.key == *key)).count()
    }

    pub fn has_open_addition(&self, key: &Key) -> bool {
        let is_open_there = |it: &Addition| it.adder != Adder::Committing && it.key == *key;
        self.additions.borrow().iter().any(is_open_there)
    }

    /// Where it stands once it has made that many more requests than `caller` knows of.
    pub fn progress_after(&self, caller: Caller, requests: u32) -> Progress {
        let earlier = caller.progress.map_or(0, |progress| progress.writes);
        Progress {
            stay: self.stay.get(),
            writes: earlier.saturating_add(requests),
        }
    }

    /// Says how its latest request has ended.
    pub fn conclude(&self, course: Course) {
        self.last_write.borrow_mut().course = course;
        self.changed.notify();
    }

    /// Its coordinator has the answer to the write that led to `progress`.
    pub fn drop_answer(&self, Progress { stay, writes }: Progress) {
        let mut last_write = self.last_write.borrow_mut();
        let is_last = writes == self.writes.get() || base::planted!("drop-a-later-answer");
        if stay == self.stay.get() && is_last && matches!(last_write.course, Course::Done) {
            (last_write.rows, last_write.course) = (Vec::new(), Course::Forgotten);
        }
    }

    /// The number of the next part that it logs.
    pub fn next_part(&self) -> u32 {
        let additions = self.additions.borrow();
        let last_addition = additions.iter().filter_map(|it| it.part).max();
        last_addition
            .max(self.part.get())
            .map_or(0, |last| last + 1)
    }

    pub fn note_addition(&self, key: Key, place: Place, adder: Adder) {
        let part = None;
        (self.additions.borrow_mut()).push(Addition {
            key,
            place,
            adder,
            part,
        });
    }

    /// One of its changes as a reader must heed it, unless it is sure to commit above the reader's
    /// snapshot: it commits above its ticket, and above any snapshot read before it prepared.
    pub fn edit_for(&self, snapshot: Timestamp, effect: impl FnOnce() -> Effect) -> Option<Edit> {
        let ticket = match *self.stage.borrow() {
            Stage::Preparing { ticket }
            | Stage::Prepared { ticket }
            | Stage::Finishing { ticket } => ticket,
            Stage::Writing | Stage::Failed(_) | Stage::Gone(_) => return None,
        };
        (ticket.0 < snapshot && !base::planted!("skip-prepared-row")).then(|| Edit {
            ticket,
            effect: effect(),
        })
    }

    /// Whether that many write requests have run to their end. Having been answered is no proof:
    /// after a dismissal, a late copy of the first may be starting the transaction afresh.
    pub fn has_completed(&self, writes: u32) -> bool {
        let course = &self.last_write.borrow().course;
        let is_midway = !matches!(course, Course::Done | Course::Forgotten);
        writes <= self.writes.get().saturating_sub(is_midway.into())
    }

    pub fn check_writing(&self) -> Result<(), Refusal> {
        match &*self.stage.borrow() {
            Stage::Writing => Ok(()),
            Stage::Failed(why) | Stage::Gone(why) => Err(why.clone()),
            _ => Err(Refusal::LocksLost),
        }
    }

    /// Waits until `found` returns something, for as long as the transaction is writing.
    pub async fn while_writing<T>(&self, found: impl Fn() -> Option<T>) -> Result<T, Refusal> {
        let attempt = || self.check_writing().map(|()| found()).transpose();
        self.changed.wait_for(attempt).await
    }
}
