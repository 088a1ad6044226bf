//! The data nodes' fresh reports, arranged by shard.
//!
//! What a replica says of its log was committed, so one word is enough, however old or alone.

use std::collections::{BTreeMap, BTreeSet};

use base::{NodeId, ShardId};
use multiraft::ReplicaStatus;

use crate::{ClusterMap, Headroom, Report, Role, Room, ShardInfo, ShardReport, Split};

pub(crate) struct Hearing<'a> {
    pub up: BTreeSet<NodeId>,
    pub threads: BTreeMap<NodeId, u8>,
    pub headroom: BTreeMap<NodeId, Headroom>,
    shards: BTreeMap<ShardId, Vec<(&'a ReplicaStatus, &'a ShardReport)>>,
    /// The nodes that keep an unopened copy of each shard.
    old_copies: BTreeMap<ShardId, Vec<NodeId>>,
}

impl<'a> Hearing<'a> {
    pub fn of(map: &ClusterMap, reports: impl Iterator<Item = &'a Report>) -> Self {
        let started = reports.filter(|report| report.starting.is_none());
        let by_name = started.map(|it| ((&it.profile.name, &it.profile.address), it));
        let by_name: BTreeMap<_, _> = by_name.collect();
        let (mut up, mut shards) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        let mut old_copies = BTreeMap::<_, Vec<_>>::new();
        let (mut threads, mut headroom) = (BTreeMap::new(), BTreeMap::new());
        for node in map.nodes_of(Role::Data) {
            let Some(&report) = by_name.get(&(&node.name, &node.address)) else {
                continue;
            };
            up.insert(node.id);
            threads.insert(node.id, report.threads);
            headroom.extend(report.headroom().map(|it| (node.id, it)));
            for shard in &report.shards {
                let replica = report.replica(shard.shard.into());
                let words = shards.entry(shard.shard).or_default();
                words.extend(replica.map(|replica| (replica, shard)));
                if replica.is_none() {
                    old_copies.entry(shard.shard).or_default().push(node.id);
                }
            }
        }
        Self {
            up,
            threads,
            headroom,
            shards,
            old_copies,
        }
    }

    pub fn room(&self, map: &ClusterMap) -> Room {
        if self.headroom.values().all(|it| it.room() == Room::Ample) {
            return Room::Ample;
        }
        let room = |node| self.headroom.get(&node).map_or(Room::Ample, |it| it.room());
        map.room(|node| self.up.contains(&node).then(|| room(node)))
    }

    pub fn bytes_of(&self, shard: ShardId) -> u64 {
        let sizes = self.words(shard).iter().map(|(_, it)| it.bytes);
        sizes.max().unwrap_or(0)
    }

    pub fn is_led(&self, shard: ShardId) -> bool {
        self.leader_on(shard).is_some()
    }

    /// The report of the replica that claims to lead in the latest term.
    pub fn leader_on(&self, shard: ShardId) -> Option<&ShardReport> {
        let claims = self.words(shard).iter();
        let claims = claims.filter(|(replica, _)| replica.role == multiraft::Role::Leader);
        Some(claims.max_by_key(|(replica, _)| replica.term)?.1)
    }

    pub fn is_established(&self, child: ShardId) -> bool {
        self.words(child).iter().any(|(it, _)| it.established)
    }

    pub fn has_reached(&self, shard: &ShardInfo) -> bool {
        let mut words = self.words(shard.id).iter();
        words.any(|(replica, _)| replica.replica_set == shard.replica_set)
    }

    /// The nodes that keep a copy of `shard` from before it left them, if its holders have none as new.
    pub fn old_copies_needed_by(&self, shard: &ShardInfo) -> Option<&[NodeId]> {
        let map_replicas = self.old_copies.get(&shard.id)?;
        let replicas = Vec::from_iter(self.words(shard.id).iter().map(|(it, _)| *it));
        shard
            .has_outrun_its_disks(&replicas)
            .then_some(map_replicas)
    }

    pub fn has_split_off(&self, split: &Split) -> bool {
        let mut slots = self.words(split.parent).iter().flat_map(|(_, it)| it.slots);
        slots.any(|slots| slots.last < split.child.slots.first)
    }

    /// Whether the parent has finished with the child, and still has the slots.
    pub fn has_called_off(&self, split: &Split) -> bool {
        self.words(split.parent).iter().any(|(_, parent)| {
            let has_kept = (parent.slots).is_some_and(|it| it.contains(split.child.slots.first));
            has_kept && parent.last_child >= Some(split.child.id)
        })
    }

    fn words(&self, shard: ShardId) -> &[(&'a ReplicaStatus, &'a ShardReport)] {
        self.shards.get(&shard).map_or(&[], Vec::as_slice)
    }
}
