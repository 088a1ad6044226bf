//! Says whether each region of a stretched cluster could be lost right now.

use std::collections::BTreeSet;

use base::{GroupId, NodeId};

use super::words::list;
use crate::{
    ClusterMap, ClusterStatus, GroupStatus, MIN_REGIONS, NodeInfo, NodeState, RegionStatus, Role,
    Survey,
};

/// The replicas of one Raft group that could help it to commit.
struct Voters<'a> {
    /// The region of each.
    regions: Vec<Option<&'a str>>,
    /// How many the group needs.
    quorum: usize,
}

impl Survey {
    /// `status` has all but its regions.
    pub(super) fn regions(&self, map: &ClusterMap, status: &ClusterStatus) -> Vec<RegionStatus> {
        if map.regions().is_empty() {
            return Vec::new();
        }
        let oracles = map.oracle_membership();
        let holders = Vec::from_iter(oracles.holders().map(|it| it.id));
        let (seated, leaving): (Vec<_>, Vec<_>) =
            holders.iter().partition(|it| map.is_seated(**it));
        let own = [
            (GroupId::ORACLE, &status.oracle),
            (GroupId::MAP, &status.map),
        ];
        let own = own.map(|group| self.voters(map, group, &seated, &leaving));
        let shards = (map.shards().iter().zip(&status.shards)).map(|(shard, shown)| {
            self.voters(
                map,
                (shard.id.into(), &shown.group),
                &shard.replicas,
                &shard.leaving,
            )
        });
        let groups = Vec::from_iter(own.into_iter().chain(shards));
        let names = map.regions().names().iter();
        names.map(|name| status.region(name, &groups)).collect()
    }

    /// During a move, a member that is `leaving` counts for as long as one that is `wanted` is being filled.
    fn voters<'a>(
        &self,
        map: &'a ClusterMap,
        (id, group): (GroupId, &GroupStatus),
        wanted: &[NodeId],
        leaving: &[NodeId],
    ) -> Voters<'a> {
        let can_vote = |node: &&NodeInfo| {
            let replica = self.of(node).and_then(|it| it.replica(id));
            replica.is_some_and(|it| it.can_vote && it.waiting.is_none())
                && !group.demoted.contains(&node.name)
        };
        let (fit, unfit): (Vec<_>, Vec<_>) =
            wanted.iter().map(|it| map.node(*it)).partition(can_vote);
        let filling = unfit.iter().filter(|it| self.of(it).is_some()).count();
        let leaving = leaving.iter().map(|it| map.node(*it)).filter(can_vote);
        Voters {
            regions: (fit.into_iter().chain(leaving.take(filling)))
                .map(NodeInfo::region)
                .collect(),
            quorum: wanted.len() / 2 + 1,
        }
    }
}

impl ClusterStatus {
    fn region(&self, name: &str, groups: &[Voters<'_>]) -> RegionStatus {
        let survives = |group: &&Voters<'_>| {
            group.regions.iter().filter(|it| **it != Some(name)).count() >= group.quorum
        };
        let members = self.nodes.iter().filter(|it| it.id.is_some());
        let (inside, outside): (Vec<_>, Vec<_>) = members.partition(|it| it.region() == Some(name));
        let groups_at_risk = groups.len() - groups.iter().filter(survives).count();
        let has_coordinator_elsewhere =
            (outside.iter()).any(|it| it.role == Role::Coordinator && it.state == NodeState::Up);
        RegionStatus {
            name: name.to_owned(),
            can_be_lost: groups_at_risk == 0 && has_coordinator_elsewhere,
            groups_at_risk,
            has_coordinator_elsewhere,
            nodes_up: inside
                .iter()
                .filter(|it| it.state != NodeState::Down)
                .count(),
            nodes: inside.len(),
            leaders: inside.iter().map(|it| it.leaders).sum(),
            primary: inside.iter().any(|it| it.primary),
        }
    }

    /// Whether the loss of some region would stop a Raft group. A cluster with one region left promises nothing of that.
    pub(super) fn depends_on_a_region(&self) -> bool {
        self.regions.len() > 1 && self.regions.iter().any(|it| it.groups_at_risk > 0)
    }

    pub(super) fn remarks_on_regions(&self) -> Vec<String> {
        if self.regions.is_empty() {
            return Vec::from_iter(self.remark_on_unlisted_regions());
        }
        let remarks = self.regions.iter().filter(|_| self.regions.len() > 1);
        remarks.filter_map(RegionStatus::remark).collect()
    }

    fn remark_on_unlisted_regions(&self) -> Option<String> {
        let oracles = self.nodes.iter().filter(|it| it.role == Role::Oracle);
        let names = BTreeSet::from_iter(oracles.filter_map(|it| it.region()));
        (self.established && names.len() >= MIN_REGIONS).then(|| {
            format!(
                "the nodes name the regions {}, but repair may give one of them a majority until you put them \
                 in order with `ledgerline regions prefer`",
                list(names.into_iter())
            )
        })
    }
}

impl RegionStatus {
    fn remark(&self) -> Option<String> {
        let Self {
            name,
            groups_at_risk,
            ..
        } = self;
        let plural = if *groups_at_risk == 1 { "" } else { "s" };
        if self.nodes_up == 0 {
            Some(format!(
                "region {name} is down, and its replicas are not rebuilt elsewhere; if it is gone for good, run \
                 `ledgerline regions give-up {name}`"
            ))
        } else if *groups_at_risk > 0 {
            Some(format!(
                "region {name} could not be lost now: {groups_at_risk} Raft group{plural} would have no majority"
            ))
        } else {
            (!self.has_coordinator_elsewhere).then(|| {
                format!("region {name} could not be lost now: no coordinator runs outside it")
            })
        }
    }
}
