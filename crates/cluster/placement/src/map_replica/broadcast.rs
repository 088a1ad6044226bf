//! Takes each change to the nodes without waiting for their heartbeats.
//!
//! A round tells a bounded number, coordinators first and then whoever is furthest behind. In a
//! small cluster that is everyone at once. In a large one, heartbeats bring the rest up to date.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use base::{Address, NodeId};
use futures_util::future::join_all;

use super::State;
use crate::edition::Update;
use crate::messages::{News, TIMEOUT};
use crate::{ClusterMap, NodeInfo, Role};

const MAX_TOLD_IN_A_ROUND: usize = 32;
const ROUND_PAUSE: Duration = Duration::from_millis(100);
/// The pause between searches for nodes that have yet to hear that the map was restored.
const SEARCH_PAUSE: Duration = Duration::from_millis(500);

/// The version that each node is known to hold. One that is being told is left out until it
/// answers, so a dead node is told only once.
#[derive(Default)]
pub(super) struct Audience(RefCell<BTreeMap<NodeId, u64>>);

impl Audience {
    pub fn note(&self, node: NodeId, version: u64) {
        self.0.borrow_mut().insert(node, version);
    }
}

impl State {
    pub(super) async fn broadcast(self: Rc<Self>) {
        let mut told = 0;
        loop {
            let version = || self.edition().map().version();
            self.news.wait_until(|| version() > told).await;
            if self.leader().is_err() || self.tell_some() < MAX_TOLD_IN_A_ROUND {
                told = version();
            }
            self.host.sleep(ROUND_PAUSE).await;
        }
    }

    /// Oracles that were given up may still run, and a node that hears from those asks no other. So
    /// once the map has been restored, its leader goes to the nodes that do not come to it. One that
    /// it cannot reach may still be reading from the data nodes, so it also goes by way of those.
    pub(super) async fn seek_strays(self: Rc<Self>) {
        let map_replica = Rc::downgrade(&self);
        self.links.set_relays(move |peer| {
            let relays = map_replica.upgrade().and_then(|it| {
                it.relays_to_stray(peer)
                    .or_else(|| it.relays_to_oracle(peer))
            });
            relays.unwrap_or_default()
        });
        let mut found = BTreeSet::new();
        loop {
            let restored = || {
                self.leader()
                    .and(self.map())
                    .ok()
                    .filter(|it| it.recovered_at().is_some())
            };
            let map = self.news.wait_for(restored).await;
            let since = map.recovered_at();
            let nodes = map.members().filter(|it| it.role != Role::Oracle);
            let strays: Vec<_> = nodes
                .filter(|it| !found.contains(&(it.id, since)))
                .collect();
            let versions = join_all(strays.iter().map(|it| self.bring_up_to(&map, it))).await;
            let told = strays.iter().zip(versions).filter(|(_, it)| *it >= since);
            found.extend(told.map(|(node, _)| (node.id, since)));
            self.host.sleep(SEARCH_PAUSE).await;
        }
    }

    fn relays_to_stray(&self, peer: &Address) -> Option<Vec<Address>> {
        let map = self.map().ok().filter(|it| it.recovered_at().is_some())?;
        let mut nodes = map.members().filter(|it| it.role != Role::Oracle);
        let stray = nodes.find(|it| it.address == *peer)?;
        Some(map.relays(stray.id, peer))
    }

    /// By these a leader learns that a silent oracle is only cut off from it, and so does not demote it.
    fn relays_to_oracle(&self, peer: &Address) -> Option<Vec<Address>> {
        let mut oracles = self.oracles.borrow().clone();
        oracles.retain(|it| *it != self.reporter.profile().address);
        oracles.contains(peer).then_some(oracles)
    }

    /// Returns the version that `node` then holds. Only one that answers is sent the map.
    async fn bring_up_to(&self, map: &ClusterMap, node: &NodeInfo) -> Option<u64> {
        let link = self.links.to(&node.address);
        let tell = |update| link.call(&News { update }, TIMEOUT);
        let version = tell(Update::Steps(Vec::new())).await.ok()?;
        if Some(version) >= map.recovered_at() {
            return Some(version);
        }
        tell(Update::Whole(map.clone().into())).await.ok()
    }

    /// Returns how many nodes it found to tell.
    fn tell_some(self: &Rc<Self>) -> usize {
        let (edition, mut audience) = (self.edition(), self.audience.0.borrow_mut());
        let map = edition.map();
        let nodes = map.nodes().iter();
        let heard = nodes.filter_map(|node| Some((node, *audience.get(&node.id)?)));
        let mut behind: Vec<_> = heard.collect();
        behind.retain(|(_, version)| *version < map.version());
        behind.sort_by_key(|(node, version)| (node.role != Role::Coordinator, *version));
        behind.truncate(MAX_TOLD_IN_A_ROUND);
        for &(node, version) in &behind {
            let (map_replica, id) = (self.clone(), node.id);
            audience.remove(&id);
            let Some(update) = edition.steps_for(node.role, version) else {
                continue;
            };
            let answer = self.links.to(&node.address).call(&News { update }, TIMEOUT);
            self.host.spawn(async move {
                if let Ok(version) = answer.await {
                    map_replica.audience.note(id, version);
                }
            });
        }
        behind.len()
    }
}
