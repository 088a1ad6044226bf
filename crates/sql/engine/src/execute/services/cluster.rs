//! Turns the cluster's status into the rows of `ledgerline.nodes` and `ledgerline.shards`.

use pg_catalog::{Cluster, NodeRow, ShardRow};
use placement::{ClusterStatus, NodeStatus, ShardStatus};

pub(super) fn shown(status: ClusterStatus) -> Cluster {
    Cluster {
        nodes: status.nodes.into_iter().map(node_row).collect(),
        shards: status.shards.into_iter().map(shard_row).collect(),
    }
}

fn node_row(node: NodeStatus) -> NodeRow {
    NodeRow {
        id: node.id,
        name: node.name,
        role: node.role.to_string(),
        state: node.state.to_string(),
        standing: node.standing.to_string(),
        zone: node.zone,
        address: node.address,
        sql_address: node.sql_address,
        is_primary: node.primary,
        replicas: node.replicas,
        leaders: node.leaders,
        bytes: node.bytes,
        requests_per_second: node.requests_per_second,
        waiting: node.waiting,
        sick: node.sick,
        cannot_reach: node.cannot_reach,
    }
}

fn shard_row(shard: ShardStatus) -> ShardRow {
    ShardRow {
        id: shard.id,
        slots: shard.slots,
        leader: shard.group.leader,
        replicas: shard.group.replicas,
        term: shard.group.term,
        bytes: shard.bytes,
        requests_per_second: shard.requests_per_second,
        moving: shard.moving,
        splitting: shard.splitting,
        waiting: shard.group.waiting,
    }
}
