//! The newest snapshot at which each row has been read. No dated transaction may change a row at or
//! below that, or the reader would have missed it.
//!
//! Marks need no log entry. They are within this leader's lease, and a successor admits no
//! transaction within that.

use std::cell::Cell;

use base::{Key, Timestamp};

/// Rows share this many marks. A shared mark can only refuse too much, and only for a moment.
const ROW_MARKS: usize = 4096;

pub struct Marks {
    rows: Box<[Cell<Timestamp>]>,
    /// A scan marks every row, present or not.
    scanned: Cell<Timestamp>,
}

impl Marks {
    pub fn new() -> Self {
        Self {
            rows: vec![Cell::default(); ROW_MARKS].into(),
            scanned: Cell::default(),
        }
    }

    pub fn note_read(&self, key: &Key, snapshot: Timestamp) {
        self.row(key).update(|mark| mark.max(snapshot));
    }

    pub fn note_scan(&self, snapshot: Timestamp) {
        self.scanned.update(|mark| mark.max(snapshot));
    }

    pub fn last_read(&self, key: &Key) -> Timestamp {
        self.row(key).get().max(self.scanned.get())
    }

    fn row(&self, key: &Key) -> &Cell<Timestamp> {
        &self.rows[key.slot().0 as usize % ROW_MARKS]
    }
}
