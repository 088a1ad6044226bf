//! Turns a survey into a status, and explains in plain words whatever is waiting.

use std::collections::BTreeMap;

use base::{Address, GroupId, NodeId};
use replica::{ReplicaStatus, Wait};

use crate::messages::Setback;
use crate::{
    ClusterMap, ClusterStatus, GroupStatus, NodeInfo, NodeState, NodeStatus, Profile, Report, Role,
    ShardStatus, Survey,
};

/// One member of a group, as far as it could be heard.
struct Member<'a> {
    name: &'a str,
    report: Option<&'a Report>,
    replica: Option<&'a ReplicaStatus>,
}

impl Survey {
    pub fn status(&self) -> ClusterStatus {
        let Some(map) = &self.map else {
            return self.status_before_founding();
        };
        let oracles = || map.nodes_of(Role::Oracle);
        let shards = map.shards().iter().map(|shard| {
            let nodes = shard.replicas.iter().map(|&id| map.node(id));
            ShardStatus {
                id: shard.id,
                slots: shard.slots,
                group: self.group(map, shard.id.into(), nodes),
            }
        });
        let mut status = ClusterStatus {
            cluster: Some(map.cluster()),
            established: self.established,
            nodes: self.nodes(map.nodes()),
            oracle: self.group(map, GroupId::ORACLE, oracles()),
            map: self.group(map, GroupId::MAP, oracles()),
            shards: shards.collect(),
        };
        for node in status.nodes.iter_mut().filter(|node| node.id.is_some()) {
            let leads = |group: &GroupStatus| group.leader.as_ref() == Some(&node.name);
            let groups = status.shards.iter().map(|shard| &shard.group);
            let held = groups.filter(|group| group.replicas.contains(&node.name));
            node.primary = leads(&status.oracle);
            node.replicas = held.clone().count();
            node.leaders = held.filter(|group| leads(group)).count();
        }
        status
    }

    fn status_before_founding(&self) -> ClusterStatus {
        let mut nodes = self.nodes(&[]);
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
            self.node(None, profile, &[])
        }));
        nodes.sort_by_key(|node| node.role);
        let group = GroupStatus {
            waiting: Some(waiting),
            ..GroupStatus::default()
        };
        ClusterStatus {
            cluster: None,
            established: false,
            nodes,
            oracle: group.clone(),
            map: group,
            shards: Vec::new(),
        }
    }

    /// The nodes that are `admitted` and those that ask to be, in order of role and name.
    fn nodes(&self, admitted: &[NodeInfo]) -> Vec<NodeStatus> {
        let applicants = self.reports.keys().map(|profile| (profile.clone(), None));
        let members = admitted.iter().map(|node| (node.profile(), Some(node.id)));
        let all: BTreeMap<_, _> = applicants.chain(members).collect();
        let all = all
            .into_iter()
            .map(|(profile, id)| self.node(id, profile, admitted));
        let mut nodes: Vec<_> = all.collect();
        nodes.sort_by_key(|node| node.role);
        nodes
    }

    fn node(&self, id: Option<NodeId>, profile: Profile, admitted: &[NodeInfo]) -> NodeStatus {
        let report = self.reports.get(&profile);
        let waiting = report.and_then(|report| {
            let mut waits = report.replicas.iter().flat_map(|replica| &replica.waiting);
            let first = waits.next().map(|wait| describe(wait, admitted));
            report.starting.clone().or(first)
        });
        NodeStatus {
            id,
            name: profile.name,
            role: profile.role,
            address: profile.address,
            sql_address: profile.sql_address,
            state: match (report, &waiting) {
                (None, _) => NodeState::Down,
                (Some(_), Some(_)) => NodeState::Waiting,
                (Some(_), None) => NodeState::Up,
            },
            waiting,
            primary: false,
            replicas: 0,
            leaders: 0,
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
            report: self.of(node),
            replica: self.of(node).and_then(|report| report.replica(id)),
        });
        let members: Vec<_> = members.collect();
        let terms = members.iter().filter_map(|it| Some(it.replica?.term));
        let term = terms.max();
        let leads = |it: &ReplicaStatus| it.role == replica::Role::Leader && Some(it.term) == term;
        let leader = members.iter().find(|it| it.replica.is_some_and(leads));
        GroupStatus {
            replicas: members.iter().map(|member| member.name.into()).collect(),
            leader: leader.map(|member| member.name.into()),
            term,
            waiting: leader.is_none().then(|| explain(&members, map.nodes())),
        }
    }
}

impl Member<'_> {
    fn wait(&self) -> Option<&Wait> {
        self.replica?.waiting.as_ref()
    }

    fn trouble(&self, nodes: &[NodeInfo]) -> Option<String> {
        let name = self.name;
        let Some(report) = self.report else {
            return Some(format!("{name} is down or out of reach"));
        };
        match &report.starting {
            Some(reason) => Some(format!("{name} has yet to start ({reason})")),
            None => Some(format!("{name} {}", describe(self.wait()?, nodes))),
        }
    }
}

/// Says why a group has no leader, and what to do about it.
fn explain(members: &[Member], nodes: &[NodeInfo]) -> String {
    let troubles: Vec<_> = members.iter().filter_map(|it| it.trouble(nodes)).collect();
    if troubles.is_empty() {
        return "an election is under way; if this lasts, check the network".into();
    }
    let names = |chosen: fn(&&Member) -> bool| -> Vec<_> {
        members.iter().filter(chosen).map(|it| it.name).collect()
    };
    let down = names(|member| member.report.is_none());
    let doubted = names(|member| matches!(member.wait(), Some(Wait::Answers(_))));
    let lost = names(|member| member.wait() == Some(&Wait::DataLost));

    let mut text = troubles.join("; ") + ".";
    if !lost.is_empty() {
        text += " Put back a disk that holds the data.";
    }
    if !down.is_empty() {
        text += &format!(" Bring back {}.", list(down.iter().copied()));
    }
    if let [gone] = down[..] {
        for name in doubted {
            text += &format!(
                " If {gone} is gone for good, and you are sure that the disk of {name} is not an \
                 old copy, run `ledgerline vouch {name}`."
            );
        }
    }
    text
}

/// What a replica waits for, with nodes by name.
fn describe(wait: &Wait, nodes: &[NodeInfo]) -> String {
    let Wait::Answers(awaited) = wait else {
        return wait.to_string();
    };
    let awaited = nodes.iter().filter(|node| awaited.contains(&node.id));
    let awaited = list(awaited.map(|node| node.name.as_str()));
    format!("restarted, and waits for {awaited} to show that its disk is not old")
}

fn list<'a>(names: impl Iterator<Item = &'a str>) -> String {
    names.collect::<Vec<_>>().join(" and ")
}
