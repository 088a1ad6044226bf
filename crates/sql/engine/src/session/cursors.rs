//! Queries that a client reads a few rows at a time, as a cursor or a portal. They go forward only,
//! and end with their transaction, but for one WITH HOLD, which is read whole when it is declared.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use base::TableId;
use catalog::Catalog;
use catalog_store::Draft;
use coordinator::{Isolation, Transaction, Txn};
use pg_catalog::OpenCursor;
use planner::Root;
use types::{SqlError, SqlState, Value};

use super::relabelled::Relabelled;
use super::statement::ClientStatement;
use super::{Block, SavepointNumber, Session};
use crate::effects::Effect;
use crate::execute::{
    Admitted, ClientCursor, Executor, Holdback, Loan, Remainder, Run, Snapshot, Unfetched,
};
use crate::interface::Nowhere;
use crate::{Failure, Origin, Prepared, ResultColumn, RowSink, SessionState};
use parser::ast::{Declare, Motion, Statement};

/// Dropping it closes it.
pub struct Cursor {
    pub columns: Vec<ResultColumn>,
    /// The size of the parameters that it keeps.
    pub parameter_bytes: usize,
    /// Absent while it is being read, and once it has failed or ended with its transaction.
    rows: Cell<Option<Unfetched>>,
    has_outlasted_transaction: Cell<bool>,
    /// The row that it is on, counted from 1, or would be if it had not run off the end.
    position: Cell<u64>,
    is_on_a_row: Cell<bool>,
    /// Whether a routine has closed it, or its client has [dismissed](Self::dismiss) it.
    is_closed: Rc<Cell<bool>>,
    is_dismissed: Cell<bool>,
    /// Absent if it was read whole.
    definitions: Option<Definitions>,
    /// The tables and indexes that it reads or locks.
    stores: Vec<TableId>,
    /// Keeps it in `pg_cursors`.
    _listing: Option<Rc<OpenCursor>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FirstFetch {
    AtOnce,
    Later,
}

/// A cursor keeps the whole catalog that it was opened in, for any object that its rows may name.
struct Definitions {
    catalog: Weak<Catalog>,
    /// What that does not share with the catalog of the cursor before, summed over all those before.
    total_bytes: usize,
}

/// Those of the present transaction.
#[derive(Default)]
pub struct Cursors(Vec<Weak<Cursor>>);

impl Cursors {
    /// About how much more memory their catalogs take than one alone would.
    pub fn definition_bytes(&self) -> usize {
        let open = self.0.iter().filter_map(Weak::upgrade);
        let mut totals = open.filter_map(|it| Some(it.definitions.as_ref()?.total_bytes));
        let first = totals.next().unwrap_or(0);
        totals.next_back().map_or(0, |last| last - first)
    }

    /// Those of a cursor that is being opened in `catalog`.
    fn next_definitions(&self, catalog: &Rc<Catalog>, draft: &Draft) -> Definitions {
        let open = || self.0.iter().rev().filter_map(Weak::upgrade);
        let before = open().find_map(|it| Some(it.definitions.as_ref()?.total_bytes));
        let earlier = open().find_map(|it| it.definitions.as_ref()?.catalog.upgrade());
        let bytes = earlier.map_or(0, |it| draft.unshared_bytes(catalog, &it));
        Definitions {
            catalog: Rc::downgrade(catalog),
            total_bytes: before.unwrap_or(0) + bytes,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|it| it.strong_count() == 0)
    }

    pub fn stores(&self) -> Vec<TableId> {
        let open = self.0.iter().filter_map(Weak::upgrade);
        let open = open.filter(|it| !it.is_closed());
        open.flat_map(|it| it.stores.clone()).collect()
    }

    pub fn close_all(&mut self) {
        for cursor in self.0.drain(..).filter_map(|cursor| cursor.upgrade()) {
            cursor.rows.take();
        }
    }

    /// Closes those that need the transaction, which is about to commit.
    pub fn stop_streaming(&self) {
        for cursor in self.0.iter().filter_map(Weak::upgrade) {
            let held = cursor
                .rows
                .take()
                .filter(|it| matches!(it, Unfetched::Held(_)));
            cursor.rows.set(held);
        }
    }

    /// Whether no cursor of the transaction would outlast its commit.
    pub fn would_all_close_at_commit(&self) -> bool {
        self.0.iter().filter_map(Weak::upgrade).all(|cursor| {
            let rows = cursor.rows.take();
            let is_held = matches!(rows, Some(Unfetched::Held(_)));
            cursor.rows.set(rows);
            !is_held
        })
    }

    /// Lets the others go on, now that it has committed.
    pub fn keep_held(&mut self) {
        for cursor in self.0.drain(..).filter_map(|cursor| cursor.upgrade()) {
            let held = cursor.rows.take();
            cursor.has_outlasted_transaction.set(held.is_some());
            cursor.rows.set(held);
        }
    }
}

impl Cursor {
    /// The engine does not count rows that take so little, but a session may keep a thousand cursors.
    pub const UNCOUNTED_BYTES: usize = 64 << 10;

    fn new(columns: Vec<ResultColumn>, rows: Unfetched, stores: Vec<TableId>) -> Self {
        Self {
            columns,
            parameter_bytes: 0,
            rows: Some(rows).into(),
            has_outlasted_transaction: Cell::default(),
            position: Cell::default(),
            is_on_a_row: Cell::default(),
            is_closed: Rc::default(),
            is_dismissed: Cell::default(),
            definitions: None,
            stores,
            _listing: None,
        }
    }

    pub fn has_outlasted_transaction(&self) -> bool {
        self.has_outlasted_transaction.get()
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.get()
    }

    /// Closes it for routines and for `pg_cursors`, though its connection may keep it for a retry.
    pub fn dismiss(&self) {
        if !self.is_closed.replace(true) {
            self.is_dismissed.set(true);
        }
    }

    /// Takes back any [`dismiss`](Self::dismiss), for a retry.
    pub fn recall(&self) {
        if self.is_dismissed.take() {
            self.is_closed.set(false);
        }
    }

    fn take_rows(&self) -> Result<Unfetched, SqlError> {
        let ended = || SqlError::new(SqlState::INVALID_CURSOR_NAME, "the cursor has been closed");
        self.rows.take().ok_or_else(ended)
    }

    /// Whether its statement has yet to run, as one that writes does at its first fetch.
    fn is_unstarted(&self) -> bool {
        let rows = self.rows.take();
        let is_unstarted = matches!(rows, Some(Unfetched::Unstarted(_)));
        self.rows.set(rows);
        is_unstarted
    }

    /// Passes over some rows, sends `sink` up to `to_take` more, and counts those. A failure closes it.
    async fn read(
        &self,
        executor: &Executor,
        (to_pass, to_take): (u64, u64),
        (session_state, txn): (&SessionState, Option<&mut Transaction>),
        sink: &mut impl RowSink,
    ) -> Result<u64, Failure> {
        let mut rows = self.take_rows()?;
        sink.columns(&self.columns);
        let mut txn = txn.map(|it| it as &mut dyn Txn);
        let within = (session_state, txn.as_deref_mut());
        let passed = rows.fetch(executor, to_pass, within, &mut Nowhere).await?;
        let taken = (rows.fetch(executor, to_take, (session_state, txn), sink)).await?;
        self.rows.set(Some(rows));
        if to_take > 0 {
            self.position.update(|row| row + passed + taken);
            self.is_on_a_row.set(taken == to_take);
        }
        Ok(taken)
    }

    /// How many rows to pass over, and how many to take after those.
    fn plan(&self, motion: Motion) -> Result<(u64, u64), SqlError> {
        let position = self.position.get();
        match motion {
            Motion::Forward(0) if self.is_on_a_row.get() => Err(Motion::refusal()),
            Motion::Forward(count) => Ok((0, count)),
            Motion::Relative(distance) => Ok((distance.get() - 1, 1)),
            Motion::Absolute(0) if position == 0 => Ok((0, 0)),
            Motion::Absolute(row) if row > position => Ok((row - position - 1, 1)),
            Motion::Absolute(_) => Err(Motion::refusal()),
        }
    }
}

impl ClientCursor for Cursor {
    fn columns(&self) -> &[ResultColumn] {
        &self.columns
    }

    fn has_outlasted_transaction(&self) -> bool {
        self.has_outlasted_transaction.get()
    }

    fn lend(&self) -> Result<Loan, SqlError> {
        Ok(Loan {
            rows: self.take_rows()?,
            position: self.position.get(),
            is_on_a_row: self.is_on_a_row.get(),
        })
    }

    fn take_back(
        &self,
        Loan {
            rows,
            position,
            is_on_a_row,
        }: Loan,
    ) {
        self.rows.set(Some(rows));
        self.position.set(position);
        self.is_on_a_row.set(is_on_a_row);
        self.is_closed.set(false);
    }

    fn close(&self) {
        self.is_closed.set(true);
    }

    fn is_closed(&self) -> bool {
        self.is_closed.get()
    }
}

impl ClientStatement<'_> {
    /// One run of a query that is to be a cursor. Gives its catalog too, unless it has been read whole.
    async fn open(
        &mut self,
        Admitted { plan, parameters }: &Admitted,
        declare: Option<&Declare>,
        first_fetch: FirstFetch,
    ) -> Result<(Cursor, Option<Rc<Catalog>>), Failure> {
        let ((Root::Query(query), Some(columns)) | (Root::Declare(query, columns), None)) =
            (&plan.root, &plan.description.columns)
        else {
            return Err(SqlError::internal("only a query can be a cursor").into());
        };
        let (executor, session_state) = (self.engine.executor(), self.invocation.session_state);
        let style = session_state.variables.style_name();
        let new_run = |txn: &dyn Txn| Run::new(plan, parameters, txn);
        let reading =
            (executor.start_reading((plan, query), new_run, session_state, self.txn)).await?;
        let is_held = declare.is_some_and(|declare| declare.is_held);
        if first_fetch == FirstFetch::Later && !is_held {
            reading.date_now().await?;
        }
        let rows = match is_held {
            true => Unfetched::Held((executor.read_whole(reading, session_state, self.txn)).await?),
            false => Unfetched::Streaming(Box::new(reading)),
        };
        // PostgreSQL too reads a write whole, and a cursor whose transaction ends at once.
        let is_due =
            plan.plan_context.has_writes() || declare.is_some() && !session_state.is_in_block;
        if !is_due && style != session_state.variables.style_name() {
            let feature = "setting TimeZone or IntervalStyle in a cursor that is read ahead";
            return Err(SqlError::unsupported(feature).into());
        }
        let cursor = Cursor {
            parameter_bytes: parameters.iter().map(Value::size_bytes).sum(),
            ..Cursor::new(columns.clone(), rows, plan.plan_context.stores().collect())
        };
        let catalog = (!is_held).then(|| plan.plan_context.catalog.clone());
        Ok((cursor, catalog))
    }
}

impl Session {
    /// Starts a SELECT or a DECLARE. After an error, as after one from [`Session::execute`].
    pub async fn open(
        &mut self,
        prepared: &Prepared,
        origin: Origin<'_>,
        parameters: &Arc<[Value]>,
    ) -> Result<Rc<Cursor>, Failure> {
        let declare = match prepared.statement() {
            Statement::Declare(declare) => Some(declare),
            _ => None,
        };
        let is_held = declare.is_some_and(|declare| declare.is_held);
        if declare.is_some() && !is_held && self.state.block == Block::Idle {
            let message = "DECLARE CURSOR can only be used in transaction blocks";
            return Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message).into());
        }
        if is_held {
            // It may be a transaction by itself, after which it is too late to refuse it.
            let open = (self.session_state.declared.iter()).filter(|it| it.strong_count() > 0);
            let bytes = Cursor::UNCOUNTED_BYTES;
            self.engine.memory().check(bytes, open.count() * bytes)?;
        } else if self.state.block == Block::Explicit {
            self.engine
                .executor()
                .catalogs
                .check_room_to_keep(self.session_state.login.oid, &self.session_state.draft)?;
        }
        let snapshot = self.ready_to_open(prepared).await?;
        let execute = async |it: &mut ClientStatement<'_>,
                             admitted: &Admitted,
                             _: &mut Holdback<'_, Nowhere>| {
            it.open(admitted, declare, FirstFetch::Later).await
        };
        let mut runner = self.runner((prepared, origin), parameters);
        let (cursor, catalog) = runner.run(snapshot, &mut Nowhere, execute).await?;
        Ok(self.keep_cursor(cursor, catalog, declare))
    }

    /// Starts a SELECT, sends `sink` up to `wanted` of its rows, and counts them. Its client has seen
    /// nothing of it until then, so it can be retried like any other statement.
    pub async fn open_and_fetch<K: RowSink>(
        &mut self,
        query: (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        wanted: u64,
        sink: &mut K,
    ) -> Result<(Rc<Cursor>, u64), Failure> {
        let snapshot = self.ready_to_open(query.0).await?;
        let execute = async |it: &mut ClientStatement<'_>,
                             admitted: &Admitted,
                             sink: &mut Holdback<'_, K>| {
            let (cursor, catalog) = it.open(admitted, None, FirstFetch::AtOnce).await?;
            let within = (it.invocation.session_state, it.txn.as_live_mut());
            let fetching = cursor.read(it.engine.executor(), (0, wanted), within, sink);
            let count = fetching.await?;
            Ok((cursor, catalog, count))
        };
        let mut runner = self.runner(query, parameters);
        let (cursor, catalog, count) = runner.run(snapshot, sink, execute).await?;
        Ok((self.keep_cursor(cursor, catalog, None), count))
    }

    async fn ready_to_open(&mut self, prepared: &Prepared) -> Result<Snapshot, Failure> {
        self.start(prepared.statement())?;
        self.speculation_state.turn_ordinary()?;
        self.ready_transaction().await
    }

    /// Makes `cursor` one of the transaction's. `catalog` is what its query will go on reading in.
    fn keep_cursor(
        &mut self,
        mut cursor: Cursor,
        catalog: Option<Rc<Catalog>>,
        declare: Option<&Declare>,
    ) -> Rc<Cursor> {
        cursor.definitions = catalog
            .map(|it| (self.cursors).next_definitions(&it, &self.session_state.draft.borrow()));
        cursor._listing = declare.map(|declare| self.list(declare, cursor.is_closed.clone()));
        let cursor = Rc::new(cursor);
        self.cursors.0.retain(|other| other.strong_count() > 0);
        self.cursors.0.push(Rc::downgrade(&cursor));
        if let Some(declare) = declare {
            self.offer_to_routines(&declare.name, &cursor);
        }
        cursor
    }

    /// Takes over the cursor of this name, if a routine has left one open. With it comes the last
    /// savepoint that had been set when it was opened.
    pub fn adopt_cursor(&mut self, name: &str) -> Option<(Rc<Cursor>, SavepointNumber)> {
        let ((columns, rows), opened_after) = self.session_state.calls.hand_over(name)?;
        let (plan_context, rows) = match rows {
            Remainder::Read(held) => (None, Unfetched::Lent(held)),
            Remainder::Unstarted(it) => (None, Unfetched::Unstarted(it)),
            Remainder::Unread(it) => (Some(it.plan_context().clone()), Unfetched::Streaming(it)),
        };
        let stores = plan_context.iter().flat_map(|it| it.stores()).collect();
        let catalog = plan_context.map(|it| it.catalog.clone());
        let cursor = self.keep_cursor(Cursor::new(columns, rows, stores), catalog, None);
        self.offer_to_routines(name, &cursor);
        Some((cursor, opened_after))
    }

    fn offer_to_routines(&self, name: &str, cursor: &Rc<Cursor>) {
        let cursor = Rc::downgrade(cursor);
        self.session_state.calls.client_cursors.add(name, cursor);
    }

    pub fn close_cursors_of_routines(&self) {
        self.session_state.calls.close_cursors();
    }

    fn list(&mut self, declare: &Declare, is_closed: Rc<Cell<bool>>) -> Rc<OpenCursor> {
        let listing = Rc::new(OpenCursor {
            name: declare.name.clone(),
            is_held: declare.is_held,
            declared: self.session_state.statement_time,
            is_closed,
        });
        (self.session_state.declared).retain(|other| other.strong_count() > 0);
        self.session_state.declared.push(Rc::downgrade(&listing));
        listing
    }

    /// Moves the cursor, sends `sink` the rows that it takes, and counts them.
    pub async fn fetch(
        &mut self,
        cursor: &Cursor,
        motion: Motion,
        sink: &mut impl RowSink,
    ) -> Result<u64, Failure> {
        let (to_pass, to_take) = cursor.plan(motion)?;
        if cursor.has_outlasted_transaction() {
            // No rewinding of the present transaction would put its rows back.
            if self.is_provisional() {
                return Err(Failure::needs_snapshot());
            }
            if self.has_transaction() {
                self.session_state.effects.note(Effect::MovedHeldCursor);
            }
            self.session_state.calls.client_cursors.settle(cursor);
        }
        let has_composites = cursor.columns.iter().any(|it| it.ty.scalar().is_row());
        if has_composites && cursor.definitions.is_none() {
            sink.define_by(&Box::pin(self.todays_catalog()).await?);
        }
        let catalog = match cursor.columns.iter().any(|it| Catalog::may_reshape(it.ty)) {
            true => Some(Box::pin(self.catalog_of_labels()).await?),
            false => None,
        };
        let columns = &cursor.columns;
        let sink = &mut Relabelled {
            sink,
            columns,
            catalog,
        };
        if cursor.is_unstarted() {
            self.session_state.stores_in_use = self.cursors.stores();
            self.describe_statement();
        }
        let holdings = self.session_state.locks.holdings();
        let within = (&self.session_state, self.transaction.as_mut());
        let outcome = (cursor.read(self.engine.executor(), (to_pass, to_take), within, sink)).await;
        self.session_state.leave_no_lock(outcome, holdings).await
    }

    /// The catalog in which the session's next statement would look for a label.
    async fn catalog_of_labels(&self) -> Result<Rc<Catalog>, Failure> {
        match &self.transaction {
            Some(txn) if txn.isolation() != Isolation::ReadCommitted => Ok((self
                .engine
                .executor()
                .names(&self.session_state, txn)
                .await?)
                .catalog),
            _ => self.todays_catalog().await,
        }
    }

    /// As [`fetch`](Self::fetch), but the rows go nowhere.
    pub async fn skip(&mut self, cursor: &Cursor, motion: Motion) -> Result<u64, Failure> {
        match motion {
            Motion::Forward(0) if cursor.is_on_a_row.get() => Ok(1),
            _ => self.fetch(cursor, motion, &mut Nowhere).await,
        }
    }
}
