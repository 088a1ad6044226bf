//! The witnesses' tables, with rows chosen for the shards that they fall on.

use std::ops::RangeInclusive;

use types::Value;
use workload::connection::{Error, Statement};
use workload::{Session, Target};

use super::TIMEOUT;

pub const LISTS: i64 = 4096;

pub const COUNT: Statement = Statement {
    name: "count",
    sql: "UPDATE drill_counters SET count = count + 1 WHERE id = $1",
    parameters: 1,
};
pub const MOVE: Statement = Statement {
    name: "move",
    sql: "UPDATE drill_pairs SET balance = balance + $1 WHERE id = $2",
    parameters: 2,
};
pub const BALANCE: Statement = Statement {
    name: "balance",
    sql: "SELECT balance FROM drill_pairs WHERE id = $1",
    parameters: 1,
};
pub const TOTAL: Statement = Statement {
    name: "total",
    sql: "SELECT sum(balance) FROM drill_pairs",
    parameters: 0,
};
pub const NOW: Statement = Statement {
    name: "now",
    sql: "SELECT ledgerline.now()",
    parameters: 0,
};
pub const STATEMENTS: &[Statement] = &[COUNT, MOVE, BALANCE, TOTAL, NOW];

/// The ids of the rows.
pub struct Layout {
    pub shards: Vec<Shard>,
    /// One for each coordinator. Its rows are on different shards, if there are two.
    pub pairs: Vec<[i64; 2]>,
    /// Never updated, and on the same shard as the first row of the first pair.
    pub fresh: i64,
}

pub struct Shard {
    pub id: u32,
    /// Each is updated through a different coordinator, so one that is lost leaves no gap.
    pub counters: [i64; 2],
}

/// A shard's id and slots.
type Placed = (u32, RangeInclusive<u32>);

/// Replaces the tables of any earlier drill.
pub async fn create(target: &Target) -> Result<Layout, Error> {
    let mut session = Session::new(target, 0, &[]);
    let layout = Layout::new(&shards(&mut session).await?, target.coordinators().len());
    let counters = layout.shards.iter().flat_map(|shard| shard.counters);
    let pairs = layout.pairs.iter().flatten().copied().chain([layout.fresh]);
    let tables: [(_, _, _, Vec<_>); 3] = [
        ("drill_lists", "elements text", "", (0..LISTS).collect()),
        ("drill_counters", "count bigint", "0", counters.collect()),
        ("drill_pairs", "balance bigint", "0", pairs.collect()),
    ];
    for (table, column, initial, ids) in tables {
        let rows: String = ids.iter().map(|id| format!("{id}\t{initial}\n")).collect();
        let created = session.persist(TIMEOUT, async |connection| {
            let drop = format!("DROP TABLE IF EXISTS {table}");
            let create = format!("CREATE TABLE {table} (id bigint PRIMARY KEY, {column} NOT NULL)");
            let copy = format!("COPY {table} FROM STDIN");
            connection.query(&drop).await?;
            connection.query(&create).await?;
            connection.copy_in(&copy, rows.as_bytes()).await
        });
        created.await?;
    }
    Ok(layout)
}

async fn shards(session: &mut Session) -> Result<Vec<Placed>, Error> {
    let view = "SELECT id, first_slot, last_slot FROM ledgerline.shards";
    let reply = session.persist(TIMEOUT, async |connection| connection.query(view).await);
    let rows = reply.await?.rows;
    let parse = |row: &Vec<Option<String>>| {
        let number = |column: usize| row.get(column)?.as_ref()?.parse::<u32>().ok();
        Some((number(0)?, number(1)?..=number(2)?)).filter(|(_, slots)| !slots.is_empty())
    };
    let shards: Option<Vec<_>> = rows.iter().map(parse).collect();
    let shards = shards.filter(|shards| !shards.is_empty());
    shards.ok_or_else(|| Error::Unexpected(format!("{rows:?} for its shards")))
}

impl Layout {
    fn new(shards: &[Placed], coordinators: usize) -> Self {
        let mut last_id = 0;
        let mut row_on = |shard: usize| loop {
            last_id += 1;
            let slot = types::key::slot(&Value::Integer(last_id));
            if shards[shard % shards.len()].1.contains(&slot.0) {
                break last_id;
            }
        };
        let probed = shards.iter().enumerate().map(|(index, (id, _))| Shard {
            id: *id,
            counters: [row_on(index), row_on(index)],
        });
        let probed = probed.collect();
        // Half the ring apart, so that one node is unlikely to lead both.
        let apart = shards.len() / 2;
        let pairs = (0..coordinators).map(|index| [row_on(index), row_on(index + apart)]);
        Self {
            shards: probed,
            pairs: pairs.collect(),
            fresh: row_on(0),
        }
    }
}
