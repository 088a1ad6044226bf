//! Keeps a data node's replicas as the map would have them.
//!
//! It saves each version of the map before it acts on it, so that what it has done outlives the
//! oracles. On each it says all that it wants again, and the replicas ignore what they have heard
//! before or what their own logs have overtaken.

use std::time::Duration;

use base::{ClusterVersion, Host, NodeId, ShardId};
use futures_util::future::join_all;
use multiraft::GroupSpec;
use placement::{ClusterMap, ShardInfo, Stage};
use protocol::Child;

use crate::cores::Cores;
use crate::old_copies::OldCopies;
use crate::positions::Witnessed;
use crate::saved_map::SavedMap;

/// Only a leader acts on a split, and the lead may come to this node at any time.
const REMINDER: Duration = Duration::from_millis(100);

pub(crate) struct Follower {
    id: NodeId,
    cores: Cores,
    witnessed: Witnessed,
    old_copies: OldCopies,
}

impl Follower {
    /// Opens what the saved map gives this node, and follows later versions in the background.
    pub fn start(
        host: &Host,
        placement: placement::Client,
        mut saved: SavedMap,
        witnessed: Witnessed,
        cores: Cores,
        on_disk: &[ShardId],
        old_copies: OldCopies,
    ) {
        let this = Self {
            id: placement.membership().node,
            cores,
            witnessed,
            old_copies,
        };
        this.cores.settle(&saved.get(), this.id);
        for &shard in on_disk {
            this.cores.home(shard);
        }
        this.follow(&saved.get());
        let own_host = host.clone();
        host.spawn(async move {
            loop {
                let map = saved.get();
                let newer = placement.map_when(|it| it.version() > map.version());
                let newer = match this.press_splits(&map).await {
                    true => own_host.timeout(REMINDER, newer).await.ok(),
                    false => Some(newer.await),
                };
                if let Some(newer) = newer {
                    if saved.awaits_a_merge_into(&newer) {
                        placement.leave_a_lost_map();
                    }
                    own_host.or_halt(saved.advance(newer).await);
                    this.follow(&saved.get());
                }
            }
        });
    }

    fn follow(&self, map: &ClusterMap) {
        self.cores.settle(map, self.id);
        let nodes = map
            .nodes_of(placement::Role::Data)
            .filter(|_| !base::planted!("swap-across-zones"));
        let sites = nodes.map(|it| {
            let site = multiraft::Site::new(it.machine(), it.zone.as_deref());
            (it.id, site.in_region(it.region()))
        });
        self.cores.commons().set_sites(self.id, sites.collect());
        if map.cluster_version() >= ClusterVersion::V8 {
            self.cores.commons().inquiry().allow();
        }
        self.discard_the_unwanted(map);
        for shard in map.shards().iter().filter(|it| it.is_held_by(self.id)) {
            self.old_copies.forget(shard.id);
            let is_first = map.has_laid_out(shard.id) || base::planted!("found-a-child-afresh");
            let (spec, slots) = (self.spec(map, shard), is_first.then_some(shard.slots));
            let (group, replica_set) = (spec.id, map.replica_set(shard));
            self.cores.tell(shard.id, move |core| {
                core.shards.open(spec, slots);
                core.replicas.aim(group, replica_set);
            });
        }
        let children = map.splits().iter().map(|split| &split.child);
        for child in children.filter(|child| child.is_held_by(self.id)) {
            self.old_copies.forget(child.id);
            let spec = self.spec(map, child);
            self.cores
                .tell(child.id, |core| core.shards.open(spec, None));
        }
    }

    fn spec(&self, map: &ClusterMap, shard: &ShardInfo) -> GroupSpec {
        self.witnessed.inform(map.shard_group(shard))
    }

    /// The map may be older than an open replica's log. So that is told which replica set the group has
    /// reached without it, and stays if it has logged a later one. The first map, which finds no
    /// replica open, is newer than the disk: its leader confirmed it after this node started, and it
    /// succeeds the one that gave this node its replicas. Even so, it is no reason to erase [`OldCopies`].
    fn discard_the_unwanted(&self, map: &ClusterMap) {
        for id in self.cores.shards() {
            let reached = match map.group_of(id) {
                _ if self.old_copies.has(id) => continue,
                Some(shard) if !shard.is_held_by(self.id) => shard.reached,
                None if map.has_abandoned(id) => u64::MAX,
                _ => continue,
            };
            self.cores.tell(id, move |core| {
                if core.replicas.held().contains(&id.into()) {
                    core.replicas.discard(id.into(), reached);
                }
            });
        }
    }

    /// A parent's last copy may have missed the ends of splits that the map takes to be over. They are
    /// made again in the order in which they were made, so the oldest descendant whose slots it still
    /// holds is given all from its own first slot on. Returns whether that could be so.
    async fn press_ended_splits(&self, map: &ClusterMap, parent: ShardId) -> bool {
        let descendants = Vec::from_iter(map.descendants_of(parent).map(|it| Child::of(map, it)));
        if descendants.is_empty() || base::planted!("take-a-split-for-over") {
            return false;
        }
        let pressed = self.cores.ask(parent, move |core| {
            let unceded = (descendants.iter())
                .take_while(|it| core.shards.may_hold(parent, it.route.slots.first));
            let mut child = unceded.clone().min_by_key(|it| it.route.shard)?.clone();
            child.route.slots.last = unceded.last()?.route.slots.last;
            core.shards.split_off(parent, child);
            Some(())
        });
        pressed.await.is_some()
    }

    /// Returns whether any of this node's shards is being split.
    async fn press_splits(&self, map: &ClusterMap) -> bool {
        let is_here = |parent| map.shard(parent).is_some_and(|it| it.is_held_by(self.id));
        let held = map.shards().iter().filter(|it| it.is_held_by(self.id));
        let ended = join_all(held.map(|shard| self.press_ended_splits(map, shard.id)));
        let mut is_any = ended.await.contains(&true);
        for split in map.splits().iter().filter(|split| is_here(split.parent)) {
            is_any = true;
            let (parent, stage, child) = (split.parent, split.stage, Child::of(map, &split.child));
            self.cores.tell(parent, move |core| match stage {
                Stage::Founding => {}
                Stage::Copying => core.shards.split_off(parent, child),
                Stage::CallingOff => core.shards.call_off(parent, child.route.shard),
            });
        }
        is_any
    }
}
