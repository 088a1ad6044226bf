//! Tells a data node whether a shard has gone on without its copy, which may be of a lost history.
//!
//! Both histories may have used the same terms, so such a copy could win an election with its own slots and
//! members. A leader that is seen proves that the shard has gone on, but seeing none proves nothing: one
//! holder may be paused. So the node goes by what each of the other holders says of its own copy.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{GroupId, Host, NodeId, Timestamp};
use futures_util::future::join_all;
use placement::messages::{AskReport, TIMEOUT};
use placement::{ClusterMap, Report, ShardInfo, Stage};
use rpc::Links;
use storage::{Disk, DiskError};

use crate::old_copies::is_every_slot_served;
use crate::positions::ORACLES_ARE_BEHIND;
use crate::saved_map::{MAP_IS_BEHIND, SETTING_ASIDE};

/// The pause between rounds of questions.
const PAUSE: Duration = Duration::from_millis(100);
/// Longer than a shard that is served goes without a leader.
const ELECTION: Duration = Duration::from_millis(1500);
/// How long a silent holder is waited for. It may be gone for good, and this copy be the last.
const PATIENCE: Duration = Duration::from_secs(10);

/// What the other holders of a shard have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rivals {
    /// Too few of them can be of the oracles' history to have gone on.
    TooFew,
    /// They are enough, and none shows that it has gone on.
    Unproven,
    /// The same, but one that could show it has not answered.
    Unheard,
    GoneOn,
}

/// For each group on `disk` that the map gives to this node.
pub(crate) async fn find(
    host: &Host,
    links: &Links,
    disk: &Disk,
    placement: &placement::Client,
) -> Result<BTreeMap<GroupId, Rivals>, DiskError> {
    let (node, began) = (placement.membership().node, host.now());
    let (own, mut found) = (shard::resolved_on_disk(disk)?, BTreeMap::new());
    let on_disk = multiraft::groups_on_disk(disk)?;
    loop {
        let map = placement.map();
        let held = (map.shards().iter())
            .filter(|it| it.is_held_by(node) && on_disk.contains(&it.id.into()));
        let ask = |it: &ShardInfo| own.get(&it.id).copied().unwrap_or_default();
        let asked = held
            .clone()
            .map(|it| rivals_of(links, &map, it, node, ask(it)));
        for (shard, rivals) in held.zip(join_all(asked).await) {
            let known = found.entry(shard.id.into()).or_insert(rivals);
            if *known != Rivals::GoneOn {
                *known = rivals;
            }
        }
        // A child that is being founded has no rows, so a copy with its id holds nothing of it.
        let children = map.splits().iter().filter(|it| it.stage == Stage::Founding);
        for child in children.map(|it| it.child.id.into()) {
            if on_disk.contains(&child) && is_every_slot_served(links, &map).await {
                found.insert(child, Rivals::GoneOn);
            }
        }
        let is_any_unheard = found.values().any(|it| *it == Rivals::Unheard);
        if host.now() > began + if is_any_unheard { PATIENCE } else { ELECTION } {
            return Ok(found);
        }
        host.sleep(PAUSE).await;
    }
}

/// The copy of `node` has `resolved` this far.
async fn rivals_of(
    links: &Links,
    map: &ClusterMap,
    shard: &ShardInfo,
    node: NodeId,
    resolved: Timestamp,
) -> Rivals {
    let others = (shard.holders()).filter(|it| *it != node && !map.has_removed(*it));
    let ask = async |id| {
        let answer = links.to(&map.node(id).address).call(&AskReport, TIMEOUT);
        answer.await.ok()
    };
    let mut answers = join_all(others.map(ask)).await;
    answers.retain(|it| !it.as_ref().is_some_and(may_be_of_a_lost_history));
    let are_enough = 2 * answers.len() > shard.holders().count();
    let mut reports = (answers.iter().flatten()).filter(|it| it.cluster == Some(map.cluster()));
    let has_gone_on = |report: &Report| {
        let copy = report.shards.iter().find(|it| it.shard == shard.id);
        let (Some(copy), Some(replica)) = (copy, report.replica(shard.id.into())) else {
            return false;
        };
        // A copy that is only a little ahead may be of the same history.
        let is_ahead = copy.timeline.resolved > resolved + ELECTION
            && replica.can_vote
            && !replica.misses_commits;
        let shows_it = is_ahead || are_enough && report.plays_its_part_in(shard.id);
        report.serves(shard.id) && copy.slots == Some(shard.slots)
            || copy.slots.is_none_or(|it| it == shard.slots)
                && shows_it
                && !base::planted!("look-only-for-a-leader")
    };
    let is_unheard = |it: &Option<Report>| it.as_ref().is_none_or(|it| it.starting.is_some());
    if reports.any(has_gone_on) {
        Rivals::GoneOn
    } else if !are_enough || base::planted!("look-only-for-a-leader") {
        Rivals::TooFew
    } else if answers.iter().any(is_unheard) {
        Rivals::Unheard
    } else {
        Rivals::Unproven
    }
}

fn may_be_of_a_lost_history(node: &Report) -> bool {
    matches!(
        node.starting.as_deref(),
        Some(ORACLES_ARE_BEHIND | MAP_IS_BEHIND | SETTING_ASIDE)
    )
}
