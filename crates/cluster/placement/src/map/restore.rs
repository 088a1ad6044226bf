//! How the map goes on from its last copy, which may have missed changes that nodes have acted on.
//!
//! Every number that those changes may have used is skipped, so that none is used for two things. The
//! skipped versions are remembered: a node that holds one knows that this map is not its successor.

use std::time::Duration;

use base::{NodeId, codec};

use super::{Change, ClusterMap, LostMaps, Standing};

/// Far more versions than the last copy can have missed, of the map or of one shard's replica set.
const VERSIONS_LEAPT: u64 = 1_000_000;
/// The same for nodes that joined, and for children.
const IDS_LEAPT: u32 = 10_000;

impl ClusterMap {
    /// What the last copy of the map must apply, given that this is the newest version to be found.
    ///
    /// The version skips to the `wall_clock` in microseconds. So if another oracle has restored the map
    /// unseen, the two share no version, and every node comes to prefer the same one.
    pub fn forced_recovery_commands(
        &self,
        lost: impl Iterator<Item = NodeId>,
        lost_maps: Option<&LostMaps>,
        wall_clock: Duration,
    ) -> Vec<Vec<u8>> {
        let (from, to) = (Standing::Active, Standing::Evicted);
        let evictions = lost.map(|node| Change::Stand { node, from, to });
        let skip = (!base::planted!("restore-to-a-rivals-version"))
            .then_some(Change::SkipTo(wall_clock.as_micros() as u64));
        let restore = match lost_maps {
            Some(it) => Change::Merge(it.clone()),
            None => Change::Restore(self.clone().into()),
        };
        let changes = [restore].into_iter();
        changes
            .chain(skip)
            .chain(evictions)
            .map(|it| codec::encode(&it))
            .collect()
    }

    pub(super) fn restore(&mut self, found: Self) -> Option<()> {
        (found.cluster == self.cluster).then(|| {
            self.count_recoveries_to(found.skipped.len());
            match self.descends_from(&found) {
                true => self.adopt_oracle_membership(&found.oracle_membership()),
                false => *self = found,
            }
            self.leap_past(self.version);
        })
    }

    /// Skips every number that can have been used by this map, or by one that had reached `version`.
    pub(super) fn leap_past(&mut self, version: u64) {
        let resumed = version.max(self.oracle_membership_version()) + VERSIONS_LEAPT;
        self.skipped.push(self.version + 1..resumed);
        self.version = resumed;
        self.next_node.0 += IDS_LEAPT;
        self.next_shard.0 += IDS_LEAPT;
        // A group that has logged a replica set which this map never knew must come back to this one.
        (self.shards.iter_mut()).for_each(|shard| shard.replica_set += VERSIONS_LEAPT);
        self.revise_oracle_membership();
    }

    pub(super) fn skip_to(&mut self, version: u64) -> Option<()> {
        let skipped = self.skipped.last_mut().filter(|_| version > self.version)?;
        (skipped.end, self.version) = (version, version);
        self.revise_oracle_membership();
        Some(())
    }

    pub(super) fn overtake(&mut self, count: usize) -> Option<()> {
        (count > self.skipped.len().min(254)).then(|| self.count_recoveries_to(count))
    }

    pub(super) fn count_recoveries_to(&mut self, count: usize) {
        while self.skipped.len() < count {
            self.count_recovery();
        }
    }

    /// Whoever is evicted may still run. So though no version is skipped, every node must be told, as
    /// if the map had been restored.
    pub(super) fn count_recovery(&mut self) {
        self.skipped.push(self.version + 1..self.version + 1);
    }

    /// The first version since a node was last given up, if one ever was.
    pub fn recovered_at(&self) -> Option<u64> {
        self.skipped.last().map(|versions| versions.end)
    }
}

#[cfg(test)]
mod tests {
    use base::ClusterId;

    use super::*;
    use crate::{Profile, Role};

    fn with(mut map: ClusterMap, names: &[&str]) -> ClusterMap {
        for &name in names {
            map.apply(Change::Admit(Profile {
                name: name.into(),
                role: Role::Data,
                address: format!("{name}:1").as_str().into(),
                sql_address: None,
                zone: None,
            }));
        }
        map
    }

    /// The nodes of a last copy that has logged the joins `own`, where others had committed `found`.
    fn restored(own: &[&str], found: &[&str]) -> Vec<String> {
        let common = with(ClusterMap::founded(ClusterId(7), &[]), &["a"]);
        let mut map = with(common.clone(), own);
        map.apply(Change::Restore(with(common, found).into()));
        map.nodes().iter().map(|it| it.name.clone()).collect()
    }

    #[test]
    fn to_evict_a_node_from_a_map_that_is_led_counts_as_a_recovery_and_skips_nothing() {
        let oracle = Profile {
            name: "o".into(),
            role: Role::Oracle,
            address: "o:1".into(),
            sql_address: None,
            zone: None,
        };
        let mut map = ClusterMap::founded(ClusterId(7), &[oracle]);
        (0..2).for_each(|_| map.apply(Change::Evict(NodeId(1))));
        assert_eq!((map.version(), map.recovered_at()), (1, Some(1)));
    }

    #[test]
    fn a_last_copy_keeps_the_end_of_its_log_only_if_that_follows_what_was_committed() {
        assert_eq!(restored(&["b", "c"], &["b"]), ["a", "b", "c"]);
        assert_eq!(restored(&["b"], &["b", "c"]), ["a", "b", "c"]);
        assert_eq!(restored(&["x"], &["b"]), ["a", "b"]);
        assert_eq!(restored(&["x", "y"], &["b"]), ["a", "b"]);
    }
}
