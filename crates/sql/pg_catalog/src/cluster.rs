//! The views in the schema `ledgerline`, which show the cluster.

use base::Address;

use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[
    relation! {
        nodes 15001, Cluster |cluster| for node in &cluster.nodes =>
        id int8 = node.id.map(|id| id.0),
        name text = node.name.as_str(),
        role text = node.role.to_string(),
        state text = node.state.to_string(),
        standing text = node.standing.to_string(),
        zone text = node.zone.as_deref(),
        address text = node.address.as_str(),
        sql_address text = node.sql_address.as_ref().map(Address::as_str),
        is_primary bool = node.primary,
        replicas int8 = node.replicas,
        leaders int8 = node.leaders,
        bytes int8 = node.bytes,
        requests_per_second int8 = node.requests_per_second,
        waiting text = node.waiting.as_deref(),
        sick text = node.sick.as_deref(),
        cannot_reach text = node.cannot_reach.join(", "),
    },
    relation! {
        shards 15002, Cluster |cluster| for shard in &cluster.shards =>
        id int8 = shard.id.0,
        first_slot int8 = shard.slots.first.0,
        last_slot int8 = shard.slots.last.0,
        leader text = shard.group.leader.as_deref(),
        replicas text = shard.group.replicas.join(", "),
        term int8 = shard.group.term.map(|term| term.0),
        bytes int8 = shard.bytes,
        requests_per_second int8 = shard.requests_per_second,
        moving text = shard.moving.as_deref(),
        splitting text = shard.splitting.as_deref(),
        waiting text = shard.group.waiting.as_deref(),
    },
];
