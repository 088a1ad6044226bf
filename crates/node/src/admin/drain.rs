//! Empties a node, and takes it out of the cluster.
//!
//! An operator only changes a node's standing in the map, and the balancer does the rest. So a
//! command may be interrupted at any point, and run again by anyone.

use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, NodeId};
use placement::messages::Stand;
use placement::{ClusterMap, NodeInfo, Role, Standing, Survey};

use super::objection::{
    check_dismissal, check_drain, check_newcomer, check_old_copies, check_replacement,
};
use super::{Admin, LEADER_TIMEOUT, Objection, Spread};

const PAUSE: Duration = Duration::from_millis(250);

/// A node that is being emptied, whether or not this is kept.
pub struct Drain {
    admin: Admin,
    node: NodeInfo,
    spread: Spread,
}

/// What a node has yet to give up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    pub replicas: usize,
    pub bytes: u64,
    /// Why it cannot go on for now.
    pub obstacle: Option<String>,
}

impl Admin {
    /// Has the cluster move everything off the data node `name`, and give it nothing more.
    pub async fn drain(&self, name: &str, spread: Spread) -> Result<Drain, Objection> {
        // A shard is seen without a leader for a moment whenever its lead changes hands.
        let deadline = self.host.now() + LEADER_TIMEOUT;
        loop {
            match self.try_drain(name, spread).await {
                Err(Objection::Leaderless { .. }) if self.host.now() < deadline => {}
                outcome => return outcome,
            }
            self.host.sleep(PAUSE).await;
        }
    }

    async fn try_drain(&self, name: &str, spread: Spread) -> Result<Drain, Objection> {
        let (survey, map, node) = self.find(name).await?;
        match (node.role, node.standing) {
            (Role::Oracle, _) => return Err(Objection::Oracle(node.name)),
            (Role::Coordinator, _) => return Err(Objection::Coordinator(node.name)),
            (Role::Data, Standing::Draining) => {}
            (Role::Data, _) => {
                check_drain(&survey, &map, &node, spread)?;
                self.stand(&survey, &node, Standing::Draining).await?;
            }
        }
        let admin = self.clone();
        Ok(Drain {
            admin,
            node,
            spread,
        })
    }

    /// Lets a node that is being drained, or has been, take its share again.
    pub async fn undrain(&self, name: &str) -> Result<(), Objection> {
        let (survey, _, node) = self.find(name).await?;
        if node.standing != Standing::Draining {
            return Err(Objection::NotDraining(node.name));
        }
        self.stand(&survey, &node, Standing::Active).await
    }

    /// Takes a node out of the cluster for good, draining or replacing it first if it holds anything.
    pub async fn remove(
        &self,
        name: &str,
        spread: Spread,
        show: impl FnMut(&Progress),
    ) -> Result<(), Objection> {
        let (survey, map, mut node) = self.find(name).await?;
        check_old_copies(&survey, &map, &node)?;
        if node.role == Role::Coordinator {
            check_dismissal(&survey, &map, &node)?;
        } else if map.oracle_membership().is_holder(node.id) {
            if node.standing != Standing::Draining {
                check_replacement(&survey, &map, &node)?;
                self.stand(&survey, &node, Standing::Draining).await?;
            }
            // The map removes an oracle as soon as it holds nothing.
            let admin = self.clone();
            return Drain {
                admin,
                node,
                spread,
            }
            .finish(show)
            .await;
        } else if node.role == Role::Data
            && (node.standing != Standing::Lost || count_held(&map, node.id) > 0)
        {
            self.drain(name, spread).await?.finish(show).await?;
            node.standing = Standing::Draining;
        }
        self.stand(&survey, &node, Standing::Removed).await
    }

    /// Nothing is judged by a map that may be old. A drain that it shows under way needs no judging.
    async fn find(&self, name: &str) -> Result<(Survey, Rc<ClusterMap>, NodeInfo), Objection> {
        let survey = self.survey_after_any_failover().await?;
        let map = survey.map.clone().filter(|_| survey.established);
        let node = map
            .iter()
            .flat_map(|it| it.members())
            .find(|it| it.name == name)
            .cloned();
        if !survey.is_conclusive()
            && node
                .as_ref()
                .is_none_or(|it| it.standing != Standing::Draining)
        {
            return Err(Objection::NoLeader);
        }
        let map = map.ok_or(Objection::NotFounded)?;
        let node = node.ok_or_else(|| Objection::NoSuchNode(name.into()))?;
        if node.standing == Standing::Evicted {
            return Err(Objection::Evicted(node.name));
        }
        Ok((survey, map, node))
    }

    pub(super) async fn stand(
        &self,
        survey: &Survey,
        node: &NodeInfo,
        to: Standing,
    ) -> Result<(), Objection> {
        let request = Stand {
            node: node.id,
            from: node.standing,
            to,
        };
        match self
            .ask_leader(&survey.oracles, &request, LEADER_TIMEOUT)
            .await
        {
            Some(standing) if standing == to => Ok(()),
            Some(_) => Err(Objection::Overtaken(node.name.clone())),
            None => Err(Objection::NoLeader),
        }
    }
}

impl Drain {
    /// Waits, for as long as it takes, until the node holds nothing.
    pub async fn finish(&self, mut show: impl FnMut(&Progress)) -> Result<(), Objection> {
        let mut lost_before = usize::MAX;
        loop {
            let began = self.admin.host.now();
            if let Ok(survey) = self.admin.survey().await
                && let Some(map) = &survey.map
                && let Some(node) = map.find_node(self.node.id)
            {
                // A survey that misses the map's leader may bring a version from before the drain.
                let is_fresh = || survey.status().map.leader.is_some();
                let lost = map
                    .members()
                    .filter(|it| it.standing == Standing::Lost)
                    .count();
                if matches!(node.standing, Standing::Draining | Standing::Removed) {
                    lost_before = lost;
                    match progress(&survey, map, node) {
                        Progress { replicas: 0, .. } => return Ok(()),
                        progress => show(&progress),
                    }
                } else if self.spread == Spread::Forgo && lost > lost_before && is_fresh() {
                    // The map calls off a drain that has lost its heir, not knowing that it was forced.
                    self.admin.stand(&survey, node, Standing::Draining).await?;
                } else if is_fresh() {
                    return Err(Objection::CalledOff(node.name.clone()));
                }
            }
            self.admin.rest(began, PAUSE).await;
        }
    }
}

fn count_held(map: &ClusterMap, node: NodeId) -> usize {
    let shards = map.groups().filter(|shard| shard.is_held_by(node));
    let of_oracles = [GroupId::ORACLE, GroupId::MAP].len();
    shards.count()
        + if map.oracle_membership().is_holder(node) {
            of_oracles
        } else {
            0
        }
}

fn progress(survey: &Survey, map: &ClusterMap, node: &NodeInfo) -> Progress {
    let status = survey.status();
    let shown = status.nodes.iter().find(|it| it.id == Some(node.id));
    let objection = match node.role {
        Role::Data => check_drain(survey, map, node, Spread::Forgo).err(),
        Role::Oracle => check_newcomer(survey, map).err(),
        Role::Coordinator => None,
    };
    let leaderless = status.map.leader.is_none().then_some(Objection::NoLeader);
    Progress {
        replicas: count_held(map, node.id),
        bytes: shown.map_or(0, |node| node.bytes),
        obstacle: leaderless.or(objection).map(|it| it.to_string()),
    }
}
