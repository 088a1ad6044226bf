//! Gathers what one request wants of the changes that it passes.

use base::{Key, TableId};
use protocol::changes::{ChangeRef, Cursor, ReadChanges};

/// A page ends once it has passed this many times its size, however little of that was wanted.
const MAX_PASSED_PAGES: usize = 4;

pub struct PageBuilder<'a> {
    request: &'a ReadChanges,
    bytes: Vec<u8>,
    passed_bytes: usize,
}

/// Encoded changes, and the place that follows them.
pub type Filled = (Vec<u8>, Cursor);

impl<'a> PageBuilder<'a> {
    pub fn new(request: &'a ReadChanges) -> Self {
        Self {
            request,
            bytes: Vec::new(),
            passed_bytes: 0,
        }
    }

    pub fn is_full(&self) -> bool {
        let passed_pages = self.passed_bytes / MAX_PASSED_PAGES;
        self.bytes.len().max(passed_pages) > self.request.page_bytes
    }

    pub fn pass(&mut self, mut change: ChangeRef<'_>) {
        self.passed_bytes += size_of::<ChangeRef>() + change.key.len();
        if self.wants(&change) {
            change.before.take_if(|_| self.request.omits_old_rows);
            change.append_to(&mut self.bytes);
        }
    }

    pub fn end_at(self, next: Cursor) -> Filled {
        (self.bytes, next.max(self.request.from.clone()))
    }

    fn wants(&self, change: &ChangeRef<'_>) -> bool {
        let table = (change.key.first_chunk()).map(|id| TableId(u64::from_be_bytes(*id)));
        let is_commit = |table| match table {
            // Or each reader's progress would be news for every reader.
            TableId::HISTORY_HOLDS => false,
            TableId::TRANSACTION_IDS => false,
            _ if TableId::is_temporary(table) => false,
            // Garbage collection deletes these, outside any transaction.
            TableId::TABLE_TOMBSTONES => change.after.is_some(),
            // These never have rows.
            TableId::MOVE_MARKERS => true,
            _ => change.before.or(change.after).is_some(),
        };
        let is_skipped = |table| self.request.skipped_tables.binary_search(&table).is_ok();
        table.is_some_and(|it| is_commit(it) && !is_skipped(it))
            && Key::slot_in(change.key).is_some_and(|it| self.request.slots.contains(it))
    }
}
