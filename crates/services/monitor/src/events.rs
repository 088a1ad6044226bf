//! Tells what has happened, by comparing each status of the cluster with the last.
//!
//! Every oracle logs these, so any one of their logs has the whole story, in the names that `status` uses.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use node::{ClusterStatus, GroupStatus, NodeState, NodeStatus, Role, Standing};
use placement::Health;
use serde::Serialize;

use crate::Monitor;

/// How many the console shows.
const MAX_KEPT: usize = 50;
/// A node's links and its health are news only once a trouble has lasted this many seconds. Its peers take a
/// moment to reach a node that has restarted.
const SETTLING_SECONDS: u64 = 5;

/// The two looks between which something happened, in seconds since 1970.
type Span = [u64; 2];

#[derive(Default)]
pub struct Events {
    last: RefCell<Option<Rc<ClusterStatus>>>,
    last_looked: Cell<u64>,
    /// Each present trouble of a node's links or health, and when it was first seen, until it has been told.
    troubles: RefCell<BTreeMap<String, Option<u64>>>,
    /// The latest first.
    recent: RefCell<VecDeque<(Span, Event)>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", content = "text", rename_all = "lowercase")]
pub enum Event {
    News(String),
    Trouble(String),
}

use Event::{News, Trouble};

impl Events {
    pub fn nodes_seen(&self) -> usize {
        self.last_status().map_or(0, |it| it.nodes.len())
    }

    pub fn last_status(&self) -> Option<Rc<ClusterStatus>> {
        self.last.borrow().clone()
    }

    pub fn recent(&self) -> VecDeque<(Span, Event)> {
        self.recent.borrow().clone()
    }

    /// Those of the `present` troubles that have now lasted long enough, and have not been told.
    fn settled(&self, present: impl Iterator<Item = String>, now: u64) -> Vec<Event> {
        let (known, mut settled) = (self.troubles.take(), Vec::new());
        for trouble in present {
            let mut since = known.get(&trouble).copied().unwrap_or(Some(now));
            if since
                .take_if(|since| now >= *since + SETTLING_SECONDS)
                .is_some()
            {
                settled.push(Trouble(trouble.clone()));
            }
            self.troubles.borrow_mut().insert(trouble, since);
        }
        settled
    }
}

impl Monitor {
    pub(crate) fn note_changes(&self, status: &Rc<ClusterStatus>) {
        let now = self.host.wall_clock().as_secs();
        let span = [self.events.last_looked.replace(now), now];
        let Some(last) = self
            .events
            .last
            .replace(Some(status.clone()))
            .filter(|it| it.established)
        else {
            return;
        };
        let mut recent = self.events.recent.borrow_mut();
        let settled = (self.events).settled(status.nodes.iter().flat_map(passing_troubles), now);
        for event in changes(&last, status).into_iter().chain(settled) {
            match &event {
                _ if self.setup.role != Role::Oracle => {}
                News(text) => tracing::info!(target: "cluster", "{text}"),
                Trouble(text) => tracing::warn!(target: "cluster", "{text}"),
            }
            recent.push_front((span, event));
        }
        recent.truncate(MAX_KEPT);
    }
}

fn changes(old: &ClusterStatus, new: &ClusterStatus) -> Vec<Event> {
    let mut events = Vec::new();
    let mut nodes = BTreeMap::from_iter(old.nodes.iter().map(|it| (&it.name, it)));
    for node in &new.nodes {
        match nodes.remove(&node.name) {
            Some(old) => changes_of_node(old, node, &mut events),
            None => events.push(News(format!(
                "{} is joining, from {}",
                node.name, node.address
            ))),
        }
    }
    events.extend(
        nodes
            .keys()
            .map(|name| News(format!("{name} has left the cluster"))),
    );
    changes_of_group("the oracle", &old.oracle, &new.oracle, &mut events);
    changes_of_group("the map", &old.map, &new.map, &mut events);
    let shards = BTreeMap::from_iter(old.shards.iter().map(|it| (it.id, it)));
    for shard in &new.shards {
        let (name, holders) = (
            format!("shard {}", shard.id),
            shard.group.replicas.join(", "),
        );
        let Some(old) = shards.get(&shard.id) else {
            events.push(News(format!("{name} has been split off, onto {holders}")));
            continue;
        };
        changes_of_group(&name, &old.group, &shard.group, &mut events);
        for (was, is) in [
            (&old.moving, &shard.moving),
            (&old.splitting, &shard.splitting),
        ] {
            events.extend(
                is.as_ref()
                    .filter(|_| was.is_none())
                    .map(|it| News(format!("{name} is {it}"))),
            );
        }
        if shard.moving.is_none() && old.group.replicas != shard.group.replicas {
            events.push(News(format!("{name} has moved to {holders}")));
        }
    }
    match new.health() {
        health if health == old.health() => {}
        Health::Healthy => events.push(News("the cluster is healthy".into())),
        health => events.push(Trouble(format!("the cluster is {health}"))),
    }
    events
}

fn changes_of_node(old: &NodeStatus, new: &NodeStatus, events: &mut Vec<Event>) {
    let name = &new.name;
    match (new.state, &new.waiting) {
        _ if new.state == old.state => {}
        (NodeState::Down, _) => events.push(Trouble(format!("{name} is down"))),
        (_, Some(why)) => events.push(News(format!("{name} waits: {why}"))),
        (_, None) => events.push(News(format!("{name} is up"))),
    }
    match new.standing {
        standing if standing == old.standing => {}
        Standing::Lost => events.push(Trouble(format!("{name} is given up for lost"))),
        standing => events.push(News(format!("{name} is {standing}"))),
    }
    let known = [old.troubles(), passing_troubles(new)].concat();
    events.extend(
        new.troubles()
            .into_iter()
            .filter(|it| !known.contains(it))
            .map(Trouble),
    );
}

/// Those of a node's troubles that may pass by themselves: all but its warnings.
fn passing_troubles(node: &NodeStatus) -> Vec<String> {
    NodeStatus {
        warnings: Vec::new(),
        ..node.clone()
    }
    .troubles()
}

fn changes_of_group(name: &str, old: &GroupStatus, new: &GroupStatus, events: &mut Vec<Event>) {
    match (&old.leader, &new.leader) {
        (Some(last), None) => events.push(Trouble(format!("{name} has lost its leader, {last}"))),
        (last, Some(leader)) if *last != new.leader => {
            events.push(News(format!("{name} has elected {leader} as its leader")));
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trouble_is_told_once_and_only_if_it_lasts() {
        let events = Events::default();
        let look =
            |present: &[&str], now| events.settled(present.iter().map(|it| (*it).to_owned()), now);
        assert_eq!(look(&["cut", "restart"], 100), []);
        assert_eq!(look(&["cut"], 102), []);
        assert_eq!(look(&["cut", "restart"], 105), [Trouble("cut".into())]);
        assert_eq!(look(&["cut"], 111), []);
    }
}
