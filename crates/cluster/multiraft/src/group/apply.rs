//! What the store holds of a group, and applying committed entries to it.

use std::ops::Range;
use std::rc::Rc;

use base::{GroupId, codec};
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Entry, Space, View};

use super::{Group, Writes};
use crate::configuration::Configuration;
use crate::log::{self, GroupLog};
use crate::message::Position;

const MARK_KEY: &[u8] = b"applied";
/// The position of the last entry whose writes are in the store, saved or not.
const SHOWN_KEY: &[u8] = b"shown";

/// The store's own word on what it holds, written whenever the state machine is saved.
#[derive(Serialize, Deserialize)]
pub enum Mark {
    Applied(Position, Rc<Configuration>),
    HalfInstalled,
}

impl Mark {
    pub fn write(&self, group: GroupId, batch: &mut Batch) {
        batch.put(group, Space::Local, &[MARK_KEY], &[&codec::encode(self)]);
    }

    pub fn read(store: &dyn View, group: GroupId) -> Result<Option<Self>, DiskError> {
        let Some(bytes) = store.get(group, Space::Local, MARK_KEY)? else {
            return Ok(None);
        };
        let damaged = |_| DiskError(format!("the store of group {group} is damaged"));
        codec::decode(&bytes).map(Some).map_err(damaged)
    }
}

#[derive(Clone, Copy)]
pub enum Contents {
    /// Every command up to `applied`, which the log contains. The store alone, without the state
    /// machine's memory, holds those up to `saved`.
    Whole { applied: Position, saved: Position },
    /// Nothing that the log could add to, such as part of a snapshot.
    Useless,
    /// All of a snapshot, not yet durable.
    Received(Position),
}

impl Contents {
    /// Finds what the store holds, and fits the log to it if it can.
    pub fn recover(store: &dyn View, id: GroupId, log: &mut GroupLog) -> Result<Self, DiskError> {
        let unmarked = || Mark::Applied(Position::ORIGIN, log.configuration_at(0).clone());
        let mark = Mark::read(store, id)?.unwrap_or_else(unmarked);
        let Mark::Applied(applied, configuration) = mark else {
            base::rare!("replica: started with half a snapshot");
            return Ok(Self::Useless);
        };
        if applied.index < log.base().index {
            tracing::warn!(
                group = %id, of = id.name(),
                "the store is older than the start of the log"
            );
            return Ok(Self::Useless);
        }
        if !log.contains(applied) {
            // Whatever of this log was committed, the store has.
            base::rare!("replica: started with the store ahead of the log");
            if log.has_no_term() {
                log.note_loss();
            }
            log.restart_at(applied, configuration);
        }
        Ok(Self::saved_at(applied))
    }

    pub fn saved_at(position: Position) -> Self {
        let (applied, saved) = (position, position);
        Self::Whole { applied, saved }
    }

    pub fn saved(&self) -> Option<Position> {
        match self {
            Self::Whole { saved, .. } => Some(*saved),
            Self::Useless | Self::Received(_) => None,
        }
    }

    pub fn applied(&self) -> Option<Position> {
        match self {
            Self::Whole { applied, .. } => Some(*applied),
            Self::Useless | Self::Received(_) => None,
        }
    }
}

/// How far `log` must be applied before the store's rows and its saved state agree again. That much
/// is committed, since it has been applied once.
pub fn shown(store: &dyn View, group: GroupId, log: &GroupLog) -> Result<u64, DiskError> {
    let shown = store.get(group, Space::Local, SHOWN_KEY)?;
    let shown: Option<Position> = shown.map(|it| codec::decode(&it)).transpose()?;
    Ok(shown
        .filter(|it| log.contains(*it))
        .map_or(0, |it| it.index))
}

/// Whether applying keeps within a tick of committing.
#[derive(Default)]
pub struct Pace {
    pub is_keeping_up: bool,
    committed_at_tick: u64,
}

impl Group {
    pub(super) fn tick_pace(&mut self) {
        let log = &self.raft.raft_log;
        self.pace = Pace {
            is_keeping_up: log.applied >= self.pace.committed_at_tick,
            committed_at_tick: log.committed,
        };
    }

    /// Applies a turn's share of the committed entries.
    pub fn apply(&mut self, writes: &mut Writes) {
        writes.inherited_bytes += std::mem::take(&mut self.retention.inherited_bytes);
        self.leap_if_due(writes);
        let Some(indexes) = self.appliable() else {
            return;
        };
        let max_bytes = self.context.settings.apply_bytes_per_turn;
        let entries = self.log().read(indexes, max_bytes);
        for entry in &entries {
            let applied = self.apply_entry(entry, &mut writes.store);
            self.context.host.or_halt(applied);
            writes.unflushed_bytes += log::size(entry);
        }
        let last = entries.last().expect("a read returns at least one entry");
        self.raft.raft_log.applied = last.index;
        self.trim_cache();
        if let Contents::Whole { applied, .. } = &mut self.contents {
            *applied = Position::new(last.term.0, last.index);
            if last.index > self.shown_at_start {
                let shown = codec::encode(applied);
                (writes.store).put(self.id, Space::Local, &[SHOWN_KEY], &[&shown]);
            }
        }
    }

    pub fn save(&mut self, writes: &mut Writes) {
        if let Contents::Whole { applied, saved } = self.contents
            && applied != saved
            && (self.machine.is_cheap_to_save() || self.is_snapshot_awaited())
        {
            self.machine.save(&mut writes.store);
            let configuration = self.log().configuration_at(applied.index).clone();
            Mark::Applied(applied, configuration).write(self.id, &mut writes.store);
            self.contents = Contents::saved_at(applied);
        }
    }

    pub(super) fn has_entries_to_apply(&self) -> bool {
        self.appliable().is_some()
    }

    /// An entry is committed once any two replicas have synced it, so a slow disk here delays nothing.
    fn appliable(&self) -> Option<Range<u64>> {
        let log = &self.raft.raft_log;
        let indexes = self.contents.applied()?.index + 1..log.committed.min(self.log().last()) + 1;
        (!indexes.is_empty() && self.store_has_room()).then_some(indexes)
    }

    pub(super) fn store_has_room(&self) -> bool {
        self.context.congested_ticks.get().is_none()
    }

    fn apply_entry(&mut self, entry: &Entry, batch: &mut Batch) -> Result<(), DiskError> {
        if Configuration::is_in(&entry.data) {
            return Ok(());
        }
        let damaged = |_| DiskError(format!("an entry of group {} is damaged", self.id));
        let mut commands = &entry.data[..];
        while !commands.is_empty() {
            let command = codec::take(&mut commands).map_err(damaged)?;
            self.machine.apply(command, batch);
        }
        Ok(())
    }
}
