//! What a router knows of where slots are: from the map, and from shards that have split them off.
//!
//! A shard keeps its first slot for life, and slots never come back. So knowledge is only ever added
//! to, in any order and from any source, and a route only ever narrows. The one exception is a split that a
//! forced recovery has undone, which the map never listed.

use std::collections::BTreeMap;

use base::{Address, ShardId, Slot, SlotRange};
use placement::ClusterMap;

use crate::{Child, Route};

#[derive(Default)]
pub struct RouteCache {
    /// Each shard's first slot, in order.
    firsts: Vec<(Slot, ShardId)>,
    /// The map's version when it was last read,
    version: u64,
    /// and how many shards it listed.
    mapped: usize,
    /// Where children were born, for as long as the map does not say where they are.
    birthplaces: BTreeMap<ShardId, Vec<Address>>,
}

impl RouteCache {
    pub fn read(&mut self, map: &ClusterMap) {
        if std::mem::replace(&mut self.version, map.version()) != map.version() {
            self.forget_abandoned(map);
        }
        if map.shards().len() != self.mapped {
            self.mapped = map.shards().len();
            for shard in map.shards() {
                self.add(shard.slots.first, shard.id);
            }
            self.birthplaces.retain(|id, _| map.shard(*id).is_none());
        }
    }

    fn forget_abandoned(&mut self, map: &ClusterMap) {
        for (child, _) in self
            .birthplaces
            .extract_if(.., |id, _| map.has_abandoned(*id))
        {
            self.firsts.retain(|(_, shard)| *shard != child);
            // Another may have its first slot.
            self.mapped = 0;
        }
    }

    /// Notes that `child` has been handed its slots.
    pub fn learn(&mut self, child: &Child) {
        self.add(child.route.slots.first, child.route.shard);
        self.locate(child);
    }

    /// Notes only where `child` is.
    pub fn locate(&mut self, child: &Child) {
        (self.birthplaces).insert(child.route.shard, child.replicas.clone());
    }

    /// A map must have been read that is laid out.
    pub fn route(&self, slot: Slot) -> Route {
        let next = self.firsts.partition_point(|(first, _)| *first <= slot);
        let (first, shard) = self.firsts[next - 1];
        let last = (self.firsts.get(next)).map_or(u32::MAX, |(next, _)| next.0 - 1);
        let last = Slot(last);
        let slots = SlotRange { first, last };
        Route { shard, slots }
    }

    /// The nodes that may hold `shard`, its likeliest leader first.
    pub fn replicas(&self, map: &ClusterMap, shard: ShardId) -> Vec<Address> {
        let Some(mapped) = map.group_of(shard) else {
            return self.birthplaces.get(&shard).cloned().unwrap_or_default();
        };
        let nodes = map.without_evicted(mapped.holders());
        let nodes = nodes.filter_map(|id| map.find_node(id));
        nodes.map(|node| node.address.clone()).collect()
    }

    fn add(&mut self, first: Slot, shard: ShardId) {
        if let Err(place) = (self.firsts).binary_search_by_key(&first, |(first, _)| *first) {
            self.firsts.insert(place, (first, shard));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn routes_narrow_in_whatever_order_children_are_learned_of() {
        let mut route_cache = RouteCache::default();
        let mut learn = |first: u32, shard: u32, asked: u32| {
            route_cache.add(Slot(first), ShardId(shard));
            let Route { shard, slots } = route_cache.route(Slot(asked));
            (shard.0, slots.first.0, slots.last.0)
        };
        assert_eq!(learn(0, 0, 150), (0, 0, u32::MAX));
        assert_eq!(learn(200, 2, 150), (0, 0, 199));
        assert_eq!(learn(100, 1, 150), (1, 100, 199));
        assert_eq!(learn(100, 1, 200), (2, 200, u32::MAX));
    }
}
