//! How the map goes on from its last copy, which may have missed changes that nodes have acted on.
//!
//! Every number that those changes may have used is skipped, so that none is used for two things. The
//! skipped versions are remembered: a node that holds one knows that this map is not its successor.

use base::{NodeId, codec};

use super::{Change, ClusterMap, Standing};
use crate::Refusal;

/// Far more versions than the last copy can have missed, of the map or of one shard's roster.
const VERSIONS_LEAPT: u64 = 1_000_000;
/// The same for nodes that joined, and for heirs.
const IDS_LEAPT: u32 = 10_000;

impl ClusterMap {
    /// What the last copy of the map must apply, given that this is the newest version to be found.
    pub fn salvage_commands(&self, lost: impl Iterator<Item = NodeId>) -> Vec<Vec<u8>> {
        let (from, to) = (Standing::Active, Standing::Evicted);
        let evictions = lost.map(|node| Change::Stand { node, from, to });
        let changes = [Change::Restore(self.clone().into())].into_iter();
        changes
            .chain(evictions)
            .map(|it| codec::encode(&it))
            .collect()
    }

    pub(super) fn restore(&mut self, found: Self) -> Option<()> {
        (found.cluster == self.cluster).then(|| {
            self.catch_up_with(&found);
            let resumed = self.version.max(self.council_version()) + VERSIONS_LEAPT;
            self.skipped.push(self.version + 1..resumed);
            self.version = resumed;
            self.next_node.0 += IDS_LEAPT;
            self.next_shard.0 += IDS_LEAPT;
            // A group that has logged a roster which this map never knew must come back to this one.
            (self.shards.iter_mut()).for_each(|shard| shard.roster += VERSIONS_LEAPT);
            self.revise_council();
        })
    }

    /// Takes whatever `other` knows better: all of it, or only who the oracles are.
    fn catch_up_with(&mut self, other: &Self) {
        let mut council = other.council();
        if other.version > self.version {
            council = self.council();
            self.clone_from(other);
        }
        self.adopt_council(&council);
    }

    /// The first version since the map last went on from a last copy, if it ever has.
    pub fn restored_at(&self) -> Option<u64> {
        self.skipped.last().map(|versions| versions.end)
    }

    /// Checks that `node`, which has acted on the version `saved`, may go by this one. If this is not
    /// that one's successor, it says nothing of replicas that only that one gave the node.
    pub fn check_succeeds(&self, saved: &Self, node: NodeId) -> Result<(), Refusal> {
        let is_lost = saved.version > self.version
            || self.skipped.iter().any(|it| it.contains(&saved.version));
        let mut held = saved.groups().filter(|it| it.is_held_by(node));
        let is_kept = |id| self.group_of(id).is_some_and(|it| it.is_held_by(node));
        match held.find(|it| is_lost && !is_kept(it.id)) {
            Some(shard) => Err(Refusal::AheadOfTheMap(shard.id)),
            None => Ok(()),
        }
    }
}
