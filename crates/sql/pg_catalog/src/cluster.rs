//! The views in the schema `ledgerline`, which show the cluster.

use base::{Address, NodeId, ShardId, SlotRange, Term};

use crate::relation::Definition;

/// What those views show. It is apart from `placement`'s own types so that the binder and the planner do not
/// depend on the cluster map.
pub struct Cluster {
    pub nodes: Vec<NodeRow>,
    pub shards: Vec<ShardRow>,
}

/// One row of `ledgerline.nodes`. `placement::NodeStatus` explains each field.
pub struct NodeRow {
    pub id: Option<NodeId>,
    pub name: String,
    pub role: String,
    pub state: String,
    pub standing: String,
    pub zone: Option<String>,
    pub address: Address,
    pub sql_address: Option<Address>,
    pub is_primary: bool,
    pub replicas: usize,
    pub leaders: usize,
    pub bytes: u64,
    pub requests_per_second: u64,
    pub waiting: Option<String>,
    pub sick: Option<String>,
    pub cannot_reach: Vec<String>,
}

/// One row of `ledgerline.shards`. `placement::ShardStatus` explains each field.
pub struct ShardRow {
    pub id: ShardId,
    pub slots: SlotRange,
    pub leader: Option<String>,
    pub replicas: Vec<String>,
    pub term: Option<Term>,
    pub bytes: u64,
    pub requests_per_second: u64,
    pub moving: Option<String>,
    pub splitting: Option<String>,
    pub waiting: Option<String>,
}

pub const RELATIONS: &[Definition] = &[
    relation! {
        nodes 15001, Cluster |cluster| for node in &cluster.nodes =>
        id int8 = node.id.map(|id| id.0),
        name text = node.name.as_str(),
        role text = node.role.as_str(),
        state text = node.state.as_str(),
        standing text = node.standing.as_str(),
        zone text = node.zone.as_deref(),
        address text = node.address.as_str(),
        sql_address text = node.sql_address.as_ref().map(Address::as_str),
        is_primary bool = node.is_primary,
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
        leader text = shard.leader.as_deref(),
        replicas text = shard.replicas.join(", "),
        term int8 = shard.term.map(|term| term.0),
        bytes int8 = shard.bytes,
        requests_per_second int8 = shard.requests_per_second,
        moving text = shard.moving.as_deref(),
        splitting text = shard.splitting.as_deref(),
        waiting text = shard.waiting.as_deref(),
    },
];
