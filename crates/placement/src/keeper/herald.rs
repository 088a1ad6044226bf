//! Takes each change to the nodes without waiting for their heartbeats.
//!
//! A round tells a bounded number, coordinators first and then whoever is furthest behind. In a
//! small cluster that is everyone at once. In a large one, heartbeats bring the rest up to date.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::NodeId;

use super::State;
use crate::Role;
use crate::messages::{News, PATIENCE};

const MAX_TOLD_IN_A_ROUND: usize = 32;
const ROUND_PAUSE: Duration = Duration::from_millis(100);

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
    pub(super) async fn herald(self: Rc<Self>) {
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
            let (keeper, id) = (self.clone(), node.id);
            audience.remove(&id);
            let Some(steps) = edition.steps_since(version) else {
                continue;
            };
            let answer = self.links.to(&node.address).call(&News { steps }, PATIENCE);
            self.host.spawn(async move {
                if let Ok(version) = answer.await {
                    keeper.audience.note(id, version);
                }
            });
        }
        behind.len()
    }
}
