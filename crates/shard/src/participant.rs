//! One transaction's stay at one leader.

use std::cell::{Cell, RefCell};

use base::{Key, Signal, Slot, Term, Timestamp, TxnId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::footprint::Footprint;
use crate::locks::{Place, Vigil};
use crate::protocol::{Edit, Effect, Refusal, Written};

pub struct Participant {
    pub txn: TxnId,
    /// The term in which it began. It outlives that only by a bequest.
    pub term: Cell<Term>,
    stage: RefCell<Stage>,
    /// The rows that it has locked and not spilled, oldest first.
    pub keys: RefCell<SmallVec<[Key; 1]>>,
    /// The number of the part that holds its writes, once that is on its way to the log.
    pub part: Cell<Option<u32>>,
    /// The tallies that it has added to.
    pub additions: RefCell<SmallVec<[Addition; 1]>>,
    /// The lock that it is queued for.
    pub awaited: RefCell<Option<Key>>,
    /// Or the transaction whose spilled row it waits for.
    pub behind: Cell<Option<TxnId>>,
    pub seniority: Cell<TxnId>,
    /// How many write requests it has begun.
    pub writes: Cell<u32>,
    /// How many copies of write requests have arrived.
    pub copies: Cell<u64>,
    pub last_write: RefCell<LastWrite>,
    pub footprint: Footprint,
    /// Sweeps since its coordinator was last heard from.
    pub silent_sweeps: Cell<u32>,
    /// Sweeps since it began to wait.
    pub waiting_sweeps: Cell<u32>,
    pub vigil: Cell<Vigil>,
    pub changed: Signal,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Stage {
    /// Its writes are only in memory. It has no commit timestamp yet, so readers ignore them.
    Writing,
    /// It will never prepare, and keeps its locks only for its rerun. Its requests get this refusal.
    Failed(Refusal),
    /// From here on only its home can say how it ends. Its writes are being logged.
    Preparing { home: Slot },
    /// Its writes are all in the log.
    Prepared { home: Slot },
    /// Its outcome is being asked for, or applied.
    Finishing { home: Slot },
    /// It holds nothing any more. Requests that were waiting get this refusal.
    Gone(Refusal),
}

/// What its latest write request has done, for a copy that comes again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LastWrite {
    pub rows: Vec<(Slot, Written)>,
    pub course: Course,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Course {
    #[default]
    Running,
    /// It stopped with an earlier leader, and its next copy goes on from there.
    Interrupted,
    Done,
}

impl LastWrite {
    pub fn answer(&self) -> Option<Vec<Written>> {
        let rows = self.rows.iter().map(|(_, written)| written.clone());
        (self.course == Course::Done).then(|| rows.collect())
    }

    /// As another leader should find it.
    pub fn interrupted(&self) -> Self {
        let course = match self.course {
            Course::Running | Course::Interrupted => Course::Interrupted,
            Course::Done => Course::Done,
        };
        let rows = self.rows.clone();
        Self { rows, course }
    }
}

pub struct Addition {
    pub key: Key,
    pub place: Place,
    /// Each addition is logged as a part of its own, since each is folded in its own time.
    pub part: Option<u32>,
}

impl Participant {
    pub fn new(txn: TxnId, term: Term) -> Self {
        Self {
            txn,
            term: term.into(),
            stage: Stage::Writing.into(),
            keys: RefCell::default(),
            part: Cell::default(),
            additions: RefCell::default(),
            awaited: RefCell::default(),
            behind: Cell::default(),
            seniority: txn.into(),
            writes: Cell::default(),
            copies: Cell::default(),
            last_write: RefCell::default(),
            footprint: Footprint::default(),
            silent_sweeps: Cell::default(),
            waiting_sweeps: Cell::default(),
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

    /// The number of the next part that it logs.
    pub fn next_part(&self) -> u32 {
        let additions = self.additions.borrow();
        let last_addition = additions.iter().filter_map(|it| it.part).max();
        last_addition
            .max(self.part.get())
            .map_or(0, |last| last + 1)
    }

    pub fn note_addition(&self, key: Key, place: Place) {
        let part = None;
        (self.additions.borrow_mut()).push(Addition { key, place, part });
    }

    /// One of its changes as a reader must heed it, unless it is sure to commit above the reader's
    /// snapshot: it commits above its own start, and above any snapshot read before it prepared.
    pub fn edit_for(&self, snapshot: Timestamp, effect: impl FnOnce() -> Effect) -> Option<Edit> {
        let home = match *self.stage.borrow() {
            Stage::Preparing { home } | Stage::Prepared { home } | Stage::Finishing { home } => {
                home
            }
            Stage::Writing | Stage::Failed(_) | Stage::Gone(_) => return None,
        };
        (self.txn.start() < snapshot && !base::planted!("skip-prepared-row")).then(|| Edit {
            writer: self.txn,
            home,
            effect: effect(),
        })
    }

    /// Whether that many write requests have run to their end. Having been answered is no proof:
    /// after a dismissal, a late copy of the first may be starting the transaction afresh.
    pub fn has_completed(&self, writes: u32) -> bool {
        let is_midway = self.last_write.borrow().course != Course::Done;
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
