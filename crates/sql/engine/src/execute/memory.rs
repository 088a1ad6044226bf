//! Counts the memory of the rows that an operator keeps, against its statement's budget.

use resources::Share;
use types::{SqlError, Value, row};

use super::{Context, Row};

/// What a row costs a hash table beyond its values: such a table is half empty when it has just
/// grown, and is held twice while it grows.
const HASH_ENTRY_BYTES: usize = 96;

/// Counts rows as they are kept. It is a [`Share`] that only grows.
#[derive(Default)]
pub struct MemoryReservation {
    bytes: usize,
    share: Share,
}

impl MemoryReservation {
    /// Counts a row. It is only [`MemoryReservation::check`] that can fail.
    pub fn add(&mut self, row: &Row) {
        let spare = row.capacity() - row.len();
        self.bytes += row::held_bytes(row) + spare * size_of::<Value>();
    }

    /// Counts a row that is a key in a hash table.
    pub fn add_key(&mut self, key: &Row) {
        self.add(key);
        self.bytes += HASH_ENTRY_BYTES;
    }

    /// Counts a value, and a place for it in a list and in a row.
    pub fn add_value(&mut self, value: &Value) {
        self.bytes += size_of::<Value>() + value.size_bytes();
    }

    pub fn check(&mut self, cx: &Context<'_>) -> Result<(), SqlError> {
        cx.hold(&mut self.share, self.bytes)
    }

    /// Checks it, for a holder that may be able to go to disk. Such a one leaves a quarter of the
    /// statement's memory to those that cannot.
    pub fn must_spill(&mut self, cx: &Context<'_>, can_spill: bool) -> Result<bool, SqlError> {
        let checked = self.check(cx);
        if !can_spill {
            return checked.map(|()| false);
        }
        let in_statement = cx.run.kept.held_bytes.get();
        let is_crowded = in_statement > cx.executor.settings.max_held_bytes / 4 * 3;
        Ok(checked.is_err() || (is_crowded && self.bytes > cx.executor.spill.run_bytes))
    }

    pub fn keep(&mut self, cx: &Context<'_>, rows: &[Row]) -> Result<(), SqlError> {
        rows.iter().for_each(|row| self.add(row));
        self.check(cx)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What it holds that is too little to have a share.
    pub fn uncounted_bytes(&self) -> usize {
        self.bytes.saturating_sub(self.share.bytes())
    }
}
