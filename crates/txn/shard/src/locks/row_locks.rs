//! A transaction's row locks as a whole: how they are logged, and what becomes of too many.
//!
//! A row lock has no row to spill. So once they take too much memory, those in each table give way to
//! one *range lock* over the keys from the first to the last. A range lock keeps newcomers from the rows
//! whose [fingerprints](super::Fingerprints) it has, and disturbs nobody who is there already. It grants
//! nothing: its holder goes on locking rows one by one.
//!
//! The log is told of range locks much sooner, to keep a prepare short. Only a leader that inherits the
//! prepared transaction goes by those, and only until it has heard the outcome.

use std::rc::Rc;

use base::{Key, KeySpan, Slot, TxnId};
use protocol::Mode;
use serde::{Deserialize, Serialize};

use super::participant::Participant;
use super::{Fingerprints, Held, Locks, Shelves, Want};

#[derive(Clone, Serialize, Deserialize)]
pub struct RangeLock {
    mode: Mode,
    /// One for each table.
    spans: Vec<KeySpan>,
}

/// All of one transaction's, for the log or for a handover state.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RowLocks {
    rows: Vec<(Key, Mode)>,
    range_locks: Vec<RangeLock>,
}

/// The keys that one transaction has locked, oldest first.
#[derive(Default)]
pub struct RowLockKeys {
    keys: Vec<Key>,
    key_bytes: usize,
}

impl RowLockKeys {
    pub fn keys(&self) -> &[Key] {
        &self.keys
    }

    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    pub(super) fn push(&mut self, key: Key) {
        self.key_bytes += key.as_bytes().len();
        self.keys.push(key);
    }

    pub(super) fn remove(&mut self, place: usize) {
        self.key_bytes -= self.keys.remove(place).as_bytes().len();
    }
}

impl RowLocks {
    /// These row locks, or range locks that cover them if their keys take more than `max_bytes`.
    pub fn within(mut self, max_bytes: usize) -> Self {
        let key_bytes: usize = self.rows.iter().map(|(key, _)| key.as_bytes().len()).sum();
        if key_bytes > max_bytes && !base::planted!("log-every-row-lock") {
            base::rare!("shard: a prepare logs range locks in place of its row locks");
            self.escalate();
        }
        self
    }

    fn escalate(&mut self) {
        for (key, mode) in std::mem::take(&mut self.rows) {
            let place = self.range_locks.iter().position(|it| it.mode == mode);
            let place = place.unwrap_or_else(|| {
                let spans = Vec::new();
                self.range_locks.push(RangeLock { mode, spans });
                self.range_locks.len() - 1
            });
            crate::mvcc::spills::widen(&mut self.range_locks[place].spans, &key);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.range_locks.is_empty()
    }

    pub fn retain(&mut self, is_kept: impl Fn(Slot) -> bool) {
        self.rows.retain(|(key, _)| is_kept(key.slot()));
    }
}

impl Locks {
    /// Leaves out those that its own additions make needless, once they cannot be taken back.
    pub fn row_locks(&self, participant: &Participant) -> RowLocks {
        let row_locked = participant.holdings.row_locked.borrow();
        let is_needed = |key: &&Key| {
            !participant.holdings.adds_to(key) || participant.holdings.has_open_addition(key)
        };
        let needed = row_locked.keys.iter().filter(is_needed);
        let with_mode = |key: &Key| Some((key.clone(), self.held(participant.txn, key).row_lock?));
        let own = self.range_locks.iter().filter(|it| it.0 == participant.txn);
        RowLocks {
            rows: needed.filter_map(with_mode).collect(),
            range_locks: own.map(|(_, range_lock)| range_lock.clone()).collect(),
        }
    }

    /// Puts back what it held under an earlier leader.
    pub fn inherit_row_locks(&mut self, participant: &Rc<Participant>, row_locks: RowLocks) {
        for (key, mode) in row_locks.rows {
            self.seize(participant, &key, Want::RowLock(mode));
        }
        let range_locks = row_locks.range_locks.into_iter();
        (self.range_locks).extend(range_locks.map(|range_lock| (participant.txn, range_lock)));
    }

    /// The transactions of other sessions whose range locks keep `asker` from having the row in `mode`.
    pub fn range_lock_holders(
        &self,
        asker: &Participant,
        key: &Key,
        mode: Mode,
        shelves: &dyn Shelves,
    ) -> Vec<TxnId> {
        let bars = |(holder, range_lock): &&(TxnId, RangeLock)| {
            let has_key = |it: &Fingerprints| it.include(*holder, range_lock.mode, key, shelves);
            *holder != asker.txn
                && (!asker.is_companion(*holder)
                    || base::planted!("wait-behind-ones-own-range-lock"))
                && range_lock.mode.conflicts_with(mode)
                && range_lock
                    .spans
                    .iter()
                    .any(|it| it.contains(key.as_bytes()))
                && (self.fingerprints.get(holder)).is_none_or(has_key)
                && !base::planted!("ignore-a-range-lock")
        };
        let barring = self.range_locks.iter().filter(bars);
        barring.map(|(holder, _)| *holder).collect()
    }

    /// The strongest row lock of `txn`'s on the row that has given way to a range lock.
    pub fn row_lock_in_range(&self, txn: TxnId, key: &Key, shelves: &dyn Shelves) -> Option<Mode> {
        let fingerprints = self.fingerprints.get(&txn)?;
        (Mode::ALL.into_iter()).rfind(|mode| fingerprints.include(txn, *mode, key, shelves))
    }

    /// Takes the row from under its range locks, if they hold more of it than `most`.
    pub fn uncover(
        &mut self,
        participant: &Rc<Participant>,
        key: &Key,
        most: Option<Mode>,
        shelves: &dyn Shelves,
    ) {
        let Some(fingerprints) = self.fingerprints.get_mut(&participant.txn) else {
            return;
        };
        let mut was_covered = false;
        for mode in Mode::ALL.into_iter().filter(|mode| Some(*mode) > most) {
            if fingerprints.include(participant.txn, mode, key, shelves) {
                fingerprints.remove(mode, key);
                was_covered = true;
            }
        }
        if let Some(mode) = most.filter(|_| was_covered) {
            // A row lock that was made stronger before it gave way left no fingerprint of its own.
            self.seize(participant, key, Want::RowLock(mode));
        }
    }

    pub fn range_locked_by(&self, txn: TxnId) -> impl Iterator<Item = &KeySpan> {
        let own = self.range_locks.iter().filter(move |it| it.0 == txn);
        own.flat_map(|(_, range_lock)| &range_lock.spans)
    }

    pub fn escalate_row_locks(&mut self, participant: &Rc<Participant>) {
        base::rare!("shard: row locks give way to a range lock");
        let mut row_locks = self.row_locks(participant);
        let fingerprints = self.fingerprints.entry(participant.txn).or_default();
        (row_locks.rows.iter()).for_each(|(key, mode)| fingerprints.add(*mode, key));
        row_locks.escalate();
        (self.range_locks).retain(|(holder, _)| *holder != participant.txn);
        self.inherit_row_locks(participant, row_locks);
        self.release_row_locks(participant);
    }

    pub(super) fn release_row_locks(&mut self, participant: &Rc<Participant>) {
        let (row_lock, write) = (None, Some(Mode::Update));
        for key in participant.holdings.row_locked.take().keys {
            self.amend(key, |it| {
                it.holders.lower(participant, Held { row_lock, write })
            });
        }
    }

    pub(super) fn lift_range_locks(&mut self, txn: TxnId) {
        if !self.fingerprints.is_empty() {
            self.fingerprints.remove(&txn);
        }
        if self.range_locks.iter().any(|(holder, _)| *holder == txn) {
            self.range_locks.retain(|(holder, _)| *holder != txn);
            self.releases.note_all();
            self.wake_behind(txn);
        }
    }
}
