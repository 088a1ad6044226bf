//! Applying the source's transactions, in batches.
//!
//! A batch is one transaction on the cluster. It has all of the source's whole transactions that have
//! arrived, and the position after the last. So a reader of the cluster sees the source as it was at
//! some commit. A batch that outgrows memory is written in parts, and still commits once.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio_postgres::Client;

use crate::changes::NetChanges;
use crate::feed::Feed;
use crate::pgoutput::{Change, Message};
use crate::state::{self, Lock, Phase, Sides, State};
use crate::tables::Table;
use crate::{Lsn, apply, continuity, definitions, settings};

/// How much of the feed is netted before it is written.
const PART_BYTES: usize = 8 << 20;
/// About the most that is read back for the unchanged values of one part, and in how many rows.
const READ_BACK_BYTES: usize = 32 << 20;
const READ_BACK_ROWS: (usize, usize) = (8, 2048);
/// A batch takes no further transaction once it is this old.
const BATCH_TIME: Duration = Duration::from_millis(250);
const STOPPED_PAUSE: Duration = Duration::from_millis(20);
/// Setting the witness moves the source's log, which makes for another batch. So an idle import is paced.
const IDLE_PAUSE: Duration = Duration::from_secs(1);

pub struct Follower<'a> {
    sides: &'a Sides,
    feed: &'a Feed,
    /// By OID, each with the LSN below which its copy already holds every change.
    tables: HashMap<u32, (&'a Table, Lsn)>,
    part: Part,
    /// How many rows of a part may have values to read back. It is set by the width of the last ones.
    read_back_rows: usize,
}

/// Changes that have been taken from the feed, and not yet written.
#[derive(Default)]
struct Part {
    changes: BTreeMap<u32, NetChanges>,
    size_bytes: usize,
    rows_to_read_back: usize,
}

impl<'a> Follower<'a> {
    pub fn new(
        sides: &'a Sides,
        feed: &'a Feed,
        tables: &'a [Table],
        snapshots: &HashMap<u32, Lsn>,
    ) -> Result<Self> {
        state::still(tables.iter().all(|it| snapshots.contains_key(&it.oid)))?;
        Ok(Self {
            sides,
            feed,
            tables: tables
                .iter()
                .map(|it| (it.oid, (it, snapshots[&it.oid])))
                .collect(),
            part: Part::default(),
            read_back_rows: READ_BACK_ROWS.0,
        })
    }

    /// Waits for the feed, and applies one batch. Returns the phase that it found.
    pub async fn apply_batch(&mut self) -> Result<Phase> {
        self.feed.wait().await;
        let Sides {
            source, cluster, ..
        } = self.sides;
        cluster
            .batch_execute(&format!("BEGIN; {}", settings::FOR_WRITING))
            .await?;
        let state = State::lock(cluster).await?;
        let mut position = self.feed.stored.get();
        state::still(state.position == Some(position) && state.phase < Phase::Open)?;
        let (stop_at, began) = (state.stop_at.unwrap_or(Lsn::MAX), Instant::now());
        let (mut assignments, mut is_stopped) = (String::new(), false);
        while let Some(boundary) = self
            .feed
            .next_boundary()
            .filter(|_| began.elapsed() < BATCH_TIME)
        {
            is_stopped = boundary >= stop_at;
            if is_stopped {
                position = position.max(stop_at);
                break;
            }
            let (end, time) = self.take_transaction().await?;
            position = position.max(end);
            if let Some(time) = time {
                assignments = format!(
                    "committed_at = timestamptz '2000-01-01 00:00+00' + interval '{time} microseconds', "
                );
            }
        }
        tokio::try_join!(
            self.write_part(cluster),
            continuity::advance_witness(&state, source)
        )?;
        // A `verify` that was killed has left its stop behind.
        let is_idle = assignments.is_empty();
        let is_awaited = (is_stopped || is_idle) && state.is_held(Lock::Operator, source).await?;
        if is_stopped && !is_awaited {
            assignments += "stop_at = NULL, ";
        }
        State::update(cluster, &format!("{assignments}position = {position}")).await?;
        cluster.batch_execute("COMMIT").await?;
        self.feed.stored.set(position);
        if is_stopped {
            tokio::time::sleep(STOPPED_PAUSE).await;
        } else if is_idle && !is_awaited {
            let _either_way = tokio::time::timeout(IDLE_PAUSE, self.feed.wait_for_changes()).await;
        }
        Ok(state.phase)
    }

    /// Takes a whole transaction, or word that there is none. Returns the position after it, and its time.
    async fn take_transaction(&mut self) -> Result<(Lsn, Option<i64>)> {
        let mut commit = 0;
        loop {
            let (message, size) = self.feed.next().await;
            match message {
                Message::Idle(lsn) => return Ok((lsn, None)),
                Message::Begin(lsn) => {
                    ensure!(
                        lsn >= self.feed.stored.get(),
                        "the source has sent a transaction again"
                    );
                    commit = lsn;
                }
                Message::Commit { end, time } => return Ok((end, Some(time))),
                Message::Relation(oid, columns) => {
                    let (table, _) = self.table(oid)?;
                    let known = table
                        .columns
                        .iter()
                        .map(|it| (it.name.as_bytes(), it.type_oid, it.modifier));
                    if !known.eq(columns
                        .iter()
                        .map(|(name, ty, modifier)| (&name[..], *ty, *modifier)))
                    {
                        return Err(definitions::change_of(&format!("relation {}", table.name)));
                    }
                }
                Message::Change(oid, change) => {
                    let (table, snapshot) = self.table(oid)?;
                    if commit >= snapshot {
                        self.part.add(table, change, size)?;
                    }
                }
            }
            if self.part.size_bytes >= PART_BYTES
                || self.part.rows_to_read_back >= self.read_back_rows
            {
                self.write_part(&self.sides.cluster).await?;
            }
        }
    }

    fn table(&self, oid: u32) -> Result<(&'a Table, Lsn)> {
        let unknown = || definitions::change_of(&format!("the relation with the OID {oid}"));
        self.tables.get(&oid).copied().ok_or_else(unknown)
    }

    async fn write_part(&mut self, cluster: &Client) -> Result<()> {
        let mut widest = 0;
        for (oid, changes) in std::mem::take(&mut self.part).changes {
            let (table, _) = self.table(oid)?;
            let written = apply::write(table, changes, cluster).await;
            widest = widest
                .max(written.with_context(|| format!("cannot apply changes to {}", table.name))?);
        }
        if let Some(rows) = READ_BACK_BYTES.checked_div(widest) {
            self.read_back_rows = rows
                .min(2 * self.read_back_rows)
                .clamp(READ_BACK_ROWS.0, READ_BACK_ROWS.1);
        }
        Ok(())
    }
}

impl Part {
    fn add(&mut self, table: &Table, change: Change, size: usize) -> Result<()> {
        let rows = match &change {
            Change::Insert(row) | Change::Delete(row) => [Some(row), None],
            Change::Update { old, new } => [Some(new), old.as_ref()],
            Change::Truncate => [None, None],
        };
        let fits = rows
            .iter()
            .flatten()
            .all(|it| it.len() == table.columns.len());
        ensure!(
            fits,
            "the source has sent a row that does not fit {}",
            table.name
        );
        let added = self
            .changes
            .entry(table.oid)
            .or_default()
            .add(change, &table.key);
        self.rows_to_read_back +=
            usize::from(added.with_context(|| format!("cannot follow {}", table.name))?);
        self.size_bytes += size;
        Ok(())
    }
}
