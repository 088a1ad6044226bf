//! What the map's leader makes of the nodes' reports: which steps are done, which nodes are lost,
//! and what the balancer should be told.
//!
//! All that it keeps is how long it has watched things. A new leader starts its clocks from nothing
//! and finds all else in the map and the reports, so a failover only ever delays a step.

mod gauge;
mod hearing;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use base::NodeId;

use self::gauge::Gauge;
pub(crate) use self::hearing::Hearing;
use crate::balancer::Load;
use crate::map::Change;
use crate::{ClusterMap, NodeInfo, Role, Settings, ShardInfo, Split, Stage, Standing};

/// If more than one in this many nodes are silent, and more than one, the likely cause is a
/// partition or a power cut. That will end by itself, and copying all they hold would swamp the rest.
const OUTAGE_ONE_IN: usize = 5;
/// How many times longer the silent are waited for during an outage.
const OUTAGE_TIMEOUT: u32 = 10;

pub(crate) struct Reconciler {
    settings: Settings,
    /// For how long each active or draining node has not been heard, as far as that counts against it.
    silences: BTreeMap<NodeId, Duration>,
    gauge: Gauge,
    room: crate::Room,
}

impl Reconciler {
    pub fn new(settings: Settings) -> Self {
        Self {
            gauge: Gauge::new(settings.calm),
            silences: BTreeMap::new(),
            room: crate::Room::Ample,
            settings,
        }
    }

    /// The changes that record what has happened, having watched for `span` since the last review.
    pub fn review(&mut self, map: &ClusterMap, heard: &Hearing, span: Duration) -> Vec<Change> {
        self.room = heard.room(map);
        let mut changes = self.standings(map, heard, span);
        changes.extend(map.members().filter_map(|node| succeed(map, node)));
        let moving = map.shards().iter().filter(|shard| shard.is_moving());
        let arrived = moving.filter(|shard| heard.has_reached(shard));
        changes.extend(arrived.map(|shard| Change::Arrive {
            shard: shard.id,
            replica_set: shard.replica_set,
        }));
        changes.extend(map.splits().iter().filter_map(|it| advance(map, it, heard)));
        changes.extend(
            map.shards()
                .iter()
                .filter_map(|it| move_back(map, it, heard)),
        );
        changes
    }

    /// The cluster's, as of the last review.
    pub fn room(&self) -> crate::Room {
        self.room
    }

    /// For a review that found nothing to record.
    pub fn load(&mut self, map: &ClusterMap, heard: &Hearing, span: Duration) -> Load {
        let shards = map.shards().iter().map(|shard| shard.id);
        Load {
            up: heard.up.clone(),
            threads: heard.threads.clone(),
            headroom: heard.headroom.clone(),
            bytes: shards.clone().map(|it| heard.bytes_of(it)).collect(),
            led: shards.filter(|&shard| heard.is_led(shard)).collect(),
            usage: self.gauge.read(map, heard, span),
        }
    }

    fn standings(&mut self, map: &ClusterMap, heard: &Hearing, span: Duration) -> Vec<Change> {
        let standing = |standing| {
            let nodes = map.nodes_of(Role::Data);
            nodes.filter_map(move |node| (node.standing == standing).then_some(node.id))
        };
        let is_up = |node: &NodeId| heard.up.contains(node);
        let (up, silent): (Vec<_>, Vec<_>) = standing(Standing::Active).partition(is_up);
        let is_outage = silent.len() > ((up.len() + silent.len()) / OUTAGE_ONE_IN).max(1);
        let span = if is_outage {
            span / OUTAGE_TIMEOUT
        } else {
            span
        };
        let longer = |node| (node, self.silences.get(&node).map_or(span, |it| *it + span));
        let draining = standing(Standing::Draining).filter(|it| !is_up(it));
        self.silences = silent.into_iter().chain(draining).map(longer).collect();

        let overdue = self.silences.iter();
        let overdue = overdue.filter(|(_, silence)| **silence >= self.settings.replace_after);
        let stand = |node, from, to| Change::Stand { node, from, to };
        let (overdue, gone): (Vec<_>, Vec<_>) = (overdue.map(|(&node, _)| node))
            .partition(|it| map.node(*it).standing == Standing::Active);
        let may_return = |it: &NodeId| {
            is_up(it) || !gone.contains(it) && !base::planted!("give-up-a-draining-node-at-once")
        };
        let needed = standing(Standing::Draining)
            .filter(|it| may_return(it) && loses_its_heir(map, *it, &overdue));
        // These come first in the log, so that no leader plans by a map that has only the losses.
        let kept = needed.map(|node| stand(node, Standing::Draining, Standing::Active));
        let lost = (overdue.iter()).map(|&node| stand(node, Standing::Active, Standing::Lost));
        let found = standing(Standing::Lost).filter(is_up);
        let found = found.map(|node| stand(node, Standing::Lost, Standing::Active));
        kept.chain(lost).chain(found).collect()
    }
}

/// Whether the drain of `node` will crowd a machine or a zone only because the `lost` are given up.
/// Its operator has not agreed to that.
fn loses_its_heir(map: &ClusterMap, node: NodeId, lost: &[NodeId]) -> bool {
    if lost.is_empty() || !map.groups().any(|it| it.is_held_by(node)) {
        return false;
    }
    let before =
        Vec::from_iter((map.nodes_of(Role::Data)).filter(|it| it.standing == Standing::Active));
    let after = Vec::from_iter(before.iter().copied().filter(|it| !lost.contains(&it.id)));
    let comes_to_crowd = |place_of: fn(&NodeInfo) -> Option<&str>| {
        let crowds =
            |others| crate::crowds_by_leaving(map.node(node), others, map.copies(), place_of);
        crowds(&after) && !crowds(&before)
    };
    (comes_to_crowd(|it| Some(it.machine())) || comes_to_crowd(|it| it.zone.as_deref()) || comes_to_crowd(NodeInfo::region))
        // With too few nodes, a drain waits for another.
        && after.len() >= map.copies()
        && !base::planted!("drain-with-no-heir")
}

/// Removes `node`, if it is evicted and others have taken its places.
fn succeed(map: &ClusterMap, node: &NodeInfo) -> Option<Change> {
    let (node, from, to) = (node.id, node.standing, Standing::Removed);
    if from != Standing::Evicted {
        return None;
    }
    let is_holder =
        map.oracle_membership().is_holder(node) || map.groups().any(|it| it.is_held_by(node));
    (!is_holder).then_some(Change::Stand { node, from, to })
}

/// Aims a shard at the nodes that have its only copies, so that they open them and `recover` finds them.
/// Those logs lack the replica set that was reached, so they elect nobody, and the holders keep what
/// they have.
fn move_back(map: &ClusterMap, shard: &ShardInfo, heard: &Hearing) -> Option<Change> {
    let is_fit = |id: &NodeId| !shard.is_held_by(*id) && map.node(*id).standing == Standing::Active;
    let map_replicas = heard.old_copies_needed_by(shard)?.iter().copied();
    let map_replicas = Vec::from_iter(map_replicas.filter(is_fit));
    let replicas = map_replicas.iter().chain(&shard.replicas).copied();
    (!map_replicas.is_empty()).then(|| Change::Move {
        shard: shard.id,
        replica_set: shard.replica_set,
        replicas: replicas.take(map.copies()).collect(),
    })
}

/// A split's next stage, if it is time for it.
fn advance(map: &ClusterMap, split: &Split, heard: &Hearing) -> Option<Change> {
    let (child, stage) = (split.child.id, split.stage);
    let is_wanted = (split.child.holders()).all(|it| map.node(it).standing == Standing::Active);
    match stage {
        Stage::Founding if !is_wanted => Some(Change::AbandonChild { child, stage }),
        Stage::Founding => heard
            .is_established(child)
            .then_some(Change::EstablishChild(child)),
        _ if heard.has_split_off(split) => Some(Change::Inherit(child)),
        Stage::Copying => (!is_wanted).then_some(Change::CallOff(child)),
        Stage::CallingOff => {
            let is_safe = heard.has_called_off(split) || base::planted!("abandon-child-unasked");
            is_safe.then_some(Change::AbandonChild { child, stage })
        }
    }
}
