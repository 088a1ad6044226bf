//! Tells whether the oracles' log continues the one on which a data node's shards have acted.
//!
//! Oracles that restart ask the data nodes how far their log must reach, but cannot wait for every one.
//! If two were put back from old disks, and all who know better are down, they go on without some
//! decisions. A shard that meets them later must find that out, though the log has grown again meanwhile.
//!
//! So each primary logs where its predecessors' entries end, and which timestamps it skips:
//!
//! ```text
//! lost:  term 1 ... 100 | 101 ... 150      timestamps up to 70
//! kept:  term 1 ... 100 | term 2 ...       timestamps up to 50, and from 90
//! ```
//!
//! A shard that rests on entry 150 of term 1 belongs to the lost history. If both histories had a term 2,
//! the [lineage](crate::lineage) tells them apart. A shard of format 6 has logged no primary's number,
//! and there only a timestamp such as 70 can show it.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use base::{GroupId, Term, Timestamp, codec};
use multiraft::Position;
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Space, View};

use crate::format::SUCCESSIONS_KEY;
use crate::{PrimaryId, Recorded};

/// A loss is forgotten after this many elections.
const MAX_SUCCESSIONS: usize = 1024;

/// What a data node's shards have taken from the oracles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reliance {
    /// A committed entry of the oracle's log.
    pub position: Option<Position>,
    /// The timestamp of their latest write.
    pub issued: Timestamp,
    /// The latest that they have met. It led no earlier than the term of `position`.
    pub primary: Option<PrimaryId>,
}

/// How one primary took over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub term: Term,
    /// No entry of an earlier term was committed after this index.
    pub inherited: u64,
    /// No earlier primary issued a timestamp above this,
    pub ceiling: Timestamp,
    /// and this one issues none up to this.
    pub resumed: Timestamp,
}

impl Succession {
    /// Those of a log's successions that can rule a history out. The first may follow a forced recovery, which
    /// has dealt with all that came before.
    pub(crate) fn binding(all: &[Self]) -> &[Self] {
        all.get(1..).unwrap_or_default()
    }

    /// A moment up to which the log that has this succession holds every commit of the primary before it.
    /// That one logged its ceiling at most a `window` ahead, and every lost decision came after that entry.
    pub(crate) fn last_sure_moment(self, window: Duration) -> Timestamp {
        // The second window is slack, for requests that were waiting for that entry.
        self.ceiling - window * 2
    }
}

impl Reliance {
    /// Whether a log with these `successions`, oldest first, has lost this position or timestamp.
    pub(crate) fn is_ruled_out_by(self, successions: &[Succession]) -> bool {
        // A primary that issued nothing binds no successor, whose clock may be behind its own.
        let mut resumed = Timestamp(u64::MAX);
        successions.iter().rev().any(|succession| {
            resumed = resumed.min(succession.resumed);
            let is_cut_off =
                |it: Position| it.term < succession.term && it.index > succession.inherited;
            self.position.is_some_and(is_cut_off)
                || succession.ceiling < self.issued && self.issued <= resumed
        })
    }
}

impl Recorded {
    /// Whether the oracles have lost the position or the timestamp of `reliance`, which must be older
    /// than this summary.
    pub fn has_lost(&self, reliance: Reliance) -> bool {
        reliance.is_ruled_out_by(Succession::binding(&self.successions))
            || reliance.position > Some(self.oracle)
    }
}

/// The latest successions in the committed log, oldest first.
#[derive(Default)]
pub struct Successions {
    latest: VecDeque<Succession>,
    is_unsaved: bool,
}

impl Successions {
    pub fn load(store: &dyn View) -> Result<Self, DiskError> {
        let saved = store.get(GroupId::ORACLE, Space::State, SUCCESSIONS_KEY)?;
        let latest = saved.map(|bytes| codec::decode(&bytes)).transpose()?;
        Ok(Self {
            latest: latest.unwrap_or_default(),
            is_unsaved: false,
        })
    }

    pub fn push(&mut self, succession: Succession) {
        if self.latest.len() == MAX_SUCCESSIONS {
            self.latest.pop_front();
        }
        self.latest.push_back(succession);
        self.is_unsaved = true;
    }

    pub fn clear(&mut self) {
        self.latest.clear();
        self.is_unsaved = true;
    }

    pub fn all(&self) -> Vec<Succession> {
        self.latest.clone().into()
    }

    pub fn save(&mut self, batch: &mut Batch) {
        if mem::take(&mut self.is_unsaved) {
            let latest = codec::encode(&self.latest);
            batch.put(
                GroupId::ORACLE,
                Space::State,
                &[SUCCESSIONS_KEY],
                &[&latest],
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_one_primary_skipped_its_successor_may_issue() {
        let successions = [(2, 90), (3, 60)].map(|(term, resumed)| Succession {
            term: Term(term),
            inherited: 100 + term,
            ceiling: Timestamp(50),
            resumed: Timestamp(resumed),
        });
        let is_lost = |issued| {
            let reliance = Reliance {
                issued: Timestamp(issued),
                ..Reliance::default()
            };
            reliance.is_ruled_out_by(&successions)
        };
        assert_eq!([50, 55, 70].map(is_lost), [false, true, false]);
    }
}
