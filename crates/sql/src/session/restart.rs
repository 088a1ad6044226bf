//! Runs a statement again, at READ COMMITTED, when it cannot follow a row that has changed.
//!
//! PostgreSQL follows a row to its new primary key, and works out lateral items afresh. Here the
//! statement is taken back to a savepoint of its own, and begins again at a later snapshot, as if its
//! client had sent it then. Its first rows are held back meanwhile, so that the client cannot tell.

use std::mem;
use std::sync::Arc;

use value::{SqlError, Value, row};

use super::Session;
use crate::{Cause, CommandTag, Failure, Invocation, Origin, Prepared, ResultColumn, RowSink};

/// Past this the client gets the conflict.
const MAX_RESTARTS: usize = 32;
/// A statement that has returned more than this sends its rows on, and cannot begin again.
const MAX_HELD_BYTES: usize = 64 << 10;

/// Holds back the start of a statement's results.
struct Holding<'a, S> {
    sink: &'a mut S,
    has_columns: bool,
    /// `None` once rows go straight on.
    held: Option<(Vec<Vec<Value>>, usize)>,
}

impl Session {
    pub(super) async fn execute_with_restarts(
        &mut self,
        (prepared, origin): (&Prepared, Origin<'_>),
        parameters: &Arc<[Value]>,
        sink: &mut impl RowSink,
    ) -> Result<CommandTag, Failure> {
        let mut sink = Holding {
            sink,
            has_columns: false,
            held: None,
        };
        let mut restarts = 0;
        loop {
            let number = self.next_savepoint_number();
            let (caller, txn) = (&self.caller, self.transaction.as_mut());
            let txn = txn.expect("it has a snapshot");
            let invocation = Invocation {
                prepared,
                origin,
                parameters,
                caller,
            };
            let (plan, parameters) = self.engine.admitted_plan_for(invocation, txn).await?;
            let (executor, parameters) = (self.engine.executor(), &parameters);
            let invocation = Invocation {
                parameters,
                ..invocation
            };
            if !plan.annex.follows_rows {
                return executor.run(&plan, invocation, txn, &mut sink).await;
            }

            let (variables, deferred) =
                (caller.variables.clone(), caller.deferred.borrow().clone());
            let (draft, depth) = (caller.draft.borrow().clone(), txn.savepoints());
            txn.set_savepoint();
            sink.held = Some(Default::default());
            let had_lasting_effect = caller.has_lasting_effect.take();
            let outcome = executor.run(&plan, invocation, txn, &mut sink).await;
            let may_restart = restarts < MAX_RESTARTS && !caller.has_lasting_effect.get();
            (caller.has_lasting_effect).update(|has| has || had_lasting_effect);
            let is_conflict = outcome
                .as_ref()
                .is_err_and(|it| it.cause == Cause::Conflict);
            let restarts_now = is_conflict
                && may_restart
                && sink.held.take().is_some()
                && txn.roll_back_to(depth).await.is_ok();
            txn.release_savepoint(depth);
            if !restarts_now {
                let sent = sink.release().await;
                return outcome.and_then(|tag| Ok(sent.map(|()| tag)?));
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
        match self.held.take() {
            Some((rows, _)) if !rows.is_empty() => self.sink.rows(rows).await,
            _ => Ok(()),
        }
    }
}

impl<S: RowSink> RowSink for Holding<'_, S> {
    fn columns(&mut self, columns: &[ResultColumn]) {
        if !mem::replace(&mut self.has_columns, true) {
            self.sink.columns(columns);
        }
    }

    async fn rows(&mut self, rows: Vec<Vec<Value>>) -> Result<(), SqlError> {
        let Some((held, bytes)) = &mut self.held else {
            return self.sink.rows(rows).await;
        };
        *bytes += rows.iter().map(|it| row::held_bytes(it)).sum::<usize>();
        held.extend(rows);
        match *bytes > MAX_HELD_BYTES {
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
