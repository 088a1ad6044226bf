//! Lets a [`Reader`] go on showing its transaction's own writes as they were when it was made.
//!
//! A reader keeps the transaction's progress at each shard as of that moment, and its reads show it.
//! Each later write says which such counts are still wanted, and the shard keeps what it overwrites.
//! So opening and closing a view sends nothing.

use base::TableId;

use crate::transaction::open_views::ReadView;
use crate::{OwnWrites, Reader, Transaction};

impl Transaction {
    /// As [`keep_view`](Self::keep_view), for every table.
    pub fn keep_whole_view(&mut self, reader: &Reader) -> Option<ReadView> {
        self.keep_view(reader, &reader.written_tables)
    }

    /// Keeps from `reader` all later writes to `tables`. Nothing may have been written since it was
    /// made. `None` if it ignores the transaction's writes to those anyway.
    pub fn keep_view(&mut self, reader: &Reader, tables: &[TableId]) -> Option<ReadView> {
        let is_seen = |table: &TableId| reader.own_writes_to(*table) == OwnWrites::Seen;
        let tables = Vec::from_iter(tables.iter().copied().filter(is_seen));
        if tables.is_empty() {
            return None;
        }
        Some(self.views.open(reader.progress.clone(), tables))
    }
}
