//! The log: a crash keeps every synced write, and some prefix of the rest.

use std::collections::{BTreeMap, VecDeque};
use std::future::pending;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, LocalFuture};
use bytes::Bytes;
use send_wrapper::SendWrapper;
use storage::{DiskError, Durability, Entry, Log, LogChange, LogSize, Recovered};

use super::{DiskFault, Handle};
use crate::Random;

/// How many synced writes are remembered one by one, and so can be torn off.
const MAX_TEARABLE_WRITES: usize = 16;

type Write = Rc<[(GroupId, LogChange)]>;
type Groups = BTreeMap<GroupId, GroupLog>;

#[derive(Clone, Default)]
pub(super) struct LogState {
    /// The sum of the writes before `recent`.
    settled: Groups,
    /// The latest writes, completed or not. The first `synced` of them are durable.
    recent: VecDeque<Write>,
    synced: usize,
    incomplete: usize,
    /// The sum of the completed writes.
    visible: Groups,
    busy_until: Duration,
    /// The size of all the entries that completed writes have appended.
    pub appended_bytes: usize,
    /// Once a write has failed, so do all later ones: none may land without those before it.
    failure: Option<DiskError>,
}

impl LogState {
    pub fn lose_power(&mut self, random: &Random) {
        let unsynced = self.recent.len() - self.synced;
        self.tear(random.below(unsynced + 1));
    }

    pub fn tear(&mut self, writes: usize) {
        let kept = self.recent.len().saturating_sub(writes);
        self.recent.truncate(kept);
        self.visible = self.settled.clone();
        for write in &self.recent {
            apply(&mut self.visible, write);
        }
        (self.synced, self.incomplete) = (kept, 0);
        (self.busy_until, self.failure) = (Duration::ZERO, None);
    }

    pub fn note_cut_short(&mut self) {
        (self.visible.values_mut()).for_each(|log| log.is_cut_short = true);
        self.settled = self.visible.clone();
        self.recent.clear();
        self.synced = 0;
    }

    /// Notes that every write under way will have completed by `time`.
    pub fn free_by(&mut self, time: Duration) {
        self.busy_until = self.busy_until.min(time);
    }

    fn complete_oldest(&mut self, durability: Durability) {
        let place = self.recent.len() - self.incomplete;
        apply(&mut self.visible, &self.recent[place]);
        for (_, change) in self.recent[place].iter() {
            if let LogChange::Append(entries) = change {
                self.appended_bytes += entries.iter().map(|it| it.data.len()).sum::<usize>();
            }
        }
        self.incomplete -= 1;
        if durability == Durability::Synced {
            let settling = (place + 1).saturating_sub(MAX_TEARABLE_WRITES);
            for write in self.recent.drain(..settling) {
                apply(&mut self.settled, &write);
            }
            self.synced = place + 1 - settling;
        }
    }
}

#[derive(Clone, Default)]
struct GroupLog {
    record: Option<Bytes>,
    entries: VecDeque<Entry>,
    is_cut_short: bool,
}

impl GroupLog {
    fn indexes(&self) -> Range<u64> {
        let first = self.entries.front().map_or(0, |entry| entry.index);
        first..first + self.entries.len() as u64
    }

    fn append(&mut self, entry: &Entry) {
        let (held, index) = (self.indexes(), entry.index);
        if !held.is_empty() {
            let joins = (held.start..=held.end).contains(&index);
            assert!(joins, "appended entry {index} to a log of {held:?}");
            self.entries.truncate((index - held.start) as usize);
        }
        self.entries.push_back(entry.clone());
    }
}

fn apply(groups: &mut Groups, write: &Write) {
    for (group, change) in write.iter() {
        let log = groups.entry(*group).or_default();
        match change {
            LogChange::Append(entries) => {
                let consecutive = entries.is_sorted_by(|a, b| a.index + 1 == b.index);
                assert!(consecutive, "appended entries that are not consecutive");
                entries.iter().for_each(|entry| log.append(entry));
            }
            LogChange::SetRecord(record) => {
                (log.record, log.is_cut_short) = (Some(record.clone()), false);
            }
            LogChange::CutBefore(index) => {
                let cut = log.entries.partition_point(|entry| entry.index < *index);
                log.entries.drain(..cut);
            }
            LogChange::Clear => log.entries.clear(),
            LogChange::Remove => *log = GroupLog::default(),
        }
    }
}

impl Log for Handle {
    fn share(&self) -> Box<dyn FnOnce() -> Rc<dyn Log> + Send> {
        let handle = SendWrapper::new(self.clone());
        Box::new(move || Rc::new(handle.take()))
    }

    fn groups(&self) -> Vec<GroupId> {
        let state = self.device.log.borrow();
        let recorded = state.visible.iter().filter(|(_, log)| log.record.is_some());
        recorded.map(|(&group, _)| group).collect()
    }

    fn recover(&self, group: GroupId) -> Result<Recovered, DiskError> {
        self.check(DiskFault::Unreadable)?;
        let state = self.device.log.borrow();
        let recovered = state.visible.get(&group).map(|log| Recovered {
            record: log.record.clone(),
            indexes: log.indexes(),
            is_cut_short: log.is_cut_short,
        });
        Ok(recovered.unwrap_or_default())
    }

    fn read(
        &self,
        group: GroupId,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError> {
        self.check(DiskFault::Unreadable)?;
        let state = self.device.log.borrow();
        let log = state.visible.get(&group);
        let held = log.map_or(0..0, GroupLog::indexes);
        let within = held.contains(&indexes.start) && indexes.end <= held.end;
        let Some(log) = log.filter(|_| within && !indexes.is_empty()) else {
            panic!("read {indexes:?} of group {group}, whose completed writes hold {held:?}");
        };
        let places = (indexes.start - held.start) as usize..(indexes.end - held.start) as usize;
        let mut bytes = 0;
        let fitting = log.entries.range(places).take_while(|entry| {
            bytes += entry.data.len();
            entry.index == indexes.start || bytes <= max_bytes
        });
        Ok(fitting.cloned().collect())
    }

    fn write(
        &self,
        changes: Vec<(GroupId, LogChange)>,
        durability: Durability,
    ) -> LocalFuture<'static, Result<(), DiskError>> {
        if self.is_stale() {
            return Box::pin(pending());
        }
        let mut state = self.device.log.borrow_mut();
        state.recent.push_back(changes.into());
        state.incomplete += 1;
        let latency = match durability {
            Durability::Synced => self.latency(),
            Durability::Buffered => self.latency() / 8,
        };
        state.busy_until = state.busy_until.max(self.device.world.now() + latency);
        self.complete_at(state.busy_until, move |handle| {
            let mut state = handle.device.log.borrow_mut();
            let mut outcome = handle.check(DiskFault::Full);
            if durability == Durability::Synced {
                outcome = outcome.and(handle.check(DiskFault::FailedSync));
            }
            state.failure = state.failure.take().or(outcome.err());
            if let Some(failure) = &state.failure {
                return Err(failure.clone());
            }
            state.complete_oldest(durability);
            Ok(())
        })
    }

    fn size(&self) -> LogSize {
        let Some(usual_bytes) = self.device.usual_log_bytes.get() else {
            return LogSize::default();
        };
        let state = self.device.log.borrow();
        let entries = state.visible.values().flat_map(|log| &log.entries);
        let bytes = entries.map(|it| it.data.len() as u64).sum();
        LogSize { bytes, usual_bytes }
    }

    /// A cut frees its room at once here.
    fn purge(&self) {}
}
