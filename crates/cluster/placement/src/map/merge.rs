//! Takes into the map the splits and moves of a history that the oracles have lost.
//!
//! Each range of slots needs one group that has its rows from before the histories parted. A shard that is
//! served as this map has it is such a group, and stays as it is. Any other takes its children and its
//! holders from the lost map:
//!
//! ```text
//! this map:  | shard 0, served   | shard 1, not served |
//! lost map:  | shard 0 | shard 3 | shard 1 | shard 2   |
//! merged:    | shard 0           | shard 1 | shard 2   |
//! ```
//!
//! No holder is taken away, so a merge has no node erase a replica that this map gave it.

use std::cmp::Reverse;

use base::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::{ClusterMap, NodeInfo, Role, ShardInfo, Split, Stage};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostMaps {
    /// The versions that data nodes have, and the oracles' map does not include.
    pub maps: Vec<ClusterMap>,
    /// The shards of the oracles' map whose rows are where it says.
    pub served: Vec<ShardId>,
}

impl ClusterMap {
    /// Fails with a shard for which the two histories have used one id, name or slot in different ways.
    pub fn merged_with(&self, lost: &LostMaps) -> Result<Self, ShardId> {
        let mut merged = self.clone();
        let mut maps = Vec::from_iter(lost.maps.iter().filter(|it| it.cluster == self.cluster));
        maps.sort_by_key(|it| Reverse(it.version));
        for (place, theirs) in maps.iter().enumerate() {
            // An earlier version may have a child that a later one has given up.
            if !maps[..place].iter().any(|it| it.includes(theirs)) {
                merged.take_in(theirs, &lost.served)?;
            }
            if let Some(fingerprint) = theirs.revision().fingerprint {
                merged.lineage.push_merged(fingerprint);
            }
        }
        merged.leap_past(
            maps.iter()
                .map(|it| it.version)
                .fold(self.version, u64::max),
        );
        Ok(merged)
    }

    fn take_in(&mut self, theirs: &Self, served: &[ShardId]) -> Result<(), ShardId> {
        for own in self.shards.clone() {
            if !served.contains(&own.id) && !base::planted!("leave-a-lost-split-uncharted") {
                self.take_in_slots_of(&own, theirs).ok_or(own.id)?;
            }
        }
        self.count_recoveries_to(theirs.skipped.len());
        self.next_node = self.next_node.max(theirs.next_node);
        self.next_shard = self.next_shard.max(theirs.next_shard);
        Ok(())
    }

    /// `None` if the maps conflict, as for the functions below.
    fn take_in_slots_of(&mut self, own: &ShardInfo, theirs: &Self) -> Option<()> {
        let is_within = |it: &ShardInfo| own.slots.contains(it.slots.first);
        // From the top down, each is the upper part of what is left.
        for piece in theirs.shards.iter().rev().filter(|it| is_within(it)) {
            let mut piece = self.merged_group(piece, theirs)?;
            let place = self.place_of(own.slots.first);
            piece.slots.last = self.shards[place].slots.last;
            if piece.slots.first == own.slots.first {
                (piece.id == own.id).then(|| self.shards[place] = piece)?;
            } else {
                self.splits.retain(|it| it.child.id != piece.id);
                self.shards[place].slots.last.0 = piece.slots.first.0 - 1;
                self.shards.insert(place + 1, piece);
            }
        }
        if let Some(split) = self.split_of(own.id) {
            self.is_upper_part(split).then_some(())?;
        }
        let mut splits = theirs.splits.iter().filter(|it| is_within(&it.child));
        splits.try_for_each(|it| self.take_in_split(it, theirs))
    }

    fn take_in_split(&mut self, split: &Split, theirs: &Self) -> Option<()> {
        let child = self.merged_group(&split.child, theirs)?.id;
        if let Some(own) = self.splits.iter_mut().find(|it| it.child.id == child) {
            (own.child == split.child).then_some(())?;
            if own.stage == Stage::Founding || split.stage == Stage::CallingOff {
                own.stage = split.stage;
            }
        } else if self.shard(child).is_none() {
            let is_free = self.split_of(split.parent).is_none();
            (is_free && self.is_upper_part(split)).then(|| self.splits.push(split.clone()))?;
        }
        Some(())
    }

    fn is_upper_part(&self, Split { parent, child, .. }: &Split) -> bool {
        self.shard(*parent).is_some_and(|it| {
            it.slots.first < child.slots.first && it.slots.last == child.slots.last
        })
    }

    /// The entry for a `group` of `theirs`, with the holders of both maps.
    fn merged_group(&mut self, group: &ShardInfo, theirs: &Self) -> Option<ShardInfo> {
        let mut merged = group.clone();
        if self.group_of(group.id).is_some() {
            let own = self.same_group(group)?;
            let has_more = group.holders().any(|it| !own.is_held_by(it));
            if group.reached < own.reached || group.reached == own.reached && !has_more {
                return Some(own.clone());
            }
            (merged.leaving).extend(own.holders().filter(|it| !group.is_held_by(*it)));
            merged.replica_set = merged.replica_set.max(own.replica_set);
        }
        (group.holders()).try_for_each(|it| self.take_in_node(it, theirs))?;
        Some(merged)
    }

    /// A coordinator holds nothing, so it gives up its id, its name or its address, and joins again.
    fn take_in_node(&mut self, id: NodeId, theirs: &Self) -> Option<()> {
        let node = theirs.find_node(id)?;
        if self
            .find_node(id)
            .is_some_and(|it| it.profile() == node.profile())
        {
            return Some(());
        }
        let is_namesake = |it: &&NodeInfo| it.name == node.name || it.address == node.address;
        let rivals = self.members().filter(is_namesake).chain(self.find_node(id));
        let rivals = Vec::from_iter(rivals.cloned());
        (rivals.iter().all(|it| it.role == Role::Coordinator)).then(|| {
            self.nodes.retain(|it| !rivals.contains(it));
            let place = self.nodes.partition_point(|it| it.id < id);
            self.nodes.insert(place, node.clone());
        })
    }
}
