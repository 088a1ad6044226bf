//! One group's share of the node's log, as `raft` reads it.
//!
//! A change shows here at once, and reaches the disk with the turn's write. Until that is synced
//! its entries stay in the cache, so the disk is only ever asked for what it has.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::rc::Rc;

use base::{GroupId, Term, codec};
use raft::eraftpb::{self, ConfState, HardState};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};
use storage::{DiskError, Durability, Entry, LogChange};

use crate::GroupSpec;
use crate::configuration::Configuration;
use crate::context::Context;
use crate::message::{MAX_COUNT, Position};
use crate::read_back::ReadBack;

/// What an entry counts for beyond its data, in every bound.
pub const ENTRY_OVERHEAD_BYTES: usize = 64;
/// Entries that have yet to be applied may fill the cache this many times. Large commits keep more than
/// one cache in flight, and reading those back from the disk would take half of the thread's time.
const CACHES_FOR_UNAPPLIED: usize = 4;

/// Written together with any change that alters it.
///
/// It holds no vote, because a replica never votes in a term that it wakes up in, and no commit
/// index, because the next leader will tell.
#[derive(Serialize, Deserialize)]
enum Record {
    V1 {
        term: Term,
        owed: Position,
        landmarks: Vec<Position>,
        configurations: Vec<(u64, Rc<Configuration>)>,
    },
}

pub struct GroupLog {
    context: Rc<Context>,
    group: GroupId,
    term: Term,
    /// The floor of a replica that began empty or damaged. A lesser log is known to lack what was once acknowledged.
    owed: Position,
    /// The position before the first entry, and then that of the first entry of each later term.
    landmarks: Vec<Position>,
    /// The configuration as of the base, and then each later one, with the index of its entry.
    configurations: Vec<(u64, Rc<Configuration>)>,
    /// A running total of sizes: one for the base, then one for each entry. Entries from before
    /// this boot count only their overhead.
    totals: VecDeque<usize>,
    /// The newest entries.
    cache: VecDeque<Entry>,
    read_back: ReadBack,
    unwritten: Vec<LogChange>,
    /// How the record must be written, if it has changed.
    record_change: Option<Durability>,
}

impl GroupLog {
    pub fn recover(context: &Rc<Context>, spec: &GroupSpec) -> Result<Self, DiskError> {
        let damaged = || DiskError(format!("the log of group {} is damaged", spec.id));
        let found = context.disk.log.recover(spec.id)?;
        let stand_in = Rc::new(Configuration::stand_in(&spec.replica_set));
        let Record::V1 {
            term,
            owed,
            landmarks,
            mut configurations,
        } = match &found.record {
            Some(record) => codec::decode(record).map_err(|_| damaged())?,
            None => Record::V1 {
                term: Term(0),
                owed: Position::ORIGIN,
                landmarks: vec![Position::ORIGIN],
                configurations: vec![(0, stand_in.clone())],
            },
        };
        let base = landmarks.first().ok_or_else(damaged)?.index;
        let last = found.indexes.clone().next_back().unwrap_or(base);
        let has_gap = !found.indexes.is_empty() && found.indexes.start > base + 1;
        let lacks_terms = found.record.is_none() && last > 0;
        if has_gap || lacks_terms || landmarks.iter().any(|landmark| landmark.index > last) {
            return Err(damaged());
        }
        let (_, first) = configurations.first_mut().ok_or_else(damaged)?;
        if first.number == 0 {
            *first = stand_in;
        }
        let counts = 0..=(last - base) as usize;
        let mut log = Self {
            context: context.clone(),
            group: spec.id,
            configurations,
            term,
            owed,
            landmarks,
            totals: counts.map(|count| count * ENTRY_OVERHEAD_BYTES).collect(),
            cache: VecDeque::new(),
            read_back: ReadBack::default(),
            unwritten: Vec::new(),
            // What the last boot wrote may have outlived it without being synced.
            record_change: Some(Durability::Synced),
        };
        if found.is_cut_short {
            log.note_loss();
        }
        Ok(log)
    }

    /// The position before the first entry.
    pub fn base(&self) -> Position {
        self.landmarks[0]
    }

    pub fn last(&self) -> u64 {
        self.base().index + self.totals.len() as u64 - 1
    }

    /// The position of the base or of an entry.
    pub fn position(&self, index: u64) -> Option<Position> {
        let landmark = self.landmarks.iter().rfind(|mark| mark.index <= index)?;
        (index <= self.last()).then_some(Position { index, ..*landmark })
    }

    pub fn contains(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    /// The latest configuration, committed or not.
    pub fn configuration(&self) -> &Rc<Configuration> {
        self.configuration_at(u64::MAX)
    }

    pub fn configuration_at(&self, index: u64) -> &Rc<Configuration> {
        let found = self.configurations.iter().rfind(|(at, _)| *at <= index);
        &found.unwrap_or(&self.configurations[0]).1
    }

    /// An index at which the last configuration but one holds, or the base if there is no such.
    pub fn index_of_previous_configuration(&self) -> u64 {
        self.configurations[self.configurations.len().saturating_sub(2)].0
    }

    /// The size of the entries after `index`.
    pub fn bytes_after(&self, index: u64) -> usize {
        let place = index.saturating_sub(self.base().index) as usize;
        let total = self.totals[self.totals.len() - 1];
        self.totals.get(place).map_or(0, |before| total - before)
    }

    /// The size of the entries through `index`, or `max_bytes` if that is less. It reads them from the
    /// disk, since the sizes of those from before this boot are not known.
    pub fn measure_through(&self, index: u64, max_bytes: usize) -> usize {
        let indexes = self.base().index + 1..index + 1;
        let on_disk = &self.context.disk.log;
        // Damage halts the node only if the entry is needed.
        let read = (!indexes.is_empty()).then(|| on_disk.read(self.group, indexes, max_bytes));
        match read {
            None => 0,
            Some(Ok(entries)) if entries.last().is_some_and(|it| it.index == index) => {
                entries.iter().map(size).sum::<usize>().min(max_bytes)
            }
            Some(_) => max_bytes,
        }
    }

    /// The first index after which there are no more than `bytes`.
    pub fn start_of_tail(&self, bytes: usize) -> u64 {
        let total = self.totals[self.totals.len() - 1];
        self.base().index + self.totals.partition_point(|before| total - before > bytes) as u64
    }

    /// Reads from the start of `indexes`: one entry, and then no more than fit in `max_bytes`.
    pub fn read(&self, indexes: Range<u64>, max_bytes: usize) -> Vec<Entry> {
        let cached_from = self.cached_from();
        if indexes.start < cached_from {
            base::rare!("replica: entries were read back from the disk");
            let indexes = indexes.start..indexes.end.min(cached_from);
            let entries = self.context.disk.log.read(self.group, indexes, max_bytes);
            return self.context.host.or_halt(entries);
        }
        let places = (indexes.start - cached_from) as usize..(indexes.end - cached_from) as usize;
        fitting(self.cache.range(places), max_bytes)
    }

    /// Whether entries that `raft` had asked for in vain have been read since the last call.
    pub fn has_read_back(&self) -> bool {
        self.read_back.take_news()
    }

    pub fn tick(&self) {
        self.read_back.tick();
    }

    pub fn raise_term(&mut self, term: Term) {
        if term > self.term {
            self.term = term;
            self.record_change = Some(Durability::Synced);
        }
    }

    pub fn owed(&self) -> Position {
        self.owed
    }

    /// Some of what was synced has gone, and only the other members can say how much.
    pub fn note_loss(&mut self) {
        tracing::warn!(
            group = %self.group, of = self.group.name(),
            "the log has lost its end, so it cannot be vouched for"
        );
        self.owe(Position::new(MAX_COUNT, MAX_COUNT));
    }

    pub fn has_no_term(&self) -> bool {
        self.term == Term(0)
    }

    pub fn owe(&mut self, floor: Position) {
        if floor != self.owed {
            self.owed = floor;
            self.record_change = Some(Durability::Synced);
        }
    }

    /// Adds consecutive entries, in place of any at or after the first of them.
    pub fn append(&mut self, entries: Vec<Entry>) {
        self.drop_from(entries[0].index);
        for entry in &entries {
            if self.landmarks.last().map(|mark| mark.term) != Some(entry.term) {
                self.landmarks
                    .push(Position::new(entry.term.0, entry.index));
                self.record_change = Some(Durability::Synced);
            }
            if let Some(configuration) = Configuration::from_entry(&entry.data) {
                self.configurations
                    .push((entry.index, configuration.into()));
                self.record_change = Some(Durability::Synced);
            }
            let total = self.totals[self.totals.len() - 1];
            self.totals.push_back(total + size(entry));
            self.cache.push_back(entry.clone());
        }
        self.unwritten.push(LogChange::Append(entries));
    }

    /// Drops the entries up to `index`, which becomes the base.
    pub fn cut_through(&mut self, index: u64) {
        let base = self.position(index).expect("a log is cut within itself");
        self.totals.drain(..(index - self.base().index) as usize);
        self.landmarks.retain(|landmark| landmark.index > index);
        self.landmarks.insert(0, base);
        let configuration = self.configuration_at(index).clone();
        self.configurations.retain(|(at, _)| *at > index);
        self.configurations.insert(0, (index, configuration));
        self.cache.retain(|entry| entry.index > index);
        self.read_back.cut_through(index);
        self.unwritten.push(LogChange::CutBefore(index + 1));
        self.record_change = self.record_change.max(Some(Durability::Buffered));
    }

    /// Drops every entry. The next will follow `base`.
    pub fn restart_at(&mut self, base: Position, configuration: Rc<Configuration>) {
        self.landmarks = vec![base];
        self.configurations = vec![(base.index, configuration)];
        self.totals = VecDeque::from([0]);
        self.cache.clear();
        self.read_back = ReadBack::default();
        self.unwritten.push(LogChange::Clear);
        self.term = self.term.max(base.term);
        self.record_change = Some(Durability::Synced);
    }

    /// Brings the cache within its bound, as far as it can with the disk holding only `synced`.
    pub fn trim_cache(&mut self, synced: u64, applied: u64) {
        let bytes = self.context.cache_bytes();
        let mut surplus = self.start_of_tail(bytes);
        if surplus > applied {
            surplus = applied.max(self.start_of_tail(CACHES_FOR_UNAPPLIED * bytes));
        }
        let count = (surplus.min(synced) + 1).saturating_sub(self.cached_from());
        self.cache.drain(..count as usize);
    }

    /// Moves the changes so far to `changes`, and says how they must be written.
    pub fn take_changes(&mut self, changes: &mut Vec<(GroupId, LogChange)>) -> Durability {
        let mut durability = Durability::Buffered;
        for change in mem::take(&mut self.unwritten) {
            if matches!(change, LogChange::Append(_)) {
                durability = Durability::Synced;
            }
            changes.push((self.group, change));
        }
        if let Some(needed) = self.record_change.take() {
            let record = codec::encode(&Record::V1 {
                term: self.term,
                owed: self.owed,
                landmarks: self.landmarks.clone(),
                configurations: self.configurations.clone(),
            });
            changes.push((self.group, LogChange::SetRecord(record.into())));
            durability = durability.max(needed);
        }
        durability
    }

    fn drop_from(&mut self, index: u64) {
        if index > self.last() {
            return;
        }
        base::rare!("replica: a new leader overwrote uncommitted entries");
        let cached = index.saturating_sub(self.cached_from());
        self.cache.truncate(cached as usize);
        self.read_back = ReadBack::default();
        self.totals.truncate((index - self.base().index) as usize);
        self.landmarks.retain(|landmark| landmark.index < index);
        self.configurations.retain(|(at, _)| *at < index);
        self.record_change = Some(Durability::Synced);
    }

    fn cached_from(&self) -> u64 {
        self.last() + 1 - self.cache.len() as u64
    }
}

pub fn size(entry: &Entry) -> usize {
    entry.data.len() + ENTRY_OVERHEAD_BYTES
}

/// The first of `entries`, and then no more than fit in `max_bytes`.
pub fn fitting<'a>(entries: impl Iterator<Item = &'a Entry>, max_bytes: usize) -> Vec<Entry> {
    let mut bytes = 0;
    let fitting = entries.take_while(|entry| {
        let is_first = bytes == 0;
        bytes += size(entry);
        is_first || bytes <= max_bytes
    });
    fitting.cloned().collect()
}

pub fn to_raft(entry: Entry) -> eraftpb::Entry {
    eraftpb::Entry {
        index: entry.index,
        term: entry.term.0,
        data: entry.data,
        ..Default::default()
    }
}

pub fn from_raft(entry: &eraftpb::Entry) -> Entry {
    Entry {
        index: entry.index,
        term: Term(entry.term),
        data: entry.data.clone(),
    }
}

impl raft::Storage for GroupLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let hard_state = HardState {
            term: self.term.0,
            vote: self.context.node.0.into(),
            commit: self.base().index,
            ..Default::default()
        };
        // `raft` is told its members afterwards, as it is whenever they change.
        Ok(RaftState::new(hard_state, ConfState::default()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        purpose: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let max_bytes = max_size.into().map_or(usize::MAX, |bytes| bytes as usize);
        let uncached = low..high.min(self.cached_from());
        let entries = match purpose.can_async() && !uncached.is_empty() {
            true => (self
                .read_back
                .get(&self.context, self.group, uncached, max_bytes))
            .ok_or(StorageError::LogTemporarilyUnavailable)?,
            false => self.read(low..high, max_bytes),
        };
        Ok(entries.into_iter().map(to_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let position = self.position(index).ok_or(StorageError::Unavailable)?;
        Ok(position.term.0)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// Snapshots are streamed outside `raft`, which only sees a follower that has moved on.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
