//! Retries a routine's statement at READ COMMITTED, as `session::restart` does a client's.
//!
//! Only that statement is run again, and not its routine. Its rows are all held anyway.

use std::pin::pin;
use std::rc::Rc;

use super::Nest;
use super::cache::Planned;
use super::nested::{Outcome, Source};
use crate::execute::{MAX_OTHER_CONFLICTS, Permitted, unless_mixed};
use crate::session::Undo;
use crate::{Cause, Failure};

impl Nest<'_> {
    pub(super) async fn run_with_restarts(
        &mut self,
        (mut planned, mut permitted): (Rc<Planned>, Permitted),
        source: Source<'_>,
    ) -> Result<Outcome, Failure> {
        let session_state = self.session_state;
        let start = session_state.save_for_statement(session_state.save());
        let (depth, tables_written) = (self.txn.savepoints(), self.txn.tables_written());
        self.txn.set_savepoint();
        let (statement, mut other_conflicts) = (self.txn.track_statement(), 0);
        let outcome = loop {
            let outcome = statement
                .supervise(pin!(self.run_once(&planned, &permitted, source)))
                .await;
            let outcome = unless_mixed(outcome, &statement);
            let is_conflict = (outcome.as_ref()).is_err_and(|it| it.cause == Cause::Conflict);
            other_conflicts += usize::from(is_conflict && !statement.is_stale());
            let may_help = match outcome {
                Ok(_) => statement.deserves_another_look(),
                Err(_) => {
                    is_conflict
                        && !statement.is_hopeless()
                        && other_conflicts <= MAX_OTHER_CONFLICTS
                }
            };
            if !(may_help && session_state.may_retry(&start)) {
                break outcome;
            }
            base::rare!("sql: a routine's statement is run again at a later snapshot");
            let again = async {
                statement.lose().await?;
                self.txn.roll_back_to(depth).await?;
                self.txn.forget_tables_after(tables_written);
                session_state.restore(Undo::RetryStatement(&start));
                session_state.give_back_locks_since(&start).await?;
                self.begin(planned, source).await
            };
            match again.await {
                Ok(next) => (planned, permitted) = next,
                Err(failure) => break Err(failure),
            }
        };
        self.txn.release_savepoint(depth);
        statement.end().await;
        outcome
    }
}
