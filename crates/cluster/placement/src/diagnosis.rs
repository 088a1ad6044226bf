//! Turns a survey into a status.

mod health;
mod prognosis;
mod regions;
mod upgrade;
mod words;

use std::collections::{BTreeMap, BTreeSet};

use base::{Address, GroupId};
use multiraft::{ReplicaStatus, TERMS_LEAPT, Wait};

pub use self::health::Health;
pub use self::prognosis::{Finding, Prognosis};
pub use self::words::offer_old_copies;
use self::words::{advise, describe, explain, list};
use crate::messages::Setback;
use crate::{
    ClusterMap, ClusterStatus, GroupStatus, NodeInfo, NodeState, NodeStatus, Profile, Report, Role,
    ShardInfo, ShardStatus, Standing, Survey,
};

/// One member of a group, as far as it could be heard.
struct Member<'a> {
    name: &'a str,
    is_evicted: bool,
    report: Option<&'a Report>,
    replica: Option<&'a ReplicaStatus>,
}

impl Survey {
    pub fn status(&self) -> ClusterStatus {
        let Some(map) = &self.map else {
            return self.status_before_founding();
        };
        let oracle_membership = map.oracle_membership();
        let oracles = || oracle_membership.holders();
        let shards = map.shards().iter().map(|shard| self.shard(map, shard));
        let rooms = map
            .members()
            .filter_map(|it| Some((it.id, self.of(it)?.room())));
        let rooms = BTreeMap::from_iter(rooms);
        let mut status = ClusterStatus {
            cluster: Some(map.cluster()),
            cluster_version: Some(map.cluster_version()),
            established: self.established,
            room: map.room(|node| rooms.get(&node).copied()),
            nodes: self.nodes(),
            oracle: self.group(map, GroupId::ORACLE, oracles()),
            map: self.group(map, GroupId::MAP, oracles()),
            shards: shards.collect(),
            regions: Vec::new(),
        };
        status.add_up_shares();
        status.regions = self.regions(map, &status);
        self.add_advice(map, &mut status);
        status
    }

    /// Tells each group that does not serve what to do if the nodes that it waits for are gone.
    fn add_advice(&self, map: &ClusterMap, status: &mut ClusterStatus) {
        let own = [
            (GroupId::MAP, &mut status.map),
            (GroupId::ORACLE, &mut status.oracle),
        ];
        let shards = status
            .shards
            .iter_mut()
            .map(|it| (it.id.into(), &mut it.group));
        let groups = own.into_iter().chain(shards);
        let waiting = groups.filter_map(|(id, group)| Some((id, group.waiting.as_mut()?)));
        let mut waiting: BTreeMap<GroupId, _> = waiting.collect();
        if waiting.is_empty() {
            return;
        }
        let findings = self.findings(map);
        let doubted: BTreeSet<_> = findings
            .iter()
            .flat_map(|it| &it.doubted)
            .map(|it| it.id)
            .collect();
        let is_starting = |it: &Report| it.profile.role == Role::Data && it.starting.is_some();
        let is_widespread = doubted.len() > 1 || self.reports.values().any(is_starting);
        for finding in &findings {
            if let Some(why) = waiting.get_mut(&finding.group) {
                why.push_str(&match &self.old_keepers(map, finding)[..] {
                    [] => advise(finding, is_widespread, map),
                    keepers => format!(" {}", offer_old_copies(keepers, finding)),
                });
            }
        }
    }

    /// For a shard that can elect no leader, the running nodes that it has left and whose copies may be
    /// its best, since no holder's is from after the move. A node that is starting has yet to say.
    pub fn old_keepers<'a>(&self, map: &'a ClusterMap, finding: &Finding<'_>) -> Vec<&'a NodeInfo> {
        let Some(shard) = finding.group.shard().and_then(|id| map.group_of(id)) else {
            return Vec::new();
        };
        let reports = shard.holders().filter_map(|id| self.of(map.node(id)));
        let replicas = Vec::from_iter(reports.filter_map(|it| it.replica(finding.group)));
        let is_stuck = match finding.prognosis {
            Prognosis::Led | Prognosis::Unclear => false,
            Prognosis::Viable => shard.has_outrun_its_disks(&replicas),
            Prognosis::LastCopy(_) | Prognosis::NoCopy => true,
        };
        // Until it knows of a commit, a replica gives the replica set that the map told it.
        let is_later = |it: &&ReplicaStatus| {
            it.established && it.remnant.is_some() && it.replica_set >= shard.reached
        };
        if !is_stuck || shard.reached == 0 || replicas.iter().any(is_later) {
            return Vec::new();
        }
        let may_keep =
            |it: &Report| it.starting.is_some() || it.shards.iter().any(|it| it.shard == shard.id);
        let others = map.nodes_of(Role::Data);
        let others = others.filter(|it| !shard.is_held_by(it.id) && !map.has_removed(it.id));
        Vec::from_iter(others.filter(|it| self.of(it).is_some_and(may_keep)))
    }

    fn is_fenced(&self) -> bool {
        let cluster = self.map.as_ref().map(|map| map.cluster());
        let ours = self.reports.values().filter(|it| it.cluster == cluster);
        let latest = ours.map(|it| it.generation).max();
        latest.is_some_and(|it| it.is_fenced())
    }

    fn status_before_founding(&self) -> ClusterStatus {
        let mut nodes = self.nodes();
        let is_heard = |oracle: &&Address| self.reports.keys().any(|it| it.address == **oracle);
        let silent: Vec<_> = self.oracles.iter().filter(|it| !is_heard(it)).collect();
        let waiting = if silent.is_empty() {
            Setback::NotFounded.to_string()
        } else {
            let silent = list(silent.iter().map(|oracle| oracle.as_str()));
            format!("no oracle that answers knows of a cluster; bring up {silent}")
        };
        nodes.extend(silent.into_iter().map(|address| {
            let profile = Profile {
                name: address.to_string(),
                role: Role::Oracle,
                address: address.clone(),
                sql_address: None,
                zone: None,
            };
            self.node(None, profile)
        }));
        nodes.sort_by_key(|node| node.role);
        let group = GroupStatus {
            waiting: Some(waiting),
            ..GroupStatus::default()
        };
        ClusterStatus {
            cluster: None,
            cluster_version: None,
            established: false,
            room: crate::Room::Ample,
            nodes,
            oracle: group.clone(),
            map: group,
            shards: Vec::new(),
            regions: Vec::new(),
        }
    }

    /// The nodes that have been admitted and those that ask to be, in order of role and name.
    fn nodes(&self) -> Vec<NodeStatus> {
        let applicants = self.reports.values().filter(|it| it.starting.is_some());
        let applicants = applicants.map(|report| (report.profile.clone(), None));
        let members = self.map.iter().flat_map(|map| map.members());
        let members = members.map(|node| (node.profile(), Some(node)));
        let all: BTreeMap<_, _> = applicants.chain(members).collect();
        let all = all
            .into_iter()
            .map(|(profile, info)| self.node(info, profile));
        let mut nodes: Vec<_> = all.collect();
        nodes.sort_by_key(|node| node.role);
        nodes
    }

    fn node(&self, info: Option<&NodeInfo>, profile: Profile) -> NodeStatus {
        let report = self.reports.get(&profile);
        let waiting = report.and_then(|report| self.waiting(report));
        let vitals = report.map(|it| it.vitals.clone()).unwrap_or_default();
        NodeStatus {
            id: info.map(|node| node.id),
            name: profile.name,
            role: profile.role,
            address: profile.address,
            sql_address: profile.sql_address,
            zone: profile.zone,
            release: report.map(|it| it.release.clone()),
            versions: report.map(|it| it.versions),
            format: report.and_then(|it| it.format),
            state: match (report, &waiting) {
                (None, _) => NodeState::Down,
                (Some(_), Some(_)) => NodeState::Waiting,
                (Some(_), None) => NodeState::Up,
            },
            standing: info.map_or(Standing::Active, |node| node.standing),
            waiting,
            sick: report.and_then(|it| Some(it.sickness?.to_string())),
            cannot_reach: report.map_or(Vec::new(), |it| self.cannot_reach(it)),
            http_address: vitals.http_address,
            warnings: vitals.warnings,
            disk: vitals.disk,
            primary: false,
            replicas: 0,
            leaders: 0,
            bytes: 0,
            requests_per_second: 0,
        }
    }

    /// That a node cannot reach one that is down says nothing of the link between them.
    fn cannot_reach(&self, report: &Report) -> Vec<String> {
        let running = |address: &Address| self.reports.keys().find(|it| it.address == *address);
        let peers = report.unreachable.iter().filter_map(running);
        peers.map(|peer| peer.name.clone()).collect()
    }

    /// What the node waits for. A replica that is being filled counts only if its group needs it.
    fn waiting(&self, report: &Report) -> Option<String> {
        let (None, Some(map)) = (&report.starting, &self.map) else {
            return report.starting.clone();
        };
        report.replicas.iter().find_map(|replica| {
            let wait = replica.waiting.as_ref()?;
            let is_filling = matches!(wait, Wait::Snapshot | Wait::CatchingUp);
            let is_amiss = !is_filling || !self.has_every_replica(map, replica.group);
            is_amiss.then(|| describe(wait, map))
        })
    }

    /// Whether `group` is a shard with its full number of complete replicas, as it is while a move adds
    /// one more. The child of an unfinished split needs none, since its parent has the rows.
    fn has_every_replica(&self, map: &ClusterMap, group: GroupId) -> bool {
        let is_whole = |shard: &ShardInfo| {
            let reports = shard.holders().filter_map(|id| self.of(map.node(id)));
            let replicas = reports.filter_map(|report| report.replica(group));
            let complete = replicas.filter(|it| it.can_vote && it.waiting.is_none());
            complete.count() >= map.copies()
        };
        (group.shard()).is_some_and(|id| map.shard(id).is_none_or(is_whole))
    }

    fn shard(&self, map: &ClusterMap, shard: &ShardInfo) -> ShardStatus {
        let holders = || shard.holders().map(|id| map.node(id));
        let reports = holders().filter_map(|node| self.of(node));
        let reports = reports.flat_map(|report| &report.shards);
        let reports: Vec<_> = reports.filter(|it| it.shard == shard.id).collect();
        let load = reports.iter().filter_map(|it| it.requests_per_second).max();
        let mut group = self.group(map, shard.id.into(), holders());
        let is_recovered = group.term.is_some_and(|it| it.0 >= TERMS_LEAPT);
        let mut all = self.reports.values().flat_map(|it| &it.shards);
        let is_empty = reports.iter().all(|it| it.slots.is_none());
        if is_recovered && is_empty && !all.any(|it| it.has_rows_for(shard)) {
            group.waiting.get_or_insert_with(|| words::ROWLESS.into());
        }
        let leader = holders().find(|it| Some(&it.name) == group.leader.as_ref());
        if leader
            .and_then(|it| self.of(it))
            .is_some_and(|it| has_missed_a_split(it, map, shard))
        {
            group
                .waiting
                .get_or_insert_with(|| words::MISSED_A_SPLIT.into());
        }
        if self.is_fenced() {
            group.waiting.get_or_insert_with(|| words::FENCED.into());
        }
        ShardStatus {
            id: shard.id,
            slots: shard.slots,
            group,
            bytes: reports.iter().map(|it| it.bytes).max().unwrap_or(0),
            requests_per_second: load.unwrap_or(0).into(),
            moving: shard.is_moving().then(|| words::moving(shard, map)),
            splitting: map.split_of(shard.id).map(|it| words::splitting(it, map)),
        }
    }

    fn group<'a>(
        &self,
        map: &ClusterMap,
        id: GroupId,
        nodes: impl Iterator<Item = &'a NodeInfo>,
    ) -> GroupStatus {
        let members = nodes.map(|node| Member {
            name: &node.name,
            is_evicted: node.standing == Standing::Evicted,
            report: self.of(node),
            replica: self.of(node).and_then(|report| report.replica(id)),
        });
        let members: Vec<_> = members.collect();
        let terms = members.iter().filter_map(|it| Some(it.replica?.term));
        let term = terms.max();
        let leads =
            |it: &ReplicaStatus| it.role == multiraft::Role::Leader && Some(it.term) == term;
        let leader = members.iter().find(|it| it.replica.is_some_and(leads));
        let demoted = leader
            .iter()
            .flat_map(|it| it.replica)
            .flat_map(|it| &it.demoted);
        GroupStatus {
            demoted: (demoted.filter_map(|&id| Some(map.find_node(id)?.name.clone()))).collect(),
            replicas: members.iter().map(|member| member.name.into()).collect(),
            leader: leader.map(|member| member.name.into()),
            term,
            waiting: match leader.and_then(|it| it.report) {
                Some(report) => {
                    (report.shards.iter().filter(|it| id == it.shard.into())).find_map(|it| {
                        let stranded = it.is_stranded.then_some(words::STRANDED);
                        stranded
                            .or(it.lacks_outcome.then_some(words::LACKS_OUTCOME))
                            .map(String::from)
                    })
                }
                None => Some(explain(&members, map)),
            },
        }
    }
}

/// A parent gives up slots before the map takes them from it. So a sound leader that had seen this map
/// holds no more than it says.
fn has_missed_a_split(leader: &Report, map: &ClusterMap, shard: &ShardInfo) -> bool {
    let report = leader.shards.iter().find(|it| it.shard == shard.id);
    leader.map_version >= map.version()
        && report
            .and_then(|it| it.slots)
            .is_some_and(|it| it.last > shard.slots.last)
}

impl ClusterStatus {
    /// Gives each node the sum of its shards.
    fn add_up_shares(&mut self) {
        let members = self.nodes.iter_mut().filter(|node| node.id.is_some());
        let mut nodes: BTreeMap<_, _> = members.map(|node| (node.name.clone(), node)).collect();
        if let Some(primary) = self.oracle.leader.as_ref().and_then(|it| nodes.get_mut(it)) {
            primary.primary = true;
        }
        for shard in &self.shards {
            for name in &shard.group.replicas {
                let Some(node) = nodes.get_mut(name) else {
                    continue;
                };
                node.replicas += 1;
                node.bytes = node.bytes.saturating_add(shard.bytes);
                if shard.group.leader.as_ref() == Some(name) {
                    node.leaders += 1;
                    node.requests_per_second += shard.requests_per_second;
                }
            }
        }
    }
}
