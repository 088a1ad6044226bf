//! A cluster's status as people read it: a verdict, the nodes, the groups, and what is going on.
//!
//! A large cluster still fits a screen or two: its data nodes are summed up, and only what is out
//! of the ordinary is listed.

use bytesize::ByteSize;
use node::{
    ClusterStatus, GroupStatus, NodeState, NodeStatus, RegionStatus, Role, ShardStatus, Standing,
};

use crate::output::{cell, table};

/// With more nodes or shards than this, a brief status lists only the remarkable ones.
const MAX_LISTED_IN_FULL: usize = 32;
/// The most remarkable things of one kind that a brief status lists.
const MAX_REMARKS: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    Brief,
    Full,
}

impl Detail {
    fn lists_all(self, count: usize) -> bool {
        self == Self::Full || count <= MAX_LISTED_IN_FULL
    }
}

pub fn render(status: &ClusterStatus, detail: Detail) -> String {
    let mut parts = vec![verdict(status)];
    if detail.lists_all(status.nodes.len()) {
        parts.push(node_table(status.nodes.iter()));
    } else {
        parts.extend([census(&status.nodes), remarkable_nodes(&status.nodes)]);
        parts.extend(shares(&status.nodes));
    }
    if !status.regions.is_empty() {
        parts.push(region_table(&status.regions));
    }
    if status.cluster.is_some() && detail.lists_all(status.shards.len()) {
        parts.push(group_table(status));
    }
    parts.extend(notes(status, detail));
    if !detail.lists_all(status.nodes.len().max(status.shards.len())) {
        parts.push("for every node and shard, add --all".into());
    }
    parts.join("\n\n")
}

fn verdict(status: &ClusterStatus) -> String {
    let Some(cluster) = status.cluster else {
        return "not founded yet: run `ledgerline init`".to_owned();
    };
    let (nodes, shards) = (&status.nodes, &status.shards);
    let count = |is_so: fn(&&ShardStatus) -> bool| shards.iter().filter(is_so).count();
    let up = nodes.iter().filter(|it| it.state == NodeState::Up).count();
    let led = count(|shard| shard.group.leader.is_some());
    let health = status.health();
    let under_way = [
        (count(|shard| shard.moving.is_some()), "moving"),
        (count(|shard| shard.splitting.is_some()), "splitting"),
    ];
    let under_way = under_way.iter().filter(|(count, _)| *count > 0);
    let under_way: String = under_way
        .map(|(count, how)| format!(", {count} {how}"))
        .collect();
    let (nodes, shards) = (nodes.len(), shards.len());
    format!(
        "cluster {cluster} is {health}: \
         {up} of {nodes} nodes up, {led} of {shards} shards led{under_way}"
    )
}

fn state(node: &NodeStatus) -> String {
    match node.standing {
        Standing::Active if node.sick.is_some() => format!("{}, sick", node.state),
        Standing::Active => node.state.to_string(),
        Standing::Draining if node.is_emptied() => format!("{}, drained", node.state),
        standing => format!("{}, {standing}", node.state),
    }
}

pub fn node_table<'a>(nodes: impl Iterator<Item = &'a NodeStatus>) -> String {
    let header = [
        "NODE",
        "ROLE",
        "STATE",
        "ADDRESS",
        "SQL",
        "ZONE",
        "SHARDS",
        "LEADS",
        "SIZE",
        "REQUESTS/S",
        "VERSION",
    ];
    let row = |node: &NodeStatus| {
        let of_data = |figure: String| cell((node.role == Role::Data).then_some(figure));
        let primary = if node.primary { " (primary)" } else { "" };
        [
            node.name.clone(),
            format!("{}{primary}", node.role),
            state(node),
            node.address.to_string(),
            cell(node.sql_address.as_ref()),
            cell(node.zone.as_ref()),
            of_data(node.replicas.to_string()),
            of_data(node.leaders.to_string()),
            of_data(ByteSize(node.bytes).to_string()),
            of_data(node.requests_per_second.to_string()),
            cell(version(node)),
        ]
    };
    table(header, nodes.map(row))
}

/// Its release, and the cluster versions in which it can serve.
fn version(node: &NodeStatus) -> Option<String> {
    let (release, base::VersionRange { oldest, newest }) = (node.release.as_ref()?, node.versions?);
    Some(match oldest == newest {
        true => format!("{release} ({newest})"),
        false => format!("{release} ({oldest}-{newest})"),
    })
}

/// How many nodes of each role are in each state.
fn census(nodes: &[NodeStatus]) -> String {
    let row = |role: Role| {
        let count = |is_so: fn(&&NodeStatus) -> bool| {
            let nodes = nodes.iter().filter(|node| node.role == role);
            nodes.filter(is_so).count().to_string()
        };
        [
            role.to_string(),
            count(|node| node.state == NodeState::Up),
            count(|node| node.state == NodeState::Waiting),
            count(|node| node.state == NodeState::Down),
            count(|node| node.standing == Standing::Draining),
            count(|node| node.standing == Standing::Lost),
        ]
    };
    let rows = [Role::Oracle, Role::Data, Role::Coordinator].map(row);
    table(
        ["ROLE", "UP", "WAITING", "DOWN", "DRAINING", "LOST"],
        rows.into_iter(),
    )
}

/// The oracles, and the nodes that are not as they should be.
fn remarkable_nodes(nodes: &[NodeStatus]) -> String {
    let is_ordinary = |it: &NodeStatus| it.is_well() && it.standing == Standing::Active;
    let remarkable = nodes
        .iter()
        .filter(|it| it.role == Role::Oracle || !is_ordinary(it));
    let table = node_table(remarkable.clone().take(MAX_REMARKS));
    table + &more(remarkable.count())
}

/// How evenly the active data nodes share the data and the work.
fn shares(nodes: &[NodeStatus]) -> Option<String> {
    let is_sharing = |it: &&NodeStatus| it.role == Role::Data && it.standing == Standing::Active;
    let row = |name: &str, figure: fn(&NodeStatus) -> u64, show: fn(u64) -> String| {
        let mut figures: Vec<_> = nodes.iter().filter(is_sharing).map(figure).collect();
        figures.sort_unstable();
        let (least, most) = (*figures.first()?, *figures.last()?);
        Some([
            name.into(),
            show(least),
            show(figures[figures.len() / 2]),
            show(most),
        ])
    };
    let (number, size) = (|it: u64| it.to_string(), |it| ByteSize(it).to_string());
    let rows = [
        row("shards", |node| node.replicas as u64, number)?,
        row("leads", |node| node.leaders as u64, number)?,
        row("size", |node| node.bytes, size)?,
        row("requests/s", |node| node.requests_per_second, number)?,
    ];
    Some(table(
        ["EACH DATA NODE", "LEAST", "MEDIAN", "MOST"],
        rows.into_iter(),
    ))
}

fn groups(
    status: &ClusterStatus,
) -> impl Iterator<Item = (String, &GroupStatus, Option<&ShardStatus>)> {
    let shards = status.shards.iter();
    let shards = shards.map(|shard| (format!("shard {}", shard.id), &shard.group, Some(shard)));
    let fixed = [("oracle", &status.oracle), ("map", &status.map)].into_iter();
    let fixed = fixed.map(|(name, group)| (name.to_owned(), group, None));
    fixed.chain(shards)
}

fn region_table(regions: &[RegionStatus]) -> String {
    let row = |region: &RegionStatus| {
        let primary = if region.primary { " (primary)" } else { "" };
        [
            format!("{}{primary}", region.name),
            format!("{} of {}", region.nodes_up, region.nodes),
            region.leaders.to_string(),
            (if region.can_be_lost { "yes" } else { "no" }).to_owned(),
        ]
    };
    table(
        ["REGION", "NODES UP", "LEADS", "COULD BE LOST"],
        regions.iter().map(row),
    )
}

fn group_table(status: &ClusterStatus) -> String {
    let rows = groups(status).map(|(name, group, shard)| {
        [
            name,
            cell(group.leader.as_ref()),
            cell(group.term),
            cell(shard.map(|shard| ByteSize(shard.bytes))),
            cell(shard.map(|shard| shard.requests_per_second)),
            group.replicas.join(", "),
        ]
    });
    table(
        ["GROUP", "LEADER", "TERM", "SIZE", "REQUESTS/S", "REPLICAS"],
        rows,
    )
}

/// A line for each thing that is waiting or under way, if any is.
pub fn notes(status: &ClusterStatus, detail: Detail) -> Option<String> {
    let kinds = status.remarks();
    let kinds = kinds.iter().filter(|lines| !lines.is_empty());
    let kinds = kinds.map(|lines| match detail {
        Detail::Brief => lines[..lines.len().min(MAX_REMARKS)].join("\n") + &more(lines.len()),
        Detail::Full => lines.join("\n"),
    });
    let text = kinds.collect::<Vec<_>>().join("\n");
    (!text.is_empty()).then_some(text)
}

/// Follows a list that was cut short, of which there were `count` in all.
fn more(count: usize) -> String {
    match count.saturating_sub(MAX_REMARKS) {
        0 => String::new(),
        rest => format!("\n... and {rest} more"),
    }
}

#[cfg(test)]
mod tests {
    use base::{ClusterId, ShardId, SlotRange};

    use super::*;

    #[test]
    fn a_cluster_is_unavailable_while_a_shard_that_has_a_leader_waits_for_its_rows() {
        let led = GroupStatus {
            leader: Some("a-node".into()),
            ..GroupStatus::default()
        };
        let mut status = ClusterStatus {
            room: Default::default(),
            cluster_version: None,
            cluster: Some(ClusterId(1)),
            established: true,
            nodes: Vec::new(),
            regions: Vec::new(),
            oracle: led.clone(),
            map: led.clone(),
            shards: vec![ShardStatus {
                id: ShardId(0),
                slots: SlotRange::ALL,
                group: led,
                bytes: 0,
                requests_per_second: 0,
                moving: None,
                splitting: None,
            }],
        };
        assert!(verdict(&status).contains("is healthy"));
        status.shards[0].group.waiting = Some("its rows are lost".into());
        assert!(verdict(&status).contains("is unavailable"));
    }
}
