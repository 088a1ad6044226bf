//! Tells an operator whether the cluster can spare a node, by asking the nodes that would stand in.
//!
//! The oracles' word is not enough: just after a restart they still remember a node's last life.

use std::time::Duration;

use base::{GroupId, NodeId};
use futures_util::future::join_all;
use multiraft::{Role, Sickness};
use placement::{ClusterStatus, GroupStatus, Report, Unavailable};

use super::Admin;

/// A replica is keeping up if it applies and syncs, within this time, all that any other had.
const KEEPING_UP: Duration = Duration::from_millis(300);
/// A disk whose syncs take this long may have stopped, even if it has had no entry to sync since.
const STALLED_SYNC: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SpareError {
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error("the cluster has no node named {0}")]
    NoSuchNode(String),
    #[error("{name} is needed for now: {reason}\nhint: wait for that to pass, as --wait does")]
    Needed { name: String, reason: String },
}

impl Admin {
    /// Succeeds once the other replicas of all that `name` holds are up to date, so that stopping
    /// it interrupts nothing. It tries at least once, and for as long as `timeout`.
    pub async fn may_stop(&self, name: &str, timeout: Duration) -> Result<(), SpareError> {
        let deadline = self.host.now() + timeout;
        loop {
            match self.check_spare(name).await {
                Err(SpareError::Needed { .. } | SpareError::Unavailable(_))
                    if self.host.now() < deadline =>
                {
                    self.host.sleep(KEEPING_UP).await
                }
                outcome => return outcome,
            }
        }
    }

    async fn check_spare(&self, name: &str) -> Result<(), SpareError> {
        let survey = self.survey().await?;
        if !survey.is_conclusive() {
            let (name, reason) = (name.into(), "the cluster map has no leader".into());
            return Err(SpareError::Needed { name, reason });
        }
        let status = survey.status();
        if status.nodes.iter().all(|node| node.name != name) {
            return Err(SpareError::NoSuchNode(name.into()));
        }
        let holds = |group: &GroupStatus, name: &str| group.replicas.iter().any(|it| it == name);
        let held: Vec<_> = groups(&status).filter(|(_, it)| holds(it, name)).collect();
        let nodes = status.nodes.iter();
        let holders = nodes.filter(|node| held.iter().any(|(_, it)| holds(it, &node.name)));
        let ask_all = async || -> Vec<Report> {
            let reports = join_all(holders.clone().map(|node| self.report(&node.address)));
            reports.await.into_iter().flatten().collect()
        };
        let before = ask_all().await;
        self.host.sleep(KEEPING_UP).await;
        let after = ask_all().await;

        for (id, group) in &held {
            let earlier = before.iter().filter_map(|report| report.replica(*id));
            let goal = earlier.map(|it| it.applied).max().unwrap_or_default();
            for other in group.replicas.iter().filter(|other| *other != name) {
                let report = after.iter().find(|it| it.profile.name == *other);
                let node = holders.clone().find(|it| it.name == *other);
                let node = node.and_then(|it| it.id);
                (report.ok_or("does not answer".into()))
                    .and_then(|report| {
                        check_ready(report, *id, goal)?;
                        check_vote(node, *id, &after)?;
                        check_links(report, *id, &after, name)
                    })
                    .map_err(|why| SpareError::Needed {
                        name: name.into(),
                        reason: format!("{other} {why}"),
                    })?;
            }
        }
        Ok(())
    }
}

fn groups(status: &ClusterStatus) -> impl Iterator<Item = (GroupId, &GroupStatus)> {
    let shards = status.shards.iter().map(|it| (it.id.into(), &it.group));
    shards.chain([
        (GroupId::ORACLE, &status.oracle),
        (GroupId::MAP, &status.map),
    ])
}

/// The leader is the first to know of a demotion, and the member itself may be the last.
fn check_vote(node: Option<NodeId>, group: GroupId, reports: &[Report]) -> Result<(), String> {
    let replicas = reports.iter().filter_map(|it| it.replica(group));
    let mut leaders = replicas.filter(|it| it.role == Role::Leader).peekable();
    leaders
        .peek()
        .ok_or("follows a leader that does not answer")?;
    match leaders
        .flat_map(|it| &it.demoted)
        .any(|it| Some(*it) == node)
    {
        true => Err("has no vote yet".into()),
        false => Ok(()),
    }
}

/// A member needs its links to those that stay. Without that to the leader, it is about to be demoted.
fn check_links(
    own: &Report,
    group: GroupId,
    reports: &[Report],
    leaver: &str,
) -> Result<(), String> {
    let is_needed = |it: &&Report| {
        (it.replica(group))
            .is_some_and(|copy| copy.role == Role::Leader || it.profile.name != leaver)
    };
    match reports
        .iter()
        .filter(is_needed)
        .find(|it| it.is_cut_from(own))
    {
        Some(peer) => Err(format!("is cut off from {}", peer.profile.name)),
        None => Ok(()),
    }
}

fn check_ready(report: &Report, group: GroupId, applied: u64) -> Result<(), String> {
    let replica = report
        .replica(group)
        .ok_or("has yet to open its replicas")?;
    let is_stalled =
        matches!(report.sickness, Some(Sickness::Slow(it, _)) if it.sync >= STALLED_SYNC);
    match &replica.waiting {
        Some(wait) => Err(wait.to_string()),
        None if replica.leader.is_none() => Err("knows no leader".into()),
        None if report.sickness == Some(Sickness::Damaged) => Err("has a damaged store".into()),
        None if replica.applied < applied => Err("is catching up with the others".into()),
        None if replica.synced < applied || is_stalled => Err("waits for its disk to sync".into()),
        None => Ok(()),
    }
}
