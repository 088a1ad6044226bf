//! A query that is read a few rows at a time, with other statements in between.
//!
//! It must not see what its transaction writes meanwhile. If a table had not been written when it
//! was opened, it simply asks the shards for none of the transaction's writes. Otherwise the rest of
//! its rows are read into memory before that table is written again. Even so they are locked only as
//! they are fetched, unless something above the lock reads tables too. Then they are locked at once,
//! and fetching one that the transaction has changed meanwhile is an error.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

use base::Key;
use catalog::Table;
use coordinator::{OwnWrites, Transaction};
use planner::{Node, Plan};
use types::{SqlError, SqlState, row};

use super::memory::Share;
use super::replay::{Repeats, Replay};
use super::watch::Watch;
use super::{Context, Executor, Parameters, Row, Run, Stream};
use crate::authorization::Planned;
use crate::{Caller, Failure, RowSink};

pub struct Reading {
    run: Run,
    permit: Rc<catalog::Permit>,
    rows: Rows,
}

struct Rows {
    stream: Stream,
    /// Those that have been read and not yet fetched.
    ahead: VecDeque<Row>,
    /// For each of those, if they were locked early, the keys that were locked to produce it.
    locked_ahead: VecDeque<Vec<Key>>,
    ahead_bytes: usize,
    /// What the streams themselves have read ahead.
    streams_bytes: Rc<Cell<usize>>,
    share: Share,
    /// Present while it could begin again: until all its rows are read ahead, at the latest.
    replay: Option<Replay>,
    /// What had been fetched, if it has begun again.
    repeats: Repeats,
    /// It has said that it has no more, whatever a second run might find.
    has_ended: bool,
}

/// All the rows of a query, which need no transaction any more.
pub struct Held {
    rows: VecDeque<Row>,
    _share: Share,
}

impl Held {
    /// Sends `sink` the next `wanted` rows, or as many as there are, and counts them.
    pub async fn fetch(&mut self, wanted: u64, sink: &mut impl RowSink) -> Result<u64, Failure> {
        let count = wanted.min(self.rows.len() as u64);
        sink.rows(self.rows.drain(..count as usize).collect())
            .await?;
        Ok(count)
    }
}

impl Reading {
    pub fn would_see_writes_to(&self, table: &Table) -> bool {
        let mut stores = table.all_indexes().map(|index| index.id).chain([table.id]);
        let is_seen = |id| {
            self.run.annex.read.contains(&id)
                && self.run.reader.own_writes_to(id) == OwnWrites::Seen
        };
        !self.rows.has_ended && stores.any(is_seen)
    }

    /// One that can take its place, so long as nothing that it would see is written meanwhile.
    pub fn stand_in(&self) -> Option<Self> {
        let (replay, mut run) = (self.rows.replay.as_ref()?, self.run.again());
        let rows = Rows {
            replay: Some(replay.clone()),
            repeats: replay.repeats(),
            ..Rows::new(&replay.query, &mut run)
        };
        let permit = self.permit.clone();
        Some(Self { run, permit, rows })
    }
}

impl Executor {
    pub async fn start_reading(
        &self,
        (plan, query): (&Plan, &Node),
        parameters: &Parameters,
        caller: &Caller,
        txn: &mut Transaction,
    ) -> Result<Reading, Failure> {
        let mut run = Run::new(&plan.annex, parameters, txn);
        if !plan.annex.locked.is_empty() {
            let tables = plan.annex.locked.iter().map(|it| it.id).collect();
            run.kept.watch = Some(caller.watches.borrow_mut().start(tables));
        }
        let mut rows = Rows::new(query, &mut run);
        if (plan.annex.read.iter()).any(|id| run.reader.own_writes_to(*id) == OwnWrites::Seen) {
            rows.replay = Replay::of(&plan.annex, query);
        }
        let mut reading = Reading {
            run,
            permit: plan.permit.clone(),
            rows,
        };
        if plan.annex.has_writes() {
            self.read_to_end(&mut reading, caller, txn).await?;
        }
        Ok(reading)
    }

    /// Sends `sink` the next `wanted` rows, or as many as there are, and counts them.
    pub async fn fetch(
        &self,
        Reading { run, permit, rows }: &mut Reading,
        wanted: u64,
        (caller, txn): (&Caller, &mut Transaction),
        sink: &mut impl RowSink,
    ) -> Result<u64, Failure> {
        (caller.authorize(permit, Planned::Earlier, &self.catalogs, txn)).await?;
        let cx = Context::new(self, caller, run, txn);
        let mut sent = 0;
        while sent < wanted
            && let Some(taken) = cx.blame_a_tear(rows.take(&cx, wanted - sent).await).await?
        {
            sent += taken.len() as u64;
            rows.replay = rows.replay.take().and_then(|it| it.after(&taken));
            // One that may begin again first takes all of its locks, so as to know which they are.
            if cx.attempt().is_none() {
                cx.refuse_if_torn().await?;
            }
            cx.give(sink, taken).await?;
        }
        rows.has_ended |= sent < wanted;
        cx.refuse_if_torn().await?;
        cx.hold(&mut rows.share, rows.ahead_bytes + rows.streams_bytes.get())?;
        run.send_notices(sink);
        Ok(sent)
    }

    pub async fn read_whole(
        &self,
        mut reading: Reading,
        caller: &Caller,
        txn: &mut Transaction,
    ) -> Result<Held, Failure> {
        self.read_to_end(&mut reading, caller, txn).await?;
        Ok(Held {
            rows: reading.rows.ahead,
            _share: reading.rows.share,
        })
    }

    /// Does all of a cursor's reading now, so that it will not see later writes.
    pub async fn read_ahead(
        &self,
        reading: &mut Reading,
        caller: &Caller,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let Reading { run, rows, .. } = reading;
        // A second run would show the write that is to come.
        rows.replay = None;
        let cx = Context::new(self, caller, run, txn);
        if rows.stream.read_up_to_lock(&cx).await? {
            return Ok(());
        }
        if let Some(watch) = &run.kept.watch {
            rows.lock_ahead(&cx, watch).await?;
        }
        self.read_to_end(reading, caller, txn).await
    }

    async fn read_to_end(
        &self,
        Reading { run, rows, .. }: &mut Reading,
        caller: &Caller,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let cx = Context::new(self, caller, run, txn);
        rows.catch_up(&cx).await?;
        while let Some(more) = cx.blame_a_tear(rows.stream.next(&cx).await).await? {
            rows.ahead_bytes += size_bytes(&more);
            rows.ahead.extend(more);
            cx.hold(&mut rows.share, rows.ahead_bytes)?;
        }
        cx.finish().await
    }
}

impl Rows {
    fn new(query: &Node, run: &mut Run) -> Self {
        Self {
            stream: Stream::open(query, &run.parameters),
            ahead: VecDeque::new(),
            locked_ahead: VecDeque::new(),
            ahead_bytes: 0,
            streams_bytes: run.kept.ahead_bytes.insert(Rc::default()).clone(),
            share: Share::default(),
            replay: None,
            repeats: Repeats::default(),
            has_ended: false,
        }
    }

    /// Reads on until a second run has shown all that the first one gave.
    async fn catch_up(&mut self, cx: &Context<'_>) -> Result<(), Failure> {
        while self.repeats.len() > 0 {
            let rows = self.stream.take(cx, self.repeats.len()).await?;
            let Some(more) = rows.and_then(|it| self.repeats.strike(it)) else {
                let message = "the cursor has been closed";
                return Err(SqlError::new(SqlState::INVALID_CURSOR_NAME, message).into());
            };
            self.ahead_bytes += size_bytes(&more);
            self.ahead.extend(more);
            cx.hold(&mut self.share, self.ahead_bytes)?;
        }
        Ok(())
    }

    async fn take(&mut self, cx: &Context<'_>, wanted: u64) -> Result<Option<Vec<Row>>, Failure> {
        self.catch_up(cx).await?;
        let wanted = wanted.min(cx.batch_rows() as u64) as usize;
        if self.ahead.is_empty() {
            return self.stream.take(cx, wanted).await;
        }
        let rows: Vec<_> = self.ahead.drain(..wanted.min(self.ahead.len())).collect();
        self.ahead_bytes -= size_bytes(&rows);
        let count = rows.len().min(self.locked_ahead.len());
        let locked = Vec::from_iter(self.locked_ahead.drain(..count).flatten());
        self.ahead_bytes -= key_bytes(&locked);
        if (cx.run.kept.watch.iter()).any(|watch| locked.iter().any(|key| watch.has_seen(key))) {
            let feature = "fetching a row that has changed under a locking cursor with a subquery";
            let hint =
                "Change a row only after fetching it, or move the subquery out of the cursor.";
            return Err(SqlError::unsupported(feature).with_hint(hint).into());
        }
        Ok(Some(rows))
    }

    /// Reads the rest one row at a time, so as to know which locks belong to each.
    async fn lock_ahead(&mut self, cx: &Context<'_>, watch: &Watch) -> Result<(), Failure> {
        watch.take_locked();
        while let Some(row) = self.stream.take(cx, 1).await? {
            let locked = watch.take_locked();
            self.ahead_bytes += size_bytes(&row) + key_bytes(&locked);
            self.ahead.extend(row);
            self.locked_ahead.push_back(locked);
            cx.hold(&mut self.share, self.ahead_bytes)?;
        }
        Ok(())
    }
}

fn key_bytes(keys: &[Key]) -> usize {
    (keys
        .iter()
        .map(|key| size_of::<Key>() + key.as_bytes().len()))
    .sum()
}

fn size_bytes(rows: &[Row]) -> usize {
    rows.iter().map(|values| row::held_bytes(values)).sum()
}
