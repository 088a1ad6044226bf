//! `import verify`: compares every row of both sides, as of one commit, while writes go on.
//!
//! It stops `run`, takes a snapshot of the source, lets `run` apply exactly up to that, takes a snapshot
//! of the cluster, and lets `run` go on. Both sides' rows are then hashed into buckets, in whatever
//! order they come. If buckets differ, a second pass names their rows.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Context, Result, bail};
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use tokio_postgres::Client;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::definitions::Definitions;
use crate::snapshot::Snapshot;
use crate::state::{self, Lock, Phase, Sides, State};
use crate::tables::{self, Table};
use crate::{Import, sql, way_back};

const BUCKETS: usize = 1 << 14;
/// How many rows of one table are named, and about how many are held to find those.
const MOST_NAMED: usize = 20;
const MOST_HELD: u64 = 500_000;
const SHOWN_CHARS: usize = 200;
const ATTEMPTS: usize = 10;

/// What was found in one table.
pub struct Comparison {
    pub table: String,
    /// On the source, and on the cluster.
    pub rows: [u64; 2],
    /// Some of the rows that differ. It is empty only if none does.
    pub differences: Vec<String>,
}

/// The count of some rows, and the sum of their hashes.
#[derive(Clone, Copy, Default, PartialEq)]
struct Digest {
    rows: u64,
    sum: u128,
}

impl Digest {
    fn add(&mut self, row: &[u8]) {
        self.rows += 1;
        self.sum = self.sum.wrapping_add(xxh3_128(row));
    }
}

impl Import<'_> {
    pub async fn verify(&self) -> Result<Vec<Comparison>> {
        self.source.connect().await?;
        self.retry(ATTEMPTS, async || self.verify_once().await)
            .await
    }

    async fn verify_once(&self) -> Result<Vec<Comparison>> {
        let sides = self.sides(Lock::Operator).await?;
        let snapshot = match sides.state.phase {
            Phase::Copying | Phase::Following | Phase::CuttingOver => self.align(&sides).await?,
            Phase::Open if sides.state.has_way_back => self.align_way_back(&sides).await?,
            _ => bail!(
                "neither side follows the other any more, so there is no moment at which to compare them"
            ),
        };
        self.compare_all(&sides, &snapshot).await
    }

    /// Compares a closed cluster with a source that has stopped changing. Returns the tables that differ.
    pub(crate) async fn compare_at_rest(&self, sides: &Sides) -> Result<Vec<Comparison>> {
        let snapshot = Snapshot::take(&self.source).await?;
        sides
            .cluster
            .batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
            .await?;
        let mut comparisons = self.compare_all(sides, &snapshot).await?;
        sides.cluster.batch_execute("COMMIT").await?;
        comparisons.retain(|it| !it.differences.is_empty());
        Ok(comparisons)
    }

    /// `sides.cluster` is in a transaction, which stays open and lends its snapshot.
    async fn compare_all(&self, sides: &Sides, snapshot: &Snapshot) -> Result<Vec<Comparison>> {
        let tables = tables::read(&sides.source).await?;
        let exported = sql::row(&sides.cluster, "SELECT pg_export_snapshot()").await?;
        let begin = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION SNAPSHOT '{}'",
            exported.text(0)
        );
        self.tell(format!("comparing {} tables", tables.len()));
        let unseen = RefCell::new(tables.iter());
        let work = async || {
            let (source, cluster) = (self.source.connect().await?, self.cluster.connect().await?);
            cluster.batch_execute(&begin).await?;
            let mut comparisons = Vec::new();
            while let Some(table) = { unseen.borrow_mut().next() } {
                snapshot.begin(table, &source).await?;
                let comparison = compare(table, [&*source, &*cluster]).await;
                comparisons
                    .push(comparison.with_context(|| format!("cannot compare {}", table.name))?);
                source.batch_execute("COMMIT").await?;
            }
            anyhow::Ok(comparisons)
        };
        let comparisons = try_join_all((0..self.jobs.min(tables.len())).map(|_| work())).await?;
        let mut comparisons = Vec::from_iter(comparisons.into_iter().flatten());
        comparisons.sort_by(|a, b| a.table.cmp(&b.table));
        Ok(comparisons)
    }

    /// Returns a snapshot of the source, and leaves `sides.cluster` in a transaction that sees the same commits.
    async fn align(&self, sides: &Sides) -> Result<Snapshot> {
        let Sides {
            source,
            cluster,
            state,
        } = sides;
        Definitions::stored(cluster)
            .await?
            .check(state, source)
            .await?;
        self.tell("waiting for `import run` to catch up");
        State::update(cluster, "stop_at = NULL").await?;
        sides.catch_up().await?;
        State::update(cluster, "stop_at = 0").await?;
        let snapshot = Snapshot::take(&self.source).await?;
        State::update(cluster, &format!("stop_at = {}", snapshot.lsn)).await?;
        sides.await_position(snapshot.lsn).await?;
        cluster
            .batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
            .await?;
        state::still(State::read(cluster).await?.position == Some(snapshot.lsn))?;
        let releaser = self.cluster.connect().await?;
        State::update(&releaser, "stop_at = NULL").await?;
        Ok(snapshot)
    }

    /// The same after a cutover. A subscription cannot be stopped at a commit, so this needs a quiet cluster.
    async fn align_way_back(&self, sides: &Sides) -> Result<Snapshot> {
        self.warn(
            "after a cutover, rows that are written while this begins will be named as different",
        );
        way_back::drain(sides).await?;
        let snapshot = Snapshot::take(&self.source).await?;
        sides
            .cluster
            .batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
            .await?;
        Ok(snapshot)
    }
}

/// `sides` are the source and the cluster.
async fn compare(table: &Table, sides: [&Client; 2]) -> Result<Comparison> {
    let digest = async |client| {
        let mut buckets = vec![Digest::default(); BUCKETS];
        scan(table, client, |key, row| buckets[bucket_of(key)].add(row)).await?;
        anyhow::Ok(buckets)
    };
    let (ours, theirs) = tokio::try_join!(digest(sides[0]), digest(sides[1]))?;
    let (mut is_searched, mut held) = (vec![false; BUCKETS], 0);
    for bucket in (0..BUCKETS)
        .filter(|it| ours[*it] != theirs[*it])
        .take(MOST_NAMED + 1)
    {
        is_searched[bucket] = held < MOST_HELD;
        held += ours[bucket].rows + theirs[bucket].rows;
    }
    Ok(Comparison {
        table: table.name.clone(),
        rows: [&ours, &theirs].map(|buckets| buckets.iter().map(|it| it.rows).sum()),
        differences: match held {
            0 => Vec::new(),
            _ => name_differences(table, sides, &is_searched).await?,
        },
    })
}

async fn name_differences(
    table: &Table,
    sides: [&Client; 2],
    is_searched: &[bool],
) -> Result<Vec<String>> {
    let mut keys = BTreeMap::<Vec<u8>, [Digest; 2]>::new();
    for (side, client) in sides.into_iter().enumerate() {
        let note = |key: &[u8], row: &[u8]| {
            if is_searched[bucket_of(key)] {
                keys.entry(key.to_vec()).or_default()[side].add(row);
            }
        };
        scan(table, client, note).await?;
    }
    let columns = match table.key.is_empty() {
        true => "the row ".to_owned(),
        false => format!(
            "({}) = ",
            sql::list(table.key.iter().map(|it| &table.columns[*it].name), ", ")
        ),
    };
    let describe = |(key, [source, cluster]): (&Vec<u8>, &[Digest; 2])| {
        let key: String = String::from_utf8_lossy(key)
            .replace('\t', ", ")
            .chars()
            .take(SHOWN_CHARS)
            .collect();
        let how = match (source.rows, cluster.rows) {
            (0, _) => "is only on the cluster".to_owned(),
            (_, 0) => "is only on the source".to_owned(),
            (1, 1) => "has other values".to_owned(),
            (ours, theirs) => format!("is on the source {ours} times, and on the cluster {theirs}"),
        };
        format!("{columns}({key}) {how}")
    };
    let mut differences = Vec::from_iter(
        keys.iter()
            .filter(|(_, [a, b])| a != b)
            .take(MOST_NAMED + 1)
            .map(describe),
    );
    state::still(!differences.is_empty())?;
    if let Some(last) = differences.get_mut(MOST_NAMED) {
        *last = "and more".to_owned();
    }
    Ok(differences)
}

fn bucket_of(key: &[u8]) -> usize {
    xxh3_64(key) as usize % BUCKETS
}

/// Shows `visit` the key and the whole of each row, as `COPY` prints them.
async fn scan(table: &Table, client: &Client, mut visit: impl FnMut(&[u8], &[u8])) -> Result<()> {
    let others = (0..table.columns.len()).filter(|it| !table.key.contains(it));
    let columns = table
        .key
        .iter()
        .copied()
        .chain(others)
        .map(|it| table.columns[it].quoted());
    let columns = sql::list(columns.chain(table.generated.iter().cloned()), ", ");
    let mut rows = pin!(
        client
            .copy_out(&format!(
                "COPY (SELECT {columns} FROM ONLY {}) TO STDOUT",
                table.name
            ))
            .await?
    );
    // The protocol has a server send each row as one message.
    while let Some(row) = rows.try_next().await? {
        let row = row
            .strip_suffix(b"\n")
            .context("a row of COPY is cut short")?;
        let mut tabs = (0..row.len()).filter(|it| row[*it] == b'\t');
        let end = table.key.len().checked_sub(1).and_then(|it| tabs.nth(it));
        visit(&row[..end.unwrap_or(row.len())], row);
    }
    Ok(())
}
