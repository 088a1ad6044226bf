//! Lets a statement at the default level begin again, if it has lost a race before changing any row.
//!
//! `MERGE` reads a row, and then locks it. If the row is newer by then, the snapshot cannot
//! [move](crate::refresh), because of that very read. But the client has seen nothing of the statement.
//! So its reads are forgotten, the snapshot moves if those of earlier statements allow, and it runs again.
//!
//! Nothing is undone. It keeps its locks, as in PostgreSQL, and so cannot lose the same row twice.

use std::rc::{Rc, Weak};

use protocol::OnConflict;

use crate::Transaction;
use crate::column_read_set::ColumnReadSet;
use crate::read_set::ReadSet;
use crate::transaction::parts::{Reach, RetryPoint};

/// The earlier reads are copied for each statement, so a transaction with more than this has no retries.
const MAX_READ_BYTES: usize = 16 << 10;

impl Transaction {
    /// For a statement that is about to run. `None` if its snapshot could not move, or if the whole
    /// transaction can still be retried unseen.
    pub fn set_retry_point(&mut self) -> Option<Rc<RetryPoint>> {
        let tracker = self.snapshot.read_tracker.as_ref()?.borrow();
        let by_column = &tracker.sights.as_ref()?.read_set;
        let read_sets = by_column.each().chain([&tracker.read_set]);
        let is_worthwhile = (self.on_conflict, self.reach) == (OnConflict::Fail, Reach::Rows)
            && !tracker.is_fixed
            // An older cursor would keep the rows that it had read for the failed run.
            && !self.has_plans_in_use()
            && tracker.reads.under_way == 0
            && read_sets.map(ReadSet::counted_bytes).sum::<usize>() <= MAX_READ_BYTES;
        let point = Rc::new(is_worthwhile.then(|| RetryPoint {
            read_set: tracker.read_set.clone(),
            by_column: by_column.clone(),
            savepoints: self.savepoints(),
        })?);
        self.retry_point = Rc::downgrade(&point);
        Some(point)
    }

    /// Whether it has one, and has asked for nothing but locks since.
    pub(crate) fn has_retry_point(&self) -> bool {
        self.retry_point.strong_count() > 0
    }

    /// Forgets what it has read since `point`, which nobody may have been shown. Returns whether it could.
    pub fn return_to(&mut self, point: &RetryPoint) -> bool {
        let RetryPoint {
            read_set,
            by_column,
            savepoints,
        } = point;
        let is_as_it_was = self.has_retry_point()
            && self.check_settled().is_ok()
            && self.check_fresh().is_ok()
            && self.savepoints() == *savepoints;
        self.retry_point = Weak::new();
        let Some(tracker) = self.snapshot.read_tracker.as_ref().filter(|_| is_as_it_was) else {
            return false;
        };
        tracker.borrow_mut().read_set.clone_from(read_set);
        self.snapshot.with_sights(|sights| {
            sights.read_set = match base::planted!("forget-earlier-statements-reads") {
                true => ColumnReadSet::default(),
                false => by_column.clone(),
            }
        });
        true
    }
}
