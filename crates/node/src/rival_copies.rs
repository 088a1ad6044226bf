//! Tells a data node whether a shard has gone on without its copy, which may be of a lost history.
//!
//! Both histories may have used the same terms, so such a copy could win an election with its own slots and
//! members. A leader that is seen proves that the shard has gone on, but seeing none proves nothing: one
//! holder may be paused. So the node goes by what each of the other holders says of its own copy.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::{GroupId, Host, NodeId, Timestamp};
use futures_util::future::join_all;
use placement::messages::{AskReport, TIMEOUT};
use placement::{ClusterMap, Report, ShardInfo, Stage};
use rpc::Links;
use storage::{Disk, DiskError};

use crate::old_copies::is_every_slot_served;
use crate::positions::ORACLES_ARE_BEHIND;
use crate::saved_map::{MAP_IS_BEHIND, MISSED_A_FORK, SETTING_ASIDE};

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

/// For each group on `disk` that the map gives to this node, whose history `is_lost` if that is certain.
pub(crate) async fn find(
    host: &Host,
    links: &Links,
    disk: &Disk,
    placement: &placement::Client,
    is_lost: bool,
) -> Result<BTreeMap<GroupId, Rivals>, DiskError> {
    let (node, began) = (placement.membership().node, host.now());
    let (own, mut found) = (shard::resolved_on_disk(disk)?, BTreeMap::new());
    let on_disk = multiraft::groups_on_disk(disk)?;
    let asker = Asker {
        links,
        node,
        is_lost,
        doubters: RefCell::default(),
    };
    loop {
        let map = placement.map();
        let held = (map.shards().iter())
            .filter(|it| it.is_held_by(node) && on_disk.contains(&it.id.into()));
        let ask = |it: &ShardInfo| own.get(&it.id).copied().unwrap_or_default();
        let asked = held.clone().map(|it| asker.rivals_of(&map, it, ask(it)));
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

/// A node that asks about its copies.
struct Asker<'a> {
    links: &'a Links,
    node: NodeId,
    /// It has seen for itself that the oracles have lost its history.
    is_lost: bool,
    /// The holders that it has heard doubt their own copies, which may be of its history even once opened.
    doubters: RefCell<BTreeSet<NodeId>>,
}

impl Asker<'_> {
    /// The other holders that may be of the oracles' history, each with its answer.
    async fn ask(&self, map: &ClusterMap, shard: &ShardInfo) -> Vec<(NodeId, Option<Report>)> {
        let others = (shard.holders()).filter(|it| *it != self.node && !map.has_removed(*it));
        let ask = async |id| {
            let answer = (self.links.to(&map.node(id).address)).call(&AskReport, TIMEOUT);
            (id, answer.await.ok())
        };
        let mut answers = join_all(others.map(ask)).await;
        answers.retain(|(id, report)| {
            let may_be_sound = match report.as_ref().and_then(|it| it.starting.as_deref()) {
                Some(ORACLES_ARE_BEHIND | MAP_IS_BEHIND | SETTING_ASIDE) => false,
                Some(MISSED_A_FORK) => self.is_lost && !base::planted!("take-doubters-for-lost"),
                _ => return true,
            };
            self.doubters.borrow_mut().insert(*id);
            may_be_sound
        });
        answers
    }

    /// Its own copy has `resolved` this far.
    async fn rivals_of(&self, map: &ClusterMap, shard: &ShardInfo, resolved: Timestamp) -> Rivals {
        let answers = self.ask(map, shard).await;
        let is_majority = |count: usize| 2 * count > shard.holders().count();
        let are_enough = is_majority(answers.len());
        let mut reports = (answers.iter())
            .filter_map(|(id, report)| Some((id, report.as_ref()?)))
            .filter(|(_, it)| it.cluster == Some(map.cluster()));
        let can_vote = |report: &Report| {
            (report.replica(shard.id.into())).is_some_and(|it| it.can_vote && !it.misses_commits)
        };
        let can_go_on = is_majority(reports.clone().filter(|it| can_vote(it.1)).count())
            || base::planted!("erase-a-copy-that-lags");
        let has_gone_on = |(id, report): (&NodeId, &Report)| {
            let Some(copy) = report.shards.iter().find(|it| it.shard == shard.id) else {
                return false;
            };
            let is_sound = !self.doubters.borrow().contains(id);
            // A copy that is ahead may be of the same history, and need this one's vote.
            let is_ahead = copy.timeline.resolved > resolved + ELECTION && can_vote(report);
            let shows_it = is_ahead && (can_go_on || is_sound && self.is_lost)
                || report.plays_its_part_in(shard.id) && are_enough && (can_go_on || is_sound);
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
        } else if answers.iter().any(|it| is_unheard(&it.1)) {
            Rivals::Unheard
        } else {
            Rivals::Unproven
        }
    }
}
