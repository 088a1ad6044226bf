//! Brings back data nodes whose shards have commits that the oracles have lost.
//!
//! The oracles went on from old disks while those nodes were away, so the cluster has two histories.
//! Neither is whole, and both are discarded back to the last moment that they share.
//!
//! If the oracles' groups have leaders, the nodes find that out by themselves. Each group is treated as a last
//! copy all the same, though no member is given up, so that its terms and timestamps leap past those of both
//! histories. If they have none, the nodes are [compared](compare) before anything is erased.

use base::{GroupId, Timestamp};
use futures_util::future::try_join_all;
use multiraft::{Position, TERMS_LEAPT};
use placement::messages::TIMEOUT;
use placement::{ClusterMap, Finding, Incarnation, Prognosis, Report, Role, Survey};

use super::diagnosis::Scene;
use super::fence::Fence;
use crate::histories::{AskHistories, Histories};
use crate::positions::{AskFork, ORACLES_ARE_BEHIND};

/// The data nodes that refuse to start, since they have another history.
fn dissenters(survey: &Survey) -> impl Iterator<Item = &Report> {
    (survey.reports.values()).filter(|it| it.starting.as_deref() == Some(ORACLES_ARE_BEHIND))
}

pub(super) fn is_reported(survey: &Survey) -> bool {
    dissenters(survey).next().is_some()
}

/// The last moment that all histories share, which is zero if that cannot be told. `None` if a node has not said.
pub(super) async fn find(survey: &Survey, fence: &Fence) -> Option<Timestamp> {
    let mut moments = Vec::from_iter(fence.incarnation().fork());
    for node in dissenters(survey) {
        let link = fence.links.to(&node.profile.address);
        moments.push(link.call(&AskFork, TIMEOUT * 60).await.ok()??);
    }
    moments.into_iter().min()
}

/// Data nodes that have another history than the rest, by their replicas' own evidence.
pub(super) struct Diverged<'a> {
    pub nodes: Vec<&'a Report>,
    /// The last moment that all histories share, which is zero if that cannot be told.
    pub moment: Option<Timestamp>,
}

/// Holds each data node that answers against the latest history that any disk knows. `None` if one has not said.
pub(super) async fn compare<'a>(scene: &Scene<'a>, fence: &Fence) -> Option<Diverged<'a>> {
    let keepers = scene
        .map
        .members()
        .filter(|it| it.role != Role::Coordinator && !scene.map.has_removed(it.id));
    let nodes = Vec::from_iter(keepers.filter_map(|it| scene.survey.of(it)));
    let ask =
        |node: &&Report| (fence.links.to(&node.profile.address)).call(&AskHistories, TIMEOUT * 60);
    let answers = try_join_all(nodes.iter().map(ask)).await.ok()?;
    let (latest, window) = Histories::latest_in(&answers);
    let forks = Vec::from_iter(nodes.into_iter().zip(&answers).filter_map(|(node, own)| {
        let forks = own
            .shards
            .iter()
            .filter_map(|it| it.fork_from(&latest, window));
        Some((node, forks.min()?))
    }));
    let moment = forks.iter().map(|it| it.1).min();
    let nodes = forks.into_iter().map(|it| it.0).collect();
    Some(Diverged { nodes, moment })
}

/// Raises a fence that notes the `moment`. Behind it the dissenters start.
pub(super) async fn note(
    survey: &Survey,
    fence: &mut Fence,
    oracle: &Finding<'_>,
    moment: Timestamp,
) {
    let noted = fence.incarnation().last_copies.get(&Incarnation::FORK);
    let (term, index) = (noted.map_or(oracle.term, |it| it.term), moment.0);
    let ends = [
        (GroupId::ORACLE, Position::ORIGIN),
        (Incarnation::FORK, Position { term, index }),
    ];
    fence.raise(survey, ends.into()).await;
}

/// Makes a last copy of the map's leader, if it `must_leap`, and later of the primary oracle.
pub(super) fn mark(
    survey: &Survey,
    map: &ClusterMap,
    (incarnation, must_leap): (&Incarnation, bool),
    findings: &mut [Finding<'_>],
) {
    let noted = incarnation.last_copies.get(&Incarnation::FORK);
    let is_due = [
        must_leap && noted.is_none() && is_reported(survey),
        noted.is_some_and(|it| findings[1].term.0 < it.term.0 + TERMS_LEAPT),
    ];
    for (finding, _) in findings.iter_mut().zip(is_due).filter(|it| it.1) {
        renew(survey, map, finding);
    }
}

/// Makes a last copy of the leader of one of the oracles' groups.
pub(super) fn renew(survey: &Survey, map: &ClusterMap, finding: &mut Finding<'_>) {
    let leads = |it: &Report| {
        (it.replica(finding.group))
            .is_some_and(|it| it.role == multiraft::Role::Leader && it.term == finding.term)
    };
    if let Some(leader) = map
        .nodes_of(Role::Oracle)
        .find(|it| survey.of(it).is_some_and(leads))
    {
        finding.prognosis = Prognosis::LastCopy(leader.id);
        finding.misses_commits = true;
        finding.down.clear();
    }
}
