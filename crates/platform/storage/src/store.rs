//! One ordered store shared by all the Raft groups of a node, each seeing only its own keys.

use std::ops::{ControlFlow, Range, RangeInclusive};
use std::rc::Rc;
use std::sync::Arc;

use base::{Direction, GroupId, Host, LocalFuture, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{CompactionFilter, DiskError, split_stamp};

/// Keys that are used alike, kept together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Space {
    /// The newest version of each row.
    Latest,
    /// The versions that those replaced. A key is the row's, followed by the timestamp of the replacement.
    History,
    /// The rest of a group's replicated state.
    State,
    /// What belongs to one replica and not to its group, such as how far it has applied the log.
    Local,
}

impl Space {
    pub const ALL: [Self; 4] = [Self::Latest, Self::History, Self::State, Self::Local];
    /// The spaces that are the same on every replica of a group.
    pub const REPLICATED: [Self; 3] = [Self::Latest, Self::History, Self::State];
}

/// Receives each key and value of a scan, and may end it.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Whether every timestamp in a range is of no more interest.
pub type ArePast<'a> = dyn Fn(RangeInclusive<Timestamp>) -> bool + 'a;

/// The keys from `start`, included, to `end`, excluded, or to the space's end; and their order.
#[derive(Clone, Copy)]
pub struct Stretch<'a> {
    pub group: GroupId,
    pub space: Space,
    pub start: &'a [u8],
    pub end: Option<&'a [u8]>,
    pub direction: Direction,
}

/// Reads from the store.
pub trait View {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError>;

    /// Visits the keys of `stretch`. The visitor may read from the same view.
    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError>;

    /// The same, but it may leave out *tombstones*, whose values are only a timestamp, if those are all past.
    fn walk_present(
        &self,
        stretch: Stretch<'_>,
        _are_past: &ArePast<'_>,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        self.walk(stretch, visitor)
    }

    /// Likewise, but it gives up and returns false where it might have to wait for the disk.
    fn walk_in_memory(&self, _: Stretch<'_>, _: &ArePast<'_>, _: &mut Visitor<'_>) -> bool {
        false
    }

    /// The first of a row's keys in [`Space::History`] whose timestamp is above `after`, and its value.
    /// No row's key may begin with another's.
    fn first_replaced_after(
        &self,
        group: GroupId,
        row: &[u8],
        after: Timestamp,
    ) -> Result<Option<(Timestamp, Bytes)>, DiskError> {
        let [start, end] =
            [after.0.saturating_add(1), u64::MAX].map(|it| [row, &it.to_be_bytes()].concat());
        let mut first = None;
        let mut take_first = |key: &[u8], value: &[u8]| {
            first = split_stamp(key).map(|(_, at)| (at, Bytes::copy_from_slice(value)));
            ControlFlow::Break(())
        };
        self.scan(group, Space::History, &start, Some(&end), &mut take_first)?;
        Ok(first)
    }

    /// Walks upwards.
    fn scan(
        &self,
        group: GroupId,
        space: Space,
        start: &[u8],
        end: Option<&[u8]>,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        let direction = Direction::Ascending;
        self.walk(
            Stretch {
                group,
                space,
                start,
                end,
                direction,
            },
            visitor,
        )
    }
}

/// Makes a handle on a store, on the thread that is to use it.
pub type SharedStore = Box<dyn FnOnce() -> Rc<dyn Store> + Send>;

/// See [`Store::read_elsewhere`].
pub type ReadJob = Box<dyn FnOnce() -> Result<Vec<Option<Bytes>>, DiskError> + Send>;

/// As a [`View`], a store shows every batch written so far.
pub trait Store: View {
    /// The same store, for another thread. Only one thread at a time may write a group's rows.
    fn share(&self) -> SharedStore;

    /// Applies `batch`, all or none. It is visible at once, and durable only after a flush.
    fn write(&self, batch: &Batch) -> Result<(), DiskError>;

    /// Brings these rows into the processor's cache, faster than reading them one by one would.
    fn prefetch(&self, _group: GroupId, _keys: &[&[u8]]) {}

    /// Begins to bring these rows of [`Space::Latest`] into memory, so that a `get` soon afterwards does not
    /// wait for the disk. Returns what to wait for, unless they are there already. Of very many, it takes the first.
    fn fetch(
        &self,
        _host: &Host,
        _group: GroupId,
        _keys: &mut dyn Iterator<Item = &[u8]>,
    ) -> Result<Option<LocalFuture<'static, ()>>, DiskError> {
        Ok(None)
    }

    /// Shows `found` what [`Space::Latest`] has for `key`. Returns false instead if that takes the disk.
    fn read_in_memory(
        &self,
        group: GroupId,
        key: &[u8],
        found: &mut dyn FnMut(Option<&[u8]>),
    ) -> Result<bool, DiskError>;

    /// Returns a job for another thread, which reads these keys of [`Space::Latest`]. Each value is one
    /// that its key had at some moment between this call and the job's end.
    fn read_elsewhere(&self, keys: Vec<(GroupId, Vec<u8>)>) -> ReadJob;

    /// False while flushes are far behind. A writer that carries on regardless will be blocked.
    fn has_room(&self) -> bool;

    /// False somewhat sooner. Whoever would add megabytes waits for this, so that others need not wait.
    fn has_room_to_spare(&self) -> bool {
        self.has_room()
    }

    /// Replaces the group's compaction filter, until the store is closed.
    fn sift(&self, group: GroupId, compaction_filter: Arc<dyn CompactionFilter>);

    /// The last that the group was [given](Self::sift).
    fn compaction_filter(&self, group: GroupId) -> Option<Arc<dyn CompactionFilter>>;

    /// One group as it is now, whatever is written later. Only a [`CompactionFilter`] can change it.
    fn freeze(&self, group: GroupId) -> Box<dyn View + Send + Sync>;

    /// The same, on the thread that writes the group. The first so many `keys` of `stretch` may be
    /// quicker to walk.
    fn freeze_for(&self, stretch: Stretch<'_>, _keys: usize) -> Box<dyn View + Send + Sync> {
        self.freeze(stretch.group)
    }

    fn medium(&self) -> Rc<dyn crate::Medium>;

    /// Makes every batch written before this call durable.
    fn flush(&self) -> LocalFuture<'static, Result<(), DiskError>>;
}

/// One step of a [`Batch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change<'a> {
    Put {
        key: &'a [u8],
        value: &'a [u8],
    },
    Delete {
        key: &'a [u8],
    },
    /// Deletes every key that the group has in the space.
    Clear,
}

/// Changes to apply together, in order. Its buffers are reused from one batch to the next.
#[derive(Default)]
pub struct Batch {
    bytes: Vec<u8>,
    steps: Vec<(GroupId, Space, Step)>,
}

/// A [`Change`] whose slices are places in the batch's bytes.
enum Step {
    Put(Range<usize>, Range<usize>),
    Delete(Range<usize>),
    Clear,
}

impl Batch {
    /// Sets a key to a value. Each is given in pieces, which are joined.
    pub fn put(&mut self, group: GroupId, space: Space, key: &[&[u8]], value: &[&[u8]]) {
        let step = Step::Put(self.join(key), self.join(value));
        self.steps.push((group, space, step));
    }

    pub fn delete(&mut self, group: GroupId, space: Space, key: &[&[u8]]) {
        let step = Step::Delete(self.join(key));
        self.steps.push((group, space, step));
    }

    pub fn clear_space(&mut self, group: GroupId, space: Space) {
        self.steps.push((group, space, Step::Clear));
    }

    pub fn len(&self) -> usize {
        self.steps.len()
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Empties the batch for its next use.
    pub fn reset(&mut self) {
        self.bytes.clear();
        self.steps.clear();
    }

    pub fn changes(&self) -> impl Iterator<Item = (GroupId, Space, Change<'_>)> {
        self.changes_after(0)
    }

    /// The changes that were added since it had `len` of them.
    pub fn changes_after(&self, len: usize) -> impl Iterator<Item = (GroupId, Space, Change<'_>)> {
        let at = |range: &Range<usize>| &self.bytes[range.clone()];
        self.steps[len..].iter().map(move |(group, space, step)| {
            let change = match step {
                Step::Put(key, value) => Change::Put {
                    key: at(key),
                    value: at(value),
                },
                Step::Delete(key) => Change::Delete { key: at(key) },
                Step::Clear => Change::Clear,
            };
            (*group, *space, change)
        })
    }

    fn join(&mut self, pieces: &[&[u8]]) -> Range<usize> {
        let start = self.bytes.len();
        for piece in pieces {
            self.bytes.extend_from_slice(piece);
        }
        start..self.bytes.len()
    }
}
