//! Runs INSERT, UPDATE, DELETE, MERGE and COPY FROM.
//!
//! A statement must not see its own writes. Its reads show none in a table that its transaction had
//! not written before, unless they lock. That covers most. Otherwise, if it reads what it writes, its
//! changes are *held back* until it has read everything. A large write that would hold back only for
//! the sake of its locks sends its changes after all, and notes which rows it has *overwritten*.
//!
//! As in PostgreSQL, a locking clause passes over the rows that its statement has *superseded*: updated
//! or deleted by then. One that only feeds a join counts as having run before the join's first row.

mod after_statement;
mod arrivals;
mod at_once;
mod builder;
mod cascade;
mod change;
mod deferred;
mod early_triggers;
mod insert;
mod late;
mod load;
mod merge;
mod moves;
mod pace;
mod present_keys;
mod references;
mod row;
mod row_triggers;
mod shift;
mod stepped;
mod superseded;
mod upsert;

use std::mem;
use std::rc::Rc;
use std::sync::Arc;

use catalog::Table;
use coordinator::{Aim, Change, Isolation, Mode, OwnWrites, TxnError, WriteBasis, Written};
use planner::{Batch, Effects, Method, Write};

pub use after_statement::AfterStatementQueue;
pub(super) use builder::{Admitted, ChangeBuilder, parameters_for};
pub use deferred::Deferred;
pub(super) use late::Field;
pub use late::LateRows;
pub use load::Loader;
pub(super) use shift::Shift;
pub(super) use stepped::SteppedWrite;
pub(super) use superseded::Superseded;

use self::arrivals::Arrivals;
use self::pace::Pace;
use super::{Context, Parameters, Row, Stream};
use crate::{CommandTag, Failure, RowSink};

/// After a write of this many rows, the next statement may need new statistics.
const MIN_BULK_ROWS: u64 = 1000;

impl Context<'_> {
    /// Runs one of a statement's writes. What it leaves is seen to when the statement finishes.
    pub async fn write(
        &self,
        write: &Write,
        parameters: &Parameters,
        sink: &mut impl RowSink,
    ) -> Result<(CommandTag, Superseded), Failure> {
        let mut writer = Writer::new(self, write, parameters, sink);
        if write.firings.is_some() {
            Box::pin(writer.begin_events()).await?;
        }
        match &write.method {
            Method::Insert(insert) => writer.insert(insert).await?,
            Method::Mutate(mutate) => writer.mutate(mutate, parameters).await?,
            // Boxed, so that a write to named keys stays a small future.
            Method::Rewrite(rewrite) => Box::pin(writer.rewrite(rewrite)).await?,
            Method::Merge(rows, merging) => Box::pin(writer.merge(rows, merging)).await?,
        }
        writer.check_moves().await?;
        if !writer.effects.arrivals.is_empty() {
            self.retain(writer.effects.arrivals.size_bytes())?;
        }
        writer.send_all().await?;
        if write.firings.is_some() {
            Box::pin(writer.end_events()).await?;
        }
        writer.note_if_bulk();
        Ok(((write.tag)(writer.count), writer.superseded))
    }

    /// Returns the answers to the first round. Parents that are missing are looked for again later.
    async fn send(&self, table: &Rc<Table>, mut batch: Batch) -> Result<Vec<Written>, Failure> {
        self.refuse_amid_shifts(table, batch.links())?;
        let (rekeyed, events) = (batch.take_rekeyed(), mem::take(&mut batch.events));
        if !rekeyed.is_empty() {
            Box::pin(self.send_round(table, rekeyed)).await?;
        }
        let (mut rounds, links) = batch.into_rounds();
        if links.iter().any(|it| it.reference.is_to_secondary_index) {
            Box::pin(self.lock_parent_rows(&links)).await?;
        }
        let Some(first) = rounds.next() else {
            return self
                .change_log()
                .log_events(&self.run.event_order, events)
                .await
                .map(|()| Vec::new());
        };
        let (mut later, mut written) = (Vec::from_iter(rounds), None);
        if !later.is_empty() {
            written = Box::pin(self.try_rounds_at_once(table, &first, &later)).await?;
            later.retain(|_| written.is_none());
        }
        let mut written = match written {
            Some(written) => written,
            None => self.send_round(table, first).await?,
        };
        if !links.is_empty() {
            let locks = written.drain(written.len() - links.len()..);
            // After a definition, a parent that was found may be in storage that its table has left.
            let is_in_doubt = |it: &(_, Written)| it.1 == Written::Unmatched || self.is_redefined();
            let missing = (links.into_iter().zip(locks)).filter(is_in_doubt);
            self.doubt(missing.map(|(link, _)| link).filter(|it| !it.may_dangle))?;
        }
        for round in later {
            self.send_round(table, round).await?;
        }
        self.change_log()
            .log_events(&self.run.event_order, events)
            .await
            .map(|()| written)
    }

    async fn send_round(
        &self,
        table: &Rc<Table>,
        changes: planner::Changes,
    ) -> Result<Vec<Written>, Failure> {
        let room = self.executor.placement.room();
        resources::room::check_changes(room, changes.iter().map(|(_, it)| it))?;
        let watched = self.session_state.watches.borrow().keys_among(&changes);
        let noted = self.keys_to_note(table, &changes);
        let written = self.make(changes).await;
        let written = written.map_err(|error| self.failure_in(table, error))?;
        self.note_overwritten(noted, &written)?;
        (self.session_state.watches.borrow()).note_changes(self, watched, &written)?;
        Ok(written)
    }

    /// Rows are locked in turn: those of an UPDATE or a DELETE by key, and others as they were given.
    /// Applications count on that when they sort a batch, or make both legs of a transfer in one statement.
    async fn make(&self, mut changes: planner::Changes) -> Result<Vec<Written>, TxnError> {
        if let Some(batch) = self.batch {
            return Ok(Box::pin(batch.write(changes)).await);
        }
        let mut txn = self.txn().await;
        let Some(txn) = txn.as_live_mut() else {
            return txn.write(changes).await;
        };
        let is_read_committed = txn.isolation() == Isolation::ReadCommitted;
        if is_read_committed {
            self.lock_for_amounts_that_were_read(&mut changes);
        }
        let locks = |change: &Change| match change {
            Change::Mutate(it, _) => !it.may_be_reserved(),
            Change::InsertOrFind(..) => true,
            Change::Lock(lock) => lock.aim != Aim::Key && lock.mode > Mode::KeyShare,
            Change::Insert(_) | Change::Put(_) | Change::Remove(_) => false,
        };
        let is_in_turn = changes.len() > 1 && changes.iter().all(|(_, change)| locks(change));
        if !is_in_turn && !is_read_committed {
            return txn.write(changes).await;
        } else if !is_in_turn {
            return txn.write_found(self.found(None)?, changes).await;
        }
        let mut turns = Vec::from_iter(changes.into_iter().enumerate());
        if matches!(turns[0], (_, (_, Change::Mutate(..)))) {
            turns.sort_by(|(_, (one, _)), (_, (other, _))| one.cmp(other));
        }
        let (places, changes): (Vec<_>, _) = turns.into_iter().unzip();
        let written = Box::pin(txn.write_in_order(self.found(None)?, changes)).await?;
        let mut written = Vec::from_iter(places.into_iter().zip(written));
        written.sort_by_key(|(place, _)| *place);
        Ok(written.into_iter().map(|(_, it)| it).collect())
    }

    /// An addition that goes beside others lands on their sum, which the snapshot does not show. So if
    /// its amount may come of the snapshot it is an ordinary update.
    fn lock_for_amounts_that_were_read(&self, changes: &mut planner::Changes) {
        let plan_context = &self.run.plan_context;
        let is_plain = plan_context.subqueries.is_empty() && plan_context.common_tables.is_empty();
        if self.run.write_basis == WriteBasis::Newest || is_plain {
            return;
        }
        for (_, change) in changes {
            if let Change::Mutate(mutation, _) = change
                && mutation.may_be_reserved()
                && !base::planted!("reserve-an-amount-that-was-read")
            {
                Arc::make_mut(mutation).reservable.clear();
            }
        }
    }

    pub(super) fn failure_in(&self, table: &Rc<Table>, error: TxnError) -> Failure {
        let tables = Vec::from_iter(self.run.catalog.with_descendants(table).cloned());
        Failure::naming_key(&self.run.catalog, &tables, error)
    }

    /// Whether the statement's reads of `table` may show what it writes there. An index can count as
    /// written when its table does not, for a lock on one of its entries.
    fn sees_own_writes(&self, table: &Rc<Table>) -> bool {
        let tables = self.run.catalog.with_descendants(table);
        let mut stores = tables.flat_map(|it| it.indexes.iter().map(|it| it.id).chain([it.id]));
        (self.run.reader.as_ref())
            .is_some_and(|it| stores.any(|id| it.own_writes_to(id) == OwnWrites::Seen))
    }
}

/// One write at work.
struct Writer<'a, 'c, S> {
    cx: &'a Context<'c>,
    write: &'a Write,
    parameters: &'a Parameters,
    sink: &'a mut S,
    effects: Effects,
    arrivals: Arrivals,
    /// What RETURNING will read, once the changes to these rows have been sent.
    to_return: Vec<Row>,
    pace: Pace,
    count: u64,
    superseded: Superseded,
    moves: Option<Box<moves::Moves>>,
    /// See [`planner::Upsert::idle_arbiters`].
    idle_arbiters: Vec<catalog::Oid>,
}

impl<'a, 'c, S: RowSink> Writer<'a, 'c, S> {
    fn new(
        cx: &'a Context<'c>,
        write: &'a Write,
        parameters: &'a Parameters,
        sink: &'a mut S,
    ) -> Self {
        Self {
            cx,
            write,
            parameters,
            sink,
            effects: Effects::default(),
            arrivals: Arrivals::default(),
            to_return: Vec::new(),
            pace: Pace::default(),
            count: 0,
            moves: None,
            idle_arbiters: Vec::new(),
            superseded: Superseded::default(),
        }
    }

    fn builder(&self) -> ChangeBuilder<'a> {
        ChangeBuilder { write: self.write }
    }

    /// The table that the write names.
    fn table(&self) -> &'a Rc<Table> {
        &self.write.target.table
    }

    /// Its topmost ancestor, if it is a partition. The writes to all of that hold back together.
    fn root(&self) -> &'a Rc<Table> {
        let root = self.cx.run.catalog.table(self.table().root());
        root.unwrap_or(self.table())
    }

    /// Whether its statement calls any routine or fires any trigger.
    fn is_reentrant(&self) -> bool {
        self.cx.run.plan_context.reentry.happens
    }

    /// Fires its BEFORE STATEMENT triggers.
    async fn begin_events(&self) -> Result<(), Failure> {
        let Some(firings) = &self.write.firings else {
            return Ok(());
        };
        for event in &firings.events {
            (self.cx.begin_event(self.table(), *event, &firings.assigned)).await?;
        }
        Ok(())
    }

    /// Queues its AFTER STATEMENT triggers, once its changes have been sent.
    async fn end_events(&self) -> Result<(), Failure> {
        let Some(firings) = &self.write.firings else {
            return Ok(());
        };
        for event in firings.events.iter().rev() {
            (self.cx.end_event(self.table(), *event, &firings.assigned)).await?;
        }
        Ok(())
    }

    fn holds_back(&self) -> bool {
        // Its routines must see its changes. Its own reads do not, since it keeps a view.
        if self.cx.run.plan_context.reentry.is_between_rows {
            return false;
        }
        let overlap = self.write.overlap;
        (overlap.is_locked && !self.cx.notes_overwritten(self.table()))
            || (overlap.is_read && self.cx.sees_own_writes(self.table()))
    }

    /// Whether it holds back only for the sake of locks, and its statement has kept too much.
    fn should_stop_holding_back(&self) -> bool {
        self.holds_back()
            && self.cx.retains_much()
            && !self.cx.sees_own_writes(self.root())
            && !base::planted!("hold-back-to-the-end")
    }

    /// The next rows of a stream that locks them, or for which they will be locked.
    async fn next_to_lock(&mut self, stream: &mut Stream) -> Result<Option<Vec<Row>>, Failure> {
        let rows = stream
            .take(self.cx, self.pace.rows.min(self.cx.step_rows()))
            .await?;
        (self.pace).observe(rows.iter().flatten().map(|it| types::row::held_bytes(it)));
        Ok(rows)
    }

    fn note_if_bulk(&self) {
        if self.count >= MIN_BULK_ROWS {
            self.cx
                .executor
                .statistics
                .note_written(self.table().id, self.count);
        }
    }

    /// Counts a row whose changes are among the effects.
    fn count(&mut self, row: Row) {
        self.count += 1;
        if self.write.returning.is_some() {
            self.to_return.push(row);
        }
    }

    fn is_full(&self) -> bool {
        let (effects, rows) = (&self.effects, self.cx.batch_rows());
        effects.batch.is_full(rows)
            || effects.arrivals.is_full(rows)
            || effects.departures.len() >= rows
            || self.to_return.len() >= self.cx.step_rows()
    }

    /// Sends what has gathered, but for arrivals that must wait for the end of the write.
    async fn flush(&mut self) -> Result<(), Failure> {
        let arrivals = mem::take(&mut self.effects.arrivals);
        if arrivals.inserts() || !arrivals.is_empty() && self.cx.sees_own_writes(self.table()) {
            Box::pin(self.arrivals.push(self.cx, arrivals)).await?;
        } else {
            self.effects.batch.append(arrivals);
        }
        self.send_effects().await
    }

    async fn send_all(&mut self) -> Result<(), Failure> {
        if self.is_reentrant() {
            Box::pin(self.cx.send_all_parked(self.table())).await?;
        }
        let arrivals = mem::take(&mut self.effects.arrivals);
        self.effects.batch.append(arrivals);
        loop {
            self.send_effects().await?;
            if self.arrivals.is_empty() {
                return Ok(());
            }
            self.effects.batch = (Box::pin(self.arrivals.pop(self.cx)).await?).unwrap_or_default();
        }
    }

    async fn send_effects(&mut self) -> Result<(), Failure> {
        if self.is_reentrant() {
            Box::pin(self.cx.send_parked()).await?;
        }
        let (cx, batch) = (self.cx, mem::take(&mut self.effects.batch));
        if self.should_stop_holding_back() {
            Box::pin(cx.stop_holding_back(self.root())).await?;
        }
        if self.holds_back() {
            cx.hold_back(self.table(), batch)?;
        } else {
            cx.send(self.table(), batch).await?;
        }
        if !self.effects.departures.is_empty() {
            cx.note_departures(mem::take(&mut self.effects.departures))?;
        }
        if let Some(returning) = &self.write.returning
            && !self.to_return.is_empty()
        {
            let rows = mem::take(&mut self.to_return);
            let returned = Box::pin(cx.evaluate(returning, &rows, self.parameters)).await?;
            cx.give(self.sink, returned).await?;
        }
        Ok(())
    }
}
