//! Runs a statement again, at READ COMMITTED, when it cannot follow a row that has changed.
//!
//! PostgreSQL follows a row to its new primary key, and works out lateral items afresh. Here the
//! statement is taken back to a savepoint of its own, and begins again at a later snapshot, as if its
//! client had sent it then. Its columns and first rows are held back meanwhile, so that the
//! client cannot tell. A query that already holds the row in question keeps its locks, or it could
//! lose the race for a hot row every time.

use std::rc::Rc;
use std::sync::Arc;

use plan::Root;
use syntax::ast::Motion;
use txn::Isolation;
use value::{SqlError, Value, row};

use super::{Cursor, Session};
use crate::engine::Admitted;
use crate::{Cause, CommandTag, Failure, Invocation, Origin, Prepared, ResultColumn, RowSink};

/// Past this the client gets the conflict.
const MAX_RESTARTS: usize = 32;
/// A statement that has returned more than this sends its rows on, and cannot begin again.
const MAX_HELD_BYTES: usize = 64 << 10;

/// Holds back the start of a statement's results.
struct Holding<'a, S> {
    sink: &'a mut S,
    /// `None` once results go straight on.
    held: Option<Results>,
}

#[derive(Default)]
struct Results {
    /// A second run may have others, if a definition has changed too.
    columns: Option<Vec<ResultColumn>>,
    rows: Vec<Vec<Value>>,
    bytes: usize,
}

impl Session {
    pub(super) async fn execute_with_restarts<S: RowSink>(
        &mut self,
        (prepared, origin): (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        sink: &mut S,
    ) -> Result<CommandTag, Failure> {
        let run = async |session: &mut Self, plan: Admitted, sink: &mut Holding<'_, S>| {
            let invocation = Invocation {
                prepared,
                origin,
                parameters: &plan.1,
                caller: &session.caller,
            };
            let txn = session.transaction.as_mut().expect("it has a snapshot");
            (session
                .engine
                .executor()
                .run(&plan.0, invocation, txn, sink))
            .await
        };
        (self.with_restarts((prepared, origin), parameters, sink, run)).await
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
            let cursor = session.open_plan(plan, None).await?;
            let count = (session.fetch(&cursor, Motion::Forward(wanted), sink)).await?;
            Ok((cursor, count))
        };
        (self.with_restarts((prepared, origin), parameters, sink, run)).await
    }

    async fn with_restarts<S: RowSink, T>(
        &mut self,
        statement: (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        sink: &mut S,
        run: impl AsyncFn(&mut Self, Admitted, &mut Holding<'_, S>) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let mut sink = Holding { sink, held: None };
        let mut restarts = 0;
        loop {
            let plan = self.admitted_plan(statement, parameters).await?;
            if !plan.0.annex.follows_rows || self.isolation() != Isolation::ReadCommitted {
                return run(self, plan, &mut sink).await;
            }

            let number = self.next_savepoint_number();
            let (caller, txn) = (&self.caller, self.transaction.as_mut());
            let txn = txn.expect("it has a snapshot");
            let (variables, deferred) =
                (caller.variables.clone(), caller.deferred.borrow().clone());
            let (draft, depth) = (caller.draft.borrow().clone(), txn.savepoints());
            txn.set_savepoint();
            sink.held = Some(Default::default());
            let had_lasting_effect = caller.has_lasting_effect.take();
            caller.holds_conflicting_row.set(false);
            let only_locks = matches!(plan.0.root, Root::Query(_)) && !plan.0.annex.writes;
            let outcome = run(self, plan, &mut sink).await;
            let (caller, txn) = (&self.caller, self.transaction.as_mut());
            let txn = txn.expect("it has a snapshot");
            let may_restart = restarts < MAX_RESTARTS && !caller.has_lasting_effect.get();
            (caller.has_lasting_effect).update(|has| has || had_lasting_effect);
            let is_conflict = outcome
                .as_ref()
                .is_err_and(|it| it.cause == Cause::Conflict);
            let keeps_locks =
                only_locks && caller.holds_conflicting_row.get() && txn.check_settled().is_ok();
            let restarts_now = is_conflict
                && may_restart
                && sink.held.take().is_some()
                && (keeps_locks || txn.roll_back_to(depth).await.is_ok());
            txn.release_savepoint(depth);
            if !restarts_now {
                let sent = sink.release().await;
                return outcome.and_then(|done| Ok(sent.map(|()| done)?));
            }

            base::rare!("sql: a statement is run again at a later snapshot");
            self.caller.variables = variables;
            self.caller.deferred = deferred.into();
            self.caller.draft.get_mut().go_back_to(&draft);
            self.caller.watches.get_mut().go_back_to(number);
            self.take_snapshot().await?;
            restarts += 1;
        }
    }
}

impl<S: RowSink> Holding<'_, S> {
    async fn release(&mut self) -> Result<(), SqlError> {
        let Results { columns, rows, .. } = self.held.take().unwrap_or_default();
        if let Some(columns) = columns {
            self.sink.columns(&columns);
        }
        match rows.is_empty() {
            true => Ok(()),
            false => self.sink.rows(rows).await,
        }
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
        held.bytes += rows.iter().map(|it| row::held_bytes(it)).sum::<usize>();
        held.rows.extend(rows);
        match held.bytes > MAX_HELD_BYTES {
            true => self.release().await,
            false => Ok(()),
        }
    }

    fn notice(&mut self, message: String) {
        self.sink.notice(message);
    }

    fn warning(&mut self, warning: &SqlError) {
        self.sink.warning(warning);
    }
}
