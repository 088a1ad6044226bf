//! The record of what has been read at a snapshot, which a [refresh](crate::refresh) checks before it moves that.

use std::rc::Rc;

use base::{Key, SharedCell, Timestamp};
use oracle::CatalogEpoch;
use protocol::{Change, Reads};
use types::sequence::Run;

use super::fence_state::{Fence, Sights};
use super::openings::Openings;
use super::read_counts::ReadCounts;
use crate::Counter;
use crate::read_set::ReadSet;

/// What a transaction above READ COMMITTED shares with all of its readers.
#[derive(Default)]
pub struct ReadTracker {
    pub read_set: ReadSet,
    /// The snapshot, if it has been refreshed.
    pub moved_to: Option<Timestamp>,
    /// The epoch of the last fence to which a read has moved it.
    pub moved_into: CatalogEpoch,
    /// Whether it may not move, as when the client knows it and so may read at it in some other way.
    pub is_fixed: bool,
    /// The last numbers that it has drawn from each sequence.
    pub(crate) draws: Vec<(Counter, Run)>,
    pub reads: ReadCounts,
    pub openings: Openings,
    /// Present at the default level.
    pub sights: Option<Sights>,
}

impl ReadTracker {
    /// All that must be unchanged for the snapshot to move.
    pub fn to_reads(&self, snapshot: Timestamp) -> Vec<Reads> {
        let by_column = self
            .sights
            .iter()
            .flat_map(|it| it.read_set.to_reads(snapshot));
        by_column
            .chain(self.read_set.clone().into_reads(snapshot))
            .chain(self.openings.to_reads(snapshot))
            .collect()
    }

    /// Whether it has read any column of the row at `key`.
    pub fn has_read(&self, key: &Key) -> bool {
        self.read_set.covers(key)
            || (self.sights.as_ref()).is_some_and(|it| it.read_set.columns_at(key).is_some())
    }

    /// If so, a newer row at `key` is taken for a conflict without a try at moving the snapshot.
    pub fn has_read_what_is_changed_by(&self, key: &Key, change: &Change) -> bool {
        self.read_set.covers(key)
            || (self.sights.as_ref()).is_some_and(|it| it.has_read_what_is_changed_by(key, change))
    }
}

/// Keeps the snapshot where it is, or at the read's fence, for as long as one read or scan is using it.
pub struct ReadUnderWay(Rc<SharedCell<ReadTracker>>, Option<Rc<Fence>>);

impl ReadUnderWay {
    pub(crate) fn begin(
        read_tracker: Rc<SharedCell<ReadTracker>>,
        fence: Option<Rc<Fence>>,
    ) -> Self {
        let read = Self(read_tracker, fence);
        read.count(ReadCounts::begin);
        read
    }

    fn count(&self, count: fn(ReadCounts) -> ReadCounts) {
        let reads = &mut self.0.borrow_mut().reads;
        *reads = count(*reads);
        self.1.iter().for_each(|fence| fence.count_read(count));
    }
}

impl Drop for ReadUnderWay {
    fn drop(&mut self) {
        self.count(ReadCounts::end);
    }
}
