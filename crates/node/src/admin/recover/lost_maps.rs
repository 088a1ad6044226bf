//! Gathers the versions of the map that data nodes have acted on, and that the oracles have lost.

use std::rc::Rc;

use futures_util::future::join_all;
use placement::messages::{AskMap, TIMEOUT};
use placement::{ClusterMap, LostMaps, Report, Role, ShardInfo, Survey};
use rpc::Links;

use crate::positions::ORACLES_ARE_BEHIND;
use crate::saved_map::{MAP_IS_BEHIND, MISSED_A_FORK, SETTING_ASIDE};

fn awaits_recovery(node: &Report) -> bool {
    matches!(
        node.starting.as_deref(),
        Some(ORACLES_ARE_BEHIND | MAP_IS_BEHIND)
    )
}

/// Whether a node has yet to take up the merged map. It must see which shards are served, before they restart.
pub(super) fn is_awaited(survey: &Survey) -> bool {
    survey.reports.values().any(awaits_recovery) || is_setting_aside(survey)
}

/// Whether a node is copying its shards, which takes as long as they are large.
pub(super) fn is_setting_aside(survey: &Survey) -> bool {
    (survey.reports.values())
        .any(|it| matches!(it.starting.as_deref(), Some(SETTING_ASIDE | MISSED_A_FORK)))
}

/// `None` unless a node that waits has such a version. One that does not answer goes on waiting.
pub(super) async fn gather(links: &Links, survey: &Survey, map: &ClusterMap) -> Option<LostMaps> {
    let nodes = || {
        map.nodes_of(Role::Data)
            .filter_map(|it| Some((it, survey.of(it)?)))
    };
    if !nodes().any(|it| awaits_recovery(it.1)) {
        return None;
    }
    let asked = nodes().map(|(it, _)| links.to(&it.address).call(&AskMap { above: 0 }, TIMEOUT));
    let (mut maps, mut in_step, mut is_awaited) = (Vec::new(), Vec::new(), false);
    let mut dissenters = Vec::new();
    for ((node, report), answer) in nodes().zip(join_all(asked).await) {
        if awaits_recovery(report) {
            dissenters.push(node.id);
        }
        let Ok(Some(theirs)) = answer else { continue };
        if map.includes(&theirs) {
            in_step.push(node.id);
            continue;
        }
        is_awaited |= awaits_recovery(report);
        if !maps.contains(&*theirs) {
            maps.push(Rc::unwrap_or_clone(theirs));
        }
    }
    // With no leader, a holder from the lost history may have a longer log, in which the shard has split.
    let is_served = |shard: &&ShardInfo| {
        // Seeing no leader proves nothing, if those that are in step or silent could have had one.
        let may_be_in_step = shard.holders().filter(|it| !dissenters.contains(it));
        let are_enough = 2 * may_be_in_step.count() > shard.holders().count();
        let are_all_in_step = shard.holders().all(|it| in_step.contains(&it));
        let mut holders = shard
            .holders()
            .filter(|it| in_step.contains(it))
            .filter_map(|it| survey.of(map.node(it)));
        holders.any(|node| {
            (node.shards.iter()).any(|it| it.shard == shard.id && it.slots == Some(shard.slots))
                && (are_all_in_step
                    || node.serves(shard.id)
                    || are_enough && node.plays_its_part_in(shard.id))
        })
    };
    let served = map
        .shards()
        .iter()
        .filter(is_served)
        .map(|it| it.id)
        .collect();
    is_awaited.then_some(LostMaps { maps, served })
}
