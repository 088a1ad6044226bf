//! The views in the schema `ledgerline`, which show the cluster.

use base::Address;
use placement::{ClusterStatus, NodeStatus, ShardStatus};
use schema::Column;
use value::{Type, Value};

/// A column of a view, and how to fill it from the thing that a row shows.
type Field<Shown> = (&'static str, Type, fn(&Shown) -> Value);

const NODES: &[Field<NodeStatus>] = &[
    ("id", Type::BigInt, |node| {
        node.id.map(|id| i64::from(id.0)).into()
    }),
    ("name", Type::Text, |node| node.name.as_str().into()),
    ("role", Type::Text, |node| node.role.to_string().into()),
    ("state", Type::Text, |node| node.state.to_string().into()),
    ("standing", Type::Text, |node| {
        node.standing.to_string().into()
    }),
    ("zone", Type::Text, |node| node.zone.as_deref().into()),
    ("address", Type::Text, |node| node.address.as_str().into()),
    ("sql_address", Type::Text, |node| {
        node.sql_address.as_ref().map(Address::as_str).into()
    }),
    ("is_primary", Type::Boolean, |node| node.primary.into()),
    ("replicas", Type::BigInt, |node| count(node.replicas)),
    ("leaders", Type::BigInt, |node| count(node.leaders)),
    ("bytes", Type::BigInt, |node| count(node.bytes)),
    ("requests_per_second", Type::BigInt, |node| {
        count(node.requests_per_second)
    }),
    ("waiting", Type::Text, |node| node.waiting.as_deref().into()),
];

const SHARDS: &[Field<ShardStatus>] = &[
    ("id", Type::BigInt, |shard| i64::from(shard.id.0).into()),
    ("first_slot", Type::BigInt, |shard| {
        i64::from(shard.slots.first.0).into()
    }),
    ("last_slot", Type::BigInt, |shard| {
        i64::from(shard.slots.last.0).into()
    }),
    ("leader", Type::Text, |shard| {
        shard.group.leader.as_deref().into()
    }),
    ("replicas", Type::Text, |shard| {
        shard.group.replicas.join(", ").into()
    }),
    ("term", Type::BigInt, |shard| {
        shard
            .group
            .term
            .and_then(|term| i64::try_from(term.0).ok())
            .into()
    }),
    ("bytes", Type::BigInt, |shard| count(shard.bytes)),
    ("requests_per_second", Type::BigInt, |shard| {
        count(shard.requests_per_second)
    }),
    ("moving", Type::Text, |shard| shard.moving.as_deref().into()),
    ("splitting", Type::Text, |shard| {
        shard.splitting.as_deref().into()
    }),
    ("waiting", Type::Text, |shard| {
        shard.group.waiting.as_deref().into()
    }),
];

#[derive(Clone, Copy, Debug)]
pub enum View {
    Nodes,
    Shards,
}

impl View {
    pub fn named(name: &str) -> Option<Self> {
        match name {
            "nodes" => Some(Self::Nodes),
            "shards" => Some(Self::Shards),
            _ => None,
        }
    }

    pub fn columns(self) -> Vec<Column> {
        match self {
            Self::Nodes => columns(NODES),
            Self::Shards => columns(SHARDS),
        }
    }

    pub fn rows(self, status: &ClusterStatus) -> Vec<Vec<Value>> {
        match self {
            Self::Nodes => rows(NODES, &status.nodes),
            Self::Shards => rows(SHARDS, &status.shards),
        }
    }
}

fn count(count: impl TryInto<i64>) -> Value {
    count.try_into().ok().into()
}

fn columns<Shown>(fields: &[Field<Shown>]) -> Vec<Column> {
    fields
        .iter()
        .map(|(name, ty, _)| Column::new(name, *ty))
        .collect()
}

fn rows<Shown>(fields: &[Field<Shown>], shown: &[Shown]) -> Vec<Vec<Value>> {
    let row = |one| fields.iter().map(|(_, _, fill)| fill(one)).collect();
    shown.iter().map(row).collect()
}
