//! A leader works out what each open spill is to one reader.

use protocol::{Caller, Effect};

use super::Leader;
use crate::mvcc::visibility::{Standing, Visibility};

impl Leader {
    pub fn visibility(&self, reader: Caller) -> Visibility {
        let (spills, locks) = (self.spills.borrow(), self.locks.borrow());
        let standing = |txn| {
            if txn == reader.txn && reader.progress.is_some() {
                return Standing::Own;
            }
            let writer = locks.participant(txn);
            let edit = writer.and_then(|it| it.edit_for(reader.snapshot, || Effect::Replace(None)));
            let edit = edit.filter(|_| !base::planted!("skip-a-prepared-spill"));
            edit.map_or(Standing::Ignored, Standing::Prepared)
        };
        let open = spills.open().map(|txn| (txn.start(), standing(txn)));
        let snapshot = reader.snapshot;
        let has_later =
            spills.last_commit > snapshot && !base::planted!("date-a-spill-by-its-start");
        Visibility {
            snapshot,
            open: open.collect(),
            committed: has_later.then(|| spills.committed.clone()),
        }
    }
}
