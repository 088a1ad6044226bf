//! The views in the schema `ledgerline`, which show the cluster.

use base::Address;

use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[
    relation! {
        nodes 15001, |context| for node in &context.cluster.nodes =>
        id int8 = node.id.and_then(|id| count(id.0)),
        name text = node.name.as_str(),
        role text = node.role.to_string(),
        state text = node.state.to_string(),
        standing text = node.standing.to_string(),
        zone text = node.zone.as_deref(),
        address text = node.address.as_str(),
        sql_address text = node.sql_address.as_ref().map(Address::as_str),
        is_primary bool = node.primary,
        replicas int8 = count(node.replicas),
        leaders int8 = count(node.leaders),
        bytes int8 = count(node.bytes),
        requests_per_second int8 = count(node.requests_per_second),
        waiting text = node.waiting.as_deref(),
    },
    relation! {
        shards 15002, |context| for shard in &context.cluster.shards =>
        id int8 = count(shard.id.0),
        first_slot int8 = count(shard.slots.first.0),
        last_slot int8 = count(shard.slots.last.0),
        leader text = shard.group.leader.as_deref(),
        replicas text = shard.group.replicas.join(", "),
        term int8 = shard.group.term.and_then(|term| count(term.0)),
        bytes int8 = count(shard.bytes),
        requests_per_second int8 = count(shard.requests_per_second),
        moving text = shard.moving.as_deref(),
        splitting text = shard.splitting.as_deref(),
        waiting text = shard.group.waiting.as_deref(),
    },
];

fn count(count: impl TryInto<i64>) -> Option<i64> {
    count.try_into().ok()
}
