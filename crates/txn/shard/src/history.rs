//! What a replica knows of the oracles' log, for finding diverged replicas when no primary can be asked.
//!
//! A shard logs the oracles' successions before it acts under a new primary. So if it has gone on in a
//! later history, each of its replicas has the [`Timeline`] that rules the earlier one out.

use std::ops::ControlFlow;
use std::time::Duration;

use base::{GroupId, Term, Timestamp, codec};
use oracle::{PrimaryId, Reliance, Succession, Timeline};
use serde::{Deserialize, Serialize};
use storage::{Disk, DiskError};

use crate::machine::Command;
use crate::mvcc::prefixes::SUCCESSIONS;
use crate::reliance::{primaries_met, reliance_of_shard, saved, stored_primaries, stored_reliance};

/// One replica's evidence of which history it belongs to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    reliance: Reliance,
    /// The primaries that it has met, with their terms.
    met: Vec<(PrimaryId, Term)>,
    /// As the last of those had them.
    successions: Vec<Succession>,
}

impl History {
    /// That of a replica which is open. It has applied, and so stored, all that it has acted on.
    pub fn of_open(disk: &Disk, group: GroupId) -> Result<Self, DiskError> {
        Ok(Self {
            reliance: stored_reliance(disk, group)?,
            met: stored_primaries(disk, group)?,
            successions: saved(disk, group, SUCCESSIONS)?,
        })
    }

    /// That of a replica which is not, and whose store may lag its log.
    pub fn of_closed(disk: &Disk, group: GroupId) -> Result<Self, DiskError> {
        let mut successions = saved(disk, group, SUCCESSIONS)?;
        multiraft::visit_unsaved_entries(disk, group, |commands| {
            for mut command in commands.iter().rev().copied() {
                if let Command::Successions = codec::take(&mut command)? {
                    successions = codec::decode(command)?;
                    return Ok(ControlFlow::Break(()));
                }
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(Self {
            reliance: reliance_of_shard(disk, group)?,
            met: primaries_met(disk, group)?,
            successions,
        })
    }

    pub fn primaries(&self) -> impl Iterator<Item = PrimaryId> {
        self.met.iter().map(|it| it.0)
    }

    pub fn timeline(&self) -> Timeline {
        Timeline::new(self.successions.clone(), self.primaries())
    }

    /// If `timeline` has lost something that this replica rests on, the last moment that the two share. That is
    /// zero if it cannot be told. `window` is how far ahead a primary reserves timestamps.
    pub fn fork_from(&self, timeline: &Timeline, window: Duration) -> Option<Timestamp> {
        (timeline.has_lost(self.reliance)).then(|| timeline.last_moment_shared(&self.met, window))
    }
}
