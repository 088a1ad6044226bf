//! Names for things. Each has its own type, so that none can stand in for another.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// Drawn at random when a cluster is founded. Nodes of different clusters refuse each other.
    ClusterId(u64)
}
id! {
    /// A node's number in the cluster map. Never zero.
    NodeId(u32)
}
id! {
    /// Drawn at random each time a node starts, to tell its lives apart.
    BootId(u64)
}
id! {
    /// A hash of the public key in a node's certificate, which renewals keep.
    KeyId(u128)
}
id! {
    /// A share of the rows of every table.
    ShardId(u32)
}
id! {
    /// A Raft group: the oracle, the cluster map or a shard.
    GroupId(u32)
}
id! {
    /// A Raft term. A group has at most one leader in each.
    Term(u64)
}
id! {
    /// Numbers a cluster's incarnations. Each step of a forced recovery raises it.
    #[derive(Default)]
    Generation(u64)
}
id! {
    /// A table. Never reused, so a dropped table's rows cannot appear in its namesake.
    TableId(u64)
}
id! {
    /// A transaction, named by its start timestamp. A retry is a new transaction.
    TxnId(Timestamp)
}

/// Ledgerline's own. Those that hold a user's rows are numbered from 16384.
impl TableId {
    pub const DEFINITIONS: Self = Self(1);
    pub const TABLE_TOMBSTONES: Self = Self(2);
    pub const OID_COUNTER: Self = Self(3);
    pub const INDEX_BUILDS: Self = Self(4);
    pub const ADVISORY_LOCKS: Self = Self(5);
    pub const GATES: Self = Self(6);
    pub const CATALOG_NEWS: Self = Self(7);
    pub const MOVE_MARKERS: Self = Self(8);
    pub const DATABASE_USE: Self = Self(9);
    pub const REPLACEMENT_MARKERS: Self = Self(12);
    pub const OVERSIZE_MARKS: Self = Self(20);
    pub const HISTORY_HOLDS: Self = Self(21);
    pub const CHANGE_LOG: Self = Self(22);
    pub const RESTORE: Self = Self(30);
    pub const COUNTER_EXTENTS: Self = Self(31);
    pub const NOTIFICATIONS: Self = Self(35);
    pub const TRANSACTION_IDS: Self = Self(38);
    pub const TEMPORARY_LEASES: Self = Self(40);
    pub const TEMPORARY_STORAGE: Self = Self(41);
    /// Temporary tables, and their indexes and sequences, are stored from here on.
    pub const FIRST_TEMPORARY: Self = Self(1 << 32);

    /// Whether its rows matter only to some session, and only until that ends.
    pub fn is_temporary(self) -> bool {
        self >= Self::FIRST_TEMPORARY
            || matches!(self, Self::TEMPORARY_LEASES | Self::TEMPORARY_STORAGE)
    }
}

impl GroupId {
    /// Not a Raft group: the corner of the log where a node keeps its own identity.
    pub const NODE: Self = Self(0);
    pub const ORACLE: Self = Self(1);
    pub const MAP: Self = Self(2);
    /// Not a Raft group: the corner of the log where earlier formats noted how far the shards had got.
    pub const COMMITS: Self = Self(3);
    /// Not a Raft group: the corner of the log where a node keeps its cluster's incarnation.
    pub const INCARNATION: Self = Self(4);
    /// Not a Raft group: the corner of the log where a data node notes how far the oracles had got.
    pub const POSITIONS: Self = Self(5);
    /// Not a Raft group: the corner of the log where a node notes whose demoted members may have voted.
    pub const REINSTATEMENTS: Self = Self(6);
    /// Not a Raft group: the corner of the store where a data node keeps a lost history's copies, and
    /// that of the log where it notes that its replicas are in quarantine.
    pub const SET_ASIDE: Self = Self(7);
    /// Not a Raft group: the corner of the log where a data node notes which primaries the oracles had had as it started.
    pub const SUCCESSIONS: Self = Self(8);
    const FIRST_SHARD: u32 = 16;

    /// What `ledgerline status` calls it.
    pub fn name(self) -> String {
        match (self, self.shard()) {
            (_, Some(shard)) => format!("shard {shard}"),
            (Self::ORACLE, _) => "oracle".into(),
            (Self::MAP, _) => "map".into(),
            _ => format!("group {self}"),
        }
    }

    /// The shard that this group holds, if it holds one.
    pub fn shard(self) -> Option<ShardId> {
        self.0.checked_sub(Self::FIRST_SHARD).map(ShardId)
    }
}

impl ShardId {
    /// `None` for a number that no shard can have, as a malformed message may bear.
    pub fn group(self) -> Option<GroupId> {
        self.0.checked_add(GroupId::FIRST_SHARD).map(GroupId)
    }
}

impl Generation {
    /// Whether no client is served in it, because a recovery is under way. Such generations are odd.
    pub fn is_fenced(self) -> bool {
        self.0 % 2 == 1
    }

    /// A later generation, which is fenced or not. It follows the `clock`, so two recoveries that know
    /// nothing of each other take different numbers, and the later prevails.
    #[must_use]
    pub fn next(self, clock: std::time::Duration, is_fenced: bool) -> Self {
        let pairs = (self.0 / 2 + 1).max(clock.as_micros() as u64);
        Self(pairs.saturating_mul(2) | u64::from(is_fenced))
    }
}

impl From<ShardId> for GroupId {
    fn from(shard: ShardId) -> Self {
        Self(shard.0 + Self::FIRST_SHARD)
    }
}

impl TxnId {
    /// The snapshot that the transaction reads.
    pub fn start(self) -> Timestamp {
        self.0
    }
}

/// Where a node listens, as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(Arc<str>);

impl Address {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for Address {
    fn from(address: &str) -> Self {
        Self(address.into())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
