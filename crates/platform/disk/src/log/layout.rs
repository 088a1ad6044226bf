//! How a group's entries and record are kept in the engine's "regions".
//!
//! The engine forgets a cut once the file that held it is purged, and entries that it had copied
//! forward then come back at the next opening. So each cut is also stored as a value, and repeated
//! at opening. Only removing a whole region is remembered for good, and that takes its values too.
//! So a group has two regions: one for its entries and their cut, and one for its record.

use std::ops::Range;

use base::{GroupId, HashMap, Term};
use bytes::Bytes;
use raft::eraftpb;
use raft_engine::{Command, LogBatch, MessageExt, Result};
use storage::{Entry, LogChange};

use super::Engine;

const CUT_KEY: &[u8] = b"cut";
const CUT_SHORT_KEY: &[u8] = b"short";
const RECORD_KEY: &[u8] = b"record";
const SEAL_KEY: &[u8] = b"seal";
const FIRST_RECORD_REGION: u64 = 1 << 32;
/// Belongs to no group.
const SPARE_REGION: u64 = 2 << 32;

fn entry_region(group: GroupId) -> u64 {
    group.0.into()
}

fn record_region(group: GroupId) -> u64 {
    FIRST_RECORD_REGION + entry_region(group)
}

/// The engine stores only protobuf messages, and Raft's own entry has the fields that we need.
struct Stored;

impl MessageExt for Stored {
    type Entry = eraftpb::Entry;

    fn index(entry: &eraftpb::Entry) -> u64 {
        entry.index
    }
}

pub fn groups(engine: &Engine) -> Vec<GroupId> {
    let regions = engine.raft_groups().into_iter();
    let numbers = regions.filter_map(|region| region.checked_sub(FIRST_RECORD_REGION));
    let mut groups: Vec<_> = numbers.flat_map(u32::try_from).map(GroupId).collect();
    groups.sort();
    groups
}

pub fn record(engine: &Engine, group: GroupId) -> Option<Bytes> {
    engine
        .get(record_region(group), RECORD_KEY)
        .map(Bytes::from)
}

pub fn is_cut_short(engine: &Engine, group: GroupId) -> bool {
    engine.get(record_region(group), CUT_SHORT_KEY).is_some()
}

/// Says of every group that it may have lost synced writes, until its record is next set.
pub fn note_cut_short(engine: &Engine, batch: &mut LogBatch) -> Result<()> {
    let mut regions = groups(engine).into_iter().map(record_region);
    regions.try_for_each(|region| batch.put(region, CUT_SHORT_KEY.into(), vec![1]))
}

pub fn indexes(engine: &Engine, group: GroupId) -> Range<u64> {
    let region = entry_region(group);
    match (engine.first_index(region), engine.last_index(region)) {
        (Some(first), Some(last)) => first..last + 1,
        _ => 0..0,
    }
}

pub fn read(
    engine: &Engine,
    group: GroupId,
    wanted: Range<u64>,
    max_bytes: usize,
) -> Result<Vec<Entry>> {
    let end = wanted.end.min(indexes(engine, group).end);
    if end <= wanted.start {
        return Err(raft_engine::Error::EntryNotFound);
    }
    let (region, mut stored) = (entry_region(group), Vec::new());
    engine.fetch_entries_to::<Stored>(region, wanted.start, end, Some(max_bytes), &mut stored)?;
    let entries = stored.into_iter().map(|entry| Entry {
        index: entry.index,
        term: Term(entry.term),
        data: entry.data,
    });
    Ok(entries.collect())
}

/// This also keeps the batch from being empty. The engine would skip it then, and its sync with it.
pub fn add_seal(batch: &mut LogBatch, seal: Vec<u8>) -> Result<()> {
    batch.put(SPARE_REGION, SEAL_KEY.into(), seal)
}

/// Turns changes into the engine's commands, following each group's range of indexes as it goes.
pub struct Encoder {
    held: HashMap<GroupId, Range<u64>>,
    /// Where each group's last append ended, even if its entries have since been dropped.
    ends: HashMap<GroupId, u64>,
}

impl Encoder {
    /// Adds to `batch` the cuts that the engine may have forgotten. It must be written first.
    pub fn new(engine: &Engine, batch: &mut LogBatch) -> Self {
        let mut held = HashMap::default();
        let regions = engine.raft_groups().into_iter();
        for group in regions.flat_map(u32::try_from).map(GroupId) {
            let cut = engine.get(entry_region(group), CUT_KEY);
            let cut = cut.and_then(|bytes| bytes.try_into().ok());
            let index = cut.map_or(0, u64::from_le_bytes);
            batch.add_command(entry_region(group), Command::Compact { index });
            let indexes = indexes(engine, group);
            held.insert(group, indexes.start.max(index)..indexes.end);
        }
        let ends = held
            .iter()
            .map(|(group, held)| (*group, held.end))
            .collect();
        Self { held, ends }
    }

    /// Whether `change` uses an index that the group has used before.
    pub fn rewinds(&self, group: GroupId, change: &LogChange) -> bool {
        let (LogChange::Append(entries), Some(end)) = (change, self.ends.get(&group)) else {
            return false;
        };
        entries.first().is_some_and(|first| first.index < *end)
    }

    pub fn add(&mut self, batch: &mut LogBatch, group: GroupId, change: LogChange) -> Result<()> {
        let region = entry_region(group);
        let held = self.held.entry(group).or_default();
        match change {
            LogChange::Append(entries) => {
                self.ends
                    .extend(entries.last().map(|last| (group, last.index + 1)));
                append(batch, region, held, entries)?;
            }
            LogChange::SetRecord(record) => {
                batch.put(record_region(group), RECORD_KEY.into(), record.into())?;
                batch.delete(record_region(group), CUT_SHORT_KEY.into());
            }
            LogChange::CutBefore(index) if index <= held.start => {}
            LogChange::CutBefore(index) if index < held.end => {
                batch.add_command(region, Command::Compact { index });
                batch.put(region, CUT_KEY.into(), index.to_le_bytes().into())?;
                held.start = index;
            }
            LogChange::CutBefore(_) | LogChange::Clear => {
                batch.add_command(region, Command::Clean);
                *held = 0..0;
            }
            LogChange::Remove => {
                batch.add_command(region, Command::Clean);
                batch.add_command(record_region(group), Command::Clean);
                self.held.remove(&group);
            }
        }
        Ok(())
    }
}

fn append(
    batch: &mut LogBatch,
    region: u64,
    held: &mut Range<u64>,
    entries: Vec<Entry>,
) -> Result<()> {
    let Some(first) = entries.first().map(|entry| entry.index) else {
        return Ok(());
    };
    if first < held.start {
        batch.add_command(region, Command::Clean);
    }
    if first < held.start || held.is_empty() {
        *held = first..first;
    }
    // Once written, a gap would stop the engine from ever opening again.
    assert!(
        first <= held.end,
        "entry {first} leaves a gap after {held:?}"
    );
    held.end = first + entries.len() as u64;
    let stored = entries.into_iter().map(|entry| eraftpb::Entry {
        index: entry.index,
        term: entry.term.0,
        data: entry.data,
        ..eraftpb::Entry::default()
    });
    batch.add_entries::<Stored>(region, &stored.collect::<Vec<_>>())
}
