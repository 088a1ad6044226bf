//! The replicas that a data node finds on its disk as it starts, of shards that have since left it.
//!
//! The map says that others once had such a shard, and not that they still do: if every disk was put
//! back from a backup, these are its only copies. So each stays as it is, unopened, until the shard
//! is seen to be served. Meanwhile the node reports it, so that the map can move the shard back.
//!
//! A child that the map has given up is kept likewise, until every slot is seen to be served without it:
//! the map may be of another history, in which that id was skipped or was another child's.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use base::{Host, NodeId, ShardId, SlotRange};
use futures_util::future::join_all;
use placement::messages::{AskReport, TIMEOUT};
use placement::{ClusterMap, ShardInfo, ShardReport};
use rpc::Links;

use crate::cores::Cores;

/// The pause between rounds of questions to the shards' holders.
const REVIEW_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct OldCopies(Rc<RefCell<BTreeSet<ShardId>>>);

impl OldCopies {
    /// No replica may be open yet.
    pub fn find(on_disk: &[ShardId], map: &ClusterMap, node: NodeId) -> Self {
        let on_disk = on_disk.iter().copied();
        let has_left = |id: &ShardId| map.group_of(*id).is_none_or(|it| !it.is_held_by(node));
        Self(Rc::new(RefCell::new(on_disk.filter(has_left).collect())))
    }

    pub fn has(&self, shard: ShardId) -> bool {
        self.0.borrow().contains(&shard)
    }

    /// Returns whether it was one of them.
    pub fn forget(&self, shard: ShardId) -> bool {
        self.0.borrow_mut().remove(&shard)
    }

    pub fn reports(&self) -> Vec<ShardReport> {
        Vec::from_iter(self.0.borrow().iter().copied().map(ShardReport::unopened))
    }

    pub async fn discard_once_served(
        self,
        host: Host,
        links: Links,
        placement: placement::Client,
        cores: Cores,
    ) {
        while !self.0.borrow().is_empty() {
            let (map, node) = (placement.map(), placement.membership().node);
            let elsewhere = map.groups().filter(|it| !it.is_held_by(node));
            for shard in elsewhere.filter(|it| self.has(it.id)) {
                // The node may have been given the shard again meanwhile, and have opened it.
                if served_slots(&links, &map, shard).await.is_some() && self.forget(shard.id) {
                    let (id, reached) = (shard.id, shard.reached);
                    cores.tell(id, move |core| core.replicas.discard(id.into(), reached));
                }
            }
            let abandoned = Vec::from_iter(
                self.0
                    .borrow()
                    .iter()
                    .copied()
                    .filter(|it| map.has_abandoned(*it)),
            );
            if !abandoned.is_empty() && is_every_slot_served(&links, &map).await {
                for id in abandoned.into_iter().filter(|it| self.forget(*it)) {
                    cores.tell(id, move |core| core.replicas.discard(id.into(), u64::MAX));
                }
            }
            host.sleep(REVIEW_PAUSE).await;
        }
    }
}

async fn is_every_slot_served(links: &Links, map: &ClusterMap) -> bool {
    for shard in map.shards() {
        if served_slots(links, map, shard).await != Some(shard.slots) {
            return false;
        }
    }
    true
}

async fn served_slots(links: &Links, map: &ClusterMap, shard: &ShardInfo) -> Option<SlotRange> {
    let ask = |id| links.to(&map.node(id).address).call(&AskReport, TIMEOUT);
    let answers = join_all(shard.holders().map(ask)).await;
    let mut reports = answers.into_iter().flatten();
    let leader = reports.find(|it| it.cluster == Some(map.cluster()) && it.serves(shard.id))?;
    leader.shards.iter().find(|it| it.shard == shard.id)?.slots
}
