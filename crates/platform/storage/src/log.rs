//! One log, and one fsync, shared by all the Raft groups of a node.

use std::ops::Range;
use std::rc::Rc;

use base::{GroupId, LocalFuture, Term};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::DiskError;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: Term,
    pub data: Bytes,
}

#[derive(Clone, Debug)]
pub enum LogChange {
    /// Adds consecutive entries, replacing every entry at or after the first of them.
    Append(Vec<Entry>),
    /// Replaces the group's one small record, such as its term and vote.
    SetRecord(Bytes),
    /// Drops the entries before this index.
    CutBefore(u64),
    /// Drops every entry and keeps the record. The next append may start at any index.
    Clear,
    /// Drops every entry and the record.
    Remove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Durability {
    /// A crash may lose the write, until a later one is synced.
    Buffered,
    /// This write and all earlier ones survive a power cut.
    Synced,
}

/// What the log holds for one group.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    pub record: Option<Bytes>,
    pub indexes: Range<u64>,
    /// The log is known to have lost writes that were synced, since the record was last set.
    pub is_cut_short: bool,
}

/// How much of the disk a log takes, with any cut entries whose files it has yet to free.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogSize {
    pub bytes: u64,
    /// What it may take with no long tail in it. Cutting a smaller log gives no room back.
    pub usual_bytes: u64,
}

pub trait Log {
    /// Makes a handle on the same log, on the thread that is to use it.
    fn share(&self) -> Box<dyn FnOnce() -> Rc<dyn Log> + Send>;

    /// The groups that completed writes have left a record for, in order.
    fn groups(&self) -> Vec<GroupId>;

    /// What completed writes have left of `group`.
    fn recover(&self, group: GroupId) -> Result<Recovered, DiskError>;

    /// Reads entries whose writes have completed, from the start of `indexes`: at least one, and
    /// then no more than fit in `max_bytes`.
    fn read(
        &self,
        group: GroupId,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError>;

    /// Writes `changes`, all or none, after those of every earlier call. The write goes ahead
    /// whether or not the future is polled.
    fn write(
        &self,
        changes: Vec<(GroupId, LogChange)>,
        durability: Durability,
    ) -> LocalFuture<'static, Result<(), DiskError>>;

    fn size(&self) -> LogSize;

    /// Begins to free the room of the entries that have been cut. Otherwise that waits for many more writes.
    fn purge(&self);
}
