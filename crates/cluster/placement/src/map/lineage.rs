//! Tells whether one version of the map follows from another.
//!
//! Their numbers cannot: oracles that go on from old disks give the same numbers to other changes, and
//! the same ids to other children. So each version has a fingerprint of the changes that led to it.

use std::collections::VecDeque;

use base::{NodeId, ShardId, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Change, ClusterMap, ShardInfo};
use crate::Refusal;

/// More changes than a leader that has been deposed goes on to log.
const MAX_LINEAGE: usize = 256;

/// The fingerprints of the latest versions, and of any lost ones that were merged. The last is this one's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lineage(VecDeque<u32>);

impl Lineage {
    pub fn after(&self, change: &Change) -> u32 {
        xxh3_64(&codec::encode(&(self.0.back(), change))) as u32
    }

    pub fn push(&mut self, fingerprint: u32) {
        if self.0.len() == MAX_LINEAGE {
            self.0.pop_front();
        }
        self.0.push_back(fingerprint);
    }

    /// It is inverted, which tells it from an ancestor's.
    pub fn push_merged(&mut self, fingerprint: u32) {
        self.push(!fingerprint);
    }
}

/// Names one version of one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub version: u64,
    /// The first version has none.
    pub(super) fingerprint: Option<u32>,
}

impl ClusterMap {
    pub(crate) fn revision(&self) -> Revision {
        Revision {
            version: self.version,
            fingerprint: self.lineage.0.back().copied(),
        }
    }

    /// Whether this map's own history is known to have had another version of that number.
    pub(crate) fn contradicts(&self, other: Revision) -> bool {
        let distance = self.version.checked_sub(other.version);
        let own = distance.and_then(|it| self.lineage.0.iter().rev().nth(it as usize));
        own.is_some_and(|it| Some(*it) != other.fingerprint)
    }

    /// A last copy applies its whole log. That may end in changes which never committed, and whose
    /// numbers the other oracles then gave to changes of their own.
    pub(super) fn descends_from(&self, committed: &Self) -> bool {
        committed.version <= self.version && !self.contradicts(committed.revision())
    }

    /// Whether this map is known to be `other`, to follow from it, or to have merged it.
    pub fn includes(&self, other: &Self) -> bool {
        if base::planted!("go-by-the-maps-version") {
            return other.version <= self.version;
        }
        (other.lineage.0.back()).is_none_or(|it| self.lineage.0.contains(it))
            || self.has_merged(other)
    }

    pub fn has_merged(&self, other: &Self) -> bool {
        (other.lineage.0.back()).is_some_and(|it| self.lineage.0.contains(&!*it))
    }

    /// Whether this map is known not to [include](Self::includes) `other`. Of a version from long ago,
    /// neither may be known.
    pub fn has_parted_from(&self, other: &Self) -> bool {
        let later = self.skipped.iter().filter(|it| it.start > other.version);
        let skipped: u64 = later.map(|it| it.end - it.start).sum();
        let changes = (self.version.saturating_sub(other.version)).saturating_sub(skipped);
        // The other half is left for the fingerprints of merged maps.
        let would_recall = self.lineage.0.len() < MAX_LINEAGE || changes < MAX_LINEAGE as u64 / 2;
        let lacks_a_shard = || other.shards.iter().any(|it| self.same_group(it).is_none());
        !self.includes(other) && (would_recall || self.has_missed(other) || lacks_a_shard())
    }

    /// Whether this map never had a version of that one's number.
    fn has_missed(&self, other: &Self) -> bool {
        other.version > self.version || self.skipped.iter().any(|it| it.contains(&other.version))
    }

    /// This map's entry for a group of another's. A shard keeps its first slot for life.
    pub(super) fn same_group(&self, theirs: &ShardInfo) -> Option<&ShardInfo> {
        (self.group_of(theirs.id)).filter(|it| it.slots.first == theirs.slots.first)
    }

    /// Whether `saved` has a split or a move that this map lacks, and in which `node` had a part.
    pub fn lacks_changes_for(&self, saved: &Self, node: NodeId) -> bool {
        let is_lacking = |theirs: &ShardInfo| {
            let own = self.same_group(theirs);
            let is_gained = theirs.is_held_by(node) && !own.is_some_and(|it| it.is_held_by(node));
            let holder = self.shards.get(self.place_of(theirs.slots.first));
            is_gained
                || holder.is_some_and(|it| it.is_held_by(node))
                    && own.is_none_or(|it| it.reached < theirs.reached)
        };
        self.has_parted_from(saved) && saved.groups().any(is_lacking)
    }

    /// Checks that `node`, which has acted on the version `saved`, may go by this one. If this is not
    /// that one's successor, it says nothing of replicas that only that one gave the node.
    pub fn check_succeeds(
        &self,
        saved: &Self,
        node: NodeId,
        has_copy: impl Fn(ShardId) -> bool,
    ) -> Result<(), Refusal> {
        let has_parted = self.has_parted_from(saved);
        let is_at_risk = |held: &&ShardInfo| match self.same_group(held) {
            Some(own) => has_parted && self.has_missed(saved) && !own.is_held_by(node),
            // The replica would be erased, or be opened as that of another group with its id.
            None => has_parted || self.group_of(held.id).is_some_and(|it| it.is_held_by(node)),
        };
        let mut held = saved
            .groups()
            .filter(|it| it.is_held_by(node) && has_copy(it.id));
        match held.find(is_at_risk) {
            Some(shard) => Err(Refusal::AheadOfTheMap(shard.id)),
            None => Ok(()),
        }
    }
}
