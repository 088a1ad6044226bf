//! What a home's leader knows of the transactions that have no logged decision yet.
//!
//! Telling a reader "not committed" binds the home: the writer must then commit above that reader's
//! snapshot. The note of it needs no log entry. The snapshot is within this leader's lease, and a
//! successor commits nothing within that.

use std::cell::{Cell, RefCell};

use base::{HashMap, HashSet, Signal, Timestamp, TxnId};

/// With more notes than this, they all become one note that binds every transaction.
const MAX_NOTES: usize = 4096;

pub struct Undecided {
    /// No transaction may commit at or below this.
    floor: Cell<Timestamp>,
    /// No transaction may commit at or below its note.
    notes: RefCell<HashMap<TxnId, Timestamp>>,
    deciding: RefCell<HashSet<TxnId>>,
    decided: Signal,
}

impl Undecided {
    pub fn above(floor: Timestamp) -> Self {
        Self {
            floor: floor.into(),
            notes: RefCell::default(),
            deciding: RefCell::default(),
            decided: Signal::default(),
        }
    }

    /// Waits until no decision on `txn` is on its way to the log.
    pub async fn at_rest(&self, txn: TxnId) {
        let is_at_rest = || !self.deciding.borrow().contains(&txn);
        self.decided.wait_until(is_at_rest).await;
    }

    /// Binds `txn` to commit above `snapshot`, if at all.
    pub fn note(&self, txn: TxnId, snapshot: Timestamp) {
        let mut notes = self.notes.borrow_mut();
        let note = notes.entry(txn).or_default();
        *note = snapshot.max(*note);
        // Only a decision removes a note, and a transaction that fails to prepare never gets one.
        if notes.len() > MAX_NOTES {
            let notes = notes.drain().map(|(_, note)| note);
            self.floor.set(notes.fold(self.floor.get(), Ord::max));
        }
    }

    /// Holds back questions and rival decisions on `txn`, and returns what it must commit above.
    pub fn begin_deciding(&self, txn: TxnId) -> Timestamp {
        assert!(self.deciding.borrow_mut().insert(txn));
        let note = self.notes.borrow_mut().remove(&txn);
        self.floor.get().max(note.unwrap_or_default())
    }

    pub fn end_deciding(&self, txn: TxnId) {
        self.deciding.borrow_mut().remove(&txn);
        self.decided.notify();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_still_binds_after_it_is_crowded_out() {
        let undecided = Undecided::above(Timestamp::ZERO);
        let txn = |number: usize| TxnId(Timestamp(number as u64));
        undecided.note(txn(0), Timestamp(9000));
        (1..2 * MAX_NOTES).for_each(|number| undecided.note(txn(number), Timestamp(1)));
        assert!(undecided.notes.borrow().len() <= MAX_NOTES);
        assert_eq!(undecided.begin_deciding(txn(0)), Timestamp(9000));
    }
}
