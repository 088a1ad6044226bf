//! Copying the rows that the source had before its changes are followed.
//!
//! Tables are cut into *chunks* of pages, and each chunk is one transaction on the cluster, which also
//! records it. After a fault on the cluster, only that chunk is copied again. If the snapshot is lost,
//! the complete tables are kept, and the others begin again from a new one. So each table has its own
//! snapshot, and `follow` passes over the changes that it already holds.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::pin::pin;

use anyhow::{Context, Result};
use bytes::{Bytes, BytesMut};
use futures_util::future::try_join_all;
use futures_util::{SinkExt, TryStreamExt};
use tokio_postgres::Client;

use crate::endpoint::Session;
use crate::retry::{self, Transient};
use crate::snapshot::Snapshot;
use crate::state::{self, Sides};
use crate::tables::Table;
use crate::{Import, Lsn, Progress, continuity, settings, sql};

/// 16 MiB of the usual pages.
const CHUNK_PAGES: u64 = 2048;
const SEND_BYTES: usize = 64 << 10;
/// With the pauses between them, these last for about five minutes.
const CHUNK_ATTEMPTS: usize = 100;

struct Chunk<'a> {
    table: &'a Table,
    number: u64,
    pages: u64,
    is_last: bool,
}

/// The LSN of the snapshot of each table that is complete, by its OID.
pub async fn complete_tables(cluster: &Client) -> Result<HashMap<u32, Lsn>> {
    let query = "SELECT t.oid, t.snapshot FROM ledgerline_import.tables t JOIN ledgerline_import.chunks c ON c.oid = t.oid
        GROUP BY t.oid, t.snapshot, t.chunks HAVING count(*) = t.chunks";
    let rows = sql::rows(cluster, query).await?;
    rows.iter()
        .map(|it| Ok((it.number(0)?, it.number(1)?)))
        .collect()
}

impl Import<'_> {
    /// Copies each table that is not complete.
    pub(crate) async fn copy(&self, tables: &[Table], sides: &Sides) -> Result<()> {
        let complete = complete_tables(&sides.cluster).await?;
        let wanted = Vec::from_iter(tables.iter().filter(|it| !complete.contains_key(&it.oid)));
        if wanted.is_empty() {
            return Ok(());
        }
        self.tell(format!(
            "copying {} of {} tables, once the source's open transactions have ended",
            wanted.len(),
            tables.len()
        ));
        empty(&wanted, &sides.cluster).await?;
        let snapshot = Snapshot::take(&self.source).await?;
        continuity::advance_witness(&sides.state, &sides.source).await?;
        let chunks = plan(&wanted, snapshot.lsn, sides).await?;
        let (done, total) = (Cell::new(0), chunks.iter().map(|it| it.pages).sum());
        let workers = self.jobs.min(chunks.len());
        let chunks = RefCell::new(chunks.into_iter());
        let work = async || {
            let mut connections = None;
            while let Some(chunk) = { chunks.borrow_mut().next() } {
                self.copy_chunk(&chunk, &snapshot, &mut connections).await?;
                done.set(done.get() + chunk.pages);
                (self.report)(Progress::Copying {
                    done: done.get(),
                    total,
                });
            }
            anyhow::Ok(())
        };
        try_join_all((0..workers).map(|_| work())).await?;
        Ok(())
    }

    /// `connections` are to the source and the cluster, and are given up after any failure.
    async fn copy_chunk(
        &self,
        chunk: &Chunk<'_>,
        snapshot: &Snapshot,
        connections: &mut Option<(Session, Session)>,
    ) -> Result<()> {
        // The inner result is that of the snapshot, which no further attempt can bring back.
        let attempt = async || {
            let (source, cluster) = match connections.take() {
                Some(connections) => connections,
                None => (self.source.connect().await?, self.cluster.connect().await?),
            };
            if let Err(error) = snapshot.begin(chunk.table, &source).await {
                return Ok(Err(error));
            }
            chunk.transfer(snapshot.lsn, &source, &cluster).await?;
            source.batch_execute("COMMIT").await?;
            *connections = Some((source, cluster));
            Ok(Ok(()))
        };
        let outcome = self.retry(CHUNK_ATTEMPTS, attempt).await;
        outcome.with_context(|| format!("cannot copy {}", chunk.table.name))?
    }
}

/// Removes what an earlier snapshot has left of these tables.
async fn empty(tables: &[&Table], cluster: &Client) -> Result<()> {
    for table in tables {
        // This waits for any chunk that is still being committed, and fails any later one.
        let oid = table.oid;
        let forget = format!(
            "BEGIN; DELETE FROM ledgerline_import.tables WHERE oid = {oid};
             DELETE FROM ledgerline_import.chunks WHERE oid = {oid} RETURNING 1"
        );
        if sql::exists(cluster, &forget).await? {
            cluster.batch_execute(&table.emptying()).await?;
        }
        cluster.batch_execute("COMMIT").await?;
    }
    Ok(())
}

/// Cuts the tables into chunks, and records how many each has. Small tables come first, so that one
/// which is often truncated is read soon after the snapshot.
async fn plan<'a>(tables: &[&'a Table], snapshot: Lsn, sides: &Sides) -> Result<Vec<Chunk<'a>>> {
    let sizes = tables.iter().map(|it| {
        format!(
            "SELECT pg_relation_size({}) / current_setting('block_size')::int",
            it.oid
        )
    });
    let sizes = sql::rows(&sides.source, &sql::list(sizes, "; ")).await?;
    let gone = || Transient("a table has been dropped".to_owned());
    let sized = tables
        .iter()
        .zip(&sizes)
        .map(|(table, size)| Ok((*table, size.number::<u64>(0).map_err(|_| gone())?.max(1))));
    let mut sized = sized.collect::<Result<Vec<_>, retry::Transient>>()?;
    sized.sort_by_key(|(_, pages)| *pages);
    let (mut chunks, mut rows) = (Vec::new(), Vec::new());
    for (table, pages) in sized {
        let count = pages.div_ceil(CHUNK_PAGES);
        rows.push(format!("({}, {snapshot}, {count})", table.oid));
        chunks.extend((0..count).map(|number| Chunk {
            table,
            number,
            pages: CHUNK_PAGES.min(pages - number * CHUNK_PAGES),
            is_last: number + 1 == count,
        }));
    }
    let insert = format!(
        "INSERT INTO ledgerline_import.tables VALUES {}",
        rows.join(", ")
    );
    sides.cluster.batch_execute(&insert).await?;
    Ok(chunks)
}

impl Chunk<'_> {
    fn copy_out(&self) -> String {
        let first = self.number * CHUNK_PAGES;
        let end = match self.is_last {
            true => String::new(),
            false => format!("AND ctid < '({},0)'", first + CHUNK_PAGES),
        };
        let (columns, table) = (self.table.column_list(), &self.table.name);
        format!(
            "COPY (SELECT {columns} FROM ONLY {table} WHERE ctid >= '({first},0)' {end}) TO STDOUT"
        )
    }

    async fn transfer(&self, snapshot: Lsn, source: &Client, cluster: &Client) -> Result<()> {
        let (oid, number) = (self.table.oid, self.number);
        // An earlier attempt may have committed without being heard to.
        let claim = format!(
            "BEGIN; INSERT INTO ledgerline_import.chunks VALUES ({oid}, {number}, 0) ON CONFLICT DO NOTHING RETURNING 1"
        );
        if !sql::exists(cluster, &claim).await? {
            return Ok(cluster.batch_execute("ROLLBACK").await?);
        }
        cluster.batch_execute(settings::FOR_WRITING).await?;
        let mut rows = pin!(source.copy_out(&self.copy_out()).await?);
        let mut sink = pin!(cluster.copy_in::<_, Bytes>(&self.table.copy_in()).await?);
        let mut unsent = BytesMut::new();
        while let Some(row) = rows.try_next().await? {
            unsent.extend_from_slice(&row);
            if unsent.len() >= SEND_BYTES {
                sink.send(unsent.split().freeze()).await?;
            }
        }
        sink.send(unsent.freeze()).await?;
        let count = sink.finish().await?;
        let record = format!(
            "UPDATE ledgerline_import.chunks SET rows = {count} WHERE oid = {oid} AND number = {number};
             SELECT 1 FROM ledgerline_import.tables WHERE oid = {oid} AND snapshot = {snapshot} FOR SHARE"
        );
        state::still(sql::exists(cluster, &record).await?)?;
        Ok(cluster.batch_execute("COMMIT").await?)
    }
}
