//! The savepoints that are in force in a transaction. [`crate::savepoints`] sets them and rolls back to them.

use std::rc::Rc;

use base::{SharedCell, SlotRange};
use protocol::{self, Savepoint};

use super::parts::Reach;
use crate::change_log::LogPosition;
use crate::read_set::ReadSet;

#[derive(Default)]
pub struct Savepoints {
    pub(crate) last_set: Savepoint,
    /// Outermost first.
    pub(crate) levels: Vec<Level>,
    pub activity: Activity,
    /// A rollback that is running, or has been dropped. The next one repeats it first.
    pub(crate) unfinished: Option<(Vec<SlotRange>, Savepoint)>,
}

/// Whether the transaction knows how far it has got at each shard.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Activity {
    #[default]
    Settled,
    /// A write is running, or has failed or been dropped. Only a rollback can follow.
    Writing,
    /// The same of a rollback. Nothing can follow one that has failed.
    Rewinding,
}

pub(crate) struct Level {
    pub(crate) savepoint: Savepoint,
    /// Where it has written since, but for what later levels account for.
    pub(crate) touched: Vec<SlotRange>,
    pub(crate) has_changed_rows: bool,
    pub(crate) reach: Reach,
    pub(crate) log: LogPosition,
    pub(crate) has_row_locks: bool,
    /// The rows that it has read and kept locked since. A rollback leaves them merely read.
    pub(crate) guarded_reads: Rc<SharedCell<ReadSet>>,
}

impl Savepoints {
    pub fn in_force(&self) -> Option<protocol::Savepoints> {
        Some(protocol::Savepoints {
            outermost: self.levels.first()?.savepoint,
            innermost: self.levels.last()?.savepoint,
        })
    }

    pub fn touch(&mut self, ranges: impl Iterator<Item = SlotRange>) {
        if let Some(Level { touched, .. }) = self.levels.last_mut() {
            touched.extend(ranges);
            touched.sort_unstable_by_key(|it| (it.first, it.last));
            touched.dedup();
        }
    }

    /// Where to note a row that is read and kept locked, if a rollback could release it.
    pub fn guarded_reads(&self) -> Option<&Rc<SharedCell<ReadSet>>> {
        Some(&self.levels.last()?.guarded_reads)
    }

    /// Outermost first.
    pub(crate) fn log_positions(&mut self) -> impl DoubleEndedIterator<Item = &mut LogPosition> {
        self.levels.iter_mut().map(|it| &mut it.log)
    }

    pub(crate) fn keep(&mut self, count: usize) {
        let released = self.levels.split_off(count);
        self.touch(released.iter().flat_map(|it| &it.touched).copied());
        if let Some(guarded_reads) = self.guarded_reads() {
            let mut read_set = guarded_reads.borrow_mut();
            (released.iter()).for_each(|level| read_set.absorb(level.guarded_reads.take()));
        }
    }
}
