//! What a statement at READ COMMITTED asks of the shards, so that it does not lose races for ever.
//!
//! None of it bears on any answer. A leader keeps it in memory only, and hands none of it over.

use std::sync::Arc;
use std::time::Duration;

use base::{Key, TableId, Timestamp, TxnId};
use rpc::Method;
use serde::{Deserialize, Serialize};
use types::{Expr, Padding, SqlError, Value};

use super::{Caller, Mode, Verb};

/// A [`Precede`] lapses unless it is repeated within this time.
pub const PRECEDENCE_LIFE: Duration = Duration::from_secs(1);

/// Has younger statements keep off the rows that a statement's next run will want. It replaces the
/// transaction's last, so one that names nothing withdraws that.
#[derive(Clone, Serialize, Deserialize)]
pub struct Precede {
    pub txn: TxnId,
    /// Orders a transaction's requests: its statement's first snapshot, and a count.
    pub serial: (Timestamp, u32),
    /// Those whose [age](crate::Write::age) is later defer to it.
    pub age: Timestamp,
    /// Rows that a discarded run had locked.
    pub spares: Vec<(Key, Mode)>,
    pub searches: Vec<Search>,
    /// A transaction that began before this may hold rows that the statement is about to wait for.
    /// So it defers to the searches only in a statement that is itself being retried.
    pub searching_since: Timestamp,
}

/// The rows of one table that a statement may lock.
#[derive(Clone, Serialize, Deserialize)]
pub struct Search {
    pub table: TableId,
    pub mode: Mode,
    pub filter: Option<(Arc<RowFilter>, Arc<[Value]>)>,
    /// Whether it wants every row that passes the filter. A limit, a join or a subquery may not.
    pub is_exhaustive: bool,
    /// Whether it also wants keys that have no row, as an upsert does.
    pub inserts: bool,
}

/// A pure condition on a table's stored row.
#[derive(Serialize, Deserialize)]
pub struct RowFilter {
    pub padding: Padding,
    pub condition: Expr,
}

/// Asks which rows a lock that [skips](crate::IfHeld::Skip) would pass over. It takes no lock.
#[derive(Serialize, Deserialize)]
pub struct TestLocks {
    pub caller: Caller,
    pub seniority: TxnId,
    pub mode: Mode,
    /// Present at READ COMMITTED, where stale rows are passed over too.
    pub search: Option<Search>,
    pub keys: Vec<Key>,
}

/// Asks which `count` of some free rows to try: the first that have not been allotted to a rival
/// during the asker's statement. The answer has their places, or is `None` if they are too few.
#[derive(Serialize, Deserialize)]
pub struct Allot {
    pub txn: TxnId,
    /// Hashes of their keys, in the order in which they are wanted.
    pub rows: Vec<u64>,
    pub count: usize,
    pub running_for: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Availability {
    /// It is worth a try.
    Free,
    Held,
    Stale,
}

impl Search {
    /// A filter goes with every request for a lock, so a larger one is left out.
    const MAX_FILTER_BYTES: usize = 4 << 10;

    pub fn new(
        (table, mode): (TableId, Mode),
        filter: Option<&Arc<RowFilter>>,
        parameters: &Arc<[Value]>,
        is_exhaustive: bool,
    ) -> Self {
        let is_small = |filter: &&Arc<RowFilter>| {
            let parameter_bytes: usize = parameters.iter().map(Value::size_bytes).sum();
            filter.padding.size_bytes() + filter.condition.size_bytes() + parameter_bytes
                <= Self::MAX_FILTER_BYTES
        };
        let sent = filter.filter(is_small);
        Self {
            table,
            mode,
            is_exhaustive: is_exhaustive && sent.is_some() == filter.is_some(),
            filter: sent.map(|filter| (filter.clone(), parameters.clone())),
            inserts: false,
        }
    }

    pub fn passes(&self, row: &[u8]) -> Result<bool, SqlError> {
        self.filter.as_ref().map_or(Ok(true), |(filter, values)| {
            (filter.condition).holds(&*filter.padding.fill(row)?, values)
        })
    }
}

impl Verb for Precede {
    type Answer = ();
    const METHOD: Method = Method::Precede;
}

impl Verb for TestLocks {
    type Answer = Vec<Availability>;
    const METHOD: Method = Method::TestLocks;
}

impl Verb for Allot {
    type Answer = Option<Vec<usize>>;
    const METHOD: Method = Method::Allot;
}
