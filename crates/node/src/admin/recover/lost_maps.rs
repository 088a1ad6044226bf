//! Gathers the versions of the map that data nodes have acted on, and that the oracles have lost.

use std::rc::Rc;

use futures_util::future::join_all;
use placement::messages::{AskMap, TIMEOUT};
use placement::{ClusterMap, LostMaps, NodeInfo, Role, ShardInfo, Survey};
use rpc::Links;

use super::suspects::{Suspect, has_gone_on};

/// `None` unless a node that waits has such a version. One that does not answer goes on waiting.
pub(super) async fn gather(links: &Links, survey: &Survey, map: &ClusterMap) -> Option<LostMaps> {
    let nodes = || {
        map.nodes_of(Role::Data)
            .filter_map(|it| Some((it, survey.of(it)?)))
    };
    if !Suspect::Dissenting.is_any_in(survey) {
        return None;
    }
    let asked = nodes().map(|(it, _)| links.to(&it.address).call(&AskMap { above: 0 }, TIMEOUT));
    let (mut maps, mut diverged, mut is_awaited) = (Vec::new(), Vec::new(), false);
    for ((node, report), answer) in nodes().zip(join_all(asked).await) {
        let Some(theirs) = answer.ok().flatten().filter(|it| !map.includes(it)) else {
            continue;
        };
        diverged.push(node.id);
        is_awaited |= Suspect::of(report) == Some(Suspect::Dissenting);
        if !maps.contains(&*theirs) {
            maps.push(Rc::unwrap_or_clone(theirs));
        }
    }
    let is_served = |shard: &&ShardInfo| {
        // A holder's log may have a split of the lost history, though its map does not.
        let replicas = survey.reports.values().flat_map(|it| &it.shards);
        let mut held = replicas
            .filter(|it| it.shard == shard.id)
            .filter_map(|it| it.slots);
        has_gone_on(survey, map, shard, |it: &NodeInfo| {
            diverged.contains(&it.id)
        }) && held.all(|it| it.last >= shard.slots.last)
    };
    let served = map
        .shards()
        .iter()
        .filter(is_served)
        .map(|it| it.id)
        .collect();
    is_awaited.then_some(LostMaps { maps, served })
}
