//! Keeps a data node's replicas as the map would have them.
//!
//! It saves each version of the map before it acts on it, so that what it has done outlives the
//! oracles. On each it says all that it wants again, and the replicas ignore what they have heard
//! before or what their own logs have overtaken.

use std::rc::Rc;
use std::time::Duration;

use base::{Host, NodeId, ShardId};
use multiraft::{GroupSpec, Replicas};
use placement::{ClusterMap, ShardInfo, Stage};
use shard::Shards;
use storage::Log;

use crate::StartError;
use crate::identity::Identity;
use crate::old_copies::OldCopies;
use crate::positions::Witnessed;

/// Only a leader acts on a split, and the lead may come to this node at any time.
const REMINDER: Duration = Duration::from_millis(100);

/// The version of the map that is on a data node's disk, which is the only one that it acts on.
pub(crate) struct SavedMap {
    log: Rc<dyn Log>,
    identity: Identity,
}

impl SavedMap {
    pub fn new(log: Rc<dyn Log>, identity: Identity) -> Self {
        Self { log, identity }
    }

    /// Fails, and writes nothing, if to go by `map` might erase a replica that it never knew of.
    pub async fn advance(&mut self, map: Rc<ClusterMap>) -> Result<(), StartError> {
        if let Some(saved) = &self.identity.map {
            if *saved == map {
                return Ok(());
            }
            map.check_succeeds(saved, self.identity.membership.node)?;
        }
        self.identity.map = Some(map);
        Ok(self.identity.save(&*self.log).await?)
    }

    pub fn get(&self) -> Rc<ClusterMap> {
        let map = self.identity.map.clone();
        map.expect("a node saves the map with which it joins")
    }
}

pub(crate) struct Follower {
    id: NodeId,
    replicas: Replicas,
    shards: Shards,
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
        replicas: &Replicas,
        shards: Shards,
        old_copies: OldCopies,
    ) {
        let this = Self {
            id: placement.membership().node,
            replicas: replicas.clone(),
            shards,
            witnessed,
            old_copies,
        };
        this.follow(&saved.get());
        let own_host = host.clone();
        host.spawn(async move {
            loop {
                let map = saved.get();
                let newer = placement.map_when(|it| it.version() > map.version());
                let newer = match this.press_splits(&map) {
                    true => own_host.timeout(REMINDER, newer).await.ok(),
                    false => Some(newer.await),
                };
                if let Some(newer) = newer {
                    own_host.or_halt(saved.advance(newer).await);
                    this.follow(&saved.get());
                }
            }
        });
    }

    fn follow(&self, map: &ClusterMap) {
        self.discard_the_unwanted(map);
        for shard in map.shards().iter().filter(|it| it.is_held_by(self.id)) {
            self.old_copies.forget(shard.id);
            let is_first = map.has_laid_out(shard.id) || base::planted!("found-a-child-afresh");
            (self.shards).open(self.spec(map, shard), is_first.then_some(shard.slots));
            self.replicas.aim(shard.id.into(), map.replica_set(shard));
        }
        let children = map.splits().iter().map(|split| &split.child);
        for child in children.filter(|child| child.is_held_by(self.id)) {
            self.shards.open(self.spec(map, child), None);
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
        for group in self.replicas.held() {
            let Some(id) = group.shard().filter(|id| !self.old_copies.has(*id)) else {
                continue;
            };
            match map.group_of(id) {
                Some(shard) if !shard.is_held_by(self.id) => {
                    self.replicas.discard(group, shard.reached);
                }
                None if map.has_abandoned(id) => self.replicas.discard(group, u64::MAX),
                _ => {}
            }
        }
    }

    /// A parent's last copy may have missed the ends of splits that the map takes to be over. They are
    /// made again in the order in which they were made, so the oldest descendant whose slots it still
    /// holds is given all from its own first slot on. Returns whether that could be so.
    fn press_ended_splits(&self, map: &ClusterMap, parent: ShardId) -> bool {
        if base::planted!("take-a-split-for-over") {
            return false;
        }
        let unceded = (map.descendants_of(parent))
            .take_while(|it| self.shards.may_hold(parent, it.slots.first));
        let Some((oldest, top)) = unceded.clone().min_by_key(|it| it.id).zip(unceded.last()) else {
            return false;
        };
        let mut child = oldest.clone();
        child.slots.last = top.slots.last;
        self.shards.split_off(parent, &child);
        true
    }

    /// Returns whether any of this node's shards is being split.
    fn press_splits(&self, map: &ClusterMap) -> bool {
        let is_here = |parent| map.shard(parent).is_some_and(|it| it.is_held_by(self.id));
        let mut is_any = false;
        for shard in map.shards().iter().filter(|it| it.is_held_by(self.id)) {
            is_any |= self.press_ended_splits(map, shard.id);
        }
        for split in map.splits().iter().filter(|split| is_here(split.parent)) {
            is_any = true;
            match split.stage {
                Stage::Founding => {}
                Stage::Copying => self.shards.split_off(split.parent, &split.child),
                Stage::CallingOff => self.shards.call_off(split.parent, split.child.id),
            }
        }
        is_any
    }
}
