//! The [views](crate::views) of its own earlier writes that a transaction keeps for its open readers.

use std::rc::{Rc, Weak};

use base::{SlotRange, TableId};
use protocol::ReadViews;

use crate::shard_progress::ShardProgress;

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
    /// Opens a view of the writes to `tables` that had been made by `progress`.
    pub fn open(&mut self, progress: ShardProgress, tables: Vec<TableId>) -> ReadView {
        let view = Rc::new(View { progress, tables });
        self.0.retain(|it| it.strong_count() > 0);
        self.0.push(Rc::downgrade(&view));
        ReadView { _open: view }
    }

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
