//! Lets a [`Reader`] go on showing its transaction's own writes as they were when it was made.
//!
//! A reader keeps the transaction's progress at each shard as of that moment, and its reads show it.
//! Each later write says which such counts are still wanted, and the shard keeps what it overwrites.
//! So opening and closing a view sends nothing.

use std::rc::{Rc, Weak};

use base::{SlotRange, TableId};
use protocol::ReadViews;

use crate::shard_progress::ShardProgress;
use crate::{OwnWrites, Reader, Transaction};

/// Dropping its last clone closes the view. It must be dropped by any rollback to a savepoint set before it.
#[derive(Clone)]
pub struct ReadView {
    _open: Rc<View>,
}

struct View {
    progress: ShardProgress,
    tables: Vec<TableId>,
}

#[derive(Default)]
pub struct OpenViews(Vec<Weak<View>>);

impl OpenViews {
    /// Those that can see anything of the transaction's in `slots`.
    pub fn at(&self, slots: SlotRange) -> Option<Box<ReadViews>> {
        let mut all: Option<Box<ReadViews>> = None;
        for view in self.0.iter().filter_map(Weak::upgrade) {
            let Some(writes) = view.progress.get(slots).map(|it| it.writes) else {
                continue;
            };
            let all = all.get_or_insert_with(|| {
                Box::new(ReadViews {
                    oldest: writes,
                    newest: writes,
                    tables: Vec::new(),
                })
            });
            (all.oldest, all.newest) = (all.oldest.min(writes), all.newest.max(writes));
            for table in &view.tables {
                if !all.tables.contains(table) {
                    all.tables.push(*table);
                }
            }
        }
        all
    }
}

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
        let progress = reader.progress.clone();
        let view = Rc::new(View { progress, tables });
        self.views.0.retain(|it| it.strong_count() > 0);
        self.views.0.push(Rc::downgrade(&view));
        Some(ReadView { _open: view })
    }
}
