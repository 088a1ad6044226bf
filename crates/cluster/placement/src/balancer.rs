//! Decides where shards go next: a pure function from the map and the load to changes.
//!
//! Mending comes first (`mend`): a copy on a lost node, then one on a draining node, then two copies
//! that could fail together. Only when nothing is left to mend or under way does it even things out
//! (`level`), in waves, each of which is measured before the next is planned. No step sends a copy to a
//! disk that lacks the room, and one that is filling gives some away (`space`).
//!
//! It settles because each step narrows the gap between two nodes by far more than noise can widen
//! it, and because evening out the data never moves a leader, so never undoes evening out the work.

mod children;
mod draft;
mod level;
mod mend;
mod space;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use base::{NodeId, ShardId};

use self::draft::Draft;
pub(crate) use self::draft::width;
use crate::map::Change;
use crate::{ClusterMap, Room, Settings, ShardInfo, Standing};

/// How the cluster is faring, as far as the map's leader has heard.
#[derive(Clone, Debug, Default)]
pub(crate) struct Load {
    /// The data nodes that are running.
    pub up: BTreeSet<NodeId>,
    /// How many cores each of those has for its shards.
    pub threads: BTreeMap<NodeId, u8>,
    /// That of each node whose disk is known.
    pub headroom: BTreeMap<NodeId, crate::Headroom>,
    /// The size of each of the map's shards, in order.
    pub bytes: Vec<u64>,
    /// The shards that have a leader. No other can be moved.
    pub led: BTreeSet<ShardId>,
    /// For each of the map's shards, in order. `None` until it has been measured for long enough,
    /// with nothing under way.
    pub usage: Option<Vec<Usage>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Usage {
    pub bytes: f64,
    pub requests_per_second: f64,
}

/// Whether it is worth planning, which in a large cluster takes a while.
pub(crate) fn has_cause(map: &ClusterMap, load: &Load) -> bool {
    let mut holders = map.shards().iter().flat_map(|shard| &shard.replicas);
    let moving = map.shards().iter().filter(|shard| shard.is_moving());
    let is_exhausted =
        |node| (load.headroom.get(node)).is_some_and(|it| it.room() == Room::Exhausted);
    let is_in_order = |shard: &ShardInfo| {
        (shard.replicas.iter()).is_sorted_by_key(|it| map.regions().rank(map.node(*it)))
    };
    load.usage.is_some()
        || !map.regions().is_empty() && !map.shards().iter().all(is_in_order)
        || holders.any(|&node| map.node(node).standing != Standing::Active)
        || moving.flat_map(|shard| &shard.replicas).any(is_exhausted)
}

/// The moves and splits to begin now. All of them can be under way at once.
pub(crate) fn plan(map: &ClusterMap, load: &Load, settings: &Settings) -> Vec<Change> {
    let mut draft = Draft::new(map, load);
    let is_sound = mend::mend(&mut draft);
    if let Some(usage) = load.usage.as_ref().filter(|_| is_sound && map.is_still()) {
        space::relieve(&mut draft);
        children::halve_the_large(&mut draft, usage, settings.max_shard_bytes);
        children::halve_the_busy(&mut draft, usage, settings.busy_requests_per_second);
        level::level(&mut draft);
    }
    draft.changes()
}
