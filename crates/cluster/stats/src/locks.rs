//! What a shard's leader can tell of its locks and its rows.

use std::time::Duration;

use base::{Key, ShardId, TableId, TxnId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inspect {
    /// Only whether it serves.
    Nothing,
    Waits,
    /// The waits too.
    Locks,
    HotKeys,
    Sizes,
}

/// Only the parts that an [`Inspect`] asks for are filled.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Inspection {
    pub waits: Vec<Wait>,
    pub held: Vec<Held>,
    pub hot_keys: Vec<HotKey>,
    /// About how many bytes the newest versions of each table and index take, in one copy.
    pub sizes: Vec<(TableId, u64)>,
    pub answered: Vec<ShardId>,
    pub silent: Vec<ShardId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    /// The transaction that waits, and then the others of its session.
    pub waiters: Vec<TxnId>,
    /// Those that hold what it wants, or are ahead of it in the queue.
    pub blockers: Vec<TxnId>,
    /// `None` if it waits at its coordinator, for all who use a table.
    pub lock: Option<Wanted>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub shard: ShardId,
    pub key: Key,
    pub is_shared: bool,
    pub waited: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    pub holder: TxnId,
    pub what: Holding,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Holding {
    /// Some of this table's rows, which it has written.
    Writes(TableId),
    /// Some that it has only locked.
    RowLocks(TableId),
    /// A key that is no row: an advisory lock, or a definition.
    Key { key: Key, is_shared: bool },
}

/// A key that one transaction after another has locked lately, or that some have waited for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotKey {
    pub shard: ShardId,
    pub key: Key,
    /// For what share of the time it was locked.
    pub busy: f64,
    /// How many were waiting for it, on average.
    pub waiters: f64,
}

impl Inspection {
    pub fn add(&mut self, other: Self) {
        let Self {
            waits,
            held,
            hot_keys,
            sizes,
            answered,
            silent,
        } = other;
        self.waits.extend(waits);
        self.held.extend(held);
        self.hot_keys.extend(hot_keys);
        self.sizes.extend(sizes);
        self.answered.extend(answered);
        self.silent.extend(silent);
    }
}
