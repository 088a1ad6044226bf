//! A cluster's status as people read it: a verdict, the nodes, the groups, and why any waits.

use node::{ClusterStatus, GroupStatus, NodeState, NodeStatus, Role};

use crate::output::{cell, table};

pub fn render(status: &ClusterStatus) -> String {
    let header = ["NODE", "ROLE", "STATE", "ADDRESS", "SQL", "SHARDS", "LEADS"];
    let mut parts = vec![
        verdict(status),
        table(header, status.nodes.iter().map(node_row)),
    ];
    if status.cluster.is_some() {
        let header = ["GROUP", "LEADER", "TERM", "REPLICAS"];
        parts.push(table(header, groups(status).map(group_row)));
    }
    parts.extend(waits(status));
    parts.join("\n\n")
}

fn verdict(status: &ClusterStatus) -> String {
    let Some(cluster) = status.cluster else {
        return "not founded yet: run `ledgerline init`".to_owned();
    };
    let (nodes, shards) = (&status.nodes, &status.shards);
    let up = nodes.iter().filter(|it| it.state == NodeState::Up).count();
    let led = shards.iter().filter(|it| it.group.leader.is_some()).count();
    let health = if !status.established {
        "being founded"
    } else if led < shards.len() || status.oracle.leader.is_none() {
        "unavailable"
    } else if up < nodes.len() {
        "serving, with less to spare"
    } else {
        "healthy"
    };
    let (nodes, shards) = (nodes.len(), shards.len());
    format!("cluster {cluster} is {health}: {up} of {nodes} nodes up, {led} of {shards} shards led")
}

fn node_row(node: &NodeStatus) -> [String; 7] {
    let of_data = |count: usize| cell((node.role == Role::Data).then_some(count));
    let primary = if node.primary { " (primary)" } else { "" };
    [
        node.name.clone(),
        format!("{}{primary}", node.role),
        node.state.to_string(),
        node.address.to_string(),
        cell(node.sql_address.as_ref()),
        of_data(node.replicas),
        of_data(node.leaders),
    ]
}

fn groups(status: &ClusterStatus) -> impl Iterator<Item = (String, &GroupStatus)> {
    let shards = status.shards.iter();
    let shards = shards.map(|shard| (format!("shard {}", shard.id), &shard.group));
    let fixed = [("oracle", &status.oracle), ("map", &status.map)].into_iter();
    let fixed = fixed.map(|(name, group)| (name.to_owned(), group));
    fixed.chain(shards)
}

fn group_row((name, group): (String, &GroupStatus)) -> [String; 4] {
    let (leader, replicas) = (cell(group.leader.as_ref()), group.replicas.join(", "));
    [name, leader, cell(group.term), replicas]
}

/// A line for each node and group that is waiting, if any is.
pub fn waits(status: &ClusterStatus) -> Option<String> {
    let nodes = status.nodes.iter().map(|it| (it.name.clone(), &it.waiting));
    let groups = groups(status).map(|(name, group)| (name, &group.waiting));
    let line = |(name, reason): (String, &Option<String>)| {
        Some(format!("{name} waits: {}", reason.as_ref()?))
    };
    let lines: Vec<_> = nodes.chain(groups).filter_map(line).collect();
    (!lines.is_empty()).then(|| lines.join("\n"))
}
