//! Runs a statement again, at READ COMMITTED, when the newest versions of its rows will not do.
//!
//! One of them may have another primary key by now, or a lateral item may rest on an older version.
//! Or they may show part of a commit whose other rows the statement has read as of its snapshot.
//! The statement is then taken back to a savepoint of its own, and begins again at a later snapshot,
//! as if its client had sent it then. Its columns and rows are held back meanwhile, so that the
//! client cannot tell.

use std::future::pending;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use coordinator::{Isolation, TxnError};
use futures_lite::future::or;
use parser::ast::definition::Command;
use parser::ast::{Motion, Statement};
use types::time::Style;
use types::{SqlError, Value, row};

use super::restore::Undo;
use super::{Cursor, Session};
use crate::engine::Admitted;
use crate::execute::Attempt;
use crate::{
    Cause, Charge, CommandTag, Failure, Invocation, Origin, Prepared, ResultColumn, RowSink,
};

/// How long a cancel or a timeout may have to wait for a statement that is being taken back.
const MAX_SHIELDED: Duration = Duration::from_secs(1);
/// Past this the client gets the conflict.
const MAX_RESTARTS: usize = 256;
/// One that has given way in a deadlock stands back for about this long. Otherwise its rival, which
/// may have to begin again too, could find it in the way once more, and the two take turns for ever.
const PAUSE_AFTER_GIVING_WAY: Duration = Duration::from_millis(200);
/// A statement sends its rows on, and so cannot begin again, once they take this fraction of the
/// memory for its coordinator's clients, or once that, or all holdings' share of it, has run short.
const HOLDINGS_IN_MEMORY: usize = 16;

/// Holds back the start of a statement's results.
struct Holding<'a, S> {
    sink: &'a mut S,
    /// `None` once results go straight on.
    held: Option<Results>,
}

struct Results {
    attempt: Rc<Attempt>,
    /// A second run may have others, if a definition has changed too.
    columns: Option<Vec<ResultColumn>>,
    batches: Vec<Batch>,
    /// That of the next batch.
    style: Option<Rc<Style>>,
    charge: Charge,
    share: Charge,
    max_bytes: usize,
}

struct Batch {
    style: Option<Rc<Style>>,
    rows: Vec<Vec<Value>>,
}

impl Results {
    fn can_be_undone(&mut self) -> bool {
        !self.attempt.is_final()
    }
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
        let plan = self.admitted_plan(statement, parameters).await?;
        let may_follow_rows = plan.0.annex.follows_rows || fills_a_table(statement.0.statement());
        if !may_follow_rows || self.isolation() != Isolation::ReadCommitted {
            return run(self, plan, &mut sink).await;
        }

        let start = self.save_for_statement();
        let txn = self.transaction.as_mut().expect("it has a snapshot");
        let (depth, tables) = (txn.savepoints(), txn.tables_written());
        txn.set_savepoint();
        let attempt = Attempt::first(&plan.0, txn);
        sink.held = Some(self.hold_results(attempt));
        let mut outcome = run(self, plan, &mut sink).await;
        // A lock that is taken again may be unwanted or out of order, and so the cause of a deadlock.
        let mut has_retaken = false;
        for _ in 0..MAX_RESTARTS {
            let is_conflict = match outcome.as_ref().err().map(|it| it.cause) {
                Some(Cause::Conflict) => true,
                Some(Cause::Deadlock) if has_retaken => false,
                _ => break,
            };
            if !self.caller.effects.allow_statement_retry() {
                break;
            }
            let Some(Results { attempt, .. }) = sink.held.take_if(Results::can_be_undone) else {
                break;
            };
            if let Err(error) = self.take_back(&attempt, depth).await {
                // Unless it had only changed too much to be taken back, the race is not why it fails.
                if !matches!(error, TxnError::Sql(_)) {
                    outcome = Err(error.into());
                }
                break;
            }

            base::rare!("sql: a statement is run again at a later snapshot");
            self.restore(Undo::RetryStatement(&start));
            sink.held = Some(self.hold_results(attempt.next(&self.engine.executor().memory)));
            has_retaken = attempt.keeps_locks() || is_conflict && attempt.has_noted_locks();
            let again = async {
                let txn = self.transaction.as_mut().expect("it has a snapshot");
                attempt.release_session_locks(&self.caller).await?;
                if has_retaken {
                    attempt.retake_locks(txn).await?;
                }
                txn.forget_tables_after(tables);
                self.stand_back_if(!is_conflict).await;
                self.take_snapshot().await?;
                let plan = self.admitted_plan(statement, parameters).await?;
                run(self, plan, &mut sink).await
            };
            outcome = Box::pin(again).await;
        }
        let txn = self.transaction.as_mut().expect("it has a snapshot");
        txn.release_savepoint(depth);
        sink.conclude(outcome).await
    }

    async fn take_back(&mut self, attempt: &Attempt, depth: usize) -> Result<(), TxnError> {
        let txn = self.transaction.as_mut().expect("it has a snapshot");
        // Dropped midway, this would lose the transaction, which a savepoint is to keep.
        if depth > 0 && !base::planted!("cancel-a-rewind-midway") {
            self.caller.shield.raise();
        }
        let give_up = async {
            self.engine.host().sleep(MAX_SHIELDED).await;
            self.caller.shield.lower();
            pending().await
        };
        let outcome = or(attempt.take_back(txn, depth), give_up).await;
        self.caller.shield.lower();
        outcome
    }

    async fn stand_back_if(&self, has_given_way: bool) {
        if has_given_way {
            let host = self.engine.host();
            host.sleep(host.jitter(PAUSE_AFTER_GIVING_WAY)).await;
        }
    }

    fn hold_results(&mut self, attempt: Attempt) -> Results {
        let (attempt, memory) = (Rc::new(attempt), &self.engine.executor().memory);
        self.caller.attempt = Rc::downgrade(&attempt);
        Results {
            attempt,
            columns: None,
            batches: Vec::new(),
            style: None,
            charge: memory.charge(),
            share: memory.share_for_holdings().charge(),
            max_bytes: memory.limit_bytes() / HOLDINGS_IN_MEMORY,
        }
    }
}

/// The query of such a statement is planned only once it runs.
fn fills_a_table(statement: &Statement) -> bool {
    matches!(statement, Statement::Definition(it)
        if matches!(&it.command, Command::CreateTable(it) if it.source.is_some()))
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
        let bytes = held.charge.bytes() + rows.iter().map(|it| row::held_bytes(it)).sum::<usize>();
        let style = held.style.take();
        held.batches.push(Batch { style, rows });
        let grow = |charge: &mut Charge| charge.try_set(bytes).is_ok();
        match bytes <= held.max_bytes && grow(&mut held.share) && grow(&mut held.charge) {
            true => Ok(()),
            false => self.release().await,
        }
    }

    fn restyle(&mut self, style: Rc<Style>) {
        match &mut self.held {
            Some(held) => held.style = Some(style),
            None => self.sink.restyle(style),
        }
    }

    fn notice(&mut self, message: String) {
        self.sink.notice(message);
    }

    fn warning(&mut self, warning: &SqlError) {
        self.sink.warning(warning);
    }
}
