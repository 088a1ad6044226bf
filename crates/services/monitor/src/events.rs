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

/// The two looks between which something happened, in seconds since 1970.
type Span = [u64; 2];

#[derive(Default)]
pub struct Events {
    last: RefCell<Option<Rc<ClusterStatus>>>,
    last_looked: Cell<u64>,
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
        for event in changes(&last, status) {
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
    let known = old.troubles();
    events.extend(
        new.troubles()
            .into_iter()
            .filter(|it| !known.contains(it))
            .map(Trouble),
    );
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
