//! Retries a statement at READ COMMITTED whose run has met a [stale row](coordinator::Statement).
//!
//! The run is taken back to a savepoint of its own, and the statement begins again at a later
//! snapshot, as if its client had sent it then. Its columns and rows are held back meanwhile, so that
//! the client cannot tell.
//!
//! A result that is too large to hold back is dropped, and the run goes on only to take its locks.
//! If it meets no stale row it is repeated at the same snapshot, and that result streams.
//! A run that has called a volatile function is never repeated: its own result streams instead, and
//! a stale row after that is an error. So a run that might yet call one spools the rows that it drops.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use coordinator::{Isolation, RetryPoint, Transaction};
use parser::ast::definition::Command;
use parser::ast::{Declare, Motion, Statement};
use planner::{Basis, Plan, Root};
use types::time::Style;
use types::{SqlError, Value, row};

use super::cursors::FirstFetch;
use super::restore::{StatementStart, Undo};
use super::{Cursor, Session};
use crate::engine::Admitted;
use crate::execute::{
    Attempt, Held, MAX_OTHER_CONFLICTS, Sorter, may_meet_stale_rows, unless_mixed,
};
use crate::interface::Nowhere;
use crate::{
    Cause, Charge, CommandTag, Engine, Failure, Invocation, Origin, Prepared, ResultColumn, RowSink,
};

/// A result is too large to hold back once its rows take this fraction of the
/// memory for its coordinator's clients, or once that, or all holdings' share of it, has run short.
const HOLDINGS_IN_MEMORY: usize = 16;

/// Each such run holds at least one more row than the last.
const MAX_RUNS_KEEPING_LOCKS: usize = 16;

/// Holds back the start of a statement's results.
struct Holding<'a, S> {
    sink: &'a mut S,
    /// `None` once results go straight on.
    held: Option<Results>,
}

struct Results {
    attempt: Rc<Attempt>,
    names_its_rows: bool,
    /// A second run may have others, if a definition has changed too.
    columns: Option<Vec<ResultColumn>>,
    batches: Vec<Batch>,
    /// That of the next batch.
    style: Option<Rc<Style>>,
    charge: Charge,
    share: Charge,
    max_bytes: usize,
    if_too_large: IfTooLarge,
    has_dropped_rows: bool,
    /// Where those go, if it may turn out that the run cannot be repeated.
    spool: Option<Box<Spool>>,
}

struct Spool {
    engine: Engine,
    /// All its rows have one style, since only a volatile function changes that.
    rows: Option<(Option<Rc<Style>>, Sorter)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum IfTooLarge {
    /// The statement can then not be retried.
    Send,
    /// It only locks, so a second pass needs nothing undone.
    ReadAgain,
    UndoAndRepeat,
}

/// What follows a run.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Next {
    Retry,
    Repeat(IfTooLarge),
}

/// All that it takes to go back to the start of a statement.
struct Start {
    session: StatementStart,
    /// That of the statement's own savepoint.
    depth: usize,
    tables_written: usize,
}

struct Batch {
    style: Option<Rc<Style>>,
    rows: Vec<Vec<Value>>,
}

impl Session {
    pub(super) async fn execute_with_restarts<S: RowSink>(
        &mut self,
        (prepared, origin): (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        sink: &mut S,
    ) -> Result<CommandTag, Failure> {
        let run = async |session: &mut Self, plan: Admitted, sink: &mut Holding<'_, S>| {
            session.run_plan((prepared, origin), plan, sink).await
        };
        (self.with_restarts((prepared, origin), parameters, sink, run)).await
    }

    /// Runs a statement above READ COMMITTED. At the default level, a run that has lost a race and has
    /// [only taken locks](coordinator::RetryPoint) is followed by another, if the snapshot can move.
    pub(super) async fn execute_keeping_locks(
        &mut self,
        source: (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let mut runs = 0;
        loop {
            runs += 1;
            let plan = self.admitted_plan(source, parameters).await?;
            let may_retry = runs < MAX_RUNS_KEEPING_LOCKS && may_read_and_then_lock(&plan.0);
            let Some(Some(point)) = may_retry.then(|| self.running().set_retry_point()) else {
                return self.run_plan(source, plan, sink).await;
            };
            if let Some(tag) = Box::pin(self.run_from(&point, source, plan, sink)).await? {
                return Ok(tag);
            }
            base::rare!("sql: a statement keeps its locks, and is run again");
        }
    }

    /// `None` if the run has lost, and the snapshot has moved on for the next.
    async fn run_from(
        &mut self,
        point: &RetryPoint,
        source: (&Prepared, Origin<'_>),
        plan: Admitted,
        sink: &mut impl RowSink,
    ) -> Result<Option<CommandTag>, Failure> {
        let start = self.save_for_statement();
        let held = Some(Results {
            if_too_large: IfTooLarge::Send,
            ..self.hold_results(&plan.0, &Attempt::begin(&self.session_state))
        });
        let mut sink = Holding { sink, held };
        let outcome = self.run_plan(source, plan, &mut sink).await;
        if (outcome.as_ref()).is_err_and(|it| it.cause == Cause::Conflict)
            && sink.held.is_some()
            && self.session_state.may_retry(&start)
            && !self.session_state.has_taken_locks_since(&start)
            && self.running().return_to(point)
        {
            self.restore(Undo::RetryStatement(&start));
            let txn = self.transaction.as_mut().expect("it has a snapshot");
            let (lost_at, catalogs) = (txn.snapshot(), &self.engine.executor().catalogs);
            (self.session_state.refresh_across_epochs(catalogs, txn)).await?;
            if txn.snapshot() > lost_at {
                return Ok(None);
            }
        }
        sink.conclude(outcome).await.map(Some)
    }

    async fn run_plan(
        &mut self,
        (prepared, origin): (&Prepared, Origin<'_>),
        (plan, parameters): Admitted,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let invocation = Invocation {
            prepared,
            origin,
            parameters: &parameters,
            session_state: &self.session_state,
        };
        let txn = self.transaction.as_mut().expect("it has begun");
        (self.engine.executor().run(&plan, invocation, txn, sink)).await
    }

    /// Starts a SELECT, sends `sink` up to `wanted` of its rows, and counts them. Its client has seen
    /// nothing of it until then, so it can begin again like any other statement.
    pub async fn open_and_fetch<S: RowSink>(
        &mut self,
        (prepared, origin): (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        wanted: u64,
        sink: &mut S,
    ) -> Result<(Rc<Cursor>, u64), Failure> {
        self.ready_to_open(prepared).await?;
        let run = async |session: &mut Self, plan: Admitted, sink: &mut Holding<'_, S>| {
            let cursor = session.open_plan(plan, None, FirstFetch::AtOnce).await?;
            let count = (session.fetch(&cursor, Motion::Forward(wanted), sink)).await?;
            Ok((cursor, count))
        };
        (self.with_restarts((prepared, origin), parameters, sink, run)).await
    }

    pub(super) async fn open_with_restarts(
        &mut self,
        statement: (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        declare: Option<&Declare>,
    ) -> Result<Rc<Cursor>, Failure> {
        let run = async |session: &mut Self, plan: Admitted, _: &mut Holding<'_, Nowhere>| {
            session.open_plan(plan, declare, FirstFetch::Later).await
        };
        (self.with_restarts(statement, parameters, &mut Nowhere, run)).await
    }

    async fn with_restarts<S: RowSink, T>(
        &mut self,
        source: (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        sink: &mut S,
        run: impl AsyncFn(&mut Self, Admitted, &mut Holding<'_, S>) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let mut sink = Holding { sink, held: None };
        let mut plan = self.admitted_plan(source, parameters).await?;
        let may_be_stale = may_meet_stale_rows(&plan.0) || fills_a_table(source.0.statement());
        if !may_be_stale || self.isolation() != Isolation::ReadCommitted {
            return run(self, plan, &mut sink).await;
        }

        let (start, statement) = (self.mark_start(), self.running().track_statement());
        let (mut is_repeat, mut other_conflicts) = (false, 0);
        let outcome = loop {
            let attempt = Attempt::begin(&self.session_state);
            self.session_state.attempt = Rc::downgrade(&attempt);
            sink.held = (!is_repeat).then(|| self.hold_results(&plan.0, &attempt));
            let outcome = statement.supervise(pin!(run(self, plan, &mut sink))).await;
            let outcome = unless_mixed(outcome, &statement);
            let is_conflict = (outcome.as_ref()).is_err_and(|it| it.cause == Cause::Conflict);
            other_conflicts += usize::from(is_conflict && !statement.is_stale());
            let may_retry = self.session_state.may_retry(&start.session);
            let may_repeat = self.session_state.may_repeat(&start.session);
            let next = match &sink.held {
                None => break outcome,
                Some(_) if statement.is_hopeless() && is_conflict => break outcome,
                Some(_) if other_conflicts > MAX_OTHER_CONFLICTS => break outcome,
                Some(_) if is_conflict && may_retry => Next::Retry,
                Some(_) if outcome.is_err() => break outcome,
                Some(held) if held.has_dropped_rows && may_repeat => {
                    Next::Repeat(held.if_too_large)
                }
                Some(held) if held.has_dropped_rows && held.spool.is_none() => {
                    break Err(too_large_to_repeat().into());
                }
                Some(_) if statement.deserves_another_look() && may_retry => Next::Retry,
                Some(_) => break outcome,
            };
            (sink.held, is_repeat) = (None, next != Next::Retry);
            drop(outcome);
            let again = async {
                self.go_back(next, &start, &statement).await?;
                self.admitted_plan(source, parameters).await
            };
            match Box::pin(again).await {
                Ok(next_plan) => plan = next_plan,
                Err(failure) => break Err(failure),
            }
        };
        self.running().release_savepoint(start.depth);
        statement.end().await;
        sink.conclude(outcome).await
    }

    /// Runs a statement while its snapshot is on its way. `None` if that run has been undone, and the
    /// statement must be run at the snapshot, which has come.
    pub(super) async fn run_early(
        &mut self,
        (prepared, origin): (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        sink: &mut impl RowSink,
    ) -> Result<Option<CommandTag>, Failure> {
        let (unproven, proof) = self.running().run_early();
        let (start, statement) = (self.mark_start(), self.running().track_statement());
        let mut sink = Holding { sink, held: None };
        let run = async {
            let (plan, parameters) = self.admitted_plan((prepared, origin), parameters).await?;
            sink.held = Some(Results {
                names_its_rows: false,
                if_too_large: IfTooLarge::UndoAndRepeat,
                ..self.hold_results(&plan, &Attempt::begin(&self.session_state))
            });
            (self.run_plan((prepared, origin), (plan, parameters), &mut sink)).await
        };
        let outcome = match run.await {
            Err(failure) if failure.is_of_an_outage() => return Err(failure),
            outcome => outcome,
        };
        let is_proven = self.running().prove(unproven, proof).await?;
        self.check_guess()?;
        let is_whole = sink.held.as_ref().is_some_and(|it| !it.has_dropped_rows);
        if outcome.is_ok() && is_proven && is_whole && !statement.is_mixed() {
            self.running().release_savepoint(start.depth);
            return sink.conclude(outcome).await.map(Some);
        }
        if !base::planted!("keep-an-unproven-run") {
            self.running().roll_back_to(start.depth).await?;
        }
        self.running().release_savepoint(start.depth);
        self.running().forget_tables_after(start.tables_written);
        self.restore(Undo::RetryStatement(&start.session));
        // Its plan may have been out of date, and nobody has seen what it read.
        self.session_state.draft.replace(start.session.into_draft());
        Ok(None)
    }

    pub(super) fn running(&mut self) -> &mut Transaction {
        self.transaction.as_mut().expect("it has a snapshot")
    }

    fn mark_start(&mut self) -> Start {
        let (session, txn) = (self.save_for_statement(), self.running());
        let (depth, tables_written) = (txn.savepoints(), txn.tables_written());
        txn.set_savepoint();
        Start {
            session,
            depth,
            tables_written,
        }
    }

    /// Readies the session for the statement's `next` run.
    async fn go_back(
        &mut self,
        next: Next,
        start: &Start,
        statement: &Rc<coordinator::Statement>,
    ) -> Result<(), Failure> {
        match next {
            Next::Retry => statement.lose().await?,
            Next::Repeat(IfTooLarge::UndoAndRepeat) => statement.hold_for_a_repeat().await?,
            Next::Repeat(_) => {}
        }
        if next != Next::Repeat(IfTooLarge::ReadAgain) {
            self.running().roll_back_to(start.depth).await?;
            self.running().forget_tables_after(start.tables_written);
        }
        self.restore(Undo::RetryStatement(&start.session));
        (self.session_state.give_back_locks_since(&start.session)).await?;
        if next == Next::Retry {
            base::rare!("sql: a statement is run again at a later snapshot");
            self.take_snapshot().await?;
        } else {
            base::rare!("sql: a large result is made a second time");
        }
        Ok(())
    }

    fn hold_results(&self, plan: &Plan, attempt: &Rc<Attempt>) -> Results {
        let (plan_context, memory) = (&plan.plan_context, &self.engine.executor().memory);
        let only_locks = matches!(plan.root, Root::Query(_)) && !plan_context.has_writes();
        let may_call_volatile = match &plan.root {
            Root::Query(query) if only_locks => plan_context.calls_volatile(query),
            _ => plan.description.columns.is_some(),
        };
        Results {
            attempt: attempt.clone(),
            names_its_rows: plan_context.basis != Basis::Snapshot,
            columns: None,
            batches: Vec::new(),
            style: None,
            charge: memory.charge(),
            share: memory.share_for_holdings().charge(),
            max_bytes: memory.limit_bytes() / HOLDINGS_IN_MEMORY,
            if_too_large: match only_locks {
                _ if plan_context.basis == Basis::OneKey || !plan_context.takes_rows => {
                    IfTooLarge::Send
                }
                true if plan_context.waits_for_rows => IfTooLarge::ReadAgain,
                true => IfTooLarge::Send,
                false => IfTooLarge::UndoAndRepeat,
            },
            has_dropped_rows: false,
            spool: may_call_volatile.then(|| {
                Box::new(Spool {
                    engine: self.engine.clone(),
                    rows: None,
                })
            }),
        }
    }
}

fn may_read_and_then_lock(plan: &Plan) -> bool {
    let plan_context = &plan.plan_context;
    matches!(plan.root, Root::Query(_) | Root::Write(_))
        && plan_context.takes_rows
        && (plan_context.basis == Basis::Snapshot || !plan_context.locked.is_empty())
}

fn too_large_to_repeat() -> SqlError {
    let message = "the result is too large for a statement that locks rows and cannot be run twice";
    SqlError::new(types::SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_hint("Ask for fewer rows, or call volatile functions in another statement.")
}

/// The query of such a statement is planned only once it runs.
fn fills_a_table(statement: &Statement) -> bool {
    matches!(statement, Statement::Definition(it)
        if matches!(&it.command, Command::CreateTable(it) if it.source.is_some()))
}

impl Results {
    async fn drop_rows(&mut self) {
        self.has_dropped_rows = true;
        self.charge.set(0);
        self.share.set(0);
        for Batch { style, rows } in std::mem::take(&mut self.batches) {
            if let Some(Spool {
                engine,
                rows: spooled,
            }) = self.spool.as_deref_mut()
                && let (_, spooled) =
                    spooled.get_or_insert_with(|| (style, engine.executor().spool()))
                && spooled.add_rows(rows).await.is_err()
            {
                // There is no room for them, and most likely no need.
                self.spool = None;
            }
        }
    }
}

impl<S: RowSink> Holding<'_, S> {
    /// Sends what is held, unless there was a conflict, since it may then show part of a commit.
    async fn conclude<T>(mut self, outcome: Result<T, Failure>) -> Result<T, Failure> {
        if (outcome.as_ref()).is_err_and(|it| it.cause == Cause::Conflict) {
            return outcome;
        }
        let sent = self.release().await;
        outcome.and_then(|done| Ok(sent.map(|()| done)?))
    }

    async fn release(&mut self) -> Result<(), SqlError> {
        let Some(held) = self.held.take() else {
            return Ok(());
        };
        if let Some(columns) = &held.columns {
            self.sink.columns(columns);
        }
        if let Some((style, spooled)) = held.spool.and_then(|it| it.rows) {
            style.into_iter().for_each(|it| self.sink.restyle(it));
            let mut rows = Box::pin(Held::of_spool(spooled)).await?;
            (Box::pin(rows.fetch(u64::MAX, self.sink)).await).map_err(|it| it.error)?;
        }
        for Batch { style, rows } in held.batches {
            if let Some(style) = style {
                self.sink.restyle(style);
            }
            self.sink.rows(rows).await?;
        }
        Ok(())
    }
}

impl<S: RowSink> RowSink for Holding<'_, S> {
    fn columns(&mut self, columns: &[ResultColumn]) {
        match &mut self.held {
            Some(held) => held.columns = Some(columns.to_vec()),
            None => self.sink.columns(columns),
        }
    }

    async fn rows(&mut self, rows: Vec<Vec<Value>>) -> Result<(), SqlError> {
        let Some(held) = &mut self.held else {
            return self.sink.rows(rows).await;
        };
        if held.has_dropped_rows {
            let style = held.style.take();
            held.batches.push(Batch { style, rows });
            if held.attempt.is_final() && held.spool.is_some() {
                return self.release().await;
            }
            Box::pin(held.drop_rows()).await;
            return Ok(());
        }
        let bytes = held.charge.bytes() + rows.iter().map(|it| row::held_bytes(it)).sum::<usize>();
        let style = held.style.take();
        held.batches.push(Batch { style, rows });
        let grow = |charge: &mut Charge| charge.try_set(bytes).is_ok();
        // A statement that names a few rows is hardly ever retried, and is not run twice for want of room.
        let is_sent = held.if_too_large == IfTooLarge::Send
            || held.attempt.is_final()
            || held.names_its_rows && bytes <= held.max_bytes;
        match bytes <= held.max_bytes && grow(&mut held.share) && grow(&mut held.charge) {
            true => Ok(()),
            false if is_sent => self.release().await,
            false => {
                Box::pin(held.drop_rows()).await;
                Ok(())
            }
        }
    }

    fn restyle(&mut self, style: Rc<Style>) {
        match &mut self.held {
            Some(held) => held.style = Some(style),
            None => self.sink.restyle(style),
        }
    }

    fn define_by(&mut self, catalog: &Rc<catalog::Catalog>) {
        self.sink.define_by(catalog);
    }

    fn audience(&self) -> crate::Audience {
        self.sink.audience()
    }

    fn notice(&mut self, message: String) {
        self.sink.notice(message);
    }

    fn warning(&mut self, warning: &SqlError) {
        self.sink.warning(warning);
    }
}
