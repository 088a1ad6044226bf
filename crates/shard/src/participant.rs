//! One transaction's stay at one leader.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use base::{Key, Signal, TxnId};

use crate::locks::Place;
use crate::protocol::{Arbiter, Edit, Effect, Outcome, Refusal, Written};

pub struct Participant {
    pub txn: TxnId,
    stage: RefCell<Stage>,
    /// The rows that it has locked, oldest first.
    pub keys: RefCell<VecDeque<Key>>,
    /// Its parts that are in the log or on their way there. They cover `keys` from the front.
    pub parts: RefCell<VecDeque<LoggedPart>>,
    /// The tallies that it has added to.
    pub additions: RefCell<Vec<Addition>>,
    /// The lock that it is queued for.
    pub awaited: RefCell<Option<Key>>,
    /// How many write requests it has begun.
    pub writes: Cell<u32>,
    /// How many copies of write requests have arrived.
    pub copies: Cell<u64>,
    /// The answer to its last write request, once there is one, for a copy that comes again.
    pub last_written: RefCell<Option<Vec<Written>>>,
    pub size_bytes: Cell<usize>,
    /// Sweeps since its coordinator was last heard from.
    pub silent_sweeps: Cell<u32>,
    /// Sweeps since it began to wait for `awaited`.
    pub waiting_sweeps: Cell<u32>,
    pub changed: Signal,
}

#[derive(Clone, Debug)]
pub enum Stage {
    /// Its writes are only in memory. It has no commit timestamp yet, so readers ignore them.
    Writing,
    /// From here on only its arbiter can say how it ends. Its writes are being logged.
    Preparing(Arbiter),
    /// Its writes are all in the log.
    Prepared(Arbiter),
    /// Its outcome is being applied.
    Finishing(Arbiter, Outcome),
    /// It holds nothing any more. Requests that were waiting get this refusal.
    Gone(Refusal),
}

#[derive(Clone, Copy)]
pub struct LoggedPart {
    pub number: u32,
    pub rows: usize,
}

pub struct Addition {
    pub key: Key,
    pub place: Place,
    /// Each addition is logged as a part of its own, since each is folded in its own time.
    pub part: Option<u32>,
}

impl Participant {
    pub fn new(txn: TxnId) -> Self {
        Self {
            txn,
            stage: Stage::Writing.into(),
            keys: RefCell::default(),
            parts: RefCell::default(),
            additions: RefCell::default(),
            awaited: RefCell::default(),
            writes: Cell::default(),
            copies: Cell::default(),
            last_written: RefCell::default(),
            size_bytes: Cell::default(),
            silent_sweeps: Cell::default(),
            waiting_sweeps: Cell::default(),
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

    pub fn note_addition(&self, key: Key, place: Place) {
        let part = None;
        (self.additions.borrow_mut()).push(Addition { key, place, part });
    }

    /// One of its changes as a reader must heed it, unless it is sure to commit above the reader's
    /// snapshot: it commits above its own start, and above any snapshot read before it prepared.
    pub fn edit_for(&self, reader: TxnId, effect: impl FnOnce() -> Effect) -> Option<Edit> {
        let arbiter = match &*self.stage.borrow() {
            // This shard's own answer is known, so the reader need not come back for it.
            Stage::Prepared(Arbiter::Witnesses(keys)) => Arbiter::Witnesses(keys[1..].into()),
            Stage::Preparing(arbiter) | Stage::Prepared(arbiter) | Stage::Finishing(arbiter, _) => {
                arbiter.clone()
            }
            Stage::Writing | Stage::Gone(_) => return None,
        };
        (self.txn < reader && !base::planted!("skip-prepared-row")).then(|| Edit {
            writer: self.txn,
            arbiter,
            effect: effect(),
        })
    }

    /// Whether that many write requests have run to their end. Having been answered is no proof:
    /// after a dismissal, a late copy of the first may be starting the transaction afresh.
    pub fn has_completed(&self, writes: u32) -> bool {
        let is_midway = self.last_written.borrow().is_none();
        writes <= self.writes.get().saturating_sub(is_midway.into())
    }

    pub fn check_writing(&self) -> Result<(), Refusal> {
        match &*self.stage.borrow() {
            Stage::Writing => Ok(()),
            Stage::Gone(why) => Err(why.clone()),
            _ => Err(Refusal::LocksLost),
        }
    }

    /// Waits until `found` returns something, for as long as the transaction is writing.
    pub async fn while_writing<T>(&self, found: impl Fn() -> Option<T>) -> Result<T, Refusal> {
        let attempt = || self.check_writing().map(|()| found()).transpose();
        self.changed.wait_for(attempt).await
    }
}
