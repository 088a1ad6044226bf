//! The primaries of one history of the oracles' log, as far as one disk knows them.
//!
//! A primary judges a shard's history by its own [lineage](crate::lineage) and [successions](crate::successions).
//! When the oracles have lost their majority, `ledgerline recover` does the same with whatever disks are left.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::Duration;

use base::{GroupId, Term, Timestamp, codec};
use serde::{Deserialize, Serialize};
use storage::{Disk, DiskError, View};

use crate::format::Command;
use crate::lineage::{Lineage, TermId};
use crate::successions::Successions;
use crate::{Calendar, PrimaryId, Reliance, Succession};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// Oldest first.
    successions: Vec<Succession>,
    primaries: BTreeSet<TermId>,
}

impl Timeline {
    pub fn new(successions: Vec<Succession>, met: impl Iterator<Item = PrimaryId>) -> Self {
        let primaries = met.map(|it| it.term).collect();
        Self {
            successions,
            primaries,
        }
    }

    /// That of an oracle whose replica is open.
    pub fn of_open(store: &dyn View) -> Result<Self, DiskError> {
        Ok(Self::of(&Successions::load(store)?, &Lineage::load(store)?))
    }

    /// That of an oracle whose replica is not, if it takes its whole log as committed, as a last copy will.
    pub fn of_closed(disk: &Disk) -> Result<Self, DiskError> {
        let (mut successions, mut lineage) = (
            Successions::load(&*disk.store)?,
            Lineage::load(&*disk.store)?,
        );
        let mut newest_first = Vec::new();
        multiraft::visit_unsaved_entries(disk, GroupId::ORACLE, |commands| {
            for mut command in commands.iter().rev().copied() {
                newest_first.extend(match codec::take(&mut command)? {
                    Command::Lead(nonce) => Some(Command::Lead(nonce)),
                    Command::Succeed(succession) => Some(Command::Succeed(succession)),
                    Command::ForcedRecovery { last_used } => {
                        Some(Command::ForcedRecovery { last_used })
                    }
                    _ => None,
                });
            }
            Ok(ControlFlow::Continue(()))
        })?;
        for command in newest_first.into_iter().rev() {
            match command {
                Command::Lead(nonce) => lineage.extend(nonce),
                Command::Succeed(succession) => successions.push(succession),
                _ => successions.clear(),
            }
        }
        Ok(Self::of(&successions, &lineage))
    }

    fn of(successions: &Successions, lineage: &Lineage) -> Self {
        Self {
            successions: successions.all(),
            primaries: lineage.all().collect(),
        }
    }

    /// The one of `all` whose last primary took over last, which is what a primary would now go by. It also
    /// names the primaries of those that it continues.
    pub fn latest(all: Vec<Self>) -> Self {
        let resumed = |it: &&Self| it.successions.last().map(|it| it.resumed);
        let mut latest = all.iter().max_by_key(resumed).cloned().unwrap_or_default();
        for other in all {
            if (other.successions.last()).is_some_and(|it| latest.successions.contains(it)) {
                latest.primaries.extend(other.primaries);
            }
        }
        latest
    }

    /// Whether it has lost the position or the timestamp of `reliance`. One that is merely later is not lost.
    pub fn has_lost(&self, reliance: Reliance) -> bool {
        reliance.is_ruled_out_by(Succession::binding(&self.successions))
    }

    /// A calendar that is safe for telling the time of a timestamp, though the `logged` one may lack the leads of
    /// these primaries. None is logged before cluster version 9.
    pub fn cautious_calendar(&self, logged: Option<Calendar>, window: Duration) -> Calendar {
        Calendar::allowing_for(logged, &self.successions, window)
    }

    /// A moment up to which it has the same commits as the history in which a shard `met` these primaries. It
    /// is zero if it names none of them. `window` is how far ahead a primary reserves timestamps.
    pub fn last_moment_shared(&self, met: &[(PrimaryId, Term)], window: Duration) -> Timestamp {
        let shared = met.iter().filter(|it| self.primaries.contains(&it.0.term));
        let last = shared.map(|it| it.1).max();
        let next = last.and_then(|last| self.successions.iter().find(|it| it.term > last));
        next.map_or(Timestamp::ZERO, |it| it.last_sure_moment(window))
    }
}
