//! Brings back data nodes whose shards have commits that the oracles have lost.
//!
//! The oracles went on from old disks while those nodes were away, so the cluster has two histories.
//! Neither is whole, and both are discarded back to the last moment that they share.
//!
//! The oracles' groups have leaders. Each is treated as a last copy all the same, though no member is given
//! up, so that its terms and timestamps leap past those of both histories.

use base::{GroupId, Timestamp};
use multiraft::{Position, TERMS_LEAPT};
use placement::messages::TIMEOUT;
use placement::{ClusterMap, Finding, Incarnation, Prognosis, Report, Role, Survey};

use super::fence::Fence;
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
